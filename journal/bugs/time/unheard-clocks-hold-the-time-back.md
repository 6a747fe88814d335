# Slow clocks hold the chain's time back while right ones are down

**State:** limit
**Cost:** none

## How it showed
Of seven validators, three start with clocks a day slow, and two with right clocks are down. Most clocks are right, and yet each header's time is a day behind, in protocol 13 too.

Its test was deleted when [pledges were mended](unheard-majority-revives-a-pledge.md), and its replacement held only pledges. An independent review of the changed tests found that no list then told of the wrong time.

## Why it stays
The five see the same messages and readings as three right clocks beside two fast ones: see [the proof](unheard-majority-revives-a-pledge.md#what-protocol-12-cannot-do). There only `f` clocks are wrong, so the three must make the time. Then they make it here too.

The time is right again once a majority of right clocks can be heard.

## The test
`three_slow_clocks_of_seven_backdate_nothing…`, in `crates/validator/tests/validator/backdating.rs`, is expected to fail.
