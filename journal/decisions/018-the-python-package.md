# A client written from the documents

**State:** superseded by [087](087-python-is-a-binding.md)
**Area:** clients
**Decision:** The Python package is a second client, written from the documents alone.
**Cost:** Every change of format is made twice.

The Python package was written from `docs/` and `vectors/` without reading the Rust, so it is also a
test of the documents. Every encoding was right as written: the example venue settled and reconciled
on its first run. What they lacked, and now have: the key file, which path gives which binary value,
how a statement is read off the log, and that a repeated request needs a hold.

**Signatures.** `docs/formats.md` said that a stricter library would do: count what it accepts, and
ask elsewhere if that is too few. That is safe but not live. A certificate may have only `f + 1`
signatures, and every honest validator may have kept the same liar's odd one. The options, in CPU
time for one check (our own figures, from a loop in Python 3.11, on a busy machine):

| | Good signature | Refused by libsodium | Accepts |
| --- | --- | --- | --- |
| libsodium alone | 0.09 ms | | less than validators do |
| ZIP-215 in Python alone | 7.7 ms | | the same |
| **libsodium, then Python if it refuses** | 0.09 ms | 7.7 ms | the same |

A forged certificate costs one slow check, since the first false signature ends it. Liars who all
sign oddly can cost 49 slow checks a header, or about 0.4 s. We accept that: it is time, not an answer.

**Reading is verifying.** The decoders take the genesis and hash the bytes that they have just
consumed. So there is no unverified `Header` or `Receipt` to hand out by mistake, and no encoder for
anything but a batch and the genesis. The price is that the package reads no JSON.

**The cursor is a height.** To know whose a new account is, a cursor could carry the accounts that
the venue has opened, but then it could only start from genesis, which most validators have pruned.
A keeper never changes, so one proved read of the account does instead. Decoding takes 9 µs a
payment, so we expect a statement to fall behind at about the chain's full load.

**A wrong guess.** We took `httpx.AsyncClient` with redirects off to be inert. It still parses the
`Location` header, and a bad one raises an error of another family, so one liar could end a
venue's call. It keeps cookies too. The package now uses the bare transport.

**The tests can fail.** Ten bugs were planted one at a time, and each was caught: `f` signatures;
expiry with every nonce used; expiry too early; a stale read; a skipped height; another nonce's
receipt; a used nonce called unused; no check of `order`; libsodium alone; and the example taking
a new nonce when it resumes.
