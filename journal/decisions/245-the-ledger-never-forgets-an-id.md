# The ledger never forgets an id

**State:** in force
**Area:** ledger
**Decision:** From protocol 12 no id is freed. Each venue has a ceiling on its ids, and a new key raises it to 10^11 above
all that are used. The upgrade uses up the ids that were freed.
**Cost:** Ids from 5 × 10^12 up are refused at first. A thief's ids stay used. Each leaf is 7 bytes longer.

## The problem

A thief can use up every id of a venue, with a million batches. So a new key could free ids, and the ledger then paid them again.
Clients had to tell a thief's use of an id from the venue's own, by history, journals and three options.
[Four](145-a-freed-id-is-looked-up-first.md) [rounds](169-the-leaf-keeps-what-was-freed.md) of fixes left two cases that no client
could decide, since the venue's mistake and a theft gave the same bytes.

## The options

| Option | Outcome |
| --- | --- |
| A fifth round of guesses | [Two histories look alike](../bugs/clients/a-freed-range-forgets-its-withdrawal.md), and need opposite answers. |
| A series number in each id | Not built. It changes batches, receipts, journals, books and every library. |
| Keep some ids out of each key's reach | Chosen. It deleted four files of the client, one of the API and one of the export. |

## The choices within it

- **The ceiling is in the venue's leaf, always.** The ledger's check then needs no version, a read proves it even on a private chain, and
  a leaf of protocol 11 cannot pass for one with a low ceiling.
- **It is checked after `suspended` and `after_unused`.** A bar and a revocation take no id, and must work when every id is used.
- **A client reads it only for an id of 5 × 10^12 or more.** No ceiling is lower, so the usual cycle still reads nothing first.
- **A range that crosses the ceiling is refused whole.** Its upper part would be open again after a raise.
- **The upgrade restores only what was used, where protocol 11 recorded that.** The design used up every id from the lowest freed one. That
  would have made each such venue renumber its cycles, where most now change nothing.
- **A freed id answers only with a receipt of the caller's own cycle.** An id that was paid, freed and then withdrawn has a true receipt of a
  withdrawal. To answer with that would say "never paid".
- **Validators give no receipt from before a freeing.** We thought of serving those, so that an empty journal could have them. A thief's receipt
  of a forgotten id would then answer for it after a raise.

## Attacks

| Attack | Result |
| --- | --- |
| The thief signs for the next key's ids, and waits for the raise | The raise comes with the new key, which voids the signature. |
| It pays until the last height of its key | The raise is worked out as the next epoch begins. |
| It reaches over with spare nonces, or as an accomplice's cosigner | Both count. |
| It bars every id while suspended | A new key lifts bars. An export keeps them only below the ceiling, which the successor raises. |
| It fills the leaf with gaps and partly paid cycles | The new key withdraws the cycles, and then closes gaps. The random test showed that the order matters. |
| It took the last ids under protocol 11 | No ceiling leaves room. `migrate review` names the venue, which can still free them. |

## Wrong guesses

- We restored unrecorded freeings only up to the first ceiling, as designed. An independent test then
  [paid a higher id twice](../bugs/ledger/the-last-freed-ids-are-forgotten.md).
- We took a ceiling for a function of the used ids alone. [A restart loses ids and raises alike](../bugs/ledger/a-restart-lowers-the-ceiling.md).

## An id's life

`settle_under` decided from eight flags whether to sign. `Life::next` in `venue/life.rs` now does, from what the journal shows and, only
if it asks, the leaf. Its assertions say that no signing is dropped while it may commit.
