# `audit --history` called a folder's last epoch anchored, with nothing to show it

**State:** mended
**Cost:** `anchored` can be null.

## How it showed

By reading, while [`verify` was mended](../clients/a-forged-receipt-was-anchored.md) for the same fault. An offline audit says `anchored: true` of heights in the newest epoch that it knows. A hand-over that it was not given may have undone them, or retired the keys that signed them. The forgery itself has not been tried against `audit`.

## The cause

The audit of files takes it as confirmed that no hand-over is hidden. It also trusts the folder's own `epochs.json`.

## The fix

It uses the judgement of `verify`, and the folder's own `epochs.json` counts as a receipt's hand-overs do: it can refute, and anchors nothing. `export-accounts --history` says the same, and still writes its file. To refuse would stop every offline export, and a successor's founders have to agree on the old chain's last state in any case.

## The test

`test_an_audit_of_files_does_not_call_their_last_epoch_anchored`, in `check/guards/test_the_past.py`. `crates/cli/tests/cli/following/commands.rs` has a folder whose own file ends the epoch.
