# Beside f liars, a draft can expire while a booted validator holds it back

**State:** mended
**Cost:** that of [a time that heals](../../decisions/097-a-time-that-heals.md)

No validator holds a draft back any more.
[The ported tests](../../reviews/tests-of-a-time-that-heals.md) show it. The rest of this page is of protocol 9.

## How it showed
With `TIMES=6`, `where_clocks_are_right_no_parcel_is_refused_and_only_starts_make_a_standstill` fails at seven validators and seed 5. One validator never acknowledged two parcels of live drafts.
In memory, with four validators and a liar that acknowledges nothing, a draft of 2 s expired after one boot, and one of 3 s committed. After five boots, a second apart, one of 5 s expired and one of 10 s committed.
The liar need report nothing, and no standstill is needed. Nothing is paid, and no answer is false.

## The cause
After a boot a validator [cannot tell whether time was lost](a-start-forgets-lost-time.md), so it acknowledges no live draft for 16 heights, or until a standstill is recorded. Each boot begins that count again.
A draft needs a quorum's acknowledgements, which beside `f` liars is every honest one.

In seed 5, boots in rounds 90 and 100 made it wait until round 120. The two parcels, of rounds 83 and 85, had lapsed by then, while their drafts had under a second left.

## The fix
None. The wait is what lets the witnesses record a standstill first. Without it the booted validator could help an old draft to settle, which is worse.

## The test
`a_draft_with_two_seconds_left_commits_after_a_boot_beside_a_silent_liar`, in `crates/validator/tests/validator/drafts/ended.rs`, is expected to fail. The test before it shows that a draft with more time commits.
The test that showed the bug is unchanged, and still fails with that seed.

## What is left
All of it. Draft again. Liars that report lost time can [end every open draft after such a boot](starts-end-good-drafts.md#what-is-left) anyway.
