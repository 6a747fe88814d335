# A liar that shows lost rounds one by one delays the override by five minutes for each

**State:** open
**Cost:** none

## How it showed
In memory, with four validators under [the override](bug-the-override-stalls.md). The three honest ones had lost 24 rounds. The liar held those, and claimed a far round.
If it showed nothing, the chain went on after 317 s. If it showed one round every 290 s, the chain still stood after 19 minutes, when the test ends.

## The cause
A claim is waited for until it has brought no progress for five minutes, and each round is progress. So by reading the wait ends when the liar has no true round left to show.
Under 400 random kinds of damage, a liar that only claimed never cost more than one such wait.

## Why it is not mended
The liar looks just like the only honest disk on a bad link. A limit on the whole wait would have validators sign twins of vertices that are still arriving. No fix was tried.
The operators are at hand, and should be able to end it by blocking that peer and restarting. That was not tried either.

## The test
`a_liar_that_shows_lost_rounds_one_by_one…` in `crates/validator/tests/validator/overriding.rs` is expected to fail.
