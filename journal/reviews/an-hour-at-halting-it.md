# An hour at halting it

An independent check spent just over an hour, the mending included, trying to halt the heights at 64 validators or more with `f` liars, or to keep a returning validator from catching up. **It succeeded,** each time by way of catching up.
The liars were scripts, beside real validators in memory or beside one validator's catching up alone. Nothing was run on real processes. [Another check](attacking-the-catching-up.md) has since done that, and attacked the fixes.

## What broke
| Fault | Shown at | State |
| --- | --- | --- |
| [Liars use up the requests](../bugs/catching-up/liars-use-up-the-requests.md) | 64 for 300 s, and 150 for 400 s | Mended |
| [A certificate that cannot be used](../bugs/catching-up/a-certificate-that-cannot-be-used.md) | 64, for 300 s | Mended |
| [An ordered checkpoint is no rival](../bugs/catching-up/an-ordered-checkpoint-is-no-rival.md) | 150, for 400 s | Mended |
| [Liars get the room for long answers back](../bugs/catching-up/liars-get-the-room-back.md) | 64 and 150, for 2,024 s | Mended |
| [Liars hand on a range of heights](../bugs/catching-up/liars-hand-on-a-range.md) | 64, for 300 s | Mended |
| [Liars fill the queue for history](../bugs/catching-up/liars-fill-the-history-queue.md) | One request timed, and arithmetic | Mended |
| [No honest validator logs a height](../bugs/catching-up/no-honest-validator-logs-a-height.md), which stops an archive | 4, for 400 s | **Open** |
| [Dripped heights put off a checkpoint](../bugs/catching-up/dripped-heights-put-off-a-checkpoint.md) | 150, for 305 s | **Open** |

The second, the third, the last and half of the first need the honest to have pruned recent heights.

## What failed to halt it
All of this ran after the fixes. The random scripts were not kept.

| Tried | How much | The worst |
| --- | --- | --- |
| Random liars against one validator's catching up, among 64 and 150. They mixed false offers, manifests and pieces, long claims, drips, delays and dropped links. | 1,879 scripts | 227 s beside a lone honest holder. Otherwise 51 s, but for the last bug above. |
| Random storms among real validators: restarts, cuts, stopped execution, lost parcels, pruning and lockstep. The liars chose who got their vertices and signatures, and then fell silent. | 2,078 at 4, 796 at 7, and 20 at 64 | Heights went on within 12 s |
| `sim --validators 64`, with `--rigour stalls` from seed 920000 and `--rigour full` from 930000 | 8 and 12 seeds | No violation |
| `sim --validators 4..=13`, from seed 910000 | 398 seeds | No violation |

## By reading only
- *[The three fixes in fetching](attacking-the-fetching.md), lockstep beside collection, and what a restart recalls.* No gap was found.
- *[The turn of a doubtful checkpoint](../bugs/catching-up/a-late-offer-throws-away-a-download.md).* Each false manifest makes a download look sound for a moment, and so lengthens the turn. That matters only while [few honest peers agree](../bugs/catching-up/H17-stretched-catching-up.md).
- *Execution's verdicts name a checkpoint by its height alone.* If three downloads of one height overlap in execution's queue, a false piece could pass for checked, and the validator would stop at the end of the download. No way was found for liars to arrange that.
