#!/usr/bin/env bash
# Runs each scenario that has a target once, six at a time on two cores each. Needs root, 12 cores and 60 GB.
#     benchmarks/crowd/targets.sh target/release/embedps [OPTION of rig.py...]
set -u
scenarios=(
    "steady --load 1.1 --seconds 120"
    "steady --load 2 --seconds 120"
    "steady --load 10 --seconds 120"
    "steady --load 1.1 --shards 12 --seconds 120"
    "dip --load 0.8 --seconds 110"
    "slow --load 0.7 --lasts 100 --seconds 120"
    "cut --load 0.75 --lasts 30 --seconds 165"
    "pause --load 0.75 --lasts 30 --seconds 165"
    "kill --load 0.6 --seconds 90"
    "burst --load 0.8 --seconds 90"
    "lockstep --load 0.8 --seconds 130"
)
out=$(mktemp -d)
trap 'rm -r "$out"' EXIT
for number in "${!scenarios[@]}"; do
    read -ra scenario <<<"${scenarios[number]}"
    # Each has 3,000 threads, and all together would pass the usual limit of 32,768 process IDs.
    place=$((number % 6))
    ((place)) || wait
    taskset -c "$((2 * place)),$((2 * place + 1))" \
        python3 "$(dirname "$0")/rig.py" "$1" "${scenario[@]}" "${@:2}" >"$out/$number" 2>&1 &
done
wait
for number in "${!scenarios[@]}"; do cat "$out/$number"; done
for number in "${!scenarios[@]}"; do
    figures=$(grep -oE 'goodput [0-9]+%|failed [0-9]+|has gone: \w+' "$out/$number" | sed 's/goodput //; s/has //' | xargs)
    echo "${scenarios[number]/ --seconds*/}: $figures | $(tail -n 1 "$out/$number" | sed 's/ (real.*//' | cut -c1-70)"
done
