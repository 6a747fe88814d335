# One gate for every header

## The problem
Most of [the fifth check's](../reviews/trying-to-cheat-a-venue.md) wins were callers that verified a certificate and forgot to ask whether its epoch had ended. Each was mended where it stood. Reading every caller
found more: reads with `at_least`, a lookup in an ended epoch, an id that was begun in one, `account` with an old `--trust`, `verify` and `cosign review` of a file that leaves out a hand-over, and `audit` of files.
Most were in the documents as things that remain, which did not make their answers true.

## The options
Only the chosen row was built.

| Option | |
| --- | --- |
| A type for a confirmed header, which every proof demands | The validators share those proofs, and have no use for it. Python and Go could not enforce it. |
| **Check where a validator's answer comes in** | Chosen: `Remote::verify` in Rust, and `Follower.vouch` in Python. A header passes only if it chains to a hand-over, or its epoch is confirmed. |

What asks nobody is now named `offline`, and a command says what it did not check. In the client, the command and the books, clippy refuses a bare check of a certificate unless the line says why it is safe.

The gate made one mechanism needless. Each id used to carry the epoch in which it was begun, through the journal, the sender and the delivery, to decide whether its answer must chain. Now every answer must.

**The price** is the walk from a hand-over back to an old receipt, at one request for 256 heights. We had avoided that for lookups, and a month of heights takes tens of thousands of requests. A hand-over that committed to a Merkle tree of
its epoch's headers would make it one proof. That is not built. And reads on a chain with a council need a quorum of validators to answer once in ten minutes, even with `--trust`.

## The client that slept
We looked for a default that would save a client that hears only `f` liars, `f` honest validators that missed the hand-over, and `n − 3f` retired keys.

| Rule | Why it fails |
| --- | --- |
| Refuse if the newest header is old | `f + 1` of those keys sign any time. |
| An honest validator vouches only while it sees progress | The three groups are a quorum, so they can give it real progress. |
| Ask for more than a quorum | Then `f` crashed validators would stop every client, which is what the chain is built to bear. |
| Refuse unless the client has confirmed the epoch within the hour, or has a digest | It is sound only if the digest is recent, which the client cannot tell. Every new client would need one, and an old one in a script would pass. |

So it stays an assumption, which [the promises](../../docs/promises.md) state.

## How we know
The last five tests of `test_retired_keys.py` are new. They ran with five validators, in the dev profile.

```sh
.ci/attacks target/debug test_retired_keys.py
```
