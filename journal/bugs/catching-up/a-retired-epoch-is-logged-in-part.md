# A validator that replayed a long epoch with a retired key logged only its end

**State:** mended
**Cost:** none

## How it showed
The manual's rehearsal failed in CI, on a slower machine. `migrate` refused the second newcomer's folder: its log lacked height 179, the first of an epoch of 318 heights.

## The cause
The log holds back a height that needs an anchor until the next is logged, and keeps only 256 so. That is for epochs that gave heights up, which are mended downwards. It also took in epochs with a retired key, which a validator [proves itself](../../decisions/270-headers-lead-down-from-the-base.md) and replays upwards. So all but the last 257 heights were executed and never logged. Simulated epochs are shorter than that.

## The fix
The log holds back only heights of an epoch that gave some up.

## The test
`test_a_newcomer_logs_all_of_a_long_epoch_that_has_a_retired_key`, in `check/guards/test_decrees.py`.
