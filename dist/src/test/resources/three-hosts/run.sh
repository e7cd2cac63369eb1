#!/bin/bash
# Makes three hosts with a standalone Spark, runs ./install.sh, then a job, then ./check.sh.
# It must be root and process 1 of namespaces of its own, so that all ends with it.
set -eu
export WORK=$PWD
rig=$(dirname "$0")
mkdir java spark/conf
touch spark/RELEASE
# The hosts' own /opt may hide Java.
mount --rbind "$JAVA_HOME" java
mount --rbind /tmp /mnt
cp -r "$rig/bin" .
export JAVA_HOME=$WORK/java PATH=$WORK/bin:$WORK/java/bin:$PATH:/usr/sbin:/sbin

until_true() {
    until "$@" >last.txt 2>&1; do sleep 0.5; done
}

boot() {
    local host=host$1 name
    mkdir -p "$host"/{home,tmp,etc/systemd/system,opt/{disk,spark/conf},lib,run/systemd/system,bin}
    for name in /etc/{alternatives,java*,ld.so.cache}; do cp -a "$name" "$host/etc" 2>/dev/null || true; done
    printf '%s:x:0:0::/:/bin/sh\n' root foreflow >"$host/etc/passwd"
    echo 'root:x:0:' >"$host/etc/group"
    printf '127.0.0.1 localhost\n10.7.0.1 host1\n10.7.0.2 host2\n10.7.0.3 host3\n' >"$host/etc/hosts"
    # Java attaches by a socket in /tmp that is named for a process id, so each host needs its own.
    find /tmp -mindepth 1 -maxdepth 1 -type d ! -name 'hsperfdata*' -printf '/mnt/%f\0' 2>/dev/null | xargs -0r ln -st "$host/tmp"
    echo 'export SPARK_LOCAL_DIRS=/opt/disk' >"$host/opt/spark/conf/spark-env.sh"
    # shellcheck disable=SC2016
    unshare --net --mount --uts --pid --fork --mount-proc sh -ec 'cd $0; hostname $0
        for bind in etc:/etc opt:/opt lib:/var/lib run:/run bin:/usr/local/bin tmp:/tmp; do mount -nc --bind ${bind%:*} ${bind#*:}; done
        touch up; exec sleep infinity' "$host" &
    until_true test -e "$host/up"
    pgrep --parent $! >"$host/pid"
    ip link add "$host" master rack up type veth peer name eth0 netns "$(cat "$host/pid")"
    ssh "$host" "ip link set lo up && ip address add 10.7.0.$1/24 dev eth0 && ip link set eth0 up"
}

spark() {
    local opens
    opens=$(printf -- '--add-opens=java.base/%s=ALL-UNNAMED ' java.lang java.lang.invoke java.nio java.util sun.nio.ch)
    ssh "$1" ". /opt/spark/conf/spark-env.sh; SPARK_HOME='$WORK/spark' SPARK_SCALA_VERSION=2.13 exec java -Xmx600m $opens \
        -Dspark.shuffle.service.enabled=true -Dspark.executor.memory=512m -cp '$WORK/spark/jars/*' $2"
}

all_are_guided() {
    [ "$(sh check.sh | grep -Ec ' 1 +controller')" = 3 ]
}

ip link set lo up
ip link add rack up type bridge
ip address add 10.7.0.9/24 dev rack
for number in 1 2 3; do boot $number; done
mount --bind host1/etc/hosts /etc/hosts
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
