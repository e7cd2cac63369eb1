#!/bin/bash
# build.sh KIT: adds HDFS's servers and these clients to a kit that lab/real-kernel/kit.sh has made.
set -euo pipefail
here=$(dirname "$(realpath "$0")") kit=$(realpath "${1:?usage: build.sh KIT}")
version=$(basename "$kit"/yarn/hadoop-common-*.jar .jar)
(cd "$here/../../.." && ./mvnw --batch-mode --quiet --non-recursive dependency:copy \
    -Dartifact="org.apache.hadoop:hadoop-hdfs:${version#hadoop-common-}" -DoutputDirectory="$kit/yarn")
javac -nowarn -proc:none -cp "$kit/jars/*" -d "$kit/clients" "$here"/*.java
# Maven's jar has no web pages, and a server will not start without their directory.
mkdir -p "$kit"/clients/webapps/{journal,hdfs,datanode,static}
