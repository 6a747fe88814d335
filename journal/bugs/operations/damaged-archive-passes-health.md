# An archive that knew of lost heights passed `/health`

**State:** mended
**Cost:** an archive fails `/health` until a damaged height is back, which usually takes a second or two

## How it showed
An independent test of the store found it on real processes. Sixteen heights of the only running archive were zeroed. It warned of each, and `/health` stayed 200, so an operator could have emptied the other archive.

## The cause
Health counted the indexed heights, and a damaged height stays in its index.

## The fix
[One function](../../decisions/155-what-a-folder-lacks.md) says which heights a folder lacks. Health uses it, and so do the metric `tidewater_heights_lacking` and its alert. A height that failed only for a moment is read again, and then no longer counts.

## The test
`an_archive_lacks_what_is_damaged_or_missing…` and `heights_that_can_be_read_again…`, in `crates/store/tests/store/mending.rs`.
