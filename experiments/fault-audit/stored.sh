#!/bin/bash
# stored.sh OLD NEW, each a 'foreflow' command: OLD's controllers die with a full ledger, and both versions open a copy of it.
old=$1 new=$2 dir=$(mktemp -d) pids=()
trap 'stop; rm -rf "$dir"' EXIT
start() { "$@" >>"$dir/log" 2>&1 & pids+=($!); }
stop() { kill -9 "${pids[@]}"; wait; pids=(); } 2>/dev/null
controllers() { for id in 0 1 2; do start "$1" controller --config "$dir/live/controller$id.yaml"; done; }

"$old" bench layout --hosts 160 --controllers localhost,localhost,localhost --loads localhost --out "$dir/live" >/dev/null
for id in 0 1 2; do printf '\nhistory: history\n' >>"$dir/live/controller$id.yaml"; done
controllers "$old"
start "$old" bench load --config "$dir/live/load0.yaml"
start "$old" bench storm --cluster "$dir/live/cluster.yaml" --fetches 400000 --repeat 1000
live() {
    curl -sk --cert "$dir/live/certs/operator0.pem" --key "$dir/live/certs/operator0.key" https://localhost:7602/metrics |
        awk '/^foreflow_controller_transfers_live / { n = $2 } END { printf "%d", n }'
}
until [ -n "$(find "$dir/live" -name 'snapshot-*')" ] && [ "$(live)" -gt 50000 ]; do sleep 0.05; done
stop
mv "$dir/live" "$dir/stored"
for version in "$old" "$new"; do
    rm -rf "$dir/live" && cp -a "$dir/stored" "$dir/live" && rm -r "$dir/live/history"
    controllers "$version"
    until grep -qs took_office "$dir"/live/history/*; do sleep 0.5; done
    grep -h leader_knows "$dir"/live/history/* | head -n 1 | python3 -c '
import hashlib, json, sys
names = sorted((book["host"], book["incarnation"], n) for book in json.load(sys.stdin)["books"] for span in book["sequences"] for n in range(*span))
print(sys.argv[1], "knows", len(names), "transfers,", hashlib.md5(str(names).encode()).hexdigest())' "$version"
    stop
done
