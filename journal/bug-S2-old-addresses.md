# S2: Anyone can hand out the addresses that a validator has left

**State:** open
**Cost:** none

## How it showed
A validator moves, and a member runs `genesis update` with its new contribution. Given the validator's first contribution, which is public, the same command puts the old addresses back.
Only a validator is meant to change its own addresses.

Whoever now owns the old name can then pass for that one validator's API, with an ordinary certificate, and read the batches that the venue sends it. They cannot forge a receipt, or link as a peer.

## The cause
A contribution has no date or serial number, and the chain id leaves addresses out so that a move needs no new chain.

## The fix
None. A serial number in what is signed would let `genesis update` refuse, and changes the genesis for Rust, Python and Go. It would not help someone who is handed a whole old genesis.
So [take a move from the operator itself](../docs/operations.md#changing-an-address), and read what the command prints.

## The test
`nobody_else_can_put_back_the_addresses_that_a_validator_has_left`, in `crates/cli/tests/ceremony.rs`, is expected to fail.
