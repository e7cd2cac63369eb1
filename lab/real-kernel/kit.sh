#!/bin/bash
# kit.sh DIR [NAME=ARCHIVE...]: builds Foreflow, and gathers in DIR everything that a machine needs for the benchmark.
# Each ARCHIVE is another build's dist/target/foreflow-*.tar.gz, which then races as a contender @NAME.
set -euo pipefail
here=$(dirname "$(realpath "$0")") kit=$(realpath -m "${1:?usage: kit.sh DIR [NAME=ARCHIVE...]}")
shift
root=$(realpath "$here/../..")
workload=$root/lab/workloads/spark/target
# The workers, and the master.
hosts_max=33

if [ ! -e "$kit/foreflow-spark.jar" ] && [ -n "$(ls -A "$kit" 2> /dev/null)" ]; then
    echo "$kit has files that are not of an earlier kit; name a new directory" >&2
    exit 2
fi

maven() { (cd "$root" && ./mvnw --batch-mode --quiet -Dquick "$@"); }

unpack() {
    rm -rf "${kit:?}/builds/$1"
    mkdir -p "$kit/builds/$1"
    tar xzf "$2" -C "$kit/builds/$1" --strip-components 1
}

# Copies what is of the same version as one of Spark's jars: fetch GROUP:ARTIFACT SIBLING CLASSIFIER DIR
fetch() {
    local version
    version=$(basename jars/"$2"-*.jar .jar)
    maven --non-recursive dependency:copy -Dartifact="$1:${version#"$2"-}:jar$3" -DoutputDirectory="$kit/$4"
}

# An archive of an earlier version would be taken for this one.
rm -f "$root"/dist/target/foreflow-*.tar.gz
maven --threads 4 -Dmaven.test.skip package
mkdir -p "$kit"
cp -r "$workload/foreflow-spark.jar" "$here"/*.py "$here/sql" "$kit"
unpack foreflow "$root"/dist/target/foreflow-*.tar.gz
for build in "$@"; do unpack "${build%%=*}" "${build#*=}"; done

cd "$kit"
rm -rf spindle jars hdfs yarn yarn-shuffle conditions
mkdir spindle jars yarn yarn-shuffle
cp "$root"/lab/spindle/{device.sh,spindle.c,Makefile} spindle
make --silent -C spindle
tr : '\n' < "$workload/runtime.classpath" | xargs cp -t jars
# HDFS's servers, built to go with the client that Spark has.
fetch org.apache.hadoop:hadoop-client-minicluster hadoop-client-api "" hdfs
# YARN's servers, and Spark's shuffle service for them. That is of Spark 3.5, since 4's could not be had as a library.
tr : '\n' < "$root/lab/workloads/hadoop/target/runtime.classpath" | xargs cp -t yarn
tr : '\n' < "$root/agent/hook/target/spark3.classpath" | grep -v 'slf4j' | xargs cp -t yarn-shuffle
# TPC-DS's queries, as Spark's own tests have them.
fetch org.apache.spark:spark-sql_2.13 spark-sql_2.13 :tests sql
(cd sql && jar xf ./*-tests.jar tpcds/ && rm ./*-tests.jar)
if [ -d "$here/conditions" ]; then cp -r "$here/conditions" .; fi

if [ ! -d java ]; then
    cp -rL "$(dirname "$(realpath "$(command -v javac)")")/.." java 2> /dev/null || test -x java/bin/java
    rm -r java/jmods
fi
if [ ! -e certs/agent32.pem ]; then
    rm -rf certs
    # Certificates depend only on the numbers of hosts, racks and spines.
    printf 'uplink: 10Gbit/s\nspines: 8\nhosts:\n' > hosts.yaml
    for host in $(seq $hosts_max); do
        echo "  - {name: h$host, address: 192.0.2.$host, rack: $(((host - 1) % 16))}" >> hosts.yaml
    done
    builds/foreflow/foreflow certs hosts.yaml --out certs > /dev/null
    rm hosts.yaml certs/authority.key
    head -c 24 /dev/urandom | base64 > secret
fi
python3 -B class_archive.py
