#!/bin/bash
# Makes three hosts with a standalone Spark, runs ./install.sh, then a job, then ./check.sh.
# It must be root and process 1 of namespaces of its own, so that all ends with it.
set -eu
mkdir spark/conf
touch spark/RELEASE
# shellcheck source=dist/src/test/resources/three-hosts/hosts.sh
. "$(dirname "$0")/hosts.sh"

spark() {
    local opens
    opens=$(printf -- '--add-opens=java.base/%s=ALL-UNNAMED ' java.lang java.lang.invoke java.nio java.util sun.nio.ch)
    ssh "$1" ". /opt/spark/conf/spark-env.sh; SPARK_HOME='$WORK/spark' SPARK_SCALA_VERSION=2.13 exec java -Xmx600m $opens \
        -Dspark.shuffle.service.enabled=true -Dspark.executor.memory=512m -cp '$WORK/spark/jars/*' $2"
}

all_are_guided() {
    [ "$(sh check.sh | grep -Ec ' 1 +controller')" = 3 ]
}

spark host1 org.apache.spark.deploy.master.Master >master.log 2>&1 &
until_true grep 'elected leader' master.log
for host in host1 host2 host3; do
    spark $host 'org.apache.spark.deploy.worker.Worker --cores 1 --memory 1g --work-dir /opt/spark/work spark://host1:7077' >$host-worker.log 2>&1 &
done
for host in host1 host2 host3; do until_true grep 'Successfully registered' $host-worker.log; done

sh -e install.sh
until_true all_are_guided
# The job repeats its shuffles until it reads a byte.
{ until_true grep -Pz '(?s)(round \w+ with.*){3}' job.log && echo; } |
    spark host1 '-Dspark.master=spark://host1:7077 -Dspark.cores.max=3 -Dspark.scheduler.minRegisteredResourcesRatio=1 io.foreflow.lab.spark.Rounds' >job.log 2>&1
sh check.sh >status.txt
for host in host1 host2 host3; do
    # shellcheck disable=SC2016
    ssh $host 'grep ^Pss: /proc/$(cat /run/foreflow-controller.pid)/smaps_rollup' >>memory.txt
done
