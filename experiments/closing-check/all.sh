#!/bin/bash
# all.sh OUT ARCHIVE NAME...   plays the named runs in turn, as root. See README.md.
here=$(dirname "$(realpath "$0")")
out=$1 archive=$2
shift 2
mkdir -p "$out"
for name in "$@"; do
    run=("$out/$name" "$archive")
    tls=$(grep -o tls <<< "$name")
    case $name in
    spark | spark-tls) "$here/jobs.py" "${run[@]}" load=spark rate=10 $tls ;;
    hadoop | hadoop-tls) "$here/jobs.py" "${run[@]}" load=hadoop rate=15 memory=32MB $tls ;;
    tez | tez-tls) "$here/jobs.py" "${run[@]}" load=tez rate=12 memory=32MB $tls ;;
    raw) "$here/../three-hooks-audit/strike.py" "${run[@]}" relays seconds=100 controllers=kill,wipe,pause,isolate \
        hosts=kill_relay,isolate,pause,kill,kill_server,hang,pause_server,kill_amid_hang:5 ;;
    lab | lab-relays) "$here/../../foreflow" run "$here/../../scenarios/$(grep -o relay <<< "$name" | sed 's/$/-/')faults.yaml" \
        --policy foreflow --out "$out/$name" ;;
    three) "$here/control.py" "${run[@]}" everything seconds=150 ;;
    five) "$here/control.py" "${run[@]}" everything controllers=5 seed=2 ;;
    direct) "$here/control.py" "${run[@]}" everything direct seconds=150 seed=3 ;;
    unsynced) "$here/control.py" "${run[@]}" power unsynced faults=1 ;;
    *) "$here/control.py" "${run[@]}" "$name" ;;
    esac > "$out/$name.log" 2>&1
    echo "$name ended with $? at $(date +%T), at a load of $(cut -d' ' -f1 /proc/loadavg)"
    "$here/judge.py" "$out/$name"
done
