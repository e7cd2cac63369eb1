#!/bin/bash
# run.sh NUMBER DIR: simulates warehouse night NUMBER on three earlier nights, and then its fourth in five ways.
# Each way leaves DIR/whNUMBER/WAY/report.json. FOREFLOW names the command, if it is not this checkout's.
set -eu
here=$(dirname "$(readlink -f "$0")")
night=$2/wh$1
mkdir -p "$night"
python3 "$here/warehouse.py" "$2" "$1" 1
python3 "$here/nights.py" "$night.yaml" "$night"

simulate() { "${FOREFLOW:-$here/../../foreflow}" simulate "$night/$2.yaml" --out "$night/$1" --policy "${@:3}" >/dev/null 2>&1; }

for earlier in 0 1 2; do simulate earlier $earlier foreflow --learned "$night/log"; done
cp -r "$night/log" "$night/log-copy"
simulate learned 3 foreflow --learned "$night/log"
simulate first 3 foreflow
simulate local 3 local
simulate rewired-learned rewired foreflow --learned "$night/log-copy"
simulate rewired-first rewired foreflow
