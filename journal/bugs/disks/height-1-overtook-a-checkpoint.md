# A wiped validator read its opening accounts while a checkpoint was coming

**State:** mended
**Cost:** If no checkpoint comes after all, height 1 waits for a few seconds, once.

## How it showed

In [an independent check](../../reviews/the-check-at-97e22ac3.md), one wiped validator of six stopped with `bad_accounts_file`. The file had been removed, and a peer had a checkpoint.

## The cause

A peer that lacks the checkpoint is asked for heights instead, so that a wrong choice never stops both. One such peer was enough: height 1 arrived first, and executing it needs the file.

## The fix

Height 1 is still fetched, but waits until the download is in doubt: `f + 1` peers lack the newest checkpoint, or nothing of it has come for four times `answer_within`. The file is still needed then, and always by an archive.

## The test

`a_wiped_validator_needs_its_opening_accounts_only_if_no_checkpoint_comes` in `crates/validator`.
