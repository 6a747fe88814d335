#!/usr/bin/env bash
# Times `index` of 3,600,000 trades over a million accounts, each with a random reference.
# usage: journal/measurements/scripts/time_index.sh PROGRAM [OTHER PROGRAMS, to index the same chain]
set -euo pipefail
programs=$(realpath "$@") first=$(realpath "$1") folder=$(mktemp -d -p "$PWD")
trap 'jobs -p | xargs -r kill; wait; rm -rf "$folder"' EXIT
cd "$folder"
echo 'venues = 1
assets = ["USD"]
accounts = [{ count = 1000000, asset = 0, venue = 0, balance = 1000000000000 }]' > ledger.toml
"$first" localnet --validators 4 --dir net --ledger ledger.toml > ready 2>&1 &
until grep -q committing ready; do sleep 0.2; done
cd net
for id in {1..6}; do
  # A few accounts are far busier than the rest, and half of the trades have four postings.
  awk -v seed=$RANDOM 'BEGIN { srand(seed); for (n = 0; n < 600000; n++) {
    a = int(250000 ^ rand()) - 1; b = 250000 + int(250000 ^ rand()); x = 1 + int(rand() * 9999)
    more = n % 2 ? sprintf(",[%d,-7],[%d,7]", b + 499998, a + 500001) : ""
    printf "{\"settle\":[[%d,-%d],[%d,%d]%s],\"ref\":\"T-%d\"}\n", a, x, b, x, more, rand() * 2e9 } }' > cycle
  "$first" submit cycle --key venues/venue-0.key --journal journal --id "$id" --json > /dev/null
done
for program in $programs; do
  rm -f books.db*
  /usr/bin/time -f "$program: %e s, %U + %S s of CPU, %M kB" "$program" index --until now --key venues/venue-0.key 2>&1 | tail -1
done
