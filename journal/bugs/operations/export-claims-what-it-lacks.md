# An export that wrote nothing said that history was exported

**State:** mended
**Cost:** none

## How it showed
On an empty folder, `history export --from 100 --until 50` wrote nothing, said "History is exported up to height 99", and ended with 0.

## The cause
It reported the height before the next that it needed, which in an empty folder is only what `--from` says.

## The fix
For an empty folder, an `--until` height before `--from` fails with `bad_span`.
An independent check then got the same false answer with no `--until`, by SIGTERM before the first height. An empty folder is now reported as height 0, "No history is exported yet".

## The test
`an_export_that_ends_before_it_starts_claims_no_history` and `an_export_that_is_stopped_before_its_first_height_claims_no_history`, in `crates/cli/tests/history.rs`.
