# H17: Liars could stretch the fetching of a checkpoint, and of long heights

**State:** mended
**Cost:** with no liars, heights of 40 MiB took 440 s to fetch and not 244 (at the default limit of 16 MiB, no longer than before); one more long answer may be in memory; with no liars, a checkpoint that few peers hold took 160 s and not 132 beside other offers

## How it showed
In scripts of one validator among 150, with 49 liars that are neighbours:

| | No liars | Before | Now |
| --- | ---: | ---: | ---: |
| A checkpoint of 20 million accounts, whose last piece the liars sit on | 5 s | 53 s | 12 s |
| The same, if the liars vouch for it when one honest peer has written it, and the rest have it a minute later | | 370 s | 64 s |
| Twelve heights of 12 MiB, which the liars claim to be five times as long, and send slowly | 40 s | not in 600 s | 48 s |
| The honest offer three checkpoints, and the liars a fourth, which one of them serves | | 396 s | 19 s |
| The same, if the liars serve just fast enough to keep their turn, and never the last piece | | | 51 s |

## The cause
- A piece was asked of one peer at a time, and each liar in the row cost a second.
- A peer that once lacked the checkpoint was never asked again.
- Long answers share 256 MiB, and a liar kept its part for as long as it sent a slice within its timeout, which it could first let grow to 30 s.
- While no `f + 1` peers offer the same checkpoint, [each offer gets a turn](../../decisions/036-which-checkpoint-to-fetch.md), and that had no limit but 30 s for each piece.

## The fix
- The more peers have failed since the last good piece, the more are asked at once.
- A peer that lacked it and then offers it is believed, once.
- The answer that is needed next always has room for one try. If answers wait for room and nothing comes for 5 s, [those with room are dropped](liars-get-the-room-back.md). The next turn is twice as long, which a slow link needs.
- A checkpoint that at most `f` peers may hold, while another is on offer, must keep a pace that would finish it in 32 s. Once it is an eighth of that behind it is given up, and the next has twice as long.
  So a lone honest holder has long enough in the end, and one that is far too slow wastes only seconds. Two are not fetched side by side, since each takes the memory of a whole state.
  [Two holes in that rule](a-late-offer-throws-away-a-download.md) have been mended.

**False offers** did no harm, before or after. The test tries 80 ways to combine an offer (old, later, or of no height that exists), a manifest and pieces (true, false, late or none). None took over 15 s.

## The test
`finality/catch_up/tests/pace.rs`, in `tidewater-validator`, has each row, `false_offers_cost_seconds`, and `a_slow_download_ends_though_others_are_on_offer` for the cost. All are scripts: no real validator was run.

## What that left
The offer with the most sponsors goes first. So if only a few honest peers offer any one checkpoint, the liars can make many larger groups, and each group's turn is twice as long as the last.
By arithmetic that is still hours at 150 validators. It ends as soon as `f + 1` agree. `liars_get_no_long_turns_while_few…` has five honest holders, and was not done in 400 s.

Doubling only once every offer has had a turn would shorten that, but honest offers would then throw away each other's progress in every round. It was not built.

## The end of it
Offers and turns went when [catching up was replaced](../../decisions/103-one-fetcher.md), since headers now name the checkpoint. That script takes 4 to 108 s, by the liars' vice, and is an ordinary test in `finality/catch_up/tests/checkpoints.rs`.
