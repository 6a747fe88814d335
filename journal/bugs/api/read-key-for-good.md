# A stolen read key could not be revoked

**State:** mended
**Cost:** each revocation takes one of the venue's 4,096 bars

## How it showed

A review of the design noted it. A read key worked for up to ten years, unless every validator stopped for a hand-over that replaced its venue's key.

## The cause

A delegation is a signature with an expiry, and nothing on the chain referred to it.

## The fix

Each read key has an id that follows from its first bytes, and works only until its venue withdraws that id. At first that was [an ordinary id](ordinary-ids-revoke-read-keys.md).
A list in each validator's config would have needed every operator, and a restart. A revocation that a `--give-up` discards must be made again, like any withdrawal.

## The test

`test_a_venue_revokes_one_read_key_for_good` and `test_a_stream_that_is_open_ends_with_its_keys_rights`, in `check/guards/test_stolen_keys.py`.
