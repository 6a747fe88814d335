#!/usr/bin/env bash
# Runs `standard` on four validators, with a `tidewater index` following for each further argument.
#
#   journal/measurements/scripts/measure_index.sh SECONDS FOLDER '--books FOLDER/all.db' '--books postgresql://...' ...
#
# Each indexer starts with the chain, and so must first enter the accounts and then catch up. Its
# log, with how far behind it is every ten seconds, is left in FOLDER/index-N.log. A workload
# that is already in FOLDER/workload is run in place of `standard`.
set -euo pipefail
programs=${PROGRAMS:-target/release} seconds=$1 folder=$2
shift 2

[ -d "$folder/workload" ] ||
  "$programs/tidewater-lab" generate standard "$folder/workload" --validators 4 --seconds "$seconds"
"$programs/tidewater-lab" run "$folder/workload" --out "$folder/out" > /dev/null &
lab=$!
until key=$(find "$folder/out" -name 'venue-*.key' 2> /dev/null | grep .); do
  kill -0 $lab
  sleep 0.2
done
genesis=$(dirname "$key")/../genesis.toml indexers=()
for arguments; do
  # shellcheck disable=SC2086
  "$programs/tidewater" index --genesis "$genesis" --key "$key" $arguments \
    2> "$folder/index-${#indexers[@]}.log" &
  indexers+=($!)
done
wait $lab || echo "the run broke a promise"
ps -o cputimes,rss,args -p "${indexers[*]}"
kill "${indexers[@]}"
wait
