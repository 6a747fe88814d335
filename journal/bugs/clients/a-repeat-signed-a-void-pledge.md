# A repeat signed a pledge that the council had voided

**State:** mended
**Cost:** On protocol 12 a repeat decodes its recorded batches once.

## How it showed

An independent test of the clients followed the manual's steps for a stolen key, with one unfinished cycle that pledged. The repeat with the new key was `ok`, and the keeper then emptied the account.

## The cause

Clients looked for [a void pledge](../ledger/a-void-pledge-is-ok.md) only before a first signing. A repeat or a `resume` signs again from the journal.

## The fix

They also look before they send what the journal holds. Protocol 13 fails such a pledge in the ledger.

The mend for cosigners then dropped the case of an account that the same cycle opens. An independent test found that, and it is checked again.

On protocol 12 the repeat of a partly paid cycle still signs its unpaid pledges, since such a repeat must get its receipts. The same test showed that, and the changelog says so. To skip only the pledges whose nonces are used would mend it, and has not been tried.

## The test

`a_pledge_that_the_council_has_voided_in_advance_is_not_signed` in `crates/cli/tests/cli/venue/council.rs`, and `test_no_pledge_is_signed_that_would_be_void_once_its_account_is_open` in `check/guards/test_rights.py`.
