#!/bin/bash
# Rehearses the targets of `brief` on one machine, with a network namespace for each of 22 machines.
# It checks the scripts, and its figures mean nothing. It needs root, about 12 cores, and 12 minutes.
#
#   rehearse.sh PROGRAM FOLDER
set -eu
[ -n "${REHEARSING:-}" ] || REHEARSING=1 exec unshare --net --mount --pid --fork --mount-proc --kill-child "$0" "$@"
program=$(realpath "$1") folder=$2
export EMBEDPS_TOKEN=only-inside-these-namespaces EMBEDPS_MARK_DIR=/run
servers=$(seq -s, -f 10.9.0.%g 101 112) workers=$(seq -s, -f 10.9.0.%g 201 209) observer=10.9.0.250
hosts=$(echo "$servers,$workers,$observer" | tr , ' ')

mount -t tmpfs none /run
ip link add switch up type bridge
for host in $hosts; do
    ip netns add "$host"
    ip link add "$host" up master switch mtu 60000 type veth peer name eth0 mtu 60000 netns "$host"
    ip -n "$host" address add "$host/24" dev eth0
    ip -n "$host" link set eth0 up
    ip -n "$host" link set lo up
done

run() {
    local number=0 started=()
    for host in $hosts; do
        number=$((number + 1))
        ip netns exec "$host" taskset -c $((number % $(nproc))) python3 -u "$(dirname "$0")/machine.py" \
            --servers "$servers" --workers "$workers" --observer $observer --host "$host" --embedps "$program" \
            --data "$folder/$host/data" --out "$folder/$host" --rows 100000 "$@" &
        started+=($!)
    done
    wait "${started[@]}"
}
signal() { kill "-$1" "$(cat "$folder/10.9.0.$2/data/server.pid")"; }
links() { for number in "${@:2}"; do ip link set "10.9.0.$number" "$1"; done; }

cc -O2 -pthread -o /run/fanout "$(dirname "$0")/fanout_floor.c" -lm
run --fanout /run/fanout limit
run reference 1
light=(--reference 20000)
run prepare
run "${light[@]}" rate 85 1
run "${light[@]}" at-once
(sleep 25; signal STOP 103; sleep 3; signal CONT 103; sleep 5; links down 106; signal KILL 106) &
run "${light[@]}" fault lost 120
(sleep 25; links down 101 102 103 104; sleep 120; links up 101 102 103 104) &
run "${light[@]}" fault zone 180
run "${light[@]}" overload
cat "$folder/$observer/verdicts.txt"
