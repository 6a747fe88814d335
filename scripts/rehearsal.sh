# Source this in bash, in an empty folder. It starts the real chain of docs/operators/starting.md on
# loopback, and settles one trade, for the examples on the other operators' pages.
#
# The validators alder, birch, cedar and damson serve their APIs on ports 7401, 7411, 7421 and 7431,
# and their operators' pages one port higher. The venue is north, and reader.key is its read key.
# The chain is private. Its one councillor is chair, and its auditor is regulator.

declare -A pid
all='alder birch cedar damson'
start() { for name; do tidewater node --config $name/config.toml 2>> $name.log & pid[$name]=$!; done; }
stop() { for name; do kill ${pid[$name]}; wait ${pid[$name]}; done; }
healthy() { for port; do until curl -sf -o /dev/null 127.0.0.1:$port/health; do sleep 0.2; done; done; }

port=7400
for name in $all; do
  tidewater keygen validator $name --name "${name^} Bank" --address 127.0.0.1:$port --api 127.0.0.1:$((port + 1))
  port=$((port + 10))
done
tidewater keygen venue north --name 'North Exchange'
tidewater keygen councillor chair
tidewater keygen auditor regulator
cat > ledger.toml <<'END'
venues = 1
assets = [{ name = "USD", decimals = 2 }, "GILT-2030"]
accounts = [
  { count = 2, asset = 0, venue = 0, balance = 1000000 },
  { count = 2, asset = 1, venue = 0, balance = 500 },
]
END
tidewater genesis assemble --name harbour --ledger ledger.toml --threshold 1 \
  */validator.toml north/venue.toml chair/councillor.toml regulator/auditor.toml
chain=$(tidewater genesis confirm genesis.toml --json | jq -r .chain_id)

port=7402
for name in $all; do
  tidewater setup $name --genesis genesis.toml --chain-id "$chain" --accounts openings/accounts.csv
  echo "operator_listen = '127.0.0.1:$port'" >> $name/config.toml
  port=$((port + 10))
done
start $all
healthy 7401 7411 7421 7431

echo '{"settle": [[0, -9850], [1, 9850], [3, -10], [2, 10]]}' |
  tidewater submit - --key north/venue.key --journal north/venue.journal --id 1 --receipts receipts
tidewater delegate reader.key --key north/venue.key --days 7
