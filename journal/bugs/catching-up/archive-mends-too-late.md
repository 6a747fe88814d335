# An archive asked for heights that were gone, while its peers pruned those that it needed

**State:** mended
**Cost:** none

## How it showed
An independent test of the operators' tools found it on real processes. An archive with `archive_from_height` near 17,000 missed 70 heights at a hand-over. It had not asked for them 34 s later, when the last peer pruned them.

## The cause
Only `/health` knew the setting. The scrubber named 256 heights a second from height 1 up, each run once, and the validator ignored a run while it waited for another.

## The fix
[One function](../../decisions/155-what-a-folder-lacks.md) says which heights a folder lacks. The newest gap goes first. A run is named until it has come or has had its turn, and no gap is walked through.

## The test
`millions_of_heights_that_nobody_holds…`, in `crates/store/src/lacking.rs`, and `an_archive_lacks_what_is_damaged_or_missing…`, in `crates/store/tests/store/mending.rs`.
