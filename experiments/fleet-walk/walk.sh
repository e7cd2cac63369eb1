#!/bin/bash
# usage: walk.sh KIT WORK START ME MASTER WORKER0 WORKER1 WORKER2 WORKER3
# Run it on all five machines. Each takes the manual's steps at fixed times after START, in seconds since 1970.
here=$(dirname "$(readlink -f "$0")")
kit=$1 work=$2 start=$3 me=$4 master=$5
shift 5
workers=("$@")
libs=$kit/libs etc=$work/etc
for n in 0 1 2 3; do [ "$me" = "${workers[n]}" ] && number=$n; done
. "$here/site.sh"

say() { echo "[$(($(date +%s) - start)) s] $*"; }
# at SECONDS WHO COMMAND...: WHO is master, worker numbers such as 012, or all.
at() {
    [[ $2 == all || $2 == *${number:-master}* ]] || return 0
    while (($(date +%s) < start + $1)); do sleep 0.2; done
    shift 2
    say "\$ $*"
    "$@" || say "exit status $?"
}
foreflow() { "$work/opt/foreflow/foreflow" "$@"; }
operate() { foreflow "$@" --all --config "$etc/agent.yaml" --certs "$etc"; }

unpack() {
    mkdir -p "$work/opt/$1" && tar xzf "$kit/releases/$1.tar.gz" -C "$work/opt/$1" --strip-components 1
    ln -sfn "$work/opt/$1" "$work/opt/foreflow"
}
list_racks() { for n in "$@"; do echo "${workers[n]} /rack$((n / 2))"; done >"$work/racks"; }
first_topology() { list_racks 0 1 2 && foreflow topology "$work/racks" --uplink 10Gbit/s >"$etc/topology.yaml"; }
update_topology() {
    list_racks "$@"
    foreflow topology "$work/racks" --update "$etc/topology.yaml" >"$etc/topology.new" && mv "$etc/topology.new" "$etc/topology.yaml"
}
example() {
    sed -E "s#ctl([0-2]).example.com:76#$master:7\1#g; s#^host: 0#host: ${number:-0}#; s#agent0#agent${number:-0}#g;
        s#/var/lib#$work#; s#^framework_conf: .*#framework_conf: $HADOOP_CONF_DIR#" "$work/opt/new/examples/$1"
}
install() { mkdir -p "$etc" && cp "$kit"/releases/certs/* "$etc" && unpack new && first_topology && example agent-yarn.yaml >"$etc/agent.yaml"; }

# These two stand in for systemctl.
up() { "$work/opt/foreflow/foreflow" "$1" --config "$etc/$2.yaml" >>"$work/$2.log" 2>&1 & echo $! >"$work/$2.pid"; }
down() { local pid && pid=$(cat "$work/$1.pid") && kill "$pid" && while kill -0 "$pid" 2>/dev/null; do sleep 0.05; done; }

start_controllers() {
    for id in 0 1 2; do
        example controller.yaml | sed -E "s#id: 0#id: $id#; s#controller0#controller$id#g; s#0.0.0.0:76#0.0.0.0:7$id#; s#foreflow-controller#replica$id$1#;
            s#peers: .*#peers: [$master:7001, $master:7101, $master:7201]#" >"$etc/controller$id.yaml"
        up controller controller$id
    done
}
restart_controllers() { for id in 0 1 2; do down controller$id && up controller controller$id && sleep 12; done; }
stop_controllers() { for id in 0 1 2; do down controller$id; done; }
doctor() { foreflow doctor --config "$etc/agent.yaml" | grep -v ^OK; return "${PIPESTATUS[0]}"; }
start_agent() { up supervisor agent; }
restart_agent() { down agent && sleep 0.2 && start_agent; }
check_health() { printf '#!/bin/sh\n%s\n' "${1:+exec $work/opt/new/yarn/node-health.sh 7339 13573}" >"$work/health.sh"; }
opt_in() {
    spark_defaults spark.{,hadoop.spark.}shuffle.service.port=7339 "$@"
    mapred_site "mapreduce.admin.reduce.child.java.opts=-Djava.net.preferIPv4Stack=true -DproxyHost=127.0.0.1 -DproxyPort=13573" \
        mapreduce.reduce.shuffle.{connect.timeout=5000,fetch.retry.enabled=true,retry-delay.max.ms=3000}
}
opt_out() { spark_defaults && mapred_site; }
decommission() { echo "${workers[0]}" >"$work/excluded" && hadoop org.apache.hadoop.yarn.client.cli.RMAdminCLI -refreshNodes -g 600 -client 2>&1 | tail -n 1; }
page() { curl -sS --cacert "$etc/authority.pem" --cert "$etc/operator0.pem" --key "$etc/operator0.key" -m 5 \
    $(for id in 0 1 2; do echo "--resolve foreflow:7${id}02:127.0.0.1 https://foreflow:7${id}02/api/agents"; done) | grep -oE '"(name|connected)" ?: ?[^,]*' | xargs; }
# 32c34be knows no retired hosts or marks, and serves one framework.
install_old() {
    unpack old && sed -i 's/, retired: true//; /^marks:/d' "$etc/topology.yaml" && rm -rf "$work/foreflow-agent"
    sed -i "s#^framework_conf: .*#framework: {name: spark, disks: [$work/local]}#; s/^mode: .*/mode: active/" "$etc/agent.yaml"
}
upgrade() { ln -sfn "$work/opt/new" "$work/opt/foreflow" && example agent-yarn.yaml | sed 's/^mode: .*/mode: active/' >"$etc/agent.yaml"; }

mkdir -p "$work" && list_racks 0 1 2 3 && configure_site
at 0 master start_master
at 10 012 start_node_manager
at 30 master start_jobs

at 40 all install
at 45 master start_controllers ""
at 60 012 doctor
at 65 012 start_agent
at 80 012 doctor
at 80 master spark_job --conf spark.shuffle.service.port=7339 --conf spark.hadoop.spark.shuffle.service.port=7339
at 140 master operate verdict
at 150 master operate mode active
at 150 all opt_in
at 150 012 check_health on
at 215 master operate status
at 215 1 doctor

at 230 all update_topology 0 1 2 3
at 235 3 sed -i "s/^mode: .*/mode: active/" "$etc/agent.yaml"
at 235 3 start_agent
at 250 3 check_health on
at 250 3 start_node_manager
at 250 master page
at 265 3 doctor
at 270 master decommission
at 350 all update_topology 1 2 3
at 355 0 down agent
at 360 master operate status
at 360 master page
at 365 master operate drain

at 440 all opt_out
at 440 123 check_health
at 510 123 down agent
at 510 master stop_controllers

at 515 all install_old
at 520 master start_controllers old
at 520 123 start_agent
at 540 all opt_in spark.shuffle.readHostLocalDisk=false
at 600 all upgrade
at 600 master restart_controllers
at 605 1 restart_agent
at 620 2 restart_agent
at 635 3 restart_agent
at 680 master foreflow status --host "${workers[1]},${workers[2]},${workers[3]}" --config "$etc/agent.yaml" --certs "$etc"
at 685 all opt_out
at 755 123 down agent
at 755 master stop_controllers
at 780 master touch "$work/stop"
at 840 0123 count_trouble
