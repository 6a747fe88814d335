# S4: A copy of a credential from the future works after a restart

**State:** open
**Cost:** none

## How it showed
By reading. A validator refuses a credential that is over 100 ms ahead, and remembers it, so that whoever saw it cannot use it when its time comes.
It forgets at a restart, and remembers only 1,024 for a venue. A copy of a credential also works through a proxy that puts the thief on the connection that spent it.

Either needs someone who sees a request inside TLS. That caller can then read, and use up the venue's share at one validator. It cannot sign a batch.

## The cause
A credential is made fresh by a time alone. It is bound neither to the validator's run nor to the connection.

## The fix
None was tried. A number drawn at each start, given in `WWW-Authenticate` and covered by the signature, would end the first case. It changes the credential's format in three
languages, adds a round trip to every first request, and ends `tidewater credential`, which works offline. Behind a proxy that ends TLS, a validator cannot tell callers apart.

## The test
`a_credential_that_was_refused_as_too_new_is_not_taken_after_a_restart`, in `crates/api/src/server/credentials.rs`, is expected to fail.
