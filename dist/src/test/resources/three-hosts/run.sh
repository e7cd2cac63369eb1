#!/bin/bash
# Makes three hosts with a standalone Spark, runs ./install.sh, then a job, then ./check.sh.
# It must be root and process 1 of namespaces of its own, so that all ends with it.
set -eu
# shellcheck source=dist/src/test/resources/three-hosts/hosts.sh
. "$(dirname "$0")/hosts.sh"
# shellcheck source=dist/src/test/resources/three-hosts/spark.sh
. "$rig/spark.sh"

all_are_guided() {
    [ "$(sh check.sh | grep -Ec ' 1 +controller')" = 3 ]
}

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
