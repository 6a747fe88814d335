# While CPU is short, a batch that a liar sits on waits longer for its standby

**State:** open
**Cost:** none yet

## How it showed

It is the cost of [ending the collapse under overload](H13-overload-collapses.md). The standbys' clock runs up to eight times slower while the committee lags. Among seven simulated validators, two censors add 0.28 s to the p99 of being carried. With the processors nearly full they add 1.0 s.

Liars that all stop signing [can hold a standby too](../../decisions/511-standbys-allow-for-the-dead.md). Even so, needless copies were [15% of an auction, and 22% of `epochs-crash`](../../measurements/protocol-12-on-many-machines.md).

## The cause

A standby does not know who the carrier is, so it cannot tell a queue from a censor.

## What is left to try

Naming the carrier to its standbys is untried. [Decision 320](../../decisions/320-standbys-wait-for-a-busy-committee.md) has the options that lost.

## The test

`short_of_cpu::a_standby_takes_over_from_a_censor_about_as_soon_as_with_spare_cpu`, in `crates/sim`, is expected to fail.
