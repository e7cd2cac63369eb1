#!/bin/bash
# nights.sh KIT OUT foreflow|twin PLAN...: runs each plan in turn, and judges it. Needs root.
set -uo pipefail
[ $# -ge 4 ] || { sed -n '2s/^# //p' "$0" >&2; exit 2; }
here=$(dirname "$(realpath "$0")") out=$2 side=$3 code=0
PYTHONPATH=$(realpath "$1")
export PYTHONPATH PYTHONDONTWRITEBYTECODE=1
for plan in "${@:4}"; do
    "$here/night.py" "$plan" "$side" "$out/$plan-$side" && "$here/judge.py" "$out/$plan-$side" || code=1
done
exit $code
