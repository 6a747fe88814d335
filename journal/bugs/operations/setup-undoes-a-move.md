# Running `setup` again put back the addresses that a validator had left

**State:** mended
**Cost:** none

## How it showed
A move was put in a validator's genesis with `genesis update`. `setup` was then run with the first day's genesis, as after a lost disk, and the folder's genesis had the old addresses again.
That is [S2](../api/S2-old-addresses.md) by another way, in a command that is said to be safe at any time.

## The cause
`setup` compared only the chain ids, which leave addresses out, and then replaced the folder's genesis.

## The fix
It keeps the folder's genesis if that has a higher serial for any validator, and writes a missing config from that one. If each has a move that the other lacks, the folder's is kept, and the other move needs `genesis update`.

## The test
`setting_up_again_undoes_no_move` in `crates/cli/tests/ceremony.rs`.
