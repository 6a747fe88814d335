# On the next core, early voters spoil an honest winner's term

**State:** mended
**Cost:** none

## How it showed
In [an independent attack](../../reviews/halting-the-next-core.md), `measure forestall --preview core --validators 64 --rate 100 --fault-at-s 2 --seconds 4 --seeds 2` lost three terms, and a cycle waited 6.5 s.
With the same liars and lots, `lead-stall` loses one, and 1.5 s. At 22 validators, it lost more terms than `lead-stall` in 3 to 5 seeds of 12, by its settings. So the odds of a barren term are worse than one in three.

## The cause
Liars show their wishes only to a sixth of the committee, in one region. Those enter the next term about 0.4 s before the rest, who must ask for the certificate.
After `T/6` they have seen only their own tickets and the liars'. They vote for a liar's first anchor, which need not be valid, and cannot change. While liars abstain, one such vote ends the term.

Votes also split with no lie. In `measure abstain --validators 150 --rate 10000 --fault-at-s 1 --seconds 2 --seeds 3 --preview core`, 18 honest validators backed the wrong winner as the chain started.
The term committed four heights, and ended once the liars abstained. By reading, their votes were above the last proof, so rule 10 did not let them change sides.

## The fix
The wait for tickets starts when a quorum is in the term, and `f + 1` take everyone into it. [Decision 114](../../decisions/114-a-term-opens-on-a-quorum.md) has the options.

## The test
`next_halts::an_honest_winner_leads_though_some_enter_its_term_early`, in the simulator, failed before.
