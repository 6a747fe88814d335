# Large nets on fast links kept out one on a slow link

**State:** mended
**Cost:** up to 16 MiB more of waiting slices, in memory and in each checkpoint's height

## How it showed
A review of the design expected it of two hostile venues. A test of the gathering shows that one venue is enough, and that it need not be hostile. It sends nets of 54 full slices, one after another.
An equal net at the pace of 0.5 Mbit/s, which needs 340 more heights, is unfinished after 1,080. It ends once the other venue stops. One at a tenth of the fast pace was not kept out.

An independent test met it on a real chain with no fault. Three venues each netted 160,000 trades on the same tick, every 14 s. A fourth's net of 40,000, at 0.8 Mbit/s, was unpaid after 110 s. With the three staggered, it took 34 s.

## The cause
Over 24 MiB, the net with the longest time left loses slices. Two of the largest nets do not fit together, so each fast one cuts the slow one back. That never ends if it cannot upload the lost slices before the next cut.

## The fix
[Venues take turns at a place that never gives way](../../decisions/201-nets-also-take-turns.md).

The same tests had two leads, both borne out. A checkpoint's marks could take a height past `most_batch_bytes`, so they are now limited, and counted there.
And a nearly whole net that had once paused for 124 heights never counted as abandoned, so any net now does after 128.

## The test
`a_slow_net_ends_beside_a_venue_that_sends_one_large_net_after_another` and the five tests after it, in `crates/ledger/tests/nets/gathering.rs`.
