# On the next core, a rival's wait can keep an honest winner's ticket from the lot

**State:** open
**Cost:** none yet

## How it showed
[An independent attack](../../reviews/padding-the-next-cores-proofs.md) cost the honest winner its term in 3 lots of 24, at 64 validators. The next commit took 3.1 s, and not 1.2.

## The cause
A validator that takes itself for the winner waits `T/2` for its first parents. That can hold up the rounds for longer than the lot's `T/3`, so those who are ahead cannot sign their tickets.

## A possible fix
Wait for a first anchor's parents only once the lot is drawn.

## The test
`tickets::an_honest_winner_leads_though_a_rival_waits_for_parents`, in the ordering crate, is expected to fail.
