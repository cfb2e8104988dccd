#!/bin/bash
# Servers of one core each, of which the second shares its core with a busy neighbour and so gets about half of it.
# Prints the benchmark's result, and then what each node holds and leads.
# usage: benchmarks/slow_node.sh PROGRAM NODES [options of `embedps bench`]
set -eu
program=$1 nodes=$2 data=$(mktemp -d) seed=127.0.0.1:17600
shift 2
trap 'kill -9 $(jobs -p); wait 2>/dev/null; rm -rf "$data"' EXIT
export EMBEDPS_MARK_DIR=$data
for ((node = 0; node < nodes; node++)); do
    taskset -c "$node" "$program" serve --listen "127.0.0.1:$((17600 + node))" --data "$data/$node" --join "$seed" \
        --threads 1 --memory-limit 4GiB 2>/dev/null &
done
"$program" init --address "$seed" --nodes "$nodes" --shards $((4 * nodes)) --durability memory >/dev/null 2>&1
taskset -c 1 sh -c 'while :; do :; done' &
taskset -c "$nodes-$(($(nproc --all) - 1))" "$program" bench --address "$seed" "$@"
"$program" status --address "$seed" | grep -E '^(NODE|127)'
