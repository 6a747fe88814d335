# A height that only the closing rule gives is signed in the next epoch

**State:** in force
**Area:** disks
**Decision:** A plan's signer signs such a header under the plan's digest and epoch. A verifier takes that signature only once it has followed that hand-over, and [only on the heights that it counts](../bugs/disks/next-epoch-signs-any-header.md).
**Cost:** One more rule for every verifier. Those heights' certificates do not verify without the hand-over, which a saved receipt carries.

## The problem
[Decision 140](140-a-hand-over-reads-the-graphs.md) signed them as any other header. [An abandoned plan then left a false certificate](../bugs/disks/abandoned-plan-certifies-a-height.md), and a plain plan could not take such heights at all.

## The options
Only the last was built.

| Option | Verdict |
| --- | --- |
| Sign the headers in a second pass, once a quorum is sealed | One more step for every operator. |
| Let the hand-over be the base's certificate | A second layout of certificate, in every format. |
| Sign every rebuilt height in the next epoch | Nearly every plain upgrade would end with a certificate that needs its hand-over. |
| **Only those that the ordinary rule does not decide** | No layout changes, and most certificates are as before. |

A signer that executes on the plan's state signs every height so, since that state may hide slices. A lying drafter can also show two signers different evidence, so that one finds a height decided and the other does not. So a certificate may mix both kinds.
