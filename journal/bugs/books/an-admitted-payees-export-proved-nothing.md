# An admitted payee's export could not prove a payment

**State:** mended
**Cost:** Such a venue's first export reads the council's state once.

## How it showed

An independent test of the clients followed "Proving a payment" for a venue that was admitted after the euro was listed. The judge's books failed as `other_books`, and asked for validators, which a judge cannot reach.

## The cause

The earlier assets came only from a validator. On a chain that had begun open, such a venue was also asked for everyone's opening balances, which its books do not use.

## The fix

The export keeps the first proof of the council's state that it gets, as `assets.proof`, and `index --history` prefers that. Once keys have retired, the export's own heights must lead on from the proof's header. A venue that was admitted while the chain was private needs no opening.

## The test

`test_an_admitted_payee_proves_a_payment_by_its_export_and_guesses_no_currency` and `test_a_venue_that_joins_a_chain_gone_private_needs_no_opening` in `check/guards/test_newcomers.py`.
