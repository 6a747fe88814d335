# A plain batch has no deadline, and a draft's is checked by two clocks

**State:** in force
**Area:** clients
**Decision:** A batch's deadline is an optional pair `(setbacks, ms)`. A cycle has none unless its venue asks, and a call signs it once. A signer checks a draft's deadline against the draft's header and its own clock.
**Cost:** A cycle that its venue abandons stays payable until it is withdrawn. A batch that the ledger keeps dropping gets no final answer, only an error. A machine with a slow clock needs a flag to sign drafts.

## The problem
Every batch had a `valid_until`, 20 s ahead by the venue's clock. So a wrong clock on either side could keep a payment out, and the client had rules to get round that: sign again after a proof
of expiry, sign again if an unsent batch had aged, take the chain's time if ours was slow, distrust a liar's old proof for that, and lengthen a co-signed batch so that it did not seem old.
[The design](../designs/time.md) lets the chain's time be set back, as T2, and this page is its T3, T5 and T7.

## The format
Journals, drafts and records hold batches of both protocols, and their decoders know no chain. An old batch begins with 32 arbitrary bytes, so no first byte can mark a new one.

| Option | Verdict |
| --- | --- |
| Pass the version to every decoder | A journal's unfinished entry has no header to take it from. Not built. |
| A third value of `after`'s tag | A second meaning for a field, and it comes after the field that changes. Not built. |
| `80 00` after the chain id | Chosen. It is a padded integer, which protocol 9 refuses, so no old batch reads as a new one. Two bytes. |

An old `valid_until` reads as the deadline `(0, valid_until)`. A hand-over raises `setbacks` to 2^32, so the ledger's one rule both replays protocol 9 exactly and drops every old batch afterwards.
We first meant to refuse old batches at a migrated chain's API. But a venue that has only its old bytes then could not get their receipt, or proof that they never will have one. Only a chain
that began in protocol 10 refuses the format, since there such a deadline has not passed.

The cut of an id is unchanged. It had always left 388 bytes for a part that takes 148, which covers the 18 bytes by which the terms can now be longer.

**A wrong guess.** With no deadline, two machines sign the very same bytes, which looked like a pure gain: no twin to fetch, and validators drop the copy. But the deadline had also been what told signings apart.
`submit` reports `run` as `new` or `repeated` by whether the receipt is of its own signing, so with a lost journal every repeat would have said `new`. Reading a height first costs a round trip, and one near liar makes it wrong. Reading from `f + 1`
costs 50 connections at 150. So a batch has `signing`, a number that no rule reads and that a `Venue` draws at random. It is not in the design. With it a `Venue`'s terms are two bytes longer than in protocol 9.

## What expiry had been doing
| It ended | Now |
| --- | --- |
| A payment that its venue gave up | Only a withdrawal does. The documents never promised otherwise, since a client with a fast clock signed for longer. |
| The wait for an ordered batch behind one that lost a nonce | The client watches the venue's leaf once a batch is dropped, and fails with `stranded`. |
| A `Sender`'s wait on a full leaf, and so the lab's forced lines | The same watch fails with `too_many_runs`. Only a `Venue` had it. |
| A withdrawal whose hole changed meanwhile | The same watch, and the withdrawal reads the leaf again. A deadline there would have made withdrawals run ahead of drafts, against T4. |
| Nothing, for two machines or a lost journal | They rely on nonces, as before. |
| Nothing, for the runs of nonces | An expired batch left the same gap as an unpaid one. |

`stranded` at first ended a batch with a deadline too. An old test showed that this took away its final answer, so such a batch now waits for its expiry.

A deadline that a venue asks for is one call's. The next call for that id signs anew at once, with no proof of expiry, since the nonces stay. That one rule also finishes an id that `a7e4c72` half paid.

After a hand-over that gives heights up, anyone who kept a lost batch can have it paid again. That is what its venue must do anyway, unless it withdraws first.

## Drafts and the present
A co-signed batch without a deadline is malformed, so that leaving a field out of JSON cannot give away an endless option. A `Sender` that holds every key uses a deadline that never passes.

The signer's own clock replaces watching the chain's time move for 5 s, which needed a quorum's answers. `cosign sign` is offline again. A client that finds the present asks once more if the fresh header has fewer setbacks than the highest of `f + 1`.

## Tests
The mutants `deadline-outlives-setback`, `plain-batch-expires`, `signer-ignores-setbacks`, `signer-ignores-own-clock` and `present-before-setback` each fail a test of their own. They were planted together, in one build. [These tests changed](../reviews/tests-that-changed-with-deadlines.md).
