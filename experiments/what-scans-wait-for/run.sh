#!/bin/bash
# run.sh KIT NAME BUILD SWITCHES PORT ROUNDS plays Stage on three spindles of its own. A BUILD of "none" has no Foreflow.
kit=$1 here=$(dirname "$(realpath "$0")") build=$1/builds/$3/foreflow
home=$here/$2
mkdir -p "$home"/{conf,hook}; cd "$home" || exit
trap 'kill $agent; wait $agent; for d in 0 1 2; do "$kit/spindle/device.sh" down d$d; done' EXIT
for d in 0 1 2; do
    echo 2048 > "/sys/block/$("$kit/spindle/device.sh" up d$d 900M 2> /dev/null)/queue/read_ahead_kb"
    mkdir d$d/mnt/{hdfs,spark}
done
property() { echo "<property><name>$1</name><value>$2</value></property>"; }
{
    echo "<configuration>"
    property dfs.datanode.data.dir "$home/d0/mnt/hdfs,$home/d1/mnt/hdfs,$home/d2/mnt/hdfs"
    property dfs.namenode.name.dir "$home/names"
    property dfs.datanode.plugins io.foreflow.lab.spark.night.DataNodeReadAhead
    property dfs.block.scanner.volume.bytes.per.second 0
    property dfs.datanode.round-robin-volume-choosing-policy.additional-available-space 0
    echo "</configuration>"
} > conf/hdfs-site.xml
echo "SPARK_LOCAL_DIRS=$home/d0/mnt/spark,$home/d1/mnt/spark,$home/d2/mnt/spark" > conf/spark-env.sh
echo "spark.shuffle.service.enabled true" > conf/spark-defaults.conf
echo "{host: 0, topology: topology.yaml, controllers: [], framework_conf: conf, state: state, hook: $home/hook, status: '127.0.0.1:$5', steer: []}" > agent.yaml
echo '{uplink: 10Gbit/s, hosts: [{name: localhost, address: 127.0.0.1, rack: 0}]}' > topology.yaml
rm -rf names state
if [ "$3" != none ]; then
    hook=$("$build" hook --dir "$home/hook")
    (until [ -e names/current/seen_txid ]; do sleep 1; done; sleep 15; X=$4 exec "$build" agent --config agent.yaml) > agent.log 2>&1 &
    agent=$!
fi
java $hook -Xmx1g -XX:+UseParallelGC --add-opens=java.base/java.{lang,io}=ALL-UNNAMED -cp "$here:conf:$kit/hdfs/*:$kit/jars/*:$kit/foreflow-spark.jar" \
    Stage "$home" "$6" "$4" 2> hdfs.log > times
