# Validators note each venue's highest id, and a venue asks a quorum

**State:** in force. [A lone note](../bugs/clients/a-lone-note-of-ids-is-ignored.md) now refuses too, unless the venue overrules it
**Area:** operations
**Decision:** Each validator keeps every venue's first fresh id in a file beside `epochs.json`, and tells the venue. `reopen` needs a quorum that has seen no id from N up. No protocol changes.
**Cost:** Eight bytes for each venue in one write for each height that raises an id, and one sync a second, on two threads of their own. `reopen` and `reopen --show` need a quorum to answer. Counted, and not timed.

## The problem

[A venue that reopened too low, and had lost a journal, paid a line twice.](../bugs/clients/a-low-n-with-a-lost-journal.md) That page lists the rules by which the chain itself could bound N. Each is a function of the state at the base and of time. That state is the same whether the lost heights used an id or not, so each refuses ids that a venue never sent. Something must survive the lost heights.

## The options

Only the chosen one was built. The figures are calculated, for 60 venues at 50 heights a second.

| Question | Choice | Rejected |
| --- | --- | --- |
| How does it reach `reopen`? | The venue asks the validators. | In the plan, as a rule of the ledger. That would bind every client, but hand-overs are public, and on a private chain the ids tell how much each venue trades. Clients of protocol 12 could not read such a plan, so it would leave every present chain exposed. |
| What proves a note? | Nothing: the id counts once `f + 1` have seen it. It writes 26 kB a second to one cached page. | The venue's signed batch, which can be a megabyte. Or its leaf under a certified header: about 1.5 MB a second, and only after the receipt is out. One honest note would then be enough. |
| How exact is it? | Exact. | Reserving ids ahead, so that writes are rare. It would refuse an N that the manual allows. |
| When is it written? | As the height is executed, in place, and synced within a second. | A new file and two syncs for each height, beside the log's. Or in the execution thread, which a frozen second disk would then stop. |

## Attacks

- **Liars raise it.** The first quorum's answers decide only if all allow N. Otherwise the client asks the rest, and takes the lowest id that a quorum allows. A liar beside `f` validators that are down can still refuse a right N, until one returns or the venue goes higher. It never makes a wrong N pass.
- **Liars lower it.** A quorum ordered the height, so `f + 1` honest validators execute it. It is lost if they stop first.
- **A thief takes the last id below the ceiling in the lost heights.** A new key raises the ceiling only above ids that the chain has kept, so the venue could never have reopened. The note therefore counts only up to 5 × 10^10 below the ceiling. The venue must then go on from there, as it would if those heights had been kept.
- **An emptied folder replays old heights.** Ids only rise, from what the file had at the start.
- **A repeated `reopen` meets its own id.** A validator tells what it had at its start, and every restart starts it anew.
- **Everything is lost.** That is [a limit](../bugs/clients/a-low-n-that-nobody-remembers.md).
