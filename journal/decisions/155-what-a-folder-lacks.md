# One function says what a folder lacks

**State:** in force
**Area:** storage
**Decision:** `StoreReader::lacking` gives the damaged heights, and on an archive the missing ones from `archive_from_height` on. Repair, health and the metrics read it. Catching up reads none of it, since missing history must not keep a validator from voting.
**Cost:** An archive that passes pruned heights by a checkpoint does not execute them.

## The problem
Health, the scrubber and catching up each had their own idea of an archive. That [lost history](../bugs/catching-up/archive-mends-too-late.md), [hid a loss](../bugs/operations/damaged-archive-passes-health.md) and [halted a chain](../bugs/catching-up/default-archives-halt-the-chain.md).

## In which order to ask
The times are by arithmetic, at 256 heights a request.

| Order | Verdict |
| --- | --- |
| Upward from the lowest, as before | Three million heights that nobody holds delay the rest by three hours. |
| Downward from the highest | The same for old damage behind a large new gap. It also fetches last what peers prune first. |
| Each gap's bottom, top and one inner point, newest gap first, staying wherever heights come | Chosen. A dead gap of any size costs 15 s a lap. |

## A wrong guess
We meant to give catching up `archive_from_height` too. It needs none: if peers serve the next height, to execute it does no harm, and if they do not, a checkpoint is the only way on.
