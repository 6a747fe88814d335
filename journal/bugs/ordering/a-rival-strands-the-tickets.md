# On the next core, a rival's wait can keep an honest winner's ticket from the lot

**State:** mended
**Cost:** one small message between each pair of validators in each term

## How it showed
[An independent attack](../../reviews/padding-the-next-cores-proofs.md) cost the honest winner its term in 3 lots of 24, at 64 validators. The next commit took 3.1 s, and not 1.2.

## The cause
A validator that takes itself for the winner waits `T/2` for its first parents. That can hold up the rounds for longer than the lot's `T/3`, so those who are ahead cannot sign their tickets.

## The fix
A validator broadcasts its ticket as it enters a term, and does not wait for its next vertex. This page first proposed to wait for parents only once the lot is drawn. That cost honest winners more terms than the bug did.
[The decision](../../decisions/128-mending-the-third-attack.md) has the runs.

## The test
`tickets::an_honest_winner_leads_though_a_rival_waits_for_parents`, and against the first proposal `plots::a_winner_leads_though_its_term_opens_sooner_for_others`, in the ordering crate.
