# Nobody waits for an idle thread of the API

**State:** in force
**Area:** api
**Decision:** Members are no longer held to 40% of a thread together. Each has its own rate, busy ones take turns, and a debt of time only decides who is served on the quiet thread.
**Cost:** Three venues that flood can keep the main API thread busy. A crowd that needs over 40% of a thread in all ends up on that one thread, with the other idle.

## The problem
[An honest venue was shut out](../bugs/api/an-auction-leaves-the-api-in-debt.md) while the threads were idle. A quicker list removes that trigger, but not the fault. Any crowd that needs over 40% stays in debt without ever being held back, since each of its debts grows so slowly. It takes all the repayment, and the one venue that needs more than 1/2,000 of that is the only one to wait.

The 40% was [the first defence](../bugs/api/venues-fill-the-api-thread.md) of an honest read's wait. The quiet thread and [turns](285-busy-venues-take-turns.md) came later, and do that job whether or not the thread is full.

## The options
Only the last was built.

| Option | Verdict |
| --- | --- |
| A virtual clock, and still 40% | The same fault at about three times the load. |
| Repay at a whole thread | The same at eight times, while two threads are half idle. A burst that was served at once would still be paid for afterwards. |
| A floor of 1% for each debtor | It keeps the cap on a few floods, and adds an exception. Ten large honest venues still wait for an idle thread. |
| **Turns alone** | Chosen. They hold a party back only while others want the thread. It deletes a limit. |

## The tests that changed
Three tests asserted the cap itself: `three_venues_cannot_have_all_of_the_thread…`, `busy_venues_divide_part_of_the_thread…` and the second half of `a_task_is_charged…`. The promise behind them is that a flood does not delay an honest venue. `floods_leave_the_quiet_thread_to_a_venue_that_needs_less_than_its_part` and the tests of turns hold that. It lacks the old test's upload of 20 ms, which makes a venue busy, so that it takes turns.
