# Evidence is kept, and the penalty is not

**State:** in force
**Area:** operations
**Decision:** A validator keeps the latest proof against each validator in a file, across epochs and restarts, and marks that key until it has no seat. Ordering's own penalty outlasts a restart, but still ends with its epoch.
**Cost:** A liar can equivocate once more at each change of epoch, as it can every few minutes anyway. With `f` such liars [the longest cycle](../measurements/changes-and-privacy-in-the-simulator.md) took 2.8 s.

## The problem
A proof lived in memory, by seat, until the epoch ended. A council needs days, and any decree that it passed meanwhile erased the proof.

## The options
| Option | Verdict |
| --- | --- |
| A record in the log | Logs are pruned, and the folder's format is released. |
| A proof on the chain, as a note | Every venue could then verify it, but it is a new rule for two ledgers, and the council acts off the chain anyway. |
| Carry the penalty into the next epoch | Honest validators must agree on it. A header has no round, so a newcomer cannot tell whether a proof still counted. Counting every proof of the last epoch would convict at once all who had ever run an old image in it, which may be more than `f`. |
| **A file beside `epochs.json`** | Chosen. A thread of its own writes it, and a start verifies it. |
