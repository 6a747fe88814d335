# S2: Anyone can hand out the addresses that a validator has left

**State:** mended
**Cost:** format: a move has a `serial`, and a genesis with one has `signatures.serials`. A proxy in front of an API can no longer end TLS

## How it showed
A validator moves, and a member runs `genesis update` with its new contribution. Given the validator's first contribution, which is public, the same command put the old addresses back.
Only a validator is meant to change its own addresses.

Whoever now owns the old name can then pass for that one validator's API, with an ordinary certificate, and read the batches that the venue sends it. They cannot forge a receipt, or link as a peer.

## The cause
A contribution had no date or serial number, and the chain id leaves addresses out so that a move needs no new chain.

## The fix
`genesis move` signs a serial, which is the time unless `--serial` gives another. The genesis keeps it beside the signature, and `genesis update` refuses a contribution that is no newer.
A first contribution has none, so a genesis in which nobody has moved is unchanged, and files with no serial are still read. A move that was signed without one cannot be told from a first contribution, and must be signed again.

That left anyone who was handed a whole old genesis. So clients now take only a certificate by the validator's own key, where they had also taken an ordinary one for the sake of proxies. That removed a second handshake, and the system's authorities from the client.

## The test
`nobody_else_can_put_back_the_addresses_that_a_validator_has_left` and `moves_are_taken_only_in_their_order`, in `crates/cli/tests/ceremony.rs`. `vectors/members.json` holds Rust, Python and Go to the same rule.
`test_a_proxy_that_passes_tcp_is_used_and_a_host_with_a_web_certificate_gets_no_request` in `sdk/python/tests/test_access.py` has the impostor.

## What is left
Someone who is handed a whole old genesis, or is never handed the move, has the old addresses. No check of the file can tell: it is just what it would be if nobody had moved.
They then cannot reach that validator, and the error says to update the genesis. A program of their own that trusts ordinary certificates, or a URL that is `http`, is not guarded.
