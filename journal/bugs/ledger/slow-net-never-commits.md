# A net whose upload outlasts a checkpoint's period never commits

**State:** open
**Cost:** none yet

## How it showed

An independent test of the fixes sent 100,000 trades at 2 Mbit/s, with `checkpoint_heights = 512`. Nothing was paid in 150 s. By calculation, the default period needs under 0.4 Mbit/s.

## The cause

Waiting slices are let go once in each period, even if their net is gaining slices. This came with whole nets, which stay, since netting in parts gave wrong results.

## What a fix needs

Keeping a net that has lately gained a slice. That has not been tried.

## The test

`test_a_net_whose_upload_outlasts_a_checkpoints_period_commits` in `check/guards`, which is expected to fail.
