#!/bin/bash
# usage: run.sh SEED [CHECKOUT], as root. Two Spark workers of two executors each, on a loopback of their own.
set -eu
here=$(dirname "$(readlink -f "$0")")
home=$(readlink -f "${2:-$here/../..}")
if [ $$ != 1 ]; then
    "$home/foreflow" --version >/dev/null
    work=$(mktemp -d)
    trap 'rm -rf "$work"' EXIT
    cd "$work" && unshare --net --pid --fork --mount-proc --kill-child "$here/run.sh" "$1" "$home"
    exit
fi
ip link set lo up
mkdir jars local work1 work2 && touch RELEASE
tr ':' '\n' <"$(find "$home" -name runtime.classpath | xargs grep -l spark-core | head -n 1)" | xargs ln -sf -t jars
javac -nowarn -proc:none -cp "jars/*" -d classes "$here/Restarts.java" && jar cf job.jar -C classes .
export SPARK_HOME=$PWD SPARK_SCALA_VERSION=2.13 SPARK_LOCAL_IP=127.0.0.1 SPARK_LOCAL_HOSTNAME=127.0.0.1 SPARK_LOCAL_DIRS=$PWD/local
light="-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:-UsePerfData"
spark() { java -Xmx512m $light --add-opens=java.base/{java.lang,java.lang.invoke,java.nio,java.util,sun.nio.ch}=ALL-UNNAMED -cp "$PWD/jars/*:$PWD/job.jar" "$@"; }
spark org.apache.spark.deploy.master.Master -h 127.0.0.1 >master.log 2>&1 &
# One shuffle service serves both workers, whose executors Spark takes for two hosts.
for n in 1 2; do
    SPARK_LOCAL_IP=127.0.0.$n SPARK_LOCAL_HOSTNAME=127.0.0.$n spark -Dspark.shuffle.service.enabled=$([ $n = 1 ] && echo true || echo false) -Dspark.shuffle.service.port=7338 \
        org.apache.spark.deploy.worker.Worker -h 127.0.0.$n -c 2 -m 2g -d "$PWD/work$n" spark://127.0.0.1:7077 >worker$n.log 2>&1 &
done
echo '{uplink: 10Gbit/s, hosts: [{name: h0, address: 127.0.0.1, rack: 0}]}' >topology.yaml
cat >agent.yaml <<Y
host: 0
topology: topology.yaml
framework: {name: spark, disks: [local], logs: [work1, work2]}
gateway: {services: [{port: 7337, listen: "0.0.0.0:7337", server: 7338}]}
state: state
status: 7612
Y
"$home/foreflow" supervisor --config agent.yaml >agent.log 2>&1 &
supervisor=$!
until grep -qs 'Successfully registered' worker1.log && grep -qs Serving agent.log; do sleep 0.3; done
spark -Dspark.master=spark://127.0.0.1:7077 -Dspark.shuffle.service.enabled=true -Dspark.executor.cores=1 -Dspark.executor.memory=512m \
    -Dspark.ui.enabled=false "-Dspark.executor.extraJavaOptions=$light" -Dspark.jars="$PWD/job.jar" \
    Restarts "$home/foreflow" agent.yaml $supervisor "$1" 2>driver.log || tail driver.log
echo "$(grep -c ') ended: ' agent.log) agents ended; $(cat work?/*/*/stderr | grep -c 'Retrying fetch') fetches were retried"
