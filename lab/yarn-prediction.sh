#!/bin/bash
# Measures how much of a multi-stage SQL query the agents predict, with Foreflow deployed as on a real YARN cluster.
#
#   lab/yarn-prediction.sh MEGABYTES[:PARTITIONS]... [-- SPARK_SETTING=VALUE...]
#
# It runs the lab's pipeline job once for each size. Every host is a network namespace with a NodeManager and an agent
# that reads its configuration. Unlike in `foreflow demo`, a task's requests do not pass its own host's agent, and no
# emulated link delays them. Spark's sizes and the agent's are divided by SCALE. Needs root, unshare, ip, curl and jq.
set -eu
home=$(readlink -f "$(dirname "$0")/..")
: "${HOSTS:=6}" "${CORES:=2}" "${SCALE:=16}"

if [ -z "${WORK:-}" ]; then
    "$home/foreflow" --version >/dev/null
    WORK=$(mktemp -d)
    trap '[ -n "${KEEP:-}" ] && echo "Files are kept in $WORK" || rm -rf "$WORK"' EXIT
    # Every process ends with these namespaces.
    WORK=$WORK unshare --net --pid --fork --mount-proc --kill-child "$0" "$@"
    exit
fi
cd "$WORK"
sizes=()
while [ $# -gt 0 ] && [ "$1" != -- ]; do sizes+=("$1") && shift; done
[ $# -eq 0 ] || shift
hosts=$(seq 0 $((HOSTS - 1)))

await() {
    for _ in $(seq 900); do grep -qs "$2" "$1" && return || sleep 0.2; done
    echo "$1 never said '$2':" && tail -n 20 "$1" && exit 1
}
link_jars() {
    mkdir -p "$2"
    local target=$home/lab/workloads/$1/target n=0
    for jar in "$target/foreflow-$1.jar" $(tr : ' ' <"$target/runtime.classpath"); do ln -s "$jar" "$2/$((n++))-${jar##*/}"; done
}
site() {
    echo "<configuration>"
    for pair in "$@"; do echo "<property><name>${pair%%=*}</name><value>${pair#*=}</value></property>"; done
    echo "</configuration>"
}
tls() { echo "tls: {authority: $WORK/certs/authority.pem, certificate: $WORK/certs/$1.pem, key: $WORK/certs/$1.key}"; }

mount -t tmpfs none /run
ip link set lo up
ip link add switch type bridge && ip address add 10.9.0.250/24 dev switch && ip link set switch up
printf '127.0.0.1 localhost\n10.9.0.250 master %s\n' "$(hostname)" >hosts
printf 'uplink: 10Gbit/s\nhosts:\n' >topology.yaml
for h in $hosts; do
    ip netns add "h$h" && ip link add "to$h" master switch up type veth peer eth0 netns "h$h"
    ip -n "h$h" address add "10.9.0.$((h + 1))/24" dev eth0 && ip -n "h$h" link set eth0 up && ip -n "h$h" link set lo up
    echo "10.9.0.$((h + 1)) h$h" >>hosts
    echo "  - {name: h$h, address: 10.9.0.$((h + 1)), rack: $((h % 2))}" >>topology.yaml
done
"$home/foreflow" certs topology.yaml --out certs >/dev/null
link_jars hadoop hadoop && link_jars spark spark/jars && touch spark/RELEASE

JAVA_HOME=$(dirname "$(dirname "$(readlink -f "$(command -v java)")")")
options="-Djdk.net.hosts.file=$WORK/hosts -Djava.net.preferIPv4Stack=true -Djava.io.tmpdir=$WORK -XX:-UsePerfData -XX:+UseSerialGC -XX:ActiveProcessorCount=2"
opens=$(printf -- '--add-opens=java.base/%s=ALL-UNNAMED ' java.lang java.lang.invoke java.net java.nio java.util sun.nio.ch sun.security.action)
export JAVA_HOME
yarn=(hadoop.tmp.dir="$WORK/tmp" yarn.resourcemanager.hostname=master yarn.scheduler.minimum-allocation-mb=512
    yarn.resourcemanager.nodemanagers.heartbeat-interval-ms=100 yarn.resourcemanager.connect.retry-interval.ms=500
    yarn.scheduler.capacity.root.queues=default yarn.scheduler.capacity.root.default.capacity=100)
mkdir master && site "${yarn[@]}" | tee master/capacity-scheduler.xml >master/yarn-site.xml
printf 'log4j.rootLogger=INFO,c\nlog4j.appender.c=org.apache.log4j.ConsoleAppender\nlog4j.appender.c.layout=org.apache.log4j.SimpleLayout\n' >hadoop/log4j.properties
# shellcheck disable=SC2206  # These hold several options.
daemon=(java $options $opens -XX:TieredStopAtLevel=1 -Xmx256m)
"${daemon[@]}" -cp 'master:hadoop:hadoop/*' org.apache.hadoop.yarn.server.resourcemanager.ResourceManager >master.log 2>&1 &

printf 'topology: topology.yaml\nlisten: 10.9.0.250:7600\nreplica: {id: 0, peers: [10.9.0.250:7601], directory: ledger}\n%s\n' "$(tls controller0)" >controller.yaml
FOREFLOW_JAVA_OPTS="-Xms256m -Xmx1g -XX:SoftMaxHeapSize=512m" "$home/foreflow" controller --config controller.yaml >controller.log 2>&1 &

for h in $hosts; do
    mkdir "h$h"
    site "${yarn[@]}" "$@" yarn.nodemanager.{hostname="h$h",local-dirs="$WORK/h$h/d0,$WORK/h$h/d1",log-dirs="$WORK/h$h/logs"} \
        yarn.nodemanager.{resource.memory-mb=2560,container-monitor.enabled=false,admin-env.JAVA_TOOL_OPTIONS="$options"} \
        yarn.nodemanager.disk-health-checker.max-disk-utilization-per-disk-percentage=100 \
        yarn.nodemanager.aux-services{=spark_shuffle,.spark_shuffle.class=io.foreflow.lab.spark.ShuffleAuxiliaryService} \
        "yarn.nodemanager.aux-services.spark_shuffle.classpath=$WORK/spark/jars/*" \
        spark.authenticate=true spark.shuffle.service.port=7338 >"h$h/yarn-site.xml"
    cat >"h$h/agent.yaml" <<END
host: $h
topology: ../topology.yaml
framework_conf: .
gateway: {services: [{port: 7337, listen: "0.0.0.0:7337", server: 7338}]}
scheduler: {large_fetch: $((1000 / SCALE))kB}
controllers: [10.9.0.250:7600]
status: 7612
$(tls "agent$h")
END
    ip netns exec "h$h" "${daemon[@]}" -cp "h$h:hadoop:hadoop/*" org.apache.hadoop.yarn.server.nodemanager.NodeManager >"h$h/node.log" 2>&1 &
    ip netns exec "h$h" "$home/foreflow" supervisor --config "h$h/agent.yaml" >"h$h/agent.log" 2>&1 &
done
for h in $hosts; do await "h$h/node.log" "Registered with ResourceManager" && await "h$h/agent.log" "Guided by"; done

mkfifo orders && exec 3<>orders
printf '%s\n' spark.{master=yarn,driver.host=master,ui.enabled=false,authenticate=true,shuffle.service.enabled=true} \
    spark.yarn.{"jars=local:$WORK/spark/jars/*",stagingDir="file://$WORK/staging",populateHadoopClasspath=false,am.memory=512m} \
    spark.executor.{instances="$HOSTS",cores="$CORES"} spark.scheduler.minRegisteredResourcesRatio=1 \
    spark.reducer.maxSizeInFlight=$((48 / SCALE))m spark.sql.adaptive.advisoryPartitionSizeInBytes=$((64 * 1024 / SCALE))k \
    spark.sql.adaptive.coalescePartitions.minPartitionSize=$((1024 / SCALE))k \
    spark.sql.adaptive.skewJoin.skewedPartitionThresholdInBytes=$((256 * 1024 / SCALE))k "$@" >spark.conf
SPARK_HOME=$WORK/spark HADOOP_CONF_DIR=$WORK/master "${daemon[@]}" -Xmx2g -cp 'master:spark/jars/*' org.apache.spark.deploy.SparkSubmit \
    --properties-file spark.conf --class io.foreflow.lab.spark.Driver spark-internal "$WORK" <orders >driver.log 2>&1 &
await driver.log "driver ready"

statuses() {
    for h in $hosts; do
        ip netns exec "h$h" curl -sSk --noproxy '*' --cert certs/operator0.pem --key certs/operator0.key https://127.0.0.1:7612/api/status
    done | jq -s .
}
run() {
    local bytes=$((${1%%:*} * 1000000 / SCALE)) partitions=200
    [[ $1 != *:* ]] || partitions=${1#*:}
    rm -f result.json && statuses >before.json
    jq -nc --argjson hosts "$HOSTS" --argjson maps $((2 * HOSTS * CORES)) --argjson n "$partitions" --argjson bytes $bytes "{
        result_file: \"result.json\", seed: $RANDOM, rehearsal: false, jobs: [{name: \"pipeline\", submit_millis: 0, after: [],
        map_hosts: [range(\$maps) | \"h\(. % \$hosts)\"], shares: [range(\$n) | 1 / \$n], bytes: \$bytes}]}" >&3
    await result.json problem
    statuses | jq -r --arg size "$1" --slurpfile old before.json --slurpfile result result.json '
        def gain(f): (map(f) | add) - ($old[0] | map(f) | add);
        def percent(part; whole): if whole == 0 then "-" else "\(100 * part / whole | round)%" end;
        $result[0][0] as $job | "\($size) MB: \(if $job.problem == "" then "right" else $job.problem end)" +
        " in \($job.end_s - $job.start_s | round) s; \(gain(.counts.large_bytes) / 1e6 | round) MB in large fetches;" +
        " predicted \(percent(gain(.counts.predicted_bytes); gain(.counts.large_bytes)))," +
        " with a precision of \(percent(gain(.counts.announced_bytes - .counts.unfetched_bytes); gain(.counts.announced_bytes)));" +
        " \(gain(.sight.unresolved_blocks)) blocks and \(gain(.sight.opaque_connections)) connections unmanaged"'
}
run 500 >/dev/null
for size in "${sizes[@]}"; do run "$size"; done
