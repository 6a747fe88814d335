# A stopped chain waits 30 s more after the slow clock that held it up is put right

**State:** mended
**Cost:** that of [a time that heals](../../decisions/097-a-time-that-heals.md)

No leap is on trial any more.
[The ported tests](../../reviews/tests-of-a-time-that-heals.md) show it. The rest of this page is of protocol 9.

## How it showed
[In the simulator](../../measurements/ten-thousand-seeds.md) a chain took 32 s to recover, where 60 are allowed. Ten clocks were an hour slow for 1.7 s, before the first height. Once they were right, the five honest
validators among them signed nothing for 30 s, and the liars did not stand in for them.

```sh
tidewater-lab sim --validators 31 --seeds 504419 --rigour stalls
```

[That one slow clock can hold up a start](A7-clock-jump.md#what-a-wrong-clock-costs) was known. But the documents said that the wait ends when the clock is put right.

## The cause
Those validators had taken the slow time for the agreed time, since it was no earlier than the chain's. When their clocks were put right, they saw their own leap by an hour, and a quorum's
an hour ahead of the agreed time. That is all that a validator knows of a quorum's leap, so they put it [on trial](A7-clock-jump.md#the-fix). A certified height at the new time ends
a trial at once, but none could be made without them.

## The fix
None was kept. We tried believing a quorum at once until the chain has had a height. That ends the wait. But three validators that had started apart, and whose clocks were then a year fast for 5 s, left the
chain's time a year ahead. That lasts, and this wait does not.

We also tried believing a quorum at once as far as `f + 1` validators have stamped. That ends the wait too, and passes the other tests of clocks. But let every clock be a year fast for 3.5 s, while `f + 1` validators start.
At 7 and at 10 validators the chain's time then went ahead in all of 12 runs in memory, and in none without the change. At 4 it did either way.

An operator can avoid the wait: set the clock, and then restart the validator.

## The test
In `crates/validator/tests/validator/clocks.rs`, `a_stopped_chain_starts_again_as_soon_as_the_slow_clock_that_held_it_up_is_right` is expected to fail. It also demands that the chain does go on after the trial.
The two tests after it show that a restart avoids the wait, and refuse the fix that was tried.

## What is left
All of it. It takes a chain that cannot make a height without the validators whose clocks were slow.
