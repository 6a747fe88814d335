# `genesis confirm` hid an administrator from its victim

**State:** mended
**Cost:** Openings have one more line, so an earlier release cannot `setup` a private chain that this one has assembled. Its clients still read them.

## How it showed
In an independent test of the operators' tools, the assembler added two decisions to the file of accounts, which made it a venue's administrator. That venue read that no other had any right over its accounts, and was then swept.

## The cause
Openings left the decisions out, and the summary of rights looked only at each account's own fields.

## The fix
An opening lists the decisions in force, even if there are none, and validators check that with the rest of it. The summary asks the ledger's own `Standing` who acts for an account. It also names the issuer, which can freeze it, and an administrator that reaches it as a funder.

An assembler could use the earlier release. A venue is then told that its opening does not show these rights, and an operator's `confirm` fails if that hides any. `setup` takes such openings still, or a running chain could seat nobody.

## The test
`test_confirm_shows_every_power_over_a_venues_account` in `check/guards/test_rights.py`, and `test_openings_that_show_no_decisions_still_open_and_promise_nothing` in `check/migration/test_releases.py`.
