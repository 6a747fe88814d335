# Attacking the remaining fixes

An independent check went through the fixes that nobody had attacked, or that had only been read. *Processes* are real validators on loopback, in the dev profile, on an overloaded machine.
Each run was made once. No power was really cut, and no real disk failed.

## What broke
Each is mended, and has a test that failed before.

| Fix | Attack | Page |
| --- | --- | --- |
| Unread heights, and the unread tail | Each call to the simulated disk fails in turn, in a start and then under writes, compaction and checkpoints. A backup was believed, a checkpoint removed, and heights lost. | [A failed call](../bugs/disks/a-failed-call-passes-for-an-answer.md) |
| The fix for that | The same with no watermark, and a segment cut to nothing | The same |
| E1 | What each command syncs, and files that cannot be looked at | [Saved files](../bugs/clients/saved-files-not-synced.md) |
| A10 | The operator's page showed `USD ` as `USD` | [A10](../bugs/clients/A10-books-asset-name.md) |

## What held
| Fix | How | What was tried |
| --- | --- | --- |
| The store | Run, simulated disk | Three failing lives in a row, with power cuts, on a sound folder and with damaged indexes, a damaged checkpoint or no watermark. Opening for an import, with each call failing. |
| The store | Run, processes | A chain of one, in 197 lives. In each, calls failed with one of six errors, or were short, from a random point on. No payment with a receipt was lost. But the program from before the last fix passed 94 such lives too, so this shows less than the simulated disk. |
| A8 | Run, its first case | Four bad blocks in an archive's restored history: four heights were warned of, and mended within 5 s. The audit passed. |
| A9 | Run, its first case | One bad bit in the index of the only archive that was up. All heights were served, also after a restart, and the audit passed. |
| B9 | Run, its first case | 58 processes on five cores under load, with one other archive. One that was 459 heights behind fetched 925 in 90 s, and was then current. |
| A10 | Run | Its first case, and a name with control characters and markup in `account`, `statement` and camt.053 |
| D10 | Run | Movements of 1, around 10^18, and 2^63 − 1, in assets of 0 to 18 decimals, with markup in references. Each statement parsed and added up, with `--smallest-unit` above 5 decimals. It was not checked against the schema. |
| B10 | Run for `keygen`, read for Python | Thirteen bad hosts were refused. |
| B11 | Run | Six floods at once from 200 addresses, at all three ports, with a limit of 1,024 descriptors. The most seen open was 889, and the validator stayed up. |
| B12 | Run | A liar gave 756 malformed responses, or true ones with bytes changed, and ended them with false records, alerts and resets. All 99 clients settled and read. |
| E2 | Run | Ten ways to name a public host, on six paths, were all refused. |
| B13 | Its first case only, and read | The credential was taken once the clock was right. |
| D1 | Its first case only, on four threads | 82 MB stayed after 16 cycles, within that script's limit of 150. |
