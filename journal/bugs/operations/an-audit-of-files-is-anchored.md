# `audit --history` calls a folder's last epoch anchored, with nothing to show it

**State:** open
**Cost:** none yet

## How it showed

By reading, while [`verify` was mended](../clients/a-forged-receipt-was-anchored.md) for the same fault. An offline audit says `anchored: true` of heights in the newest epoch that it knows. A hand-over that it was not given may have undone them, or retired the keys that signed them. The forgery itself has not been tried against `audit`.

## The cause

The audit of files takes it as confirmed that no hand-over is hidden. It also trusts the folder's own `epochs.json`.

## What is left to try

Judge the last height by `Chain::placement_of`, as `verify` does, and say `null` unless `--trust` names the epoch. That changes the field's type, and what `export-accounts --history` must demand.

## The test

`test_an_audit_of_files_does_not_call_their_last_epoch_anchored`, in `check/guards/test_open_bugs.py`, is expected to fail.
