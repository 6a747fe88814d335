# A wiped archive was healthy before it had its history

**State:** mended
**Cost:** An archive whose first heights are lost for good needs `archive_from_height`.

## How it showed

[A random trial](../../reviews/trying-to-undo-a-receipt.md) wiped two archives in turn, and waited for `/health` between. Old heights were lost.

## The cause

After a hand-over an empty archive starts from a checkpoint, and fetches what lies below in the background. Health looked only at its newest height.

## The fix

An archive is unhealthy until its log has no gap.

## The test

`an_archive_is_unhealthy_while_it_lacks_history_that_it_must_hold` in `crates/cli/tests/history.rs`.
