# A freed id is looked up before it is used

**State:** superseded by [245](245-the-ledger-never-forgets-an-id.md)
**Area:** clients
**Decision:** Before it uses an id that a new key has freed, a client searches the journal and history for
its earlier uses. It pays nothing if nobody holds that history, unless the caller vouches for the freeing.
**Cost:** One question to every validator for each process, and more for ids that were used. Once validators prune, an archive must be up.

## The problem

`--free-from` makes the ledger forget ids. If it is too low, [a repeat pays again](../bugs/clients/free-from-repays.md).
The thief signed with the venue's own key, so no signature says whose a use was.

## Options

None was measured.

| Option | Why not |
| --- | --- |
| Ask only the journal | A journal may be lost, and a standby has another. |
| Have `keygen` check the number against a journal | The same. |
| Keep the freed nonces in the venue's leaf | It proves an id unused with one read, and would be the best. But it changes the state's format, and does nothing for ids that are freed already. |
| Search history, and pay if it is pruned | It pays twice just when the archives are down. |
| Search history, and wait if it is pruned | Chosen. |

## The rules

- An earlier use is the venue's own if it has the same digest, or shares a payment. The digest alone would miss a
  standby's file with one more line.
- A withdrawal of one id stays, whoever signed it. The client makes it again, so that "never" rests on the ledger.
  Answering from the old withdrawal would be false if another machine had paid the id since.
- The rest of a partly paid cycle is withdrawn. Its paid nonces are free again, so it cannot be finished in place.
- [A withdrawn range is freed](../bugs/clients/a-freed-range-forgets-its-withdrawal.md).

## What it trusts

A receipt proves a use. Nothing proves that there was none, and a chain has at most three archives by default. So "none"
is believed of `f + 1` validators that hold those epochs whole, or of one, once all have been asked and a quorum has
answered. A second payment then takes too low a number, a journal without the receipt, a liar, and every honest archive silent.
