# An outsider follows the manual

An independent check, new to Tidewater, went by the documents at `b2e4a788` on 9 January 2027. It read no source until its runs were over
and its explanation was written. Each run was made once, on loopback, on a shared machine. Its programs are not in the repository.

**Every command that it took from the manual worked, and every balance reconciled.**

## What it stumbled on, worst first

| | Finding | State |
| --- | --- | --- |
| 1 | `keygen --pkcs11` says of `venue.key`, "back it up: it cannot be recovered". That file holds no secret key, so whoever obeys has no backup. | [The page](../../docs/venues/hsm.md) now warns. **The message is unchanged,** in `crates/cli/src/operator/keygen.rs`. |
| 2 | [The gateway's page](../../docs/venues/gateway.md) said to repeat what `GET /cycles` lists after a restart. With the journal lost, that list was empty, though a cycle had been paid and never answered. | The page says so. |
| 3 | [The protocol](../../docs/design/protocol.md) did not say in which order a height's parcels run, or how signatures on headers travel. | Added to rules 11 and 20. |
| 4 | The HSM's page did not say how to try its key. `localnet` has no flag for one, so it takes the ceremony. | The page says so. |
| 5 | The gateway's page omitted `?unordered`, that amounts come back as strings, and that `270109_00015` comes back as `"27010900015"`. | Added. |
| 6 | `submit` prints "1 transactions answered". | Unchanged. |

## The README

The demo built in 5 min 53 s, with four jobs at low priority, against the README's "about 5 minutes". It reported 26,091 trades in 20 cycles,
with waits of 327 ms at the median and 401 ms at worst.

The first trade took 186 ms. A repeat paid nothing more, and nor did one without the journal. The example venue reconciled 16 accounts after
16 cycles, and the saved receipt verified.

**It skipped `cargo test`, `cargo install` and `pip install`,** and used the demo's build and a Python that already had the package.

## A day from Java, with the key in SoftHSM

The program was a build of `00e8ccd7`. The ceremony made a real chain of four validators and one venue. Each of 200 members had cash and bonds,
and ten had almost no cash. A Java 17 program, with only the standard library, sent the gateway 20,000 trades in 40 netted cycles. A few members
were far busier than the rest. It repeated every cycle after its answer, and the same trades had settled each time.

**19,947 trades settled and 53 failed, in 19 s.** After each cycle, all 400 balances equalled the program's own books. The events alone gave the
same closing balances, from 79,788 movements, which is four for each settled trade, and showed 53 failures. The books took each trade's outcome
from the answer, so this does not check which trades the netting chose to remove.

The gateway got SIGKILL three times, each with a cycle unanswered:

| Cycle | Killed after | Journal | Listed by `GET /cycles` | The repeat's `run` |
| --- | --- | --- | --- | --- |
| 15 | 3 ms | Kept | Yes | `resumed` |
| 20 | 80 ms | Kept | Yes | `resumed` |
| 25 | 80 ms | Deleted | No | `repeated` |

Another cycle under a used id got 409. Broken JSON and a misspelt parameter got 400. An unbalanced trade and an unknown account got 200, with
the trade in `failures`. `index` and `books verify` then agreed with the chain.

## The protocol, from its page alone

> A venue signs a batch and sends it to one validator, the carrier, and to a few standbys, which step in
> if it stalls. The carrier broadcasts it in a signed parcel. Each validator checks the parcel, stores it,
> and acknowledges it in its next vertex: a small signed message, one a round, which cites `n − f` vertices
> of the round before, and is synced to disk before it is sent.
>
> Each round has ranked leaders. A vertex of the next round that cites a leader's vertex is a vote. One of
> the round after that cites a quorum of votes is a certificate. A quorum of certificates commits the
> anchor, and a quorum of non-votes skips it. Otherwise the first unskipped anchor at least three rounds
> later decides, once committed, by whether its history holds a certificate. Each committed anchor with
> nothing undecided before it makes a height, of the unordered parcels that enough vertices in its history
> acknowledge. Everyone executes the height, drops batches whose nonces are used, and signs a header with
> the roots of outcomes and state. A header with `f + 1` signatures, and a Merkle proof, are the receipt.
>
> Two quorums share an honest validator, which signs once a round. So only one twin can have a
> certificate, and a slot cannot be both certified and directly skipped. After a direct commit, every
> vertex three rounds on reaches a certificate, so whoever decides indirectly commits too. Two indirect
> deciders use the same later anchor, by induction, and its digest fixes its history. A height's parcels
> and the next leaders depend only on that history and earlier heights, so agreement on one height gives
> agreement on the next. Execution is deterministic, and one of a receipt's signers is honest.
>
> My guesses, where the page is silent: a height runs its parcels by round and then by carrier;
> signatures on headers travel in vertices; and the proof is of one leaf for each batch.

## What that had wrong

The commit rule and the argument match `commit/decide.rs` and `commit/order.rs` in `crates/consensus`, and a receipt does prove one batch's result.
It did not trace the standbys or the syncs to disk in the code.

- **Parcels do not run by round and carrier.** The carrier with the least weight taken goes next, and its lead carries over from a full height.
  Parcels with deadlines then move to the front (`availability/round_robin.rs`).
- **Signatures on headers do not travel in vertices.** Each is a `Message::Signature` (`message.rs` in `crates/validator`).
- **A receipt's header need not have signatures of its own.** A hash chain to a later header that has them will do (`finality/certifier.rs`). Rule 21 implies this.
- **Enough acknowledgements do not always order a parcel.** It must fit the height, and a scarce one must fit a budget too (`availability/readiness.rs`), as rule 11 says.
  The count also depends on the chain's clock (`commit/history.rs`), which is left to [the page on time](../../docs/design/time.md).
- **Not every committed anchor makes a height.** Only a round's first unskipped slot counts, as rule 10 says.
