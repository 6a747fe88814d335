# Source this in bash, in an empty folder. It starts a real, private chain on loopback with two
# venues, for the examples of docs/venues. "Trying the examples" in settling.md lists the accounts.

port=7410
for name in alder birch cedar damson; do
  tidewater keygen validator $name --address 127.0.0.1:$port --api 127.0.0.1:$((port + 1))
  port=$((port + 10))
done
tidewater keygen venue north
tidewater keygen venue south
tidewater keygen councillor chair
tidewater keygen auditor regulator
cat > ledger.toml <<'END'
venues = 2
assets = [
  { name = "USD", decimals = 2, kind = "currency", issuer = 1 },
  { name = "GILT-2030", kind = "security" },
]
accounts = [
  { count = 1, asset = 0, venue = 0, balance = 10000 },
  { count = 2, asset = 0, venue = 0, balance = 0 },
  { count = 3, asset = 1, venue = 0, balance = 100 },
  { count = 1, asset = 0, venue = 0, balance = 5000000 },
  { count = 1, asset = 0, venue = 1, balance = 1000000 },
  { count = 1, asset = 1, venue = 1, balance = 100 },
]
END
tidewater genesis assemble --name harbour --ledger ledger.toml --threshold 1 \
  */validator.toml {north,south}/venue.toml chair/councillor.toml regulator/auditor.toml
tidewater genesis confirm genesis.toml --contribution north/venue.toml --accounts openings/venue-0.csv
chain=$(tidewater genesis confirm genesis.toml --json | jq -r .chain_id)

for name in alder birch cedar damson; do
  tidewater setup $name --genesis genesis.toml --chain-id "$chain" --accounts openings/accounts.csv
  tidewater node --config $name/config.toml 2> $name.log &
done
for port in 7411 7421 7431 7441; do
  until curl -sf -o /dev/null 127.0.0.1:$port/health; do sleep 0.2; done
done

north="--key north/venue.key --journal north.journal"
south="--key south/venue.key --journal south.journal"
# Passes only if the cycle on standard input has committed, and none of its lines failed.
pay() { tidewater submit - "$@" --json > answer.json && jq -e '.failures == []' answer.json; }
