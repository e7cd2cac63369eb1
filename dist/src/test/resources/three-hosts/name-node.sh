#!/bin/bash
# Makes a NameNode on host1 and DataNodes on host2 and host3, installs Foreflow while they run, has host2's disk avoided, and then
# kills Foreflow's nodes. It must be root and process 1 of namespaces of its own. ./hadoop.classpath has HDFS.
# shellcheck disable=SC2029
set -eu
# shellcheck source=dist/src/test/resources/three-hosts/hosts.sh
. "$(dirname "$0")/hosts.sh"
CLASSPATH=/opt/hadoop:$(cat hadoop.classpath)
export CLASSPATH
servers=org.apache.hadoop.hdfs.server

foreflow() {
    "$RELEASE/foreflow" "$@" --config site/agent/agent.yaml --certs site
}

# A failed read or write ends the script.
first_replica() {
    ssh host2 "java -XX:TieredStopAtLevel=1 '$rig/FirstReplica.java'" 2>>client.log
}

await_steering() {
    while first=$(first_replica) || exit; [ "$first" != 'first: host3' ]; do :; done
}

# kill_node NODE: on host1. Then HDFS's own order must be back, until that node is.
kill_node() {
    ssh host1 "kill -9 \$(cat /run/foreflow-$1.pid)"
    echo "without the $1, $(first_replica)" >>story.txt
    ssh host1 "systemctl restart foreflow-$1"
    await_steering
}

for host in host1 host2 host3; do
    mkdir -p $host/opt/hadoop/webapps/{hdfs,datanode,static}
    site fs.defaultFS hdfs://host1:8020 >$host/opt/hadoop/core-site.xml
    site dfs.namenode.name.dir /opt/names dfs.datanode.data.dir /opt/blocks dfs.namenode.resource.du.reserved 0 >$host/opt/hadoop/hdfs-site.xml
    site yarn.nodemanager.local-dirs /opt/disk >$host/opt/hadoop/yarn-site.xml
done
rmdir host1/opt/disk
echo 'foreflow-agent:x:0:0::/:/bin/sh' >>host1/etc/passwd
ssh host1 "java $servers.namenode.NameNode -format" >format.log 2>&1
ssh host1 "exec java -Xmx256m $servers.namenode.NameNode" >namenode.log 2>&1 &
for host in host2 host3; do ssh $host "exec java -Xmx256m $servers.datanode.DataNode" >$host-datanode.log 2>&1 & done
for host in host2 host3; do until_true test -e $host/opt/blocks/current/VERSION; done

"$RELEASE/foreflow" init site --controllers host1 --framework-conf /opt/hadoop
for host in host1 host2 host3; do scp -r "$RELEASE" site/controller site/agent $host:; done
ssh host1 'foreflow-*/install --namenode /opt/hadoop controller agent'
for host in host2 host3; do ssh $host 'foreflow-*/install --user root agent'; done
until foreflow status --all | tee status.txt | grep -q 'NameNode.* 2 DataNode'; do sleep 1; done
ssh host1 'foreflow doctor --config /etc/foreflow/agent.yaml' >doctor.txt || true

echo "at first, $(first_replica)" >story.txt
foreflow avoid /opt/blocks --host host2
await_steering
kill_node controller
kill_node agent
