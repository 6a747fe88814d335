# Attacking the fixes in fetching

An independent check had half an hour, mostly for reading, to break [the three fixes in fetching](attacking-the-fetching.md) and the one for [a wiped witness](../bugs/time/a-restored-witness-reports-nothing.md). It found no panic, halt or wrong answer. Nothing was run on real processes.

## What was run
- *An answer with its sure part fits a message.* Each part can overshoot by one vertex, at most 27 KiB with its hints at 256 validators, and 65 KiB are left for the two. `resending::a_part_with_its_sure_beginning_fits_a_message` fills both limits.
- *More twins than a sure part holds.* [This gets past the fix](../bugs/ordering/twins-outgrow-the-sure-part.md) at 150 validators. It cost 2 s, and no halt was shown.

## By reading only
- *A vertex that comes twice in an answer* costs its sender nothing more, since the second copy is held, queued or parked by then. The server charges the asker for both copies and both walks.
- *The lot.* A peer that can be asked throughout is asked within `f` other wins. But the turns begin again whenever nobody else can be asked, so beside one honest holder, liars that foresee the lot get `f` turns for each of its own.
- *Asking again for a height* changes neither who is believed to have pruned it nor since when, so a checkpoint is wanted as soon as before. It costs each such peer one request in 10 s.
- *The wiped witness.* No new way past the unsure note was found. A validator whose log ends at height 0 or 1 was not made unsure by a start, whatever its note. That has since been [shown to settle a draft late, and mended](../bugs/time/a-young-chain-reports-no-start.md).
