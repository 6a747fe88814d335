# 50,000 small cycles jammed a client

**State:** mended
**Cost:** a venue has at most 1,024 cycles under way, and a client 1,024 parts in each lane

## How it showed

An independent test of the clients began 50,000 cycles across an outage. No call returned for a minute after it, and
the venue took 5.5 GB.

## The cause

The window counted only bytes, so over 20,000 cycles were out, each as several requests. The journal's lock is fair,
so every cycle was signed before the first receipt was recorded. And each call went through the locks of all the
others.

## The fix

A call waits for room before it signs, and takes little memory until then. The window also counts parts. Unused locks
are swept only when their table is full.

That was not enough on an overloaded machine, where 3,073 cycles were paid in 120 s against the control's 10,149. Each of
Python's waiting calls woke four times a second. They now wake less often as they wait.

## The test

`the_first_of_very_many_cycles_is_answered_before_most_are_begun` in `crates/node/tests/api`, and
`tiny_cycles_wait_here_before_they_fill_a_validators_requests`.
