# Reads use an undo log for the past, and a read index for the present

**State:** in force
**Area:** clients
**Decision:** Execution can wind its state back to the last certified height for one read. A client takes a height for the present only if `f + 1` validators have each seen one decided after its request.
**Cost:** 16 bytes for each uncertified change of a balance, and twice the requests for a read of the present.

## The last certified state
[A validator that was cut off could answer nothing](../bugs/api/stall-refuses-every-read.md). These were weighed, and only the last was built.

| Option | Verdict |
| --- | --- |
| Execute a height only once the one before is certified | It is still one height ahead. |
| Rebuild a second state from the checkpoint and the log | It doubles the memory of every validator in a partition, and takes seconds. |
| Work backwards from batches and outcomes | A second copy of the ledger's rules. |
| Note what each height overwrites | Chosen. It knows no rule, and the root checks the result. |

The balances are wound back in place, and forward again after the read. One such read runs at a time, so a crowd of readers delays the next height by one of them at most.

## The present
[A stamp shows nothing while most clocks are fast](../bugs/time/fast-chain-stale-present.md).

| Option | Verdict |
| --- | --- |
| Distrust a stamp that is ahead of the caller's clock | A header that is a minute old, on a chain that is a minute fast, still passes. |
| Take the highest of a quorum's latest headers | A receipt needs only one honest signer, whom a quorum can leave out. |
| A validator waits until a vertex that it sent after the request is ordered | Chosen. Nobody can have decided that height earlier, and one of any `f + 1` is honest. |

The rule about stamps stays beside it, for validators that keep no read index.
