# One liar's false offer could throw away a checkpoint that was nearly fetched, again and again

**State:** mended
**Cost:** a turn can now be longer, for liars too: twice the time that a download ran with no rival or no doubt, and it stays long until a checkpoint is complete

## How it showed
An independent check attacked [the turn of a doubtful checkpoint](H17-stretched-catching-up.md), which caused both cases. These are scripts of one validator among 150, with 20 million accounts and one liar that holds no checkpoint.

| | No liar | Before | Now |
| --- | ---: | ---: | ---: |
| One honest holder. The liar makes its offer when the download is nearly done, at the worst of ten timings | 397 s | 1,695 s | 691 s |
| Three honest holders, and 250 heights that only the liar still has. It gives one as each turn ends | 130 s | not in 400 s | under 200 s |

## The cause
- A turn began with the first rival, however long the download had run. So each doubling from 32 s could cost a whole download.
- The turn became short again whenever no checkpoint was wanted. Within 256 heights of the others, that is so for a moment after each height that comes.

## The fix
When a download is first contested, the turn grows to twice the time that it has run. Only a complete download makes it short again.

A liar can still have a download by at most `f` honest holders begun again, until the turn is long enough. That is the 691 s. By reading, it cannot touch one that `f + 1` honest peers hold.

## The test
`a_false_offer_that_comes_late…` and `heights_that_a_liar_drips…`, in `finality/catch_up/tests/pace.rs` of `tidewater-validator`. No real validator was run.
