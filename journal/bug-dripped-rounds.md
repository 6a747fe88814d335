# A liar that showed lost rounds one by one delayed the override by five minutes for each

**State:** mended
**Cost:** under the override, an honest holder that brings fewer than 16 rounds in five minutes can be given up, and those rounds are then signed again

## How it showed
In memory, with four validators under [the override](bug-the-override-stalls.md). The three honest ones had lost 24 rounds. The liar held those, and claimed a far round.
If it showed nothing, the chain went on after 317 s. If it showed one round every 290 s, the chain still stood after 19 minutes, when the test ends.

## The cause
A claim was waited for until it had brought no progress for five minutes, and each round was progress. So was each height that such a round decided, for a liar that also claimed a far height.

## The fix
A round or a height earns a sixteenth of the five minutes, which is 19 s. The same liar now costs 332 s. The longest of four such runs took 791 s, with the heights lost too.

A liar looks just like the only honest disk on a bad link, so the limit is on the pace and not on the whole wait. By reading, an honest answer brings all that is lacking, or 1.5 MB, so one answer in five minutes is enough unless rounds weigh over 94 kB.
No receipt is put at risk: [a certified height](bug-time-ends-the-wait-for-the-only-disk.md) is waited for without limit, and meanwhile neither of these waits runs.

## The test
In `crates/validator/tests/validator/overriding.rs`, `a_liar_that_shows_lost_rounds_one_by_one…` and `each_round_that_it_shows…` fail without the fix. `a_holder_whose_link_brings…` shows that nobody signs a twin beside a holder that keeps the pace.

## What is left
Operators need not wait. In memory, once they had blocked that peer and then restarted, the chain went on within 30 s. Blocking alone does not do it, since a claim outlives its link. See `operators_end_that_wait…`.

However the wait ends, the lost rounds are signed again, so the liar holds twins of every validator that did so. When it showed them, all three were convicted. The chain went on by the slow path, at 2.5 heights a second where it had made 10.
So keep that peer blocked for [two periods of convictions](../docs/protocol.md#bounded-history), which is 2,048 rounds.
