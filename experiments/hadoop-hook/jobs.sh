#!/bin/bash
# jobs.sh WAY...   runs one real MapReduce sort for each way, in a real NodeManager on a spindle. See README.md.
set -eu
: "${NEW:=$(realpath "$(dirname "$0")/../..")}" "${MAPS:=24}" "${REDUCERS:=32}" "${MEGABYTES:=600}" "${SLOTS:=8}" "${SETTINGS:=}" "${DISK:=}"
if [ -z "${WORK:-}" ]; then
    export WORK=$(mktemp -d)
    trap '"$NEW/lab/spindle/device.sh" down "$WORK/disk"; [ -n "${KEEP:-}" ] || rm -rf "$WORK"' EXIT
    # Every process ends with these namespaces.
    DEVICE=$("$NEW/lab/spindle/device.sh" up "$WORK/disk" 4G $DISK) unshare --net --pid --fork --mount-proc --kill-child "$0" "$@"
    exit
fi
ip link set lo up
cd "$WORK"
mkdir conf jars
number=0
for jar in "$NEW/lab/workloads/hadoop/target/foreflow-hadoop.jar" $(tr : ' ' < "${HADOOP:-$NEW/lab/workloads/hadoop/target/runtime.classpath}"); do
    ln -s "$jar" "jars/$((number++)).jar"
done
printf '127.0.0.1 localhost %s\n127.0.0.2 h0\n' "$(hostname)" > hosts
echo '{uplink: 10Gbit/s, hosts: [{name: h0, address: 127.0.0.2, rack: 0}]}' > topology.yaml
options="-Djdk.net.hosts.file=$WORK/hosts --add-opens=java.base/java.lang=ALL-UNNAMED -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=4 -XX:-UsePerfData"
export JAVA_HOME=$(realpath "$(dirname "$(realpath "$(command -v java)")")/..") HADOOP_CONF_DIR=$WORK/conf FOREFLOW_JAVA_OPTS=-Djdk.net.hosts.file=$WORK/hosts
printf 'log4j.rootLogger=INFO,c\nlog4j.appender.c=org.apache.log4j.ConsoleAppender\nlog4j.appender.c.layout=org.apache.log4j.SimpleLayout\n' > conf/log4j.properties
# Reducers always have the options of the proxy's jar, as they do during an upgrade.
for pair in hadoop.tmp.dir="$WORK/tmp" yarn.node-attribute.fs-store.root-dir="file://$WORK/tmp" yarn.resourcemanager.{hostname=localhost,nodemanagers.heartbeat-interval-ms=100,connect.retry-interval.ms=500} \
    yarn.scheduler.capacity.{root.queues=default,root.default.capacity=100,maximum-am-resource-percent=0.5} \
    yarn.nodemanager.{hostname=h0,aux-services=mapreduce_shuffle,local-dirs="$WORK/disk/mnt",log-dirs="$WORK/logs",resource.memory-mb=$((1024 * (SLOTS + 1)))} \
    yarn.nodemanager.{container-monitor.enabled=false,admin-env.JAVA_TOOL_OPTIONS="$options"} \
    yarn.app.mapreduce.am.{resource.mb=1024,staging-dir="$WORK/staging",scheduler.heartbeat.interval-ms=200} \
    mapreduce.{framework.name=yarn,application.classpath="$WORK/conf,$WORK/jars/*",jobhistory.address='${env.NONE:-}',client.completion.pollinterval=100} \
    mapreduce.{{map,reduce}.speculative=false,job.reduce.slowstart.completedmaps=1} \
    mapreduce.admin.reduce.child.java.opts="-Xbootclasspath/a:$(find "$OLD/agent" -name foreflow-reducer.jar) -Djava.protocol.handler.pkgs=io.foreflow.agent.reducer -Dforeflow.proxy=127.0.0.1:13573" $SETTINGS; do
    echo "<property name='${pair%%=*}' value='${pair#*=}'/>"
done | sed '1i<configuration>
$a</configuration>' | tee conf/{core-site,yarn-site,mapred-site}.xml > conf/capacity-scheduler.xml

hadoop() { exec java $options -Xmx400m -cp "conf:jars/*" "$@"; }
await() { for _ in {1..3000}; do "$@" > /dev/null 2>&1 && return; sleep 0.1; done; tail ./*.log; exit 1; }
status() { curl -sm 2 127.0.0.1:7612/api/status | jq -c "$1" | grep -vx false; }
agent() {
    echo "{host: 0, topology: topology.yaml, framework_conf: conf, status: 7612, scheduler: {memory: ${MEMORY:-200MB}}, $1}" > agent.yaml
    shift
    "$@" --config agent.yaml >> agent.log 2>&1 &
    agent=$!
}
hooked() { agent "hook: hook" "$NEW/foreflow" agent; }
proxied() {
    agent "gateway: {services: [{port: 13562, listen: '0.0.0.0:13572', server: 13562}], proxy: {front: 13573, listen: 13574, ports: [13562], agent_port: 13572}}" \
        "$OLD/foreflow" supervisor --no-standby
}
attach() { "$NEW/foreflow" hook --dir "$WORK/hook" --attach $node >> attach.log; }
stop() { kill "$1" $agent && wait $agent 2> /dev/null || true; }
# Returns false once the job has ended.
await_holds() { until held=$(status '.held_requests | select(. > 0)'); do [ ! -e result ] && kill -0 $job || return 1; sleep 0.05; done; }

hadoop org.apache.hadoop.yarn.server.resourcemanager.ResourceManager > manager.log 2>&1 &
hadoop org.apache.hadoop.yarn.server.nodemanager.NodeManager > node.log 2>&1 &
node=$!
await grep 'Registered with ResourceManager' node.log
# This machine has memory for every file, so each map's output is written out and dropped as it appears.
while sleep 0.2; do
    for index in disk/mnt/usercache/*/appcache/*/output/*/file.out.index; do
        if [ -e "$index" ] && ! grep -qsF "$index" cooled; then
            dd of="${index%.index}" oflag=nocache conv=notrunc,nocreat,fdatasync count=0 status=none || true
            echo "$index" >> cooled
        fi
    done
done &

seed=0
for way in "$@"; do
    agent= faults=0 seed=$((seed + 1))
    case $way in
    hook | faults) attach && hooked && await status '.hooks > 0' ;;
    proxy | upgrade) proxied && await status .mode ;;
    esac
    rm -f result
    hadoop io.foreflow.lab.hadoop.Sort "$way" $seed $((MEGABYTES * 1000000)) "$(yes h0 | head -n "$MAPS" | paste -sd,)" \
        "$(yes "$(jq -n "1 / $REDUCERS")" | head -n "$REDUCERS" | paste -sd,)" "$WORK/out" result > job.log 2>&1 &
    job=$!
    while [ "$way" = faults ] && await_holds; do
        case $((faults++ % 3)) in
        0) kill -STOP $agent && sleep $((RANDOM % 3)).3 && kill -CONT $agent ;;
        1) stop -KILL && hooked ;;
        2) stop -KILL && sleep $((RANDOM % 5)) && hooked ;;
        esac
    done
    if [ "$way" = upgrade ] && await_holds && attach && await_holds; then
        stop -TERM && hooked && faults=1
    fi
    wait $job
    echo "$way: $faults faults amid holds; $(grep -E '^(problem|maps_rerun|fetches_failed|tasks_lost)' result | sort | paste -sd' ');" \
        "fetching $(cat logs/*_"$(printf %04d $seed)"/*/syslog.shuffle | grep -oP 'freed by .* in \K\d+' | jq -s 'add / 1000') s in all;" \
        "$([ -z "$agent" ] || status '{fetches_completed}')"
    [ -z "$agent" ] || stop -TERM
done
