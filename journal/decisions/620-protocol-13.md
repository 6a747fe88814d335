# Protocol 13 is a draft that only chains for trials can enter

**State:** on test chains
**Area:** ledger
**Decision:** The program runs 12 and a draft of 13, and greets as 12. The draft has only mends, each under a name in `Rules`. Until it is finished, only a test chain or one named `rehearsal` can have it, and new chains begin on 12.
**Cost:** Real chains keep the ledger's known bugs until then. The draft's own costs are below. None was timed.

## The problem

Independent tests found losses in the ledger's rules, which only a new version can mend. And [no real second version could have been rolled out](../bugs/operations/an-online-upgrade-would-fail.md).

## The frame

| Question | Choice | Rejected |
| --- | --- | --- |
| How do two releases link? | `Versions::IN_GREETINGS` names the first protocol that had these links. | A range in the greeting, which the release of 12 would refuse. |
| Who may enter an unfinished version? | `Genesis::newest_version` gives `DRAFT_VERSION` only to a chain for trials. Others' validators are never ready for it, and no signer takes a plan for it. | A warning in the manual. Its old example was `{"version": 13}`, and a later change of rule would strand that chain's history. |
| How does a council know who is upgraded? | `/v1/peers` has `newest_protocol`, and `council submit` asks every validator. | `/v1/status`, which was tried first. On a private chain only an auditor may read it. |
| When does a hand-over raise the version? | When its orders say so, or the chain is too old to run. Signers check that. | Always, as before. |

The lab's stand-in for a later program is now 14, so its workload `upgrade` also passes through the rules of 13.

## The rules

[The reference](../../docs/reference/old-formats.md#protocol-12) lists them. Only the chosen ones were built, and the others were argued.

**A day after any halt.** Keeping the earlier time when a halt begins again in one height leaves gaps of one height. Stopping the pledge's clock gives the pledgee all its time, but in slivers of the issuer's choosing. A fixed day gives it one unbroken stretch. The price is that a halt of a second keeps a keeper's collateral for a day, which a freeze could already do.

[Dear batches](628-a-height-rations-dear-batches.md), [a pledgee's debit](625-a-height-lists-a-pledgees-debit-only-in-time.md), [a full height](626-a-full-height-keeps-room-for-deadlines.md) and [a cap's room](627-a-draw-spends-its-actors-room.md) have pages of their own.

**Only slices join.** Views keep their flag for chained nets, so that no older client reads a view differently.

**No mandate before its keeper reopens.** `lift_hold` then frees only pledgees and administrators. Dropping such a batch as `on_hold` was rejected: a funder that is named in the same height would pass. Each height looks once at every venue's leaf.

## What was run

The independent tests' scripts ran on real processes, on private chains named `rehearsal` that began on 13 or were raised to it. The faults of the cap, the void pledge, the adjacent nets and the lifted hold were gone. So were those of the slow clocks and the waiting decree, which the same scripts still showed on 12. The halt left the pledge a day. Two scripts have a pledgee debit with no deadline, and that failed as `restricted`.

## What is left, in order

1. **Two additions to what a private chain answers.** An answer could name the venues that it covers, and a payee's line could have its net's own reference. Both change bytes that clients of 12 must go on verifying, so each needs a form that those can skip.
2. **Release it.** Set `VERSION` to 13, and delete `DRAFT_VERSION` and the limit in `Genesis::newest_version`. The tests named `on_a_new_chain_…` then stop failing. Pin to 12 the tests that write that protocol's vectors with `VERSION`. Pin a transcript of 13. Move the reference into `ledger.md`, and 12's rules into `old-formats.md`. Rewrite what the manual and `council review` say of halts, adjacent nets and `lift_hold`. Tell councils in the changelog what stays exposed until they raise the version.
3. **Check it:** the upgrade at 31 validators among liars, 2,000 fresh simulated seeds, a chain of an earlier release straight to 13, and an independent attack on the rules.
