# An admitted venue's late books gave a statement another currency

**State:** partly mended: they refuse, where an auditor can answer
**Cost:** Such books refuse the statement, and refuse any camt.053 of an earlier asset until they have reached the proof's height.

## How it showed

An independent test of the clients made an admitted venue's books twice, before and after a decree changed an asset's `kind`. One `MsgId` had `USD` in the first and `XXX` in the second.

## The cause

The kinds came from a proof of the present state, and were booked as of the admission. An auditor's books of that one venue took them too, over the true ones.

## The fix

The books note the proof's height. Its kind holds back to the admission unless a decree between has set it, and otherwise a camt.053 fails as `other_books`. Books that are made from [an export](an-admitted-payees-export-proved-nothing.md) take its earlier proof, and so agree with the first ones. An auditor that follows validators takes no proof, and neither does anyone whose export is whole up to the admission.

## What is left to try

Nothing that the venue can read has the kind as of its admission: its earlier views are empty, an order does not say what it replaces, and no validator keeps that state. Validators could keep the council's proof at each admitting base and hand it on when they catch up, or the state could keep each asset's former kinds. Both change what is stored, and neither was tried.

## The test

`test_an_admitted_payee_proves_a_payment_by_its_export_and_guesses_no_currency` in `check/guards/test_newcomers.py`. `test_an_admitted_venues_late_books_know_the_kind_that_an_asset_had` is expected to fail.
