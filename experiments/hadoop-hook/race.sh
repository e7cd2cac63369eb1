#!/bin/bash
# race.sh MAPS REDUCERS BLOCK_KB WAY...   times one host's MapReduce shuffle on a spindle. See README.md.
set -eu
here=$(dirname "$(realpath "$0")")
: "${NEW:=$here/../..}" "${SEEDS:=1 2 3}" "${SLOTS:=16}" "${MEMORY:=400MB}" "${OPTIONS:=}" "${JARS:=}" "${TLS:=false}" "${USERS:=false}"
if [ -z "${WORK:-}" ]; then
    export WORK=$(mktemp -d)
    trap '"$NEW/lab/spindle/device.sh" down "$WORK/disk"; [ -n "${KEEP:-}" ] || rm -rf "$WORK"' EXIT
    # Every process ends with these namespaces.
    DEVICE=$("$NEW/lab/spindle/device.sh" up "$WORK/disk" 3G) unshare --net --pid --fork --mount-proc --kill-child "$0" "$@"
    exit
fi
ip link set lo up
cd "$WORK"
shape="-Dmaps=$1 -Dreducers=$2 -Dkb=$3 -Dslots=$SLOTS"
shift 3
path=$JARS:.:$NEW/agent/hook/target/server-classes:$(cat "$NEW/lab/workloads/hadoop/target/runtime.classpath")
path=$(tr : '\n' < "$NEW/agent/server/target/runtime.classpath" | grep /jna-):$path
javac -nowarn -proc:none -cp "$path" -d . "$here/Race.java" 2> javac.log
echo '{uplink: 10Gbit/s, hosts: [{name: h0, address: 127.0.0.2, rack: 0}]}' > topology.yaml
scheme=http
if $TLS; then
    scheme=https OPTIONS+=" -Dmapreduce.shuffle.ssl.enabled=true -Djavax.net.ssl.trustStore=keys -Djavax.net.ssl.trustStorePassword=password"
    keytool -genkeypair -keyalg EC -dname CN=h0 -ext san=ip:127.0.0.2 -keystore keys -storepass password 2> /dev/null
    echo '<configuration><property name="ssl.server.keystore.location" value="keys"/>
        <property name="ssl.server.keystore.password" value="password"/></configuration>' > ssl-server.xml
fi

as_yarn=()
if $USERS; then
    mkdir jars && cp $(tr : '\n' <<< "$path" | grep 'jar$') jars && path=.:$NEW/agent/hook/target/server-classes:jars/*
    chown nobody . disk/mnt && chmod 755 .
    as_yarn=(setpriv --reuid=nobody --regid=3000 --clear-groups)
fi

race() { exec ${as:-} java -Xmx1g -XX:+UseSerialGC -XX:-UsePerfData -XX:ActiveProcessorCount=16 --add-opens=java.base/java.io=ALL-UNNAMED -cp "$path" $shape -Dseed="$seed" $OPTIONS "$@"; }
await() { for _ in {1..900}; do "$@" > /dev/null 2>&1 && return; sleep 0.1; done; tail ./*.log; exit 1; }
counter() { awk -v name="$1" '$1 == name { print $2 }' disk/fuse/stats; }
status() { curl -s 127.0.0.1:7612/api/status | jq -c "$1" | grep -vx false; }
agent() {
    echo "{host: 0, topology: topology.yaml, framework: {name: hadoop, disks: [disk/mnt]}, status: 7612, scheduler: {memory: $MEMORY}, $1}" > agent.yaml
    shift
    "${as_yarn[@]}" "$@" --config agent.yaml >> agent.log 2>&1 &
    agent=$!
}

for seed in $SEEDS; do
    rm -rf disk/mnt/usercache
    (race Race write disk/mnt)
    if $USERS; then chown -R 2001:3000 disk/mnt/usercache/user && chmod -R u=rwX,g=rX,o= disk/mnt/usercache/user; fi
    sync -f disk/mnt
    for way in "$@"; do
        server=() reducers=() agent=
        echo "${way#*:}" > "/sys/block/$DEVICE/queue/read_ahead_kb"
        case $way in
        hook:* | killed:*)
            server=("-javaagent:$NEW/agent/foreflow-hook.jar=$WORK/hook")
            agent "hook: hook" "${AGENT:-$NEW/foreflow}" agent
            ;;
        proxy:*)
            reducers=("-Xbootclasspath/a:$(find "$OLD/agent" -name foreflow-reducer.jar)" -Djava.protocol.handler.pkgs=io.foreflow.agent.reducer -Dforeflow.proxy=127.0.0.1:13573)
            agent "gateway: {services: [{port: 13562, listen: '0.0.0.0:13572', server: 13562}], proxy: {front: 13573, listen: 13574, ports: [13562], agent_port: 13572}}" \
                "$OLD/foreflow" supervisor --no-standby
            ;;
        esac
        : > server.log
        as=${as_yarn[*]} race "${server[@]}" -Dmapreduce.shuffle.port=13562 Race serve "$WORK/disk/mnt" < <(sleep 1d) >> server.log 2>&1 &
        handler=$!
        await grep -x 13562 server.log
        [ -z "$agent" ] || await status '.sight.outputs > 0'
        find disk/mnt -name file.out -exec dd if={} iflag=nocache count=0 status=none ';'
        sleep 2
        bytes=$(counter read_bytes) seeks=$(counter read_seeks)
        race "${reducers[@]}" Race fetch $scheme://127.0.0.2:13562 > seconds 2>> fetch.log &
        fetching=$!
        if [[ $way == killed:* ]]; then
            sleep 5 && kill -9 $agent && wait $agent 2> /dev/null || true
            agent "hook: hook" "${AGENT:-$NEW/foreflow}" agent
        fi
        wait $fetching || echo FAILED > seconds
        echo "seed $seed $way: $(cat seconds) s, $((($(counter read_bytes) - bytes) / 1000000)) MB, $(($(counter read_seeks) - seeks)) seeks," \
            "load $(cut -d' ' -f1 /proc/loadavg) $([ -z "$agent" ] || status '{fetches_completed, let_go: .hook.let_go.lease}')"
        [ -z "$agent" ] || status . > "$way.json"
        kill $handler $agent && wait $handler $agent || true
    done
done
