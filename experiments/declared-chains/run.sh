#!/bin/bash
# run.sh NUMBER DIR: simulates a warehouse night with no history, without and with its DAG. After three earlier nights it then
# asks which job would gain most by going first, a third of the way in, and simulates the night without and with that priority.
set -eu
root=$(dirname "$(readlink -f "$0")")/../..
night=$2/wh$1
mkdir -p "$night"
python3 "$root/experiments/foresight/warehouse.py" "$2" "$1" 1
python3 "$root/experiments/foresight/nights.py" "$night.yaml" "$night"

# simulate WAY NIGHT JAVA_OPTIONS OPTION...
simulate() {
    FOREFLOW_JAVA_OPTS=$3 "$root/foreflow" simulate "$night/$2.yaml" --out "$night/$1" --policy foreflow "${@:4}" >"$night/$1.txt" 2>&1
    seconds=$(python3 -c "import json; print(round(json.load(open('$night/$1/report.json'))['runs'][0]['makespan_s']))")
    echo "${night##*/} $1 $seconds $(grep WHATIF "$night/$1.txt" | tr '\n' ' ')"
}

simulate first 3 ''
simulate dag 3 "-Ddag=$night/3.yaml" --learned "$night/empty-log"
for earlier in 0 1 2; do simulate earlier $earlier '' --learned "$night/log" >/dev/null; done
cp -r "$night/log" "$night/log-copy"
at=$((seconds / 3))
simulate asked 3 "-Dat=$at" --learned "$night/log"
simulate raised 3 "-Dat=$at -Draise=true" --learned "$night/log-copy"
