# A mistyped `--out` replaced the venue's key or journal

**State:** mended
**Cost:** a file of another kind at `--out` or `--save` must now be removed first

## How it showed

`tidewater cosign draft --out PATH` put the draft in place of the journal, the key, the genesis or the cycle that the same command had been given,
and reported success. `tidewater nonce --save PATH` did so to the key. A journal is only a cache, but a key may be the only copy.

## The cause

Those two and `cosign sign --out` replaced whatever was there, because a command must be safe to repeat.
The operator's commands, which need not be, already refused a file that exists.

## The fix

`replace_only` in `crates/cli/src/venue/mod.rs` reads the first bytes of the file. It lets a draft replace a draft, and a receipt a saved receipt.
Either may replace a file that is empty or begins with zeros, as a loss of power can leave one. Any other regular file is refused as `unwritable_file`,
before anything is signed. This guards against a slip, and not against somebody who moves files while the command runs.

A draft is renamed into place, and an independent check found that it still replaced a link or a pipe. By reading, root's `--out /dev/null` would have replaced that too.
`--out` now refuses whatever is not a plain file. `--save` writes through a link, and to a pipe, as before.

## The test

`a_draft_or_a_receipt_replaces_no_file_but_one_of_its_kind` in `crates/cli/tests/venue.rs` aims all three commands at the journal, the key, the genesis
and the cycle. It also repeats each with its own file, whole and cut short, and aims the two that write drafts at a link and a pipe.
