# Two machines that saved one receipt in one folder could spoil it

**State:** mended
**Cost:** a command that is killed while it writes can leave a small hidden file, which no later run replaces

## How it showed

Any number of machines may settle one id. An independent check had two writers save the same file at once, as two commands with one `--receipts` folder or one `--out` do. One of them failed, since its file had gone.

## The cause

A receipt or a draft is written under another name and then renamed. That name was the same for every run, so one run could rename what the other was still writing.

## The fix

The name is random, and receipts and drafts share the code.

## The test

`two_machines_that_save_one_receipt_in_one_folder_both_leave_it_whole` in `crates/cli/src/venue/mod.rs`. It fails with a fixed name.
