# B10: One validator's malformed API host made every client refuse the chain

**State:** mended
**Cost:** none

## How it showed
One validator of four moved to `https://a:b:7401`, `https://a..b:7401` or `https://1.2.3.999:7401`, and every step of the ceremony took it.
The command then failed with `bad_genesis`, and the Python package with `httpx.InvalidURL`, while all four were healthy.

## The cause
Only a host's characters were checked. The Rust client made its links for the whole committee or for none, and Python did not count that exception as a validator's fault.

## The fix
Both libraries take such a validator to be down. `keygen`, `genesis move`, `assemble` and `update` refuse a host that is neither a DNS name nor an IP address, for the peer port too.

The rules for loading a genesis are unchanged on purpose. A stricter one would again let one member's address make everybody refuse the chain.

## The test
`a_validator_whose_host_cannot_be_dialled_is_only_down` in `crates/node/tests/api/access.rs`, its namesake in `sdk/python/tests/test_rude_liars.py`, and
`a_host_that_nobody_could_dial_is_neither_signed_nor_assembled` in `crates/cli/tests/ceremony.rs`.
