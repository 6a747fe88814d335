# One small auction left the API in debt for good, and the largest venue was shut out

**State:** mended
**Cost:** speed: venues that flood a validator can again keep its main API thread busy, where they had 40% of it

## How it showed
In an independent test of the limits, 1,999 venues each paid a line every 4 s among four validators, and one paid 30,000 every 2 s. The small ones then sent 20 lines each at one instant. That was answered in 3 s, but each API went from 0.31 of a core to 0.72, and stayed there. From 30 to 45 s later the large venue got no answer at all, in three runs of three.

## The cause
Members owed their time on the API's threads, and all debts together were repaid at 40% of a thread. The debtors were a list, which every step and every read went through several times. With 2,000 debtors that was 45% of the validator's CPU, and part of it was charged to them. So the charges stayed above 40%, and the list never shrank. Each debtor earned 0.2 ms a second, and the busiest was soon not read for seconds at a time, while both threads were mostly idle.

## The fix
[Nobody waits for an idle thread](../../decisions/601-no-waiting-for-an-idle-thread.md). A debt now only decides which thread serves a party. Debts run on a virtual clock, and the lines for turns and for the workers are kept in order, so each step costs `log n`.

The old arithmetic also rounded away what a short step earned, once it was divided among thousands. The remainder is now kept.

## The test
In `crates/api/src/quota/tests.rs`: `a_crowd_that_leaves_the_threads_half_idle_holds_back_neither_itself_nor_a_large_venue`, and `the_largest_crowd_is_quiet_again_once_its_burst_is_repaid`, which has 65,536 debtors.

In one rerun of the first case, on a busy machine, each API took 0.38 of a core before the auction and 0.34 to 0.38 after it. The large venue then waited 0.4 s at most.
