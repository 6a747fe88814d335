# H17: Liars could stretch the fetching of a checkpoint, and of long heights

**State:** partly mended
**Cost:** with no liars, heights of 40 MiB took 440 s to fetch and not 244 (at the default limit of 16 MiB, no longer than before); one more long answer may be in memory

## How it showed
In scripts of one validator among 150, with 49 liars that are neighbours:

| | No liars | Before | Now |
| --- | ---: | ---: | ---: |
| A checkpoint of 20 million accounts, whose last piece the liars sit on | 5 s | 53 s | 12 s |
| The same, if the liars vouch for it when one honest peer has written it, and the rest have it a minute later | | 370 s | 64 s |
| Twelve heights of 12 MiB, which the liars claim to be five times as long, and send slowly | 40 s | not in 600 s | 48 s |

## The cause
- A piece was asked of one peer at a time, and each liar in the row cost a second.
- A peer that once lacked the checkpoint was never asked again.
- Long answers share 256 MiB, and a liar kept its part for as long as it sent a slice within its timeout, which it could first let grow to 30 s.

## The fix
- The more peers have failed since the last good piece, the more are asked at once.
- A peer that lacked it and then offers it is believed, once.
- The answer that is needed next always has room for one try. If answers wait for room and nothing comes for 5 s, all are dropped. The next turn is twice as long, which a slow link needs.

**False offers** did no harm, before or after. The test tries 80 ways to combine an offer (old, later, or of no height that exists), a manifest and pieces (true, false, late or none). None took over 15 s.

## The test
`finality/catch_up/tests/pace.rs`, in `tidewater-validator`, has each row, and `false_offers_cost_seconds`.

## What is left
While no `f + 1` peers offer the same checkpoint, [liars get a turn](which-checkpoint-to-fetch.md) with one that only they hold, and can take up to 30 s for each piece. That needs the honest
to be split three ways, or some to be down, and it ends as soon as `f + 1` agree, which the next checkpoint brings about. `liars_get_no_long_turn…` takes 396 s, and is expected to fail.

No fix was built. A lone honest holder is as slow as a liar need be, so a deadline for such a turn would also end honest downloads.
