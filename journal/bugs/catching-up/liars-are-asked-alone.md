# After a bad network a returning validator asked only the liars, who kept it behind

**State:** mended
**Cost:** while at most `f` of the peers that have the next height owe nothing, peers are simply asked in turn, as they were before

## How it showed
In a script of one validator among 64, by [an independent check](../../reviews/attacking-the-catching-up.md). The honest peers' answers were lost for ten seconds. The 21 liars then kept it 150 heights behind for all 400 s of the run.
[Asking last a peer that owes heights](liars-hand-on-a-range.md) had caused it: without that rule the same script passes.

## The cause
All the honest owed, and could clear that only by being asked. The liars never came to owe, since a short answer does not count if the range ends near the newest height.

## The fix
All debts are forgotten once the peers that have the next height and owe nothing are few enough to be all liars.

## The test
`liars_are_not_asked_alone_because_all_the_honest_owe`, in `finality/catch_up/tests/pace.rs` of `tidewater-validator`, fails without the fix.
