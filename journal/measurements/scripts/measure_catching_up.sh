#!/usr/bin/env bash
# How many times quicker than the chain a validator replays heights, among four real processes at
# 400,000 transactions a second. It is down for 30 s, and no checkpoint falls due. The time counts
# from its restart until it proposes and serves reads. It needs 1 GB for the workload, and 3 for logs.
#
# Usage: [PROGRAMS=target/release] [NETWORK=world] journal/measurements/scripts/measure_catching_up.sh [RUNS]
set -euo pipefail
lab=${PROGRAMS:-target/release}/tidewater-lab
folder=$(mktemp -d)
trap 'rm -r "$folder"' EXIT

"$lab" generate standard "$folder/load" --validators 4 --accounts 1000000 --rate 400000 --seconds 55 \
    --network "${NETWORK:-world}"
sed -i '/^faults = /d' "$folder/load/scenario.toml"
printf '\n[[faults]]\nat_s = %s\naction = "%s"\nvalidators = [0]\n' 1.0 kill 31.0 restart >> "$folder/load/scenario.toml"
for run in $(seq "${1:-3}"); do
    "$lab" run "$folder/load" --out "$folder/$run" --protocol-set checkpoint_transactions=100000000 | tail -1 | python3 -c '
import json, sys

report = json.load(sys.stdin)
(seconds,), cpu_us = report["catch_up_s"], report["cpu_us_per_tx"]
print(f"current after {seconds} s: {1 + 30 / seconds:.1f} times the pace of the chain, at {cpu_us} us of CPU a transaction")'
done
