#!/bin/bash
# harrow.sh DIR: simulates Harrow's night as it recurs. Three earlier nights, each run with no history, make one log, and three
# different fourth nights then run with and without it. No run of a loop needs another, so they can go to separate machines.
set -eu
here=$(dirname "$(readlink -f "$0")")
mkdir -p "$1" && cd "$1"
python3 "$here/nights.py" "$here/../../scenarios/sim-harrow.yaml" . 6

simulate() { "${FOREFLOW:-$here/../../foreflow}" simulate "$1.yaml" --out "night$1/$2" --policy foreflow --learned "night$1/$2"; }

for night in 0 1 2; do simulate $night earlier; done
# Each of those logs is of day 1, so later nights are moved on by whole days.
for night in 0 1 2; do
    awk -v days=$night '/(start|end)_millis/ { $2 = sprintf("%.0f", $2 + days * 86400000) } !/keep_from/' night$night/earlier/runs.txt
done >runs.txt
for night in 3 4 5; do
    simulate $night first
    mkdir -p night$night/learned && cp runs.txt night$night/learned
    simulate $night learned
done
