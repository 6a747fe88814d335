# A new key vouches for one folder

**State:** in force
**Area:** operations
**Decision:** The folder that `keygen` made can spend its ticket on one other folder's request.
**Cost:** One command and one flag. `setup` leaves a small file in an empty data folder.

## The problem
[Keys that were delivered as secrets](../bugs/operations/delivered-keys-never-start.md) came without their tickets, so every validator had forgotten.

## The options
| Option | Verdict |
| --- | --- |
| Begin if all validators are empty | That is also what a cluster with no lasting volumes looks like after a restart. It would pay every id again. |
| A flag that says "this key is new" | It stays in the deployment's script, and lies after the first lost disk. |
| Refuse a key with no ticket | That is how a lost disk is set up again. |
| A hand-over from the genesis | It is sound, but a plan's base is a header, in every format and client. |
| **Move the ticket, by request and voucher** | The voucher fits one file in one folder, which any start removes. |

## Attacks on the choice
- A mistyped request, or another validator's, would have spent the ticket. The request has a check that covers the key.
- The first `setup` cannot know that the key is new, and so wrote a config that prunes. The second writes it again, unless it has been edited.
- A validator can join a chain with no voucher, which leaves its ticket unspent. Vouching after it then loses its disk is like restoring an image from before its first start. Few can be in that position, since the chain began on the others' tickets.
