# One protocol runs, and the released ones stand apart

**State:** in force
**Area:** operations
**Decision:** Validators run only protocol 12, and clients pay only on it. `types::legacy::Rules` names every rule that an earlier protocol lacks, and `consensus::legacy` orders as protocols 9 and 10 did, for migration.
**Cost:** Every chain stops once more. An undrained chain needs its old program, and protocol 10's ordering is a copy of 120 lines.

## The problem

Release 11 also ran protocol 10. So the orderer, the clock, parcels, the mempool, the API and the client each asked which
version an epoch had, and one of the two answers was never tested under faults. Protocol 12 would have added a third.
It also deletes the client's guesses about freed ids, without which a payment on an older chain is unsafe: a test that
freed an id under release 11, and repeated it with the new client before the ledger had restored it, paid it twice.

## Options

| Option | Why not, or why |
| --- | --- |
| Run 10, 11 and 12 | The gates stay in the hottest code, and the deleted guesses must come back. |
| Migrate only from logged heights, and delete the old orderers | A receipt is given before its height is logged. So an upgrade would need nearly every validator's signature, and a disaster on an old chain would lose receipts that its graphs still hold. |
| A crate `legacy` | Old proofs verify inside `types`, and old heights execute inside `ledger`. Such a crate would have to be both below and above them. |
| Copy the ledger for each version | About twenty small differences do not justify three copies of 5,000 lines. |
| **A table of rules, and one module of old orderers** | Chosen. |

Protocol 11 orders exactly as 12 does, less notes, so it shares today's `Orderer`. The transcript in
`vectors/protocol-11` fails when that stops being true, and the module's heading says to copy it first.

## Attacks

- *A venue keeps paying, so the chain never drains.* Not every chain has a council to suspend it. So
  operators move `api_listen` and restart the old program. `check/migration` does that to each release, under a
  venue that never stops trying, and the plan gives nothing up.
- *A new client pays on a chain that is not yet migrated.* It sends before it reads, so nothing would tell it. Every
  delivery now waits until a hand-over to protocol 12 is known, and fails once a quorum confirms an older epoch. That
  costs one round trip, once for each journal, on a chain whose genesis is older.
- *A liar's report holds a vertex with a note, which its protocol lacks.* The old program refused such a vertex, and
  so does `legacy`.
- *A newcomer's genesis is of protocol 10.* It is refused until it has `epochs.json`, and the error says so.
- *The old program opens a migrated folder, takes notes for damage, and forgets what it signed.* It cannot: it refuses
  a hand-over to 12, and without that file it refuses a log of a later epoch. So the data folder's format stays 5. The
  links' version rises to 7.

## Wrong guesses

- The port of epochs took protocol 11 for unreleased, and changed its private headers. Its vectors were still
  writable, so nothing failed. They are now frozen.
- The tests first drained a preview chain by counting rounds. That core nearly stops when idle, so they wait ten seconds,
  as the manual does.
