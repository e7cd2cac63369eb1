#!/bin/bash
# Installs Foreflow with every hook under a running Spark and HDFS, and uninstalls it while a job runs. That job's event log is in
# HDFS, from where `estimate` reads it directly and through a history server. It must be root and process 1 of namespaces of its own.
# shellcheck disable=SC2029,SC2016
set -eu
# shellcheck source=dist/src/test/resources/three-hosts/hosts.sh
. "$(dirname "$0")/hosts.sh"
# shellcheck source=dist/src/test/resources/three-hosts/spark.sh
. "$rig/spark.sh"
logs='hdfs://host1:8020/spark-logs'

hdfs() {
    ssh "$1" "export HADOOP_CONF_DIR=/opt/hadoop; . /opt/hadoop/hadoop-env.sh; exec java -Xmx256m -cp '/opt/hadoop:$(cat hadoop.classpath)' $2"
}

state() {
    for host in host1 host2 host3; do ssh $host 'cat /opt/*/*-env.sh /opt/spark/conf/*; ls /etc/systemd/system /usr/local/bin'; done
}

# The hosts share two folders with this machine, which must stay as they are.
uninstall() {
    ssh "$1" "unshare --mount sh -ec 'mount -n -t tmpfs none /var/tmp; mount -n -t tmpfs none /dev/shm; /opt/foreflow/uninstall --purge'"
}

rounds() {
    grep -c '^round ' job.log || true
}

has_rounds() {
    [ "$(rounds)" -ge "$1" ]
}

# The job repeats its shuffles until it reads a byte.
job() {
    spark host1 "-Dspark.master=spark://host1:7077 -Dspark.cores.max=3 -Dspark.eventLog.enabled=true -Dspark.eventLog.dir=$logs \
        io.foreflow.lab.spark.Rounds" >job.log 2>&1
}

for host in host1 host2 host3; do
    mkdir -p $host/opt/hadoop/webapps/{hdfs,datanode,static}
    site fs.defaultFS hdfs://host1:8020 >$host/opt/hadoop/core-site.xml
    site dfs.namenode.name.dir /opt/names dfs.datanode.data.dir /opt/blocks dfs.namenode.resource.du.reserved 0 >$host/opt/hadoop/hdfs-site.xml
    echo 'export HADOOP_HEAPSIZE_MAX=256m' >$host/opt/hadoop/hadoop-env.sh
done
state >before.txt
hdfs host1 'org.apache.hadoop.hdfs.server.namenode.NameNode -format' >format.log 2>&1
hdfs host1 org.apache.hadoop.hdfs.server.namenode.NameNode >namenode.log 2>&1 &
until_true hdfs host1 'org.apache.hadoop.fs.FsShell -mkdir /spark-logs'

"$RELEASE/foreflow" init site --controllers host1 --framework-conf /opt/spark/conf
for host in host1 host2 host3; do scp -r "$RELEASE" site/controller site/agent $host:; done
ssh host1 'foreflow-*/install --steer-tasks --namenode /opt/hadoop controller agent'
ssh host2 'foreflow-*/install --steer-tasks agent'
ssh host3 'foreflow-*/install agent'
cat data-node-hook.sh >>host3/opt/hadoop/hadoop-env.sh
hdfs host3 '$HDFS_DATANODE_OPTS org.apache.hadoop.hdfs.server.datanode.DataNode' >datanode.log 2>&1 &
until_true test -e host3/opt/blocks/current/VERSION
state >installed.txt

: >job.log
{
    until_true has_rounds 2
    for host in host1 host2 host3; do uninstall $host >$host-uninstall.txt 2>&1 || echo failed >>$host-uninstall.txt; done
    until_true has_rounds $(($(rounds) + 2))
    echo
} | job
cp job.log first-job.log
state >after.txt
find host?/opt/foreflow* host?/etc/foreflow* host?/lib/foreflow* -type f 2>/dev/null | sort >left.txt || true
: >job.log
{ until_true has_rounds 1 && echo; } | job

spark host1 "-Dspark.history.fs.logDirectory=$logs org.apache.spark.deploy.history.HistoryServer" >history.log 2>&1 &
"$RELEASE/foreflow" estimate "$logs" >from-hdfs.txt
until_true sh -c '"$0" estimate http://host1:18080 >from-history.txt && [ $(grep -c " rounds (" from-history.txt) = 2 ]' "$RELEASE/foreflow"
hdfs host3 'org.apache.hadoop.fs.FsShell -get /spark-logs /opt/copied'
"$RELEASE/foreflow" estimate host3/opt/copied >from-copy.txt
"$RELEASE/foreflow" estimate "$logs-typo" 2>refusals.txt || true
HADOOP_USER_NAME=stranger "$RELEASE/foreflow" estimate "$logs" 2>>refusals.txt || true
"$RELEASE/foreflow" estimate http://host1:18080 --until 2020-01-01 2>>refusals.txt || true
