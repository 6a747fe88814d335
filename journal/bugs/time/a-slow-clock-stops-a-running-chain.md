# A liar and one slow clock stopped a running chain

**State:** mended
**Cost:** protocol change; when fast clocks are put right, the chain's time runs on ahead until at most `f` are left, liars included, where it used to stop at about half

## How it showed
Four validators, of which one is 60 ms further away. One clock was set back by 5 s, and a liar stamped the start of time and acknowledged nothing. Heights went on, but their time stayed 5 s behind,
and a plain batch was not ordered in the 20 s that the test waits. With the clock a day slow the time stood still. [A7](A7-clock-jump.md) had said that this takes a stopped chain.

## The cause
An anchor needs only a quorum of parents. Where `n = 3f + 1`, `f` quick liars and one slow clock are most of those, so they set the median. A height orders a parcel only if `f + 1` acknowledge it
with stamps at most 2 s after its time, and only the slow validator's stamps were that early. At 150 it takes two slow clocks, by arithmetic.

## The fix
A slow clock gives way to the agreed time, as a fast one does: a validator stamps as much of that time as `f + 1` peers say that their clocks have reached. So no stamp is ahead of every honest clock,
and none is further ahead of the agreed time than before. [Nor does it lead the chain's time](a-right-clock-stamps-a-leap-on-trial.md). It does not tell its peers of the later stamp, or they could keep a fast time going by repeating each other.

That does not help a clock that has drifted, or stopped with its machine, since its agreed time is slow too. It cannot believe `f + 1` peers, who may be the liars and one fast clock. Nor would it do for leaders
to wait for more parents, since liars lead too. So a height also takes the median of the last stamps of all who are present in its history, or have a vertex that it orders. If that is over 1 s later than its parents' median, it is the time.
Those are a quorum too, so it is never ahead of every honest stamp, and no leader can leave out what honest validators have cited. With one validator 400 ms further away, the batch committed, and the time was 1.03 s behind.

## The test
`a_liar_and_a_clock_that_is_set_back_do_not_stop_a_running_chain` and `fast_clocks_that_are_put_right_one_by_one_do_not_keep_the_time_ahead`, in `crates/validator/tests/validator/clocks.rs`.
For the median, `a_liar_and_a_clock_that_stopped_with_its_machine_do_not_stop_a_running_chain` and `a_liar_and_a_slow_clock_do_not_stop_a_chain_whose_other_validator_is_very_far`.
