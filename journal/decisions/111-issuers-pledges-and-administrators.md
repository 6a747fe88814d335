# Issuers, pledges and administrators

**State:** in force
**Area:** ledger
**Decision:** Each account has one controller: its pledgee, else its keeper's administrator, else its keeper. A batch with an `issue` or a `redeem` runs serially, in the ledger's own crate.
**Cost:** Such batches get no parallelism, and a height that has one hashes the council's whole state again. A profile takes 48 bytes, where it took 40.

## The problem
[A review](../reviews/findings/user.md) found that cash came in from a reserve made at genesis, so the supply read 1,001,280,636,989,110.31 USD. Nobody could reserve funds for a
counterparty, and a failed venue's customers were stranded. [The design](../designs/settlement.md) answered each, and [the ledger's page](../../docs/reference/ledger.md) has the rules.

## One controller
The design gave pledges and administrators three rules each. Before them, a `settle`, a `sweep` and a `net` each worked out rights, suspensions and restrictions for itself, and `redeem`
would have been a fourth copy. All four now ask `rules/standing.rs`, in which both are one rule: who stands in the keeper's place. The path of a plain `settle` tests nothing new,
since a pledge is a restriction and an administrator needs a suspension, and both already left that path.

The design was silent on two things.

- **An administrator with a capped mandate** moves no meter. Otherwise a cap that the failed venue once set would stop the rescue.
- **A venue may administer itself.** Its suspended key commits nothing, so that gives a thief nothing. Its new key can then lift a thief's pledges.

A cosigner's review showed every unknown kind as "with the rights of the drafter alone". That is false of a `redeem`, which uses a cosigner's right to debit. It now says YOU PAY.

## Where `issue` runs
| Option | For | Against |
| --- | --- | --- |
| As a transfer, with `outstanding` as one more balance (the design) | Parallel | Every executor's versions and partitions are keyed by account, and all issues of an asset conflict anyway. |
| A hidden account for each asset | No change to an executor | It takes an account number at the migration, and changes the balance tree. |
| After the height, like a decree | Simple | Cash could not be issued and spent in one cycle. |
| **Its batch runs in the serial reference, in its turn** | No executor knows of it | Any venue can make its own batches serial, as it can with a `net`. |

None was timed against another. Serial execution is the cost that a batch's weight already stands for.

`outstanding` is in the council's state, whose digest was worked out at each change. It is now worked out once for each root, so a thousand issues cost one hash. That hash grows with the
number of assets, by about 30 bytes each. A chain with tens of thousands should put them in a tree.

## What a pledge costs in memory
A venue and a time are ten bytes, and a profile had three to spare. So an account whose profile is like no other's takes 54 bytes, and its test's bound rose from 50 to 58, with the
same margin. That is 160 MB more if all 20 million differ, and nothing for accounts that share a profile. Behind the pointer that meters use, a pledge would cost nothing
until it was made, and then an allocation that no quota bounds, which is worse in the worst case.

## How it is checked
The ledger, a naive model in its tests, and the Go check agree on hostile random histories with issues, pledges that lapse, suspensions and administrators. The Go ledger used to see
only fixed vectors and live runs. `.ci/differential` now gives it 60 such histories of 40 heights. One author wrote all three readings, so they guard against slips, and not against a misreading.
