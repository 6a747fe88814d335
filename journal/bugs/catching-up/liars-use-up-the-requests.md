# Liars used up a returning validator's requests, and so halted the heights

**State:** mended
**Cost:** 32 requests for history can be under way, and not 16, so up to 32 MiB more may be on its way to a validator that fetches both heights and a checkpoint

## How it showed
In two scripts by [an independent check](../../reviews/an-hour-at-halting-it.md). In both the liars drop their links just before a request is overdue, and link again, which costs them no rest.

- *Heights kept out the checkpoint.* Among 64, the chain needed a validator whose graph was full and whose next heights were pruned everywhere. The 21 liars claimed those heights. No height was made in 300 s.
- *Pieces kept out the heights.* Among 150, a validator was 1,000 heights behind, and every honest peer had them. The 49 liars offered a checkpoint of their own, and gave a true piece now and then. It took one height in 400 s. Now it takes all in 22 s.

## The cause
Requests for heights and for a checkpoint shared one limit of 16, and whichever was asked for first could fill it. It takes more than 16 liars, so no test under about 52 validators could show it.

## The fix
Each kind has its own 16.

## The test
`pruned::requests_for_heights_leave_room_to_ask_for_a_checkpoint` in `crates/validator/tests`, with real validators, and `requests_for_pieces_leave_room_to_ask_for_heights` in `finality/catch_up/tests/pace.rs`. Both fail without the fix.
