#!/usr/bin/env bash
# Starts a validator on 20 million distinct balances, from their file and then from a checkpoint.
#
#   scripts/measure_opening.sh grouped|mixed|funded
#
# `grouped` has each venue's accounts of each asset together. `mixed` gives every account one of 60
# venues and one of 20 assets at random. `funded` also gives every fourth a funder of its own.
set -euo pipefail
tidewater=$(realpath "${PROGRAMS:-target/release}")/tidewater shape=$1
folder=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; rm -rf "$folder"' EXIT
cd "$folder"

awk -v shape="$shape" 'BEGIN {
  print "account,asset,venue,balance,funder"
  for (n = 0; n < 20000000; n++) {
    funded = shape == "funded" && n % 4 == 3
    if (!funded) kind = shape == "grouped" ? int(n / 16667) : int(rand() * 1200)
    printf "%d,%d,%d,%.0f,%s\n", n, kind % 20, kind / 20, n * 1000 + rand() * 999, funded ? n - 1 : ""
  }
}' > accounts.csv
printf 'venues = 60\nassets = [%s]\n' "$(seq -f '"A%g",' 20)" > ledger.toml
"$tidewater" keygen validator alder --address 127.0.0.1:7460 --api http://127.0.0.1:7461 > /dev/null
for venue in {0..59}; do "$tidewater" keygen venue "venue-$venue" > /dev/null; done

TIMEFORMAT='assembled in %R s'
time "$tidewater" genesis assemble --open --name large --ledger ledger.toml --accounts accounts.csv \
  alder/validator.toml venue-*/venue.toml > /dev/null
sed -i 's/^checkpoint_heights.*/checkpoint_heights = 200/' genesis.toml
chain=$("$tidewater" genesis confirm genesis.toml --json | jq -r .chain_id)
"$tidewater" setup alder --genesis genesis.toml --chain-id "$chain" --accounts accounts.csv > /dev/null

for from in file checkpoint; do
  "$tidewater" node --config alder/config.toml 2> alder.log &
  TIMEFORMAT="healthy from the $from in %R s"
  time until curl -sf -o /dev/null 127.0.0.1:7461/health; do kill -0 $! && sleep 0.1; done
  until ls alder/data | grep -v unfinished | grep -q checkpoint; do sleep 0.1; done
  grep VmHWM /proc/$!/status
  kill $! && wait $!
  rm -f alder/accounts.csv
done
du -m accounts.csv genesis.toml alder/data/checkpoint*
