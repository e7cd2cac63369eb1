#!/bin/bash
# reads.sh KIT ROUNDS [BUILD]   times kinds of read on one DataNode, with and without an agent in turn. See README.md.
set -eu
kit=$1 build=$1/builds/${3:-foreflow} here=$(dirname "$(realpath "$0")")
if [ -z "${WORK:-}" ]; then
    export WORK=$(mktemp -d -p /dev/shm)
    trap '"$kit/spindle/device.sh" down "$WORK/disk"; rm -rf "$WORK"' EXIT
    echo 1024 > "/sys/block/$("$kit/spindle/device.sh" up "$WORK/disk" 3G)/queue/read_ahead_kb"
    unshare --net --pid --fork --mount-proc --kill-child "$0" "$@"
    exit
fi
ip link set lo up
cd "$WORK"
echo '{uplink: 10Gbit/s, hosts: [{name: h0, address: 127.0.0.1, rack: 0}]}' > topology.yaml
echo '{host: 0, topology: topology.yaml, hook: hook, framework: {disks: [disk/mnt]}}' > agent.yaml
# Only the lone stream and the cached reads, which need one file.
sed 's/i<12;/i<1;/; s/time("coldPoints".*//; /time("slow"/d; /time("hops"/d; s/time("twelve",true,12,all);//' "$here/../scans/Micro.java" > Micro.java
path=".:$kit/foreflow-spark.jar:$kit/hdfs/*:$kit/jars/*"
javac -proc:none -cp "$path" Micro.java
coproc java "-javaagent:$build/agent/foreflow-hook.jar=$WORK/hook" --add-opens=java.base/java.io=ALL-UNNAMED -Xmx2g \
    -XX:ActiveProcessorCount=4 -cp "$path:$(echo "$build"/lib/jna-*)" Micro names "$WORK/disk/mnt/data" 2> node.log
read -r _ <&"${COPROC[0]}" || { tail node.log; exit 1; }
round() { echo "$1" >&"${COPROC[1]}" && read -r line <&"${COPROC[0]}" && echo "$line"; }
round warm-up
for _ in $(seq "$2"); do
    round alone
    "$build/foreflow" agent --config agent.yaml 2> agent.log &
    until grep -q 'serves hdfs' agent.log; do sleep 0.2; done
    round first
    round agent
    kill $! && wait $! || true
done
