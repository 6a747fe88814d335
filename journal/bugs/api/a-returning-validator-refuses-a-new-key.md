# A validator that was away at a change of epoch refused a new key for ever

**State:** mended
**Cost:** a connection keeps its client certificate, and a refused one is checked once more in each epoch

## How it showed
An independent test of the venues' tools admitted a venue while the only archive was down. The venue's gateway dialled the archive as it returned, and from then on answered `used_before` for a paid id. A new command got the receipt.

## The cause
A certificate was judged once, by the epoch that the validator knew at the handshake. The refusal lasted as long as the connection, which the client's health checks kept open.

## The fix
A refused certificate is judged again when the validator knows a later epoch. That serves clients of every release. Closing the connection would too, but a wrong key would then cost a handshake for each request.

## The test
`a_key_that_was_refused_is_taken_on_the_same_connection_once_its_epoch_is_known`, in `crates/api/src/server/caller_tests.rs`.
