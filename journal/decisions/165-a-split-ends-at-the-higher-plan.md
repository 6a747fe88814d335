# Signers who have split move up to the higher plan

**State:** superseded by [255](255-the-council-picks-the-plan.md)
**Area:** operations
**Decision:** Plans are ranked by their base's position, then `gives_up`, height, number of suspensions, number of reports and digest. A signer may leave its plan for a higher one, once `n - quorum + 1` validators that have not signed its own have signed higher ones.
**Cost:** A liar that signs both plans in secret can then complete both, and [clients then need `--trust`](../bugs/operations/left-plan-is-a-rival.md).

## The problem
[Two and two of four stayed sealed for good](../bugs/operations/split-signers-stay-sealed.md), or removed their seals by hand and trusted everyone to destroy every copy.

## The options
Only the last was built.

| Option | Verdict |
| --- | --- |
| A round of promises before any signature, as in PBFT | It alone keeps liars from completing two plans. But it adds a step for every operator to every hand-over, and breaks the documented ones. |
| A third plan that supersedes both, signed by all | It needs new reports from sealed folders, and signed statements of who signed what. A liar can still complete an earlier plan. |
| Verifiers prefer the hand-over with more signatures | A client would have to take back an epoch that it has followed. |
| Plans with one base count as one | A second migration of old images would then pass unnoticed. |
| **A rank** | The signatures that exist are the evidence. No format changes. |

## Why it is safe
Take the first validator to leave a plan. It saw `n - quorum + 1` signers of higher plans. None had signed this one, or it would have left earlier, and none ever moves down. So the rest are no quorum.

A liar among them may have signed it after all. Then two hand-overs can exist. Each honest folder is still converted for one only, and an epoch needs a quorum to order anything, so at most one of them ever runs. No receipt is undone, and the other is reported as a rival. No rule could do better after one round of signing: in an even split, each side sees the same whether or not one of the other side has also signed its plan.

## Why it ends
Once all have signed, take the highest plan at which the signers of it and of higher ones reach `n - quorum + 1`. All below may come to it, and at most `n - quorum` are above it.
