#!/bin/bash
# run.sh LOAD RELAY...: puts a load of `bench datapath` on each relay in turn, and prints its rate and its processor time.
# A relay is "direct", or relay.c's arguments after the ports, such as "1 copy". Build the checkout first.
set -eu
here=$(dirname "$(realpath "$0")") load=$1 work=$(mktemp -d -p /dev/shm)
shift
target=$here/../../lab/workloads/replay/target cores=$(($(nproc) - 2)),$(($(nproc) - 1))
spark=(java -Xms2g -Xmx2g -XX:+UseSerialGC -XX:ActiveProcessorCount=8 -Djava.net.preferIPv4Stack=true
    -Dio.netty.leakDetection.level=disabled -Dio.netty.allocator.type=pooled -Dio.netty.recycler.maxCapacityPerThread=0
    -cp "$target/foreflow-replay.jar:$(< "$target/runtime.classpath")")
trap 'kill $(jobs -rp); wait; rm -rf "$work"' EXIT
cc -O2 -w -pthread -o "$work/relay" "$here/relay.c"
mkdir "$work"/{logs,disk}
"${spark[@]}" io.foreflow.lab.replay.DatapathServer 127.0.0.1:9338 "$work"/{logs,disk} &> "$work/server.log" &
server=$!
until (: < /dev/tcp/127.0.0.1/9338) 2> /dev/null; do sleep 0.2; done

for relay in "$@"; do
    port=9338 pid=$server
    if [ "$relay" != direct ]; then
        # shellcheck disable=SC2086
        taskset -c $cores "$work/relay" 9337 9338 $relay &
        port=9337 pid=$!
    fi
    "${spark[@]}" io.foreflow.lab.replay.DatapathClient "$load" 3000 $pid "$work/result" 127.0.0.1:9338 127.0.0.1:$port &> "$work/client.log"
    python3 -c 'import json, sys
rate, cores = (json.load(open(sys.argv[1]))[1][key] for key in ("fetches_per_second", "agent_cores_used"))
print(f"{sys.argv[2]:20} {rate:7.0f} fetches/s {1e6 * cores / rate:6.1f} us each")' "$work/result" "$relay"
    [ $pid = $server ] || { kill $pid && wait $pid || true; }
done
