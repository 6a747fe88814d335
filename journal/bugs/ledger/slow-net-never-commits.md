# A net whose upload outlasts a checkpoint's period never commits

**State:** mended
**Cost:** each checkpoint logs what waits, up to 24 MiB; an abandoned net that meets a checkpoint waits for up to 1,024 heights, and not 512

## How it showed

An independent test of the fixes sent 100,000 trades at 2 Mbit/s, with `checkpoint_heights = 512`. Nothing was paid in 150 s. By calculation, the default period needs under 0.4 Mbit/s.

## The cause

Waiting slices are let go once in each period, even if their net is gaining slices. This came with whole nets, which stay, since netting in parts gave wrong results.

## The fix

A checkpoint keeps [every net that has gained a slice lately](../../decisions/178-a-checkpoint-marks-the-nets-that-grow.md). A fault of the same kind went with it.
A checkpoint that the count of transactions caused let everything go, since nobody knew of it before the height ran.

## The test

`a_net_that_gains_a_slice_every_500_heights_commits_whatever_causes_checkpoints` in `crates/validator/tests`, a test of sweeps in `crates/ledger/tests/nets/gathering.rs`,
and `test_a_net_whose_upload_outlasts_a_checkpoints_period_commits` in `check/guards`. The case that showed it now pays in 46 s.
