# `tidewater nonce` seemed to say that a paid id was unused

**State:** mended
**Cost:** none

## How it showed

An independent check paid the id 27010400030, was told `id_reused` and to find out what had been paid, and ran `tidewater nonce 0 27010400030`. That said "unused (verified)".
It is true of that nonce, but a tired reader would pay again under another id.

## The cause

Ids and nonces are both numbers now, and neither the help nor the answer told them apart.

## The fix

Of an unused nonce, the command says which id owns it, that this says nothing of the id with the same number, and where that id's nonces begin. The help says so too. The JSON is unchanged.

## The test

`a_cycle_is_settled_read_back_and_verified_offline` in `crates/cli/tests/venue.rs`.
