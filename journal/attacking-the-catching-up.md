# Attacking the catching up

An independent check attacked the six fixes of [an hour at halting it](an-hour-at-halting-it.md). Two had caused a bug, and both are mended:
[liars are asked alone](bug-liars-are-asked-alone.md), and [a second state for the log](bug-a-second-state-for-the-log.md).
