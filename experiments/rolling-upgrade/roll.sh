#!/bin/bash
# roll.sh OLD NEW: upgrades three controllers one at a time under agents of both versions. Each is a 'foreflow' command.
old=$1 new=$2 dir=$(mktemp -d)
trap 'kill "${pids[@]}" 2>/dev/null; wait; rm -rf "$dir"' EXIT
export FOREFLOW_JAVA_OPTS='-Xms512m -Xmx1g -XX:SoftMaxHeapSize=512m -XX:ActiveProcessorCount=2'
declare -A pids
start() { "${@:2}" >>"$dir/$1.log" 2>&1 & pids[$1]=$!; }
controller() { start "controller$2" "$1" controller --config "$dir/controller$2.yaml"; }
storm() {
    echo "== $1"
    "$new" bench storm --cluster "$dir/cluster.yaml" --fetches 20000 --repeat 2 --seed $RANDOM | grep -E 'acknowledged|VIOLATION'
    for port in 7602 7605 7608; do
        curl -sk --cert "$dir/certs/operator0.pem" --key "$dir/certs/operator0.key" "https://localhost:$port/metrics" |
            awk '/^foreflow_controller_(leader|relays_connected|transfers_live) / { printf "%s %d  ", substr($1, 21), $2 } END { print "" }'
    done
}

"$old" bench layout --hosts 160 --controllers localhost,localhost,localhost --loads localhost,localhost --out "$dir" >/dev/null
for id in 0 1 2; do controller "$old" $id; done
start load0 "$old" bench load --config "$dir/load0.yaml"
start load1 "$new" bench load --config "$dir/load1.yaml"
storm "old controllers"
for id in 2 0 1; do
    kill "${pids[controller$id]}" && wait "${pids[controller$id]}"
    controller "$new" $id
    storm "controller$id upgraded"
done
kill "${pids[controller0]}" "${pids[controller1]}" "${pids[controller2]}" && wait "${pids[controller0]}" "${pids[controller1]}" "${pids[controller2]}"
for id in 0 1 2; do controller "$new" $id; done
storm "all restarted"

echo "== controller0 alone"
kill "${pids[controller0]}" && wait "${pids[controller0]}"
sed -i -E "s/(peers: \[[^,]*),.*/\1]/" "$dir/controller0.yaml"
"$new" controller --config "$dir/controller0.yaml"
