#!/bin/bash
# race.sh WAY...   runs one Hive query on Tez for each way and seed, on hosts with a spindle each. See README.md.
set -eu
here=$(dirname "$(realpath "$0")")
: "${NEW:=$(realpath "$here/../..")}" "${FOREFLOW:=$NEW/foreflow}" "${SEEDS:=1 2 3}" "${HOSTS:=3}" "${SLOTS:=3}" "${MEMORY:=500MB}"
: "${MAPS:=150}" "${REDUCERS:=100}" "${MEGABYTES:=3000}" "${CACHE_MB:=}" "${LRU_MB:=1000000}" "${DISK:=}" "${SETTINGS:=}" "${QUERY:=$here/query.sql}"
hosts=$(seq 0 $((HOSTS - 1)))
if [ -z "${WORK:-}" ]; then
    export WORK=$(mktemp -d)
    trap 'for h in $hosts; do "$NEW/lab/spindle/device.sh" down "$WORK/h$h/disk"; done; [ -n "${KEEP:-}" ] || rm -rf "$WORK"' EXIT
    for h in $hosts; do "$NEW/lab/spindle/device.sh" up "$WORK/h$h/disk" $((MEGABYTES * 2 / HOSTS + 1000))M $DISK > /dev/null; done
    # Every process ends with these namespaces.
    unshare --net --pid --fork --mount-proc --kill-child "$0" "$@"
    exit
fi
cd "$WORK"
mount -t tmpfs tmpfs /run
ip link set lo up
ip link add lan up type bridge
ip address add 10.9.0.254/24 dev lan
printf '127.0.0.1 localhost\n10.9.0.254 master %s\n' "$(hostname)" > hosts
echo -e 'uplink: 10Gbit/s\nhosts:' > topology.yaml
for h in $hosts; do
    ip netns add "h$h"
    ip link add "h$h" up master lan type veth peer lan netns "h$h"
    printf 'address add 10.9.0.%d/24 dev lan\nlink set lan up\nlink set lo up\n' $((h + 1)) | ip -n "h$h" -batch -
    echo "10.9.0.$((h + 1)) h$h" >> hosts
    echo "- {name: h$h, address: 10.9.0.$((h + 1)), rack: 0}" >> topology.yaml
done
# Jars and tables stay in memory, so that only shuffles use the page cache.
number=1000
for module in hadoop hive; do
    mkdir /run/$module && ln -s /run/$module .
    cp "$NEW/lab/workloads/$module/target/foreflow-$module.jar" $module
    for jar in $(tr : '\n' < "$NEW/lab/workloads/$module/target/runtime.classpath" | grep 'jar$'); do cp "$jar" "$module/$((number++))-${jar##*/}"; done
done
options="-Djdk.net.hosts.file=$WORK/hosts $(echo --add-opens=java.base/java.{lang,net,nio,util,util.concurrent.atomic}=ALL-UNNAMED)"
options+=" -XX:+UseSerialGC -XX:ActiveProcessorCount=4 -XX:-UsePerfData -Djava.io.tmpdir=$WORK/tmp"
export JAVA_HOME=$(realpath "$(dirname "$(realpath "$(command -v java)")")/..") HADOOP_CONF_DIR=$WORK/conf FOREFLOW_JAVA_OPTS=-Djdk.net.hosts.file=$WORK/hosts
mkdir conf tmp
printf 'log4j.rootLogger=INFO,c\nlog4j.appender.c=org.apache.log4j.ConsoleAppender\nlog4j.appender.c.layout=org.apache.log4j.SimpleLayout\n' > conf/log4j.properties

configure() {
    for pair in hadoop.tmp.dir="$WORK/tmp" yarn.node-attribute.fs-store.root-dir="file://$WORK/tmp" \
        yarn.resourcemanager.{hostname=master,nodemanagers.heartbeat-interval-ms=100,connect.retry-interval.ms=500} \
        yarn.scheduler.capacity.{root.queues=default,root.default.capacity=100,maximum-am-resource-percent=0.5} \
        yarn.nodemanager.{aux-services=mapreduce_shuffle,local-dirs="$WORK/\${host}/disk/mnt",log-dirs="$WORK/\${host}/logs"} \
        yarn.nodemanager.{resource.memory-mb=$((2048 * SLOTS + 1024)),container-monitor.enabled=false,admin-env.JAVA_TOOL_OPTIONS="$options"} \
        tez.{ignore.lib.uris=true,cluster.additional.classpath.prefix="$WORK/hive/*",am.resource.memory.mb=1024,grouping.{min,max}-size=1,runtime.io.sort.factor=100} \
        tez.{{am,task}.launch.cmd-opts=-Xmx800m,am.container.reuse.{locality.delay-allocation-millis=0,non-local-fallback.enabled=true}} \
        hive.{execution.engine=tez,tez.container.size=2048,tez.java.opts=-Xmx800m,auto.convert.join=false,user.install.directory="$WORK/tmp"} \
        hive.exec.{{,local.}scratchdir="$WORK/tmp/hive",reducers.max="$REDUCERS",reducers.bytes.per.reducer=1000000} \
        hive.metastore.{schema.verification=false,warehouse.dir="$WORK/tmp/warehouse"} datanucleus.schema.autoCreateAll=true \
        javax.jdo.option.ConnectionURL='jdbc:derby:memory:hive;create=true' $SETTINGS "$@"; do
        echo "<property name='${pair%%=*}' value='${pair#*=}'/>"
    done | sed '1i<configuration>
$a</configuration>' | tee conf/{core,yarn,mapred,tez,hive}-site.xml > conf/capacity-scheduler.xml
}
on() { exec ip netns exec "h$1" unshare --uts sh -c 'hostname "$0"; exec "$@"' "h$1" "${@:2}"; }
await() { for _ in {1..900}; do "$@" > /dev/null 2>&1 && return; sleep 0.1; done; tail ./*.log h0/*.log; exit 1; }
status() { (on "$1" curl -sm 2 127.0.0.1:7612/api/status) | jq -c "$2" | grep -vx false; }
counter() { awk -v name="$1" '$1 == name { sum += $2 } END { printf "%.0f", sum }' h*/disk/fuse/stats; }
agent() {
    echo "{host: $1, topology: ../topology.yaml, framework: {name: yarn, disks: [disk/mnt], logs: [logs]}, hook: hook," \
        "status: 7612, scheduler: {memory: $MEMORY}}" > "h$1/agent.yaml"
    on "$1" sh -c '[ ! -e meminfo ] || mount --bind meminfo /proc/meminfo && exec "$@"' - \
        "$FOREFLOW" agent --config "h$1/agent.yaml" >> "h$1/agent.log" 2>&1 &
    agents[$1]=$!
}
# Pauses or kills each agent that holds a request.
strike() {
    for h in $hosts; do
        status "$h" '.held_requests > 0' > /dev/null || continue
        if ((faults++ % 2)); then
            kill -KILL "${agents[h]}" && { wait "${agents[h]}" 2> /dev/null || agent "$h"; }
        else
            kill -STOP "${agents[h]}" && sleep $((RANDOM % 2)).3 && kill -CONT "${agents[h]}"
        fi
    done
}

[ -z "$CACHE_MB" ] || ("$here/ballast.py" "$CACHE_MB" "$HOSTS" &)
ln -s /run/tables .
for seed in $SEEDS; do
    rm -rf /run/tables
    "$here/tables.py" /run/tables "$seed" "$MAPS" "$MEGABYTES" > expected
    for way in "$@"; do
        IFS=:+ read -ra parts <<< "$way"
        configure "${parts[@]:2}"
        rm -rf h*/{logs,node.log,disk/mnt/usercache} answer
        agents=() faults=0
        java $options -Xmx400m -cp "conf:hadoop/*" org.apache.hadoop.yarn.server.resourcemanager.ResourceManager > manager.log 2>&1 &
        for h in $hosts; do
            echo "${parts[1]}" > "/sys/block/$(cat "h$h/disk/name")/queue/read_ahead_kb"
            hook=
            [ "${parts[0]}" = direct ] || { hook=$("$FOREFLOW" hook --dir "$WORK/h$h/hook") && agent "$h"; }
            on "$h" java $options $hook -Dhost="h$h" -Xmx400m -cp "conf:hadoop/*" \
                org.apache.hadoop.yarn.server.nodemanager.NodeManager > "h$h/node.log" 2>&1 &
            if [ -z "$CACHE_MB" ]; then "$here/cool.py" "h$h/disk/mnt" $((LRU_MB - (${#agents[@]} ? 120 : 0))) & fi
        done
        for h in $hosts; do await grep 'Registered with ResourceManager' "h$h/node.log"; done
        [ -z "$CACHE_MB" ] || await test -e settled
        echo "${agents[@]}" > racing
        bytes=$(counter read_bytes) seeks=$(counter read_seeks)
        timeout "${LIMIT:-600}" java $options -XX:TieredStopAtLevel=1 -Xmx1g -cp "conf:hive/*" io.foreflow.lab.hive.Script "$QUERY" answer > job.log 2>&1 &
        job=$!
        while [ "${parts[0]}" = faults ] && kill -0 $job 2> /dev/null; do strike && sleep 0.05; done
        wait $job || true
        rm racing
        echo "seed $seed $way: $(cmp -s answer expected && echo right || echo WRONG), $("$here/summary.py" h*/logs)," \
            "read $((($(counter read_bytes) - bytes) / 1000000)) MB in $(($(counter read_seeks) - seeks)) seeks, $faults faults, load $(cut -d' ' -f1 /proc/loadavg)"
        for h in "${!agents[@]}"; do await status "$h" . && status "$h" . > "h$h/status.json"; done
        [ ${#agents[@]} = 0 ] || jq -sr 'def mb(f): map(f) | add / 1e6 | round;
            "    agents: \(mb(.served_bytes)) MB served, \(mb(.read_ahead_bytes)) read ahead, \(map(.sight.unresolved_blocks) | add) blocks not found"' h*/status.json
        { kill -KILL $(jobs -p) && wait; } 2> /dev/null
    done
done
