#!/bin/bash
# node.sh ACTION DIR SELF MASTER WORKER...: does one step on the machine named SELF, with its programs and logs
# under DIR, and its shuffle files under $DISK.
# The master's machine also runs the three controllers, since its disk is not throttled.
set -eu
action=$1 dir=$2 self=$3 master=$4
shift 4
workers=("$@")
kit=$(cd "$(dirname "$0")" && pwd)
foreflow=$dir/foreflow/foreflow
disk=${DISK:-$dir/disk}
export SPARK_HOME=$dir/spark SPARK_SCALA_VERSION=2.13 SPARK_LOCAL_HOSTNAME=$self

address_of() { getent ahostsv4 "$1" | awk '{print $1; exit}'; }

spark() {
    local opens=()
    for package in java.lang java.lang.invoke java.lang.reflect java.io java.net java.nio java.util \
        java.util.concurrent java.util.concurrent.atomic jdk.internal.ref sun.nio.ch sun.nio.cs sun.security.action \
        sun.util.calendar; do
        opens+=("--add-opens=java.base/$package=ALL-UNNAMED")
    done
    SPARK_LOCAL_IP=$(address_of "$self") java "${opens[@]}" -Dio.netty.tryReflectionSetAccessible=true -Xmx1g \
        -cp "$SPARK_HOME/conf:$SPARK_HOME/jars/*" "$@"
}

tls() { echo "tls: {authority: $kit/certs/authority.pem, certificate: $kit/certs/$1.pem, key: $kit/certs/$1.key}"; }

controllers() { echo "[$master:760$1, $master:762$1, $master:764$1]"; }

index=0
for i in "${!workers[@]}"; do
    if [ "${workers[i]}" = "$self" ]; then index=$i; fi
done

install() {
    mkdir -p "$disk" "$dir"/{foreflow,logs,spark/conf,spark/work}
    tar xzf "$kit"/foreflow-*.tar.gz -C "$dir/foreflow" --strip-components 1
    ln -sfn "$kit/jars" "$SPARK_HOME/jars"
    touch "$SPARK_HOME/RELEASE"
    echo "SPARK_LOCAL_DIRS=$disk" > "$SPARK_HOME/conf/spark-env.sh"
    cat > "$SPARK_HOME/conf/spark-defaults.conf" <<END
spark.master spark://$master:7077
spark.authenticate true
spark.authenticate.secret $(cat "$kit/secret")
spark.master.rest.enabled false
spark.ui.enabled false
spark.shuffle.service.enabled true
spark.executor.memory 2g
spark.executor.cores 4
spark.cores.max $((4 * ${#workers[@]}))
spark.scheduler.minRegisteredResourcesRatio 1
spark.executor.extraClassPath $kit/job.jar
spark.driver.port 7100
spark.blockManager.port 7400
END
    {
        echo 'uplink: 10Gbit/s'
        echo 'hosts:'
        for worker in "${workers[@]}"; do echo "  - {name: $worker, address: $(address_of "$worker"), rack: 0}"; done
    } > "$dir/topology.yaml"
    cat > "$dir/agent.yaml" <<END
host: $index
topology: topology.yaml
framework_conf: spark/conf
gateway: {services: [{port: 7337, listen: "0.0.0.0:7337", server: 7338}]}
mode: observe
controllers: $(controllers 0)
state: state
status: 0.0.0.0:7612
$(tls "agent$index")
END
    for id in 0 1 2; do
        cat > "$dir/controller$id.yaml" <<END
topology: topology.yaml
listen: 0.0.0.0:76$((2 * id))0
status: 0.0.0.0:76$((2 * id))2
replica: {id: $id, peers: $(controllers 1), directory: controller$id}
$(tls "controller$id")
END
    done
}

start_controller() {
    "$foreflow" controller --config "$dir/controller$1.yaml" >> "$dir/logs/controller$1.log" 2>&1 &
    echo $! > "$dir/controller$1.pid"
}

start() {
    if [ "$self" = "$master" ]; then
        spark org.apache.spark.deploy.master.Master --host "$self" --port 7077 > "$dir/logs/master.log" 2>&1 &
        for id in 0 1 2; do start_controller $id; done
        return
    fi
    SPARK_LOCAL_DIRS=$disk spark -Dspark.shuffle.service.port=7338 org.apache.spark.deploy.worker.Worker \
        --host "$self" --port 7078 --cores 16 --memory 8g "spark://$master:7077" > "$dir/logs/worker.log" 2>&1 &
    "$foreflow" supervisor --config "$dir/agent.yaml" > "$dir/logs/agent.log" 2>&1 &
}

everywhere() { "$foreflow" "$@" --all --config "$dir/agent.yaml" --certs "$kit/certs"; }

# Without Foreflow the executors go straight to the shuffle service, and the agents do nothing, not even read ahead.
measure() {
    everywhere mode "$2" > /dev/null
    local applications meeting
    read -ra applications <<< "${APPLICATIONS:-24:48:2400,72:240:900}"
    meeting=$(mktemp -d -p "$dir")
    for shuffles in "${applications[@]}"; do
        spark org.apache.spark.deploy.SparkSubmit --conf "spark.shuffle.service.port=$3" --class ColdShuffle \
            "$kit/job.jar" "${#workers[@]}" "$1" "$meeting" "${#applications[@]}" "$shuffles" 2>> "$dir/logs/driver.log" &
    done
    wait
}

# The upgrade of docs/operations.md, without waiting for a quiet moment, so that it cuts fetches.
roll() {
    everywhere drain --limit 1s
    for id in 0 1 2; do
        pid=$(cat "$dir/controller$id.pid")
        kill "$pid"
        tail --pid "$pid" -s 0.1 -f /dev/null
        start_controller $id
        until curl -sf -o /dev/null --cacert "$kit/certs/authority.pem" --cert "$kit/certs/operator0.pem" \
            --key "$kit/certs/operator0.key" --connect-to "foreflow::$master:" "https://foreflow:76$((2 * id))2/health"; do
            sleep 0.2
        done
        echo "controller$id is back"
    done
}

case $action in
install | start | roll) $action ;;
doctor) "$foreflow" doctor --config "$dir/agent.yaml" ;;
direct) measure direct pass-through 7338 ;;
foreflow) measure foreflow active 7337 ;;
*) echo "unknown action $action" >&2 && exit 2 ;;
esac
