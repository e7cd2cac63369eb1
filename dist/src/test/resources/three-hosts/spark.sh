# shellcheck shell=bash
# Starts a standalone Spark on the hosts of hosts.sh. ./spark/jars has its jars.
mkdir spark/conf
touch spark/RELEASE

spark() {
    local opens
    opens=$(printf -- '--add-opens=java.base/%s=ALL-UNNAMED ' java.lang java.lang.invoke java.nio java.util sun.nio.ch)
    ssh "$1" ". /opt/spark/conf/spark-env.sh; SPARK_HOME='$WORK/spark' SPARK_SCALA_VERSION=2.13 exec java -Xmx600m $opens \
        -Dspark.shuffle.service.enabled=true -Dspark.executor.memory=512m -cp '$WORK/spark/jars/*' $2"
}

spark host1 org.apache.spark.deploy.master.Master >master.log 2>&1 &
until_true grep 'elected leader' master.log
for host in host1 host2 host3; do
    spark $host 'org.apache.spark.deploy.worker.Worker --cores 1 --memory 1g --work-dir /opt/spark/work spark://host1:7077' >$host-worker.log 2>&1 &
done
for host in host1 host2 host3; do until_true grep 'Successfully registered' $host-worker.log; done
