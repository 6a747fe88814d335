# After a hand-over, working keys were told that they were suspended

**State:** mended
**Cost:** until the new epoch's first height, a key that really is suspended is told `not_ready` too

## How it showed
An independent test of the operators' tools gave a suspended venue a new key in a hand-over of a private chain. Until the first new height, `index`, `history export` and `nonce` ended with `not_permitted`. So did those of a newly admitted venue, and of every venue after an upgrade that made the chain private.

## The cause
The right to read came from the ledger's council, which learns of a hand-over only with the next height.

## The fix
While the ledger is of an ended epoch, a venue that it does not allow is told `not_ready`, which clients wait out.

## The test
`no_key_is_called_suspended_by_the_ledger_of_an_ended_epoch`, in `crates/api/src/access/tests.rs`.
