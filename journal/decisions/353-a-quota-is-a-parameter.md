# A quota is a parameter

**State:** in force
**Area:** ledger
**Decision:** `{"set": {"open_quota": N}}` and `open_quota.7` replace the genesis's quota from the next epoch.
**Cost:** A charter has 64 parameters, so about 50 venues can have a quota of their own.

## The problem
Only a new chain could give a growing venue more accounts.

## The options
| Option | Verdict |
| --- | --- |
| An order that acts at once, on the venue's leaf | A restart retires every number that lost heights could have given out, and computes that from the charters alone. A lost decree would have raised it unseen. |
| A list of quotas in the charter | No limit of 50, but new bytes in every verifier. |
| **Parameters** | Chosen. No format changes. |

Each rise claims its numbers for good, and a cut gives none back, since they may have been used. An offline hand-over may not set one: its checks need no state, and whether the numbers fit does.
