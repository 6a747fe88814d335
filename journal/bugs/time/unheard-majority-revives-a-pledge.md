# Slow clocks that no majority corrected let a lapsed pledge or decree act

**State:** mended, for pledges only in protocol 13
**Cost:** protocol 11. A decree waits for a majority's clocks, like any batch with a deadline. If clocks leap just as validators are lost, the rounds can wait 12 s. The simulated waits did not change

## How it showed
A review of the changed tests found it admitted in the design, with no page. In memory, at 5, 7, 9, 10 and 13 validators, a bare majority had right clocks. The others lied or were a day slow,
and each had lost its link to one right validator. Every payment ran at a time a day before it was sent. So did a lapsed decree, among seven of whom two right ones were down.

An independent test then showed it on real processes. Three of seven were paused for 3 s, again and again, while two right ones were 800 ms away. Each pause seems to have cut those links.

## The cause
A slow validator corrects its stamps only by a majority that it hears itself. Over `f` slow stamps are most of a bare quorum of parents, and so make the time. A parcel with no deadline is ordered whatever the time.

## The fix
1. A height's time is no earlier than what a majority of all validators have stamped in the last four rounds of its history.
2. A decree travels in a parcel with a deadline. No minority of clocks can then have it pass late, whoever is down.
3. A validator that sees clocks leap waits up to 12 s, and not 2, for the peers that it had heard just before. A slow link can take longer than that to come back.

[The decision](../../decisions/205-no-minority-holds-the-time-back.md) has the options.

## What protocol 12 cannot do
Protect a pledge, while part of the right majority is in no recent history. Those validators may be down, far behind, or cut off from over `f` others, which makes them suspects. **No rule can pay the debit in just one of these runs.** Take two runs of seven, with two down in both:

| | Three validators | Two others | The pledge |
| --- | --- | --- | --- |
| First run | Right, and read 10:00 | Fast, and read 12:00 | Holds until 11:00, so it is in force |
| Second run | Slow, and read 10:00 | Right, and read 12:00 | Lapsed at 11:00 |

The five see the same messages and readings in both, so they do the same. In the first only `f` clocks are wrong and a quorum is up. There the pledgee's plain debit must be ordered, at the right time, and so must be paid. Then it is paid in the second too.
To hold it back or fail it would let two fast clocks take a good pledge from its pledgee, and a minority's clocks would again have decided.

The test of repeated pauses beside validators 800 ms away still showed it: in a run after the third rule, the fourth pause let a debit run 2.7 s before it was sent. That run was not traced.

Once a header has passed the pledge's end, [it never acts again](../ledger/a-setback-revives-a-pledge.md).

## Protocol 13
It pays in neither run, until it has heard more clocks. [A height lists a pledgee's debit only if a right clock held it in time.](../../decisions/625-a-height-lists-a-pledgees-debit-only-in-time.md) So in the first run [the pledgee can lose the end of its pledge](unheard-clocks-cost-a-pledgee-its-time.md).

## The test
In `crates/validator/tests/validator/backdating.rs`, `liars_and_slow_clocks_that_nobody_corrects…` fails without the first rule, and `a_paused_minority_waits…` without the third. `a_lapsed_decree_never_runs…` fails without the second.
`slow_clocks_pay_no_pledgee_after_the_end…`, in `pledging.rs` beside it, is the second run on both protocols. The proof rules out a right time in the header, which stays [a limit](unheard-clocks-hold-the-time-back.md).
`crates/ledger/tests/ledger/timing.rs` has batches that wait, slices, drafts and pledges of the same height. The simulator's promise `pledges` is held by `a_slow_minority_that_holds_the_time_back…` and `drawn_faults_pay_no_pledgee_late`.
