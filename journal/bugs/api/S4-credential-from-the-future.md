# S4: A copy of a credential from the future works after a restart

**State:** mended
**Cost:** `tidewater credential` and tokens are gone. `curl` needs a client certificate, and a browser a local proxy

## How it showed
By reading. A validator refuses a credential that is over 100 ms ahead, and remembers it, so that whoever saw it cannot use it when its time comes.
It forgot at a restart, and remembers only 1,024 for a venue. A copy of a credential also works through a proxy that puts the thief on the connection that spent it.

Either needs someone who sees a request inside TLS. That caller can then read, and use up the venue's share at one validator. It cannot sign a batch.

## The cause
A credential is made fresh by a time alone. It is bound neither to the validator's run nor to the connection.

## The fix
[Mutual TLS](../../decisions/102-mutual-tls.md) replaces credentials. Its proof is bound to the connection, so a validator remembers nothing.

## The test
`a_replayed_connection_reads_nothing_before_or_after_a_restart` and `a_certificate_without_its_private_key_gets_no_answer`, in `crates/api/src/server/caller_tests.rs`.

## The first fix, which `a7e4c72` has
Those credentials are also written to `early-credentials` in the data folder, and read at a start. The file is not synced, or a venue could stall the API's thread.

A spent credential could also be taken once more, if the validator restarted and its clock was then set back by over 10 s. That was the cost of [B13's fix](../time/B13-clock-at-start.md).
So the file now has each venue's last 1,024 spent credentials too, and the floor below which it takes none. A floor that is damaged is ignored.

If a venue spent more than that while the validator's clock was fast, its floor lies in the future. Only the time in `WWW-Authenticate` then does, for one credential.
So a start [drops a floor that is over a minute ahead](a-fast-clocks-floor-outlasts-a-restart.md).

A number drawn at each start and covered by the signature would need no disk. But it adds a round trip to every first request, and ends `tidewater credential`, which works offline.

### What that left
All of these went with the credentials. A validator takes no token, and its page asks for none.

- A validator that has lost that file or its last seconds, or has 1,024 for the venue already, takes the copy. A credential that is made offline cannot show when it was made, so only memory can refuse it.
- One that has lost that file or its last seconds, and whose clock is then set back by over 10 s, also takes a spent credential once more. To it, that is a clock that was fast at the start.
- Of the credentials that it took while its clock was over a minute ahead of that at a later start, it keeps each venue's last 512. The rest can be taken once more, when their time comes.
  To refuse them takes a floor in the future, or a record of them all.
- Behind a proxy that ends TLS and shares connections, the thief's request is byte for byte the venue's next one.
- A lying validator writes its own page, and can ask for a credential that names another validator. Whoever pastes one lets the liar call that validator in the venue's name, on one connection or with a token for 8 hours.
  The liar could read everything already and still cannot sign, but it can use up the venue's share there, or only its readers' if the key was a read key.
  No page can take a credential unasked: there are no cookies, and a token is stored for one origin. Nor can any rule stop a page from asking, since it could as well ask for the key.
  So `tidewater credential` now says at which address alone to show it. That is only a warning.
