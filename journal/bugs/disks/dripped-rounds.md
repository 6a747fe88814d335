# A liar that shows lost rounds one by one delays the override by five minutes for each

**State:** mended
**Cost:** none

## How it showed
In memory, with four validators under [the override](the-override-stalls.md). The three honest ones had lost 24 rounds. The liar held those, and claimed a far round.
If it showed nothing, the chain went on after 317 s. If it showed one round every 290 s, the chain still stood after 19 minutes, when the test ends.

## The cause
A claim is waited for until it has brought no progress for five minutes, and each round is progress. So is each height that such a round decides, for a liar that also claims a far height.

## A fix that was undone
In 58d678c a round or a height earned only 19 s, and the same liar cost 332 s. But a liar looks just like the only honest disk on a bad link, and that fix [contradicted receipts](a-slow-holder-is-contradicted.md) beside one.
Any shorter wait does so at some pace. A delay that operators can end is the lesser harm.

One part stays, since it only waits longer: the five minutes do not run while [a certified height](time-ends-the-wait-for-the-only-disk.md) is awaited.

## The test
`a_liar_that_shows_lost_rounds_one_by_one…` in `crates/validator/tests/validator/overriding.rs` is expected to fail.

## What is left
Operators need not wait. In memory, once they had blocked that peer and then restarted, the chain went on within 30 s. Blocking alone does not do it, since a claim outlives its link. See `operators_end_that_wait…`.

However the wait ends, the remaining lost rounds are signed again, so the liar holds twins of every validator that did so. When it showed them, all three were convicted. The chain went on by the slow path, at 2.5 heights a second where it had made 10.
So keep that peer blocked for [two periods of convictions](../../../docs/design/protocol.md), which is 2,048 rounds.

## Since then
The override and those tests are gone. After [the offline hand-over](../../decisions/104-the-offline-hand-over.md) no round of the ended epoch means anything. In `a_receipt_that_only_an_absent_disk_holds…`, a liar claims a far round and drips its certificates, and heights resume within 10 s.
