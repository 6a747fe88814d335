# Other venues' ordinary nets kept the largest out

**State:** mended
**Cost:** while over 24 MiB of slices wait, the slowest net is delayed

## How it showed

In an independent test of the core, six venues netted 85,000 trades at a time over 8 Mbit/s. A net of 100,000 on a fast link was unpaid after 100 s and 469 MB of uploads.

## The cause

The largest net was both refused and evicted first, however quickly it would have ended.

## The fix

[The room goes to the nets that should end soonest](../../decisions/179-the-net-that-ends-soonest-goes-first.md).

## The test

`a_large_net_on_a_fast_link_does_not_wait_for_smaller_ones_on_slow_links` and `nets_that_do_not_fit_together_end_no_later_than_if_they_took_turns`, in `crates/ledger/tests/nets/gathering.rs`.
