# The default archives halted the chain after one long outage and one lost disk

**State:** mended
**Cost:** such an archive checks the heights of its gap by their certificates and links, and does not execute them

## How it showed
An independent test of the store found it on real processes. Archive 0 was away while the others pruned, and archive 1 then lost its disk. With all four up again, nothing was certified.

## The cause
An archive never took a checkpoint, and `setup` makes `f + 1` archives on a small chain.

## The fix
If `f + 1` peers cannot serve its next height, an archive takes a checkpoint after 4 s. It then votes, fills the gap from whoever holds it, and fails `/health` meanwhile. To wait until every peer had said that it lacks the height would let one silent liar keep it out.

It still executes the heights of an epoch whose validator has been unseated, which only a preview allows. Nothing else would check those against retired keys.

## The test
`archives_vote_although_nobody_holds_the_heights_that_they_lack`, in `crates/validator/tests/validator/pruned.rs`.
