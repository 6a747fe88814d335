# Signers overlooked payments that a report showed beyond its heights

**State:** mended
**Cost:** With a `--height` that undoes payments, every signer that has a holder's report needs `--discard-to`.

## How it showed

An independent test of the fixes to signing found two ways. In one, the holder reported with the liar's `--height`. In the other its log was damaged, and the liar chose a base over 256 idle heights back. An empty and a stale folder then signed a receipt away, unwarned.

## The cause

A signer counted only a report's own heights, and those that joined the plan's.

## The fix

It also counts the highest height that each folder holds, unless that folder is of a fork's other side.

## The test

`a_payment_that_a_report_shows_beyond_its_heights_needs_consent` in `crates/hand-over/tests/hand_over/reaching.rs`.
