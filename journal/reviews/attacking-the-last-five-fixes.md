# Attacking the last five fixes

An independent check attacked five fixes that came after `6daeed9`, on a busy machine. Each was also taken out, and its own test then failed. The books were tried on SQLite only.

## [Spent credentials on disk](../bugs/api/S4-credential-from-the-future.md)
One real validator was started on a file that was written by hand. Sixteen Python readers of one venue then read for 3 s, with a patience of 2 s.

| The venue's floor | Reads, and failures | Once mended |
| --- | --- | --- |
| None | 192, 0 | 192, 0 |
| An hour ahead, below 1,024 spent credentials | 34, 5 | 193, 0 |
| With its highest bit set, as by damage | 0, 377 | 195, 0 |

Both were new bugs. [A start now drops the first](../bugs/api/a-fast-clocks-floor-outlasts-a-restart.md), and a floor has a check against the second.

By reading, a disk that hangs now holds up every signed credential, since the file is written under their lock. Python makes one for each request.

## [An archive that stops](../bugs/disks/restore-across-a-gap.md)
No way was found to stop one that is given a single history. `an_archive_refuses_only_a_height_that_does_not_follow…`, in `crates/store/tests/store/history.rs`, logs heights in any order, across 160 starts with power cuts and damage.
By reading, a stranger cannot give it a height, and a liar needs a certificate, so two histories must have been certified.

Then there is a way round. A log that held heights 1, 2, 4 and 5 took a height 3 that followed 2 and did not lead to 4, and served it.
The log now [looks at the next height too](../bugs/disks/restore-across-a-gap.md#once-it-is-started), unless that may be one that an override gave up.
An archive also serves the other history until it stops, as its page says.

## [Late answers to a fetch](../bugs/mempool/a-late-parcel-is-dropped.md)
Nothing was found, in 15 runs in memory at 13 validators with parcels 3.9 to 8.1 s late. Three liars sent everyone false answers four times a second, or the carrier signed twins of each parcel, or both.
Each time everyone had executed all eight within 0.8 s beyond the delay, and no honest validator accused another. By reading, the fix adds one set of validators to each wanted parcel, and keeps no answer that is not wanted.

## [Times of birth](../bugs/operations/set-up-where-no-start-can-be.md) and [the count of venues](../bugs/clients/books-of-an-unknown-venue.md)
Nothing was found. Books without the new column need no error: heights can still be entered in them, and they answer as before. The refusals of `keygen` and `setup` were only read, beyond their test.

## Later: the links of every log, `--out` and the example buyer
A second independent check looked for a false stop in `72720c2` and `3f62a6b`, and kept both. By reading, each height that a peer supplies has its certificate checked before it is logged, a damaged neighbour reads as not held, and compaction never waits for the log.

Four chains of four real validators ran under load for 150 s. In each, one validator (an archive, or one that keeps 1, 8 or 64 MB) had its segments, indexes and checkpoints flipped, zeroed, overwritten, cut or removed, running or stopped.
After some 600 such injuries, 80 starts and 4,200 mended heights, none had stopped and all were level. Nor did any stop in four runs of 45 s after two lost disks and the override. No liar took part in these runs.

One stop needs no liar, and was shown on the log alone. After an override, [damage brings back a given-up height](../bugs/disks/restore-across-a-gap.md#what-is-left) that the disk held beyond a gap. Without the stop, the log would go on serving it.

`--out` [still replaced a link or a pipe](../bugs/clients/output-replaces-a-key.md), which is mended. Nothing was found in the example buyer, which was only read, beyond its tests.
