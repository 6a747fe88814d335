# A pledge under `void_pledges` is `ok`, and worth nothing

**State:** mended in protocol 13. A chain of 12 has it until it is raised
**Cost:** protocol 13. Until then a cycle or a draft with a pledge first reads a header and the council's state, if the chain has a council

## How it showed
A review of the code found it, and an independent test showed it. After the manual's steps for a stolen key, the venue pledged an account. The receipt verified as `ok`. The pledgee's debit failed, and the keeper emptied the account.

## The cause
`restrict` refused a pledge that had lapsed, but did not ask whether it would be void. The two were judged in different places.

## The fix
`Stops::pledge_state` now judges every pledge, and its callers match `PledgeState`. From 13 such a pledge fails as `suspended`.

On 12 our clients refuse to sign or draft it, with the same code. That stops a mistake, and not a keeper that signs by other means. A cosigner asks no validator, so it is not warned. A pledgee must look at `council show`.

## The test
In `crates/ledger/tests/ledger/protocol_13.rs`, the scene `a_pledge_that_would_be_void_fails` holds on 13, and fails on 12. `a_pledge_that_the_council_has_voided_in_advance_is_not_signed`, among the tests of the commands, has the refusal.

## `reopen` still signed one
An independent review gave such a pledge as a correction after a restart. It was `ok`, and the keeper emptied the account. `reopen` signs by a path of its own, which lacked the check, and now has it. The test is `test_no_correction_is_signed_whose_pledge_would_be_void` in `check/guards/test_rights.py`.

## So did the repeat of a partly paid cycle
An independent review found it. The check let any id through that had a used nonce, so that a repeat would get its receipts. It now passes over only the pledges whose own nonces are used. The refusal is `id_in_use`, since `suspended` would pass for unpaid. A repeat beside another cycle's signing in the journal had no check at all, and now has this one. The test of the commands ends with the pledge on either side of a batch's end.
