# A suspended key still used its venue's share of the chain

**State:** mended
**Cost:** none

## How it showed
A review of the documents noticed that "suspend it" is the remedy for several floods, and that the manual admitted that a suspended key could go on with them.

## The cause
Only the ledger knew of suspensions. Its batches were queued, sent to everyone, logged and ordered, and then dropped.

## The fix
A validator queues no batch with a suspended signer. It answers `suspended` at the next height, unless the batch has a receipt, has expired or has lost a nonce.
What was queued before the decree is ordered once. A lying validator can still carry such batches, within its own share as a carrier, and the preview `parcels` still takes their pieces.

## The test
`a_suspended_venue_pays_nothing_and_loses_no_id_until_it_is_resumed`, in `crates/cli/tests/venue/council.rs`, now reads the log, which must have none of them.
The Go judge held each `suspended` to a drop in the log. It now holds it to a suspension of one of the batch's signers.
