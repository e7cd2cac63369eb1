#!/bin/sh
# kit.sh DIR WORKERS: gathers what each machine needs, after `./mvnw package -DskipTests`.
set -eu
here=$(cd "$(dirname "$0")" && pwd)
root=$here/../..
mkdir -p "$1/jars"
cd "$1"
cp "$root"/dist/target/foreflow-*.tar.gz "$here/node.sh" .
tr : '\n' < "$root/spark-jobs/target/runtime.classpath" | xargs cp -t jars
javac -proc:none -cp 'jars/*' -d classes "$here/ColdShuffle.java"
jar cf job.jar -C classes .
# Certificates depend only on the number of hosts.
{
    echo 'uplink: 10Gbit/s'
    echo 'hosts:'
    seq "$2" | sed 's/.*/  - {name: h&, address: 192.0.2.&, rack: 0}/'
} > count.yaml
"$root/foreflow" certs count.yaml --out certs
rm certs/authority.key
head -c 24 /dev/urandom | base64 > secret
