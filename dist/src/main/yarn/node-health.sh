#!/bin/bash
# A NodeManager health script: it reports the host as unhealthy if nothing has listened on one of Foreflow's ports for a
# minute. YARN then stops giving the host work that would fail. It reads only lines that begin with ERROR.
#
# usage: node-health.sh [HOST:]PORT...

patience=${FOREFLOW_HEALTH_SECONDS:-60}

for address in "$@"; do
    [[ $address == *:* ]] || address=127.0.0.1:$address
    deadline=$((SECONDS + patience))
    until timeout 5 bash -c ': <"/dev/tcp/$0/$1"' "${address%:*}" "${address##*:}" 2>/dev/null; do
        if ((SECONDS >= deadline)); then
            echo "ERROR Foreflow does not listen on $address. See 'systemctl status foreflow-agent'."
            exit 0
        fi
        sleep 1
    done
done
echo "Foreflow listens on $*."
