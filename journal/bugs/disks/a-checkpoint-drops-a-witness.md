# A checkpoint could pass a witness, which was then dropped unseen

**State:** mended
**Cost:** none

## How it showed
A review of the design found it by reading, and a test in memory confirmed it. A returning validator was shown a receipt of another history, took a checkpoint beyond it, and nobody halted.

## The cause
A witness is compared when its height is reached, and is passed on only if that takes a while. A checkpoint reaches no height below its own.

## The fix
The highest witness that a checkpoint passes is shown to all peers. Any that holds that height compares it. If all have pruned it, nobody can.

## The test
`a_witness_that_a_checkpoint_passes_is_shown_to_the_peers`, in `crates/validator/tests/validator/witnesses.rs`.
