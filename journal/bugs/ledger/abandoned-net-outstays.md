# On a busy chain, an abandoned net stayed for thousands of heights

**State:** mended
**Cost:** none

## How it showed

An independent test of [the fix for slow nets](slow-net-never-commits.md) abandoned a net while a load caused a checkpoint every 200 heights. It still waited 870 heights later.

## The cause

Each checkpoint restarted its count of idle heights, and only periodic ones swept it away.

## The fix

Every 512th height is a sweep, whether or not it is a checkpoint.

## The test

`checkpoints_that_a_load_causes_do_not_keep_an_abandoned_net`, in `crates/validator/tests`.
