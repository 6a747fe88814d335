# Protocol 13 has only mends, and a chain of 12 is raised to it while it runs

**State:** in force
**Area:** ledger
**Decision:** The program runs 12 and 13, and greets as 12. Each mend has a name in `Rules`. New chains begin on 13, and a chain of 12 runs 12 exactly until it is ordered to rise.
**Cost:** A chain keeps the ledger's known bugs until it is raised. The rules' own costs are below. None was timed here.

## The problem

Independent tests found losses in the ledger's rules, which only a new version can mend. And [no real second version could have been rolled out](../bugs/operations/an-online-upgrade-would-fail.md).

## The frame

| Question | Choice | Rejected |
| --- | --- | --- |
| How do two releases link? | `Versions::IN_GREETINGS` names the first protocol that had these links. | A range in the greeting, which the release of 12 would refuse. |
| Who could enter it while it was unfinished? | Only a test chain, or one named `rehearsal`. That limit went with the release. | A warning in the manual. Its old example was `{"version": 13}`, and a later change of rule would strand that chain's history. |
| How does a council know who is upgraded? | `/v1/peers` has `newest_protocol`, and `council submit` asks every validator. | `/v1/status`, which was tried first. On a private chain only an auditor may read it. |
| When does a hand-over raise the version? | When its orders say so, or the chain is too old to run. Signers check that. | Always, as before. |

The lab's stand-in for a later program is now 14. The simulator begins two seeds in five on 12, and raises those that change epochs.

## The rules

[The reference](../../docs/reference/old-formats.md#protocol-12) lists them. Only the chosen ones were built, and the others were argued.

**A day after any halt.** Keeping the earlier time when a halt begins again in one height leaves gaps of one height. Stopping the pledge's clock gives the pledgee all its time, but in slivers of the issuer's choosing. A fixed day gives it one unbroken stretch. The price is that a halt of a second keeps a keeper's collateral for a day, which a freeze could already do.

[Dear batches](628-a-height-rations-dear-batches.md), [a pledgee's debit](625-a-height-lists-a-pledgees-debit-only-in-time.md), [a full height](626-a-full-height-keeps-room-for-deadlines.md) and [a cap's room](627-a-draw-spends-its-actors-room.md) have pages of their own.

**Only slices join.** At first views kept their flag for chained nets, for the sake of older clients. [That was wrong.](../bugs/books/adjacent-nets-shared-a-balance.md) We also missed that [`--in-parts` leaned on the old rule](../bugs/clients/parts-of-a-cycle-that-fits.md).

**No mandate before its keeper reopens.** `lift_hold` then frees only pledgees and administrators. Dropping such a batch as `on_hold` was rejected: a funder that is named in the same height would pass. Each height looks once at every venue's leaf.

[What a private chain's answers and views gain](621-additions-that-old-clients-skip.md) has a page too.

## What was run

[The upgrade among liars, the simulated seeds and the independent tests' scripts.](../measurements/the-raise-to-protocol-13.md)
