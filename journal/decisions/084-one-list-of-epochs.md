# One list of epochs, which every verifier in a program shares

**State:** in force
**Area:** ledger
**Decision:** A `Chain` is one epoch's view of a shared list of verified hand-overs, and each header names its epoch and the root of all earlier headers.
**Cost:** 36 to 40 more bytes in a header, a read lock in each verification, and a `Chain` whose answers can change from "valid" to "given up".

## The problem
An [offline hand-over](../designs/epochs.md#3-the-offline-hand-over) gives up whatever the old epoch certified above its base. That must hold everywhere: in `verify`, the client, a journal's saved receipts, the books, audits and validators. One place that still held the old `Chain` would let given-up history pass for the chain's.

## Where the hand-overs live
We weighed these on paper, and built the last.

| Option | Why not, or why |
| --- | --- |
| A `Chain` for each epoch, and a list of them beside it, as in [`e34bab0`](../set-aside/following-hand-overs.md) | `verify(&chain)` still compiles with the wrong epoch's chain, and passes a given-up header. That work needed a later [gate for every header](../set-aside/one-gate-for-every-header.md). |
| An immutable `Chain` that holds its earlier epochs, replaced at each hand-over | Verification is right for whoever has the new value. Every holder of the old one must be found and told. |
| **An append-only list behind every `Chain`** | No caller of `verify` changed. A hand-over that one part of a program follows binds all of it. |

The list is shared state, which the types otherwise avoid. A simulator that wants validators to learn of a hand-over at different times must give each its own `Chain::new`.

## What the migration still needs
No command makes a hand-over yet, and no validator or client follows one. We read the store for that, and built none of this:

- The log tags the core's records with rounds, which begin again in a new epoch. If the store adds the epoch to those tags, every old record is already collected. Only segments with heights above the base then need rewriting, and not an archive's whole log.
- A segment names its chain. Naming the epoch's id there makes an older program refuse a migrated folder.
- The base's `resume` is of the ended epoch, so the new core must begin from its own first state at the base's height.
- Journals, books, saved receipts and exports each need the hand-overs before they can verify a later header.

## Where we left the design
- **The tree's frontier is not under the state root.** The header's `history` already checks it, so a checkpoint only carries it beside the manifest. The root alone is not enough: a liar could offer a tree whose one peak is that root, and its victim would compute a different root at the next height, and halt. So the count of leaves is checked against the height, and the count of peaks against that.
- **The header has no `views` and no `checkpoint` yet.** No preview format is frozen, so adding a field with the code that fills it costs nothing, and a field that nothing fills could not be tested.
- **A plan holds the whole next charter, and not orders.** A signer then sees all that it agrees to, and a verifier compares two charters, with no rules for orders to run. It costs about 35 bytes for each member, once.
- **A plan says whether it gives heights up.** Only then does an earlier header need an anchor. Otherwise every old receipt of a migrated chain would need all the headers since, because protocol 9 has no `history`.
- **The extension is one optional field in JSON,** so a header of protocol 9 keeps its JSON exactly, and a header with half of the new fields cannot be written.
