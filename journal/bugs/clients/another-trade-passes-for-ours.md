# Python called a trade `id_reused`, and then gave another trade's receipt for it

**State:** mended
**Cost:** none

## How it showed

In an independent check, a cosigner with no journal concluded a draft that it had not signed. Another trade had taken the id, so it was told `IdReusedError`.
It asked again without the draft, and got the other trade's receipt. Rust says `unknown_id`.

## The cause

The package kept the other trade's receipt, though the journal had no draft to compare it with.

## The fix

It keeps such a receipt only beside a draft, as Rust does.

## The test

`test_asking_about_a_trade_does_not_make_another_pass_for_it` in `sdk/python/tests/test_cosigning.py`.
