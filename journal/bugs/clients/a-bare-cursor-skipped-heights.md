# A library's cursor skipped a new epoch's heights

**State:** mended
**Cost:** A program that stores bare heights can be refused just after a migration, and always after a hand-over that gives up, until it stores the epoch too.

## How it showed

By reading. A reader had saved height 20, and the chain was handed over at 4. It went on from 21, and never saw the new heights 5 to 20.

## The cause

Only the command and the gateway kept an epoch beside the height.

## The fix

Their rule is now the library's `Cursor`, which all four use. What remained was the meaning of a bare height, which programs of the first release store.

| A bare height | Verdict |
| --- | --- |
| Is of the newest epoch | This was the bug. |
| Is of epoch 0 | A reader that saves one after the migration gets every payment since the base again. |
| Is refused after any hand-over | Every such program stops for good, though few are in danger. |
| **Is refused only where the two meanings differ by a transaction** | Chosen. It takes a drained hand-over to drop at most 256 heights, which holds unless `--allow-absent` let liars hide more. |

That first mend left `statement --from`, the gateway's `after=HEIGHT` and a log's position meaning the newest epoch, as ways to start and not to resume. Scripts do resume by them, so they now follow the same rule, and `--epoch` says what is meant.
A validator's own `/v1/log` cannot know what its caller has read. Such a caller checks `previous`.

## The tests

`crates/cli/tests/following/cursors.rs`, and `test_records_and_cursors_of_a_lost_history_are_refused` in Python.
