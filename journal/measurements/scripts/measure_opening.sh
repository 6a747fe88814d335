#!/usr/bin/env bash
# Starts a validator on distinct balances, from their file and then from a checkpoint.
#
#   journal/measurements/scripts/measure_opening.sh grouped|mixed|funded [ACCOUNTS [VENUES [open|private]]]
#
# `grouped` has each venue's accounts of each asset together. `mixed` gives every account a venue
# and one of 20 assets at random. `funded` also gives every fourth a funder of its own.
set -euo pipefail
tidewater=$(realpath "${PROGRAMS:-target/release}")/tidewater shape=$1
accounts=${2:-20000000} venues=${3:-60} kind=${4:-open} port=${PORT:-7460}
folder=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; rm -rf "$folder"' EXIT
cd "$folder"

awk -v shape="$shape" -v count="$accounts" -v kinds=$((20 * venues)) 'BEGIN {
  print "account,asset,venue,balance,funder"
  for (n = 0; n < count; n++) {
    funded = shape == "funded" && n % 4 == 3
    if (!funded) kind = int((shape == "grouped" ? n / count : rand()) * kinds)
    printf "%d,%d,%d,%d,%s\n", n, kind % 20, kind / 20, rand() * 1e9, funded ? n - 1 : ""
  }
}' > accounts.csv
printf 'venues = %d\nassets = [%s]\n' "$venues" "$(seq -f '"A%g",' 20)" > ledger.toml
"$tidewater" keygen validator alder --address "127.0.0.1:$port" --api "http://127.0.0.1:$((port + 1))" > /dev/null
for venue in $(seq "$venues"); do "$tidewater" keygen venue "venue-$venue" > /dev/null; done
flags=(--open) file=accounts.csv
if [[ $kind == private ]]; then
  "$tidewater" keygen auditor auditor > /dev/null
  flags=(--no-council auditor/auditor.toml) file=openings/accounts.csv
fi

TIMEFORMAT='assembled in %R s, with %U + %S s of CPU'
time "$tidewater" genesis assemble --name large --ledger ledger.toml --accounts accounts.csv \
  "${flags[@]}" alder/validator.toml venue-*/venue.toml > /dev/null
sed -i 's/^checkpoint_heights.*/checkpoint_heights = 200/' genesis.toml
chain=$("$tidewater" genesis confirm genesis.toml --json | jq -r .chain_id)
TIMEFORMAT='set up in %R s'
time "$tidewater" setup alder --genesis genesis.toml --chain-id "$chain" --accounts $file > /dev/null

for from in file checkpoint; do
  "$tidewater" node --config alder/config.toml 2> alder.log &
  TIMEFORMAT="healthy from the $from in %R s"
  time until curl -sf -o /dev/null "127.0.0.1:$((port + 1))/health"; do kill -0 $! && sleep 0.02; done
  awk '{ printf "  %.2f s of CPU, ", ($14 + $15) / 100 }' /proc/$!/stat
  awk '/VmHWM/ { printf "%d MB at most\n", $2 / 1024 }' /proc/$!/status
  until ls alder/data | grep -v unfinished | grep -q checkpoint; do sleep 0.1; done
  kill $! && wait $!
  rm -f alder/accounts.csv
done
du -m accounts.csv genesis.toml alder/data/checkpoint*
