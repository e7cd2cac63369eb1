#!/bin/bash
# Runs a controller, an agent and a hooked shuffle service on each of three hosts, and plays each line of ./faults.txt:
#
#     FAULT DIRECTORY NODE...
#
# The fault strikes two hosts, of which one leads. The nodes that the line names are killed there, and so start amid it.
# $FIRST_FAULT, if set, strikes all directories but the settings of two hosts before any node has ever run.
# It prints a verdict for each line, and stops at the first from which the cluster does not recover within a minute.
set -eu
# shellcheck source=dist/src/test/resources/three-hosts/hosts.sh
. "$(dirname "$0")/hosts.sh"
hosts=(host1 host2 host3)
release=$(echo "$WORK"/foreflow-*)
fault_seconds=15
# Agents would otherwise leave archives of their classes on this machine.
for host in "${hosts[@]}"; do ssh "$host" 'mount -t tmpfs none /dev/shm'; done

# Each fault has a command that begins it on a host and one that ends it. $disk is a file system, whose `data` a node uses.
# shellcheck disable=SC2016
declare -A begin=(
    [full]='! cat /dev/zero >$disk/filler 2>/dev/null'
    [read-only]='mount --bind $disk $disk && mount -o remount,bind,ro $disk'
    [missing]='mount -t tmpfs -o ro none $disk'
    [unmounted]='mount -t tmpfs -o mode=755 none $disk'
    [hung]='exec 9<>/dev/fuse && mount -ic -t fuse -o fd=9,rootmode=40000,user_id=0,group_id=0 none $disk &&
        { sleep infinity >/dev/null 2>&1 & echo $! >$disk.pid; }'
    [no-names]='cp /etc/hosts /run/hosts && sed -n 1p /run/hosts >/etc/hosts'
    [no-address]='ip address flush dev eth0'
    [clock-ahead]='echo +400d >/run/next && mv /run/next /run/clock'
    [clock-behind]='echo -400d >/run/next && mv /run/next /run/clock'
) end=(
    [full]='rm $disk/filler'
    [read-only]='umount -l $disk'
    [missing]='umount -l $disk'
    [unmounted]='umount -l $disk'
    [hung]='kill $(cat $disk.pid) && umount -lc $disk'
    [no-names]='cat /run/hosts >/etc/hosts'
    [no-address]='ip address add 10.7.0.$(uname -n | tr -d a-z)/24 dev eth0'
    [clock-ahead]='echo +0 >/run/next && mv /run/next /run/clock'
    [clock-behind]='echo +0 >/run/next && mv /run/next /run/clock'
)

# supervise HOST NODE COMMAND: restarts it after the pauses of its unit. The shuffle service gets a controller's.
supervise() {
    local unit=$release/systemd/foreflow-${2/service/controller}.service status clock=''
    grep -qx Restart=always "$unit"
    [ -z "${FAKETIME_LIBRARY:-}" ] || clock="LD_PRELOAD=$FAKETIME_LIBRARY FAKETIME_TIMESTAMP_FILE=/run/clock \
        FAKETIME_CACHE_DURATION=1 FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0"
    while true; do
        status=0
        ssh "$1" "echo \$\$ >/run/$2.pid; exec env $clock $3" || status=$?
        echo "It exited with $status"
        ! grep -Eq "^RestartPreventExitStatus=.*\b$status\b" "$unit" || return
        EXIT_STATUS=$status sh -c "$(sed -n 's/\$\$/$/; s/^ExecStopPost=//p' "$unit")"
        sleep "$(sed -n 's/ms$/e-3/; s/^RestartSec=//p' "$unit")"
    done >>"$1-$2.log" 2>&1
}

set_up() {
    local name size
    for name in settings:1m controller:200m agent:10m hook:1m shuffle:50m; do
        size=${name#*:} name=${name%:*}
        ssh "$1" "mkdir /opt/$name && mount -t tmpfs -o size=$size,mode=755 none /opt/$name && mkdir /opt/$name/data"
    done
    ssh "$1" "cp '$WORK'/site/controller/* '$WORK'/site/agent/* /opt/settings/data; ${end[clock-ahead]}"
    printf 'export SPARK_LOCAL_DIRS=/opt/shuffle/data\nexport SPARK_WORKER_DIR=/opt/disk\n' >"$1/opt/spark/conf/spark-env.sh"
    echo 'spark.shuffle.service.enabled true' >"$1/opt/spark/conf/spark-defaults.conf"
}

start_nodes() {
    local name
    for name in controller agent; do
        supervise "$1" $name "'$release/foreflow' $name --config /opt/settings/data/$name.yaml" &
    done
    supervise "$1" service "java -Xmx200m '-javaagent:$release/agent/foreflow-hook.jar=/opt/hook/data' -cp '$(cat classpath)' \
        io.foreflow.lab.replay.SteadyFetches /opt/shuffle/data /opt/disk" &
}

get() {
    curl -sk --noproxy '*' --max-time 3 --cert site/operator0.pem --key site/operator0.key "https://$1" | tr -d ' \n'
}

managed_bytes() {
    get "$1:7612/api/status" | grep -Po '"managed_bytes":\K\d+' || echo 0
}

# Prints whatever is wrong. Here hosts go by their addresses, since their names can be a fault's.
examine() {
    local address port answer before=() number
    rm -f leader
    for number in 1 2 3; do
        address=10.7.0.$number
        for port in 7602 7612; do
            answer=$(get $address:$port/health)
            [ "$answer" = ok ] || echo "$address:$port/health says '$answer'"
        done
        ! get $address:7602/api/status | grep -q '"agents_leased":3' || echo $number >leader
        before[number]=$(managed_bytes $address)
    done
    [ -e leader ] || echo 'no leader has given all three hosts a lease'
    sleep 2
    for number in 1 2 3; do
        [ "$(managed_bytes 10.7.0.$number)" -gt "${before[number]}" ] || echo "no fetch from host$number is managed"
    done
}

# on_struck COMMAND DIRECTORY...
on_struck() {
    local host name
    for host in "${struck[@]}"; do
        for name in "${@:2}"; do ssh "$host" "disk=/opt/$name; $1"; done
    done
}

# recovers_within SECONDS WHAT
recovers_within() {
    local began=$SECONDS wrong
    until wrong=$(examine) && [ -z "$wrong" ]; do
        [ $((SECONDS - began)) -lt "$1" ] || { printf 'Did not recover from %s:\n%s\n' "$2" "$wrong" && exit 1; }
    done
    echo "Recovered from $2 in $((SECONDS - began)) s"
}

"$release/foreflow" init site --controllers host1,host2,host3 --framework-conf /opt/spark/conf >/dev/null
sed -i 's|/var/lib/foreflow-\(.*\)|/opt/\1/data|' site/*/*.yaml
echo 'hook: /opt/hook/data' >>site/agent/agent.yaml
for host in "${hosts[@]}"; do set_up "$host"; done
if [ -n "${FIRST_FAULT:-}" ]; then
    struck=(host1 host2) directories=(-)
    [[ ${begin[$FIRST_FAULT]} != *disk* ]] || directories=(controller agent hook shuffle)
    on_struck "${begin[$FIRST_FAULT]}" "${directories[@]}"
    for host in "${hosts[@]}"; do start_nodes "$host"; done
    sleep $((2 * fault_seconds))
    on_struck "${end[$FIRST_FAULT]}" "${directories[@]}"
    recovers_within 60 "$FIRST_FAULT at the first start"
else
    for host in "${hosts[@]}"; do start_nodes "$host"; done
    recovers_within 300 'the first start'
fi

while read -r fault directory nodes <&3; do
    struck=("host$(cat leader)" "host$(($(cat leader) % 3 + 1))")
    on_struck "${begin[$fault]}" "$directory"
    for host in "${struck[@]}"; do
        echo "--- $fault $directory $nodes" | tee -a "$host"-*.log >/dev/null
        for node in $nodes; do ssh "$host" "kill -KILL \$(cat /run/$node.pid)"; done
    done
    sleep $fault_seconds
    on_struck "${end[$fault]}" "$directory"
    recovers_within 60 "$fault $directory $nodes"
done 3<faults.txt
