# Large nets on fast links can keep out one on a slow link

**State:** open
**Cost:** none yet

## How it showed
A review of the design expected it of two hostile venues. A test of the gathering shows that one venue is enough, and that it need not be hostile. It sends nets of 54 full slices, one after another.
An equal net at the pace of 0.5 Mbit/s, which needs 340 more heights, is unfinished after 1,080. It ends once the other venue stops. One at a tenth of the fast pace was not kept out.

An independent test met it on a real chain with no fault. Three venues each netted 160,000 trades on the same tick, every 14 s. A fourth's net of 40,000, at 0.8 Mbit/s, was unpaid after 110 s. With the three staggered, it took 34 s.

## The cause
Over 24 MiB, the net with the longest time left loses slices. Two of the largest nets do not fit together, so each fast one cuts the slow one back. That never ends if it cannot upload the lost slices before the next cut.

## What is left
No fix was built, since the rule decides headers. A net could rise in rank with its age, but a hostile venue could then hold the room by trickling. Room for every venue's largest net is 960 MiB at 60 venues.

## The test
`a_slow_net_ends_beside_a_venue_that_sends_one_large_net_after_another`, in `crates/ledger/tests/nets/gathering.rs`, is expected to fail.
