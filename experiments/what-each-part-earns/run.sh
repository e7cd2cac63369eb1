#!/bin/sh
# run.sh SCENARIO...: simulates each with every part on, and with one part off at a time. Apply one-class.patch first.
set -eu
sweep=$(dirname "$0")/../live-paths/sweep.py
alone=$(mktemp -d)
trap 'rm -r "$alone"' EXIT
for night; do
    copy=$alone/$(basename "$night" .yaml)-no-controller.yaml
    # The events come last in these files.
    { cat "$night"; grep -q '^events:' "$night" || echo events:; echo '  - {at: 0s, kill: controllers}'; } >"$copy"
    "$sweep" "${SEEDS:-1,2,3}" "$night" "" "--scheduler announce=arrivals" "--scheduler assignments=false" \
        "--planner paths=false" -DoneClass=true "--planner rate_caps=false"
    "$sweep" "${SEEDS:-1,2,3}" "$copy" ""
done
