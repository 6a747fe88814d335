# Refreshing the file of epochs, as the manual said, destroyed it

**State:** mended
**Cost:** a new flag, `epochs --out`

## How it showed

An independent test of the clients named `epochs` in the client's config, and ran `tidewater epochs --json > epochs.json`. That failed, and left its error in the file, so every command failed. A venue needs that list once the founders have left.

## The cause

The shell emptied the file, and the config then had the command read it.

## The fix

`--out` reads the file, adds to it, and replaces it whole, so it never replaces anything but a list of hand-overs. The manual uses that. `epochs` alone also takes an empty file for no hand-overs, so the old line works.

## The test

`test_refreshing_the_epochs_loses_nothing_and_a_stall_is_named` in `check/guards/test_following.py`.
