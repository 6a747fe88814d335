# One lost disk beside `f` convicted liars stopped the chain, though they went on signing

**State:** limit. What is left of it is among [the limits](../../../docs/known-issues.md#limits)
**Cost:** none within `f` faults. Beyond them, liars can have up to a third of a stock cited by each honest validator, and by arithmetic prolong that stall by up to 14 minutes

## How it showed
[The independent check's](../../reviews/runs-of-the-check.md) `lost-disks-7`, with seed 15107 at `769981d`, stood still for five minutes, until it was ended. No answer was wrong.
Two liars of seven had signed twins, and said nothing on the slow path. Validator 4 was rolled back, heard from everyone, and was cleared to sign from round 852.
Both liars had signed in rounds 849 and 850. The four other validators stayed in 849. `lost-among-twins` did the same at four validators, with seed 15328 at `75a5e16`.

It is `f + 1` faults, so [no progress is promised](../../../docs/promises.md), and the same liars can stop the chain by falling silent, which is [B6](B6-lost-parcel-halts.md).

## The cause
A validator that has forgotten cannot sign in the round that the others are in, so they need a convict's vertex for their quorum. They could cite that only once it was public, which took an echo from every honest validator.

In a trace, the one that had forgotten never echoed. It lacked the convict's chain of vertices, which no honest vertex cited, so no honest peer sent it, and the convict did not.
Fetching that chain would not be enough. Liars that show each half of the honest another chain split the echoes for good.

## The fix
[Rule 7](../../../docs/design/protocol.md). A validator that has signed nothing for 10 s cites convicts, if they and those who have lost their disks are together more than `f`. A peer counts as lost while its answer
to a challenge says that it has forgotten, and lacks a vertex of its own that we hold from before its start. One that is merely starting does not count, [nor does an old answer](../ordering/old-answers-get-convicts-cited.md).

- **No honest twins, and no fork.** It changes only which parents are chosen. The rounds in which anyone may sign, and the commit rule, are as before.
- **Nothing changes within `f` faults.** A convict has failed, and so has a peer that says it has lost its disk, truly or not. So the count cannot pass `f`, however long the network is down.
- **The stocks hold beyond them.** The convicts' part of our history that is not public stays within a third of a stock. That is the `f` shares for which [rule 5](../../../docs/design/protocol.md) already leaves room, or 350 kB if that is more. No stock grows.
  Liars can fill it with twins, which rule 6 then excuses at a share in 10 s. That is the cost above, and it was not run.

In memory, beside two chains of twins, the chain went on after 12 to 53 s at 4 to 25 validators.

The first cases were run again on a busy machine. A seed does not fix their timing, and no answer was wrong in any run that came to a verdict.

| | Before | After |
| --- | --- | --- |
| `lost-among-twins`, seed 15328 | 1 of 2 stalled | **1 of 6 stalled,** as in the third case below |
| `lost-disks-7`, seed 15107 | 0 of 1 | 2 of 3 stalled in an earlier storm, as in B6: both liars had forgotten too |

## The test
In `crates/validator/tests/validator/lost_disk.rs`: `…beside_f_convicts_that_only_sign` and `it_goes_on_even_if_their_twins_split_the_echoes` fail without the fix. `no_convict_is_cited_unless…` holds the rule to its condition,
and `convicts_that_may_be_cited…` in `proposer/tests.rs` to its allowance.

## What is left
A convict that signs still counts as silent in three cases.

1. **Some of the `f` liars are silent and unconvicted.** To the others that looks like `f` liars, one of which says that it has forgotten, and honest validators that are slow. So rule 7 would then apply within `f` faults.
   That was tried, by asking only for a convict and a lost disk. This case then went on, but `no_convict_is_cited_unless…` failed: one liar's claim and a partition got convicts cited within `f` faults. So it was undone.
   `…beside_a_convict_and_a_silent_liar` is expected to fail.
2. **The convicts' history outweighs the allowance.** Two chains by each of ten liars, at 31 validators, had not let the chain go on after 200 s. Liars can always make it so, and a rule that cited any amount would be no bound.
   `it_goes_on_beside_ten_convicts…` is expected to fail.
3. **Those that can sign do not hold the convict's vertex.** If nobody does, that is B6. In the run above only the validator that had forgotten held it, and the others had a twin whose parent they lacked.
   Fetching what that validator has echoed was tried. In the test they heard no echo of a vertex that they lacked, even when it was made to echo all that it may, and the stall stayed. By reading, liars could also fill its stock at the others that way.
   `it_goes_on_if_only_the_one_that_has_forgotten…` is expected to fail.

[The override](../../../docs/operators/running.md), on the one validator, ended the first in memory, and the second in 12 s. See `the_override_ends_a_stall_beside_convicts`. It was not tried on real processes.

A hand-over has since replaced the override. `no_receipt_is_given_up_among_liars_power_cuts_and_lost_disks`, in `crates/hand-over`, shows that one beside two-faced liars keeps every receipt.

## Why no rule can promise progress here
Take `3f + 1` validators, with `f` liars and one lost disk. Only `2f` honest ones know what they have signed, which is one short of a quorum.

1. The liars can withhold their vertices at any moment, so no rule that cites them can be relied on. Mending the three cases would only change how they stall the chain.
2. So the one that has forgotten would have to sign in a round that it may have signed before.
3. Its earlier vertex may have reached only liars, which nobody else can tell from there being none. Then `f + 1` authors have twins.
4. Two quorums need share only `f + 1`, so two anchors could be committed for one slot.

So a rule gives up either progress or safety. A hand-over escapes that because its signers seal the old epoch first.

An independent review found that sound, and noted that it does not excuse the three cases, in which the liars go on signing.
