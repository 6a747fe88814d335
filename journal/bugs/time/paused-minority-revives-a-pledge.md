# After a short pause of a minority, a payment ran at that minority's time

**State:** mended
**Cost:** a parcel waits for 75 timely acknowledgements of 150, and not 52 to 67, or else for three rounds

## How it showed
An independent test of [the first fix](stall-revives-a-lapsed-pledge.md) paused three machines of seven for 3 s, with their clocks. A pledge and a decree that had lapsed meanwhile still acted, in 7 pauses of 8.

## The cause
No link dropped and no clock stepped, so the three signed with old stamps until their next questions were answered. They were the median of five parents, and `f + 1` timely acknowledgements.

## The fix
A validator that sees a peer's stamp leap reads the clocks afresh before it signs. And a parcel whose time is disputed needs a majority. Failing that, the parents must have seen its late acknowledgements, and so have read the clocks.

A further test paused six of 13, who were holders enough by themselves, and signed before any stamp could dispute theirs. Seven had hidden that, since a ready parcel has a majority there. So even an undisputed parcel now needs half of all validators.

In one simulated run each, at 31 validators and 2,000 tx/s, that moved a cycle's p99 from 713 to 716 ms, and with ten crashed from 1,086 to 1,194.

Slow clocks that cannot hear a right majority [still make the time](unheard-majority-revives-a-pledge.md). The wait after a leap [has since been replaced](a-false-alarm-hides-a-pause.md).

## The test
`a_payment_never_runs_at_the_time_of_a_minority_that_was_paused` and `a_payment_that_only_a_paused_minority_has_acknowledged…`, in `crates/validator/tests/validator/drafts.rs`.
