# A migration from the first release can lose its newest receipts

**State:** open
**Cost:** none

## How it showed

It is what is left of two mended bugs. With `--give-up` after a kill under load, [receipts that no log holds are lost](give-up-loses-receipts.md). With more than 1 of 4, or 2 of 150, absent, [liars can hide one](../operations/allow-absent-hides-payment.md). Both hold for the next core too.

## The cause

The closing rule reads only the default core's graphs of protocol 10 and later. This program has neither the vertices nor the ordering rules of protocol 9.

## Why it is open

A fix would bring back the first release's ordering, to compute its exact headers. That was not tried. A drained migration that nearly all sign loses nothing.

## The test

`test_a_receipt_that_the_first_release_never_logged_outlives_two_disks` in `check/migration/test_recovery.py`. It is expected to fail.
