# Source this in bash, in an empty folder, for the examples of docs/operators/members.md. It starts
# a real, private chain on loopback, with one councillor and one second of notice.
#
# The validators are v0 to v3. The venues are north, south and west, which pays all the time.

validator() { tidewater keygen validator v$1 --address 127.0.0.1:76${1}0 --api 127.0.0.1:76${1}1; }
for n in 0 1 2 3; do validator $n; done
for name in north south west; do tidewater keygen venue $name; done
tidewater keygen councillor chair
tidewater keygen auditor regulator
echo 'venues = 3
assets = ["USD"]
accounts = [{ count = 1, asset = 0, venue = 0, balance = 0 },
            { count = 1, asset = 0, venue = 1, balance = 1000 },
            { count = 1, asset = 0, venue = 2, balance = 1000000000 },
            { count = 1, asset = 0, venue = 0, balance = 0 }]' > ledger.toml
tidewater genesis assemble v?/validator.toml {north,south,west}/venue.toml chair/councillor.toml \
  regulator/auditor.toml --name rehearsal --ledger ledger.toml --threshold 1 --notice-s 1
chain=$(tidewater genesis confirm genesis.toml --json | jq -r .chain_id)
founding="--genesis genesis.toml --chain-id $chain --accounts openings/accounts.csv"
for v in v?; do tidewater setup $v $founding; done

node="tidewater node"
start() { for v; do $node --config $v/config.toml >> $v.log 2>&1 & echo $! > $v.pid; done; }
stop() { kill $(cat "${@/%/.pid}"); wait $(cat "${@/%/.pid}"); }
north="--key north/venue.key --journal north.journal"
south="--key south/venue.key --journal south.journal"
# Drafts, signs and submits the orders on standard input, under the id $1.
decree() {
  cat > decree.jsonl
  digest=$(tidewater council draft decree.jsonl --key north/venue.key --out decree --json | jq -er .digest)
  tidewater council sign decree --key chair/councillor.key --agree $digest --out decree.signed
  tidewater council submit decree.signed $north --id $1
}
epochs() { tidewater epochs --key north/venue.key --json; }
epoch() { until [ "$(epochs | jq .epoch)" = $1 ]; do sleep 0.2; done; }
# Passes if the command after $1 prints that error code.
refused() { ("${@:2}" || true) 2>&1 | grep "$1"; }
start v?

# West pays cycle after cycle through its gateway, and notes each answer in the file `paid`.
tidewater gateway --key west/venue.key --journal west.journal &
gateway=$!
for _ in {1..100}; do echo '{"settle": [[2, -1], [3, 1]]}'; done > load.jsonl
pay() { curl -sf -H "Authorization: Bearer $(cat west.journal.token)" -T load.jsonl 127.0.0.1:7400/cycles/$1; }
load() { until [ -e enough ]; do pay $(($(wc -l < paid) + 1)) | jq -ce .failures >> paid || sleep 0.2; done; }
start_paying() { load & payer=$!; }
stop_paying() { touch enough; wait $payer; rm enough; }
until [ -e west.journal.token ]; do sleep 0.1; done
touch paid
start_paying

# South has paid its id 1, and co-signed a trade under its id 0.
echo '{"settle": [[1, -50], [0, 50]]}' > payment.jsonl
tidewater submit payment.jsonl $south --id 1 --receipts receipts
echo '{"settle": [[0, -5], [1, -5], [2, 10]]}' > trade.jsonl
tidewater cosign draft trade.jsonl --cosigner 1:0 --valid-for 99 --out trade.draft $north --id 10
digest=$(tidewater cosign review trade.draft --venue 1 --key south/venue.key --json | jq -r .digest)
tidewater cosign sign trade.draft --agree $digest --max-valid-for 99 --out trade.signed $south --id 0
tidewater cosign settle trade.signed $north --id 10

# A thief with South's key gives North a mandate and a pledge, and uses up ids to the ceiling.
steal() {
  local thief="--key south/venue.key --journal thief.journal"
  echo '{"mandate": {"account": 1, "venue": 0, "allow": true}}' | tidewater submit - $thief --id 2
  echo '{"restrict": {"account": 1, "to": {"pledged": {"venue": 0, "until": 9000000000000}}}}' |
    tidewater submit - $thief --id 3
  tidewater withdraw $thief --id 4_999_999_000_000 --through 4_999_999_999_999
  refused bad_id tidewater withdraw $thief --id 5_000_000_000_000
  echo '{"settle": [[1, -900], [0, 900]]}' > loot.jsonl
}

# Fails unless South, which has a new key, has paid each id once and lost nothing to the thief.
check_south() {
  refused bad_credential tidewater account 1 --key south/venue.key
  tidewater cosign settle trade.signed $north --id 10 # It still gives its receipt.
  tidewater ids 1 --key south-new/venue.key --json | jq -e '.first_fresh_id > 5e12 and .ceiling == 5.1e12'
  tidewater submit payment.jsonl $south --id 4 # It was begun with the old key.
  tidewater submit payment.jsonl $south --id 1 # It is paid already.
  refused not_authorised tidewater submit loot.jsonl $north --id 12
  tidewater account 1 --key south-new/venue.key --json | jq -e '.account.balance | tonumber == 895'
}

# Fails unless each of West's cycles was paid once, and both venues' books agree with the chain.
check_west() {
  stop_paying
  pay $(($(wc -l < paid) + 1)) | jq -ce .failures >> paid
  pay 1 | jq -e '.failures == []' # A repeat.
  kill $gateway
  local total=$((100 * $(grep -cx '\[\]' paid)))
  tidewater account 3 --key north/venue.key --json | jq -e ".account.balance | tonumber == $total"
  for each in 0:north 2:west; do
    local venue=${each%:*} books="--books ${each#*:}.db" key="--key ${each#*:}/venue.key"
    tidewater index --venue $venue $books $key --accounts openings/venue-$venue.csv --until now
    tidewater books verify $venue $books $key
  done
  tidewater books statement 3 --books north.db --json | jq -e ".closing | tonumber == $total"
}
