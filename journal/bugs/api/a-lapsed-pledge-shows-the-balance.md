# On a private chain, a lapsed pledge still showed the balance

**State:** mended
**Cost:** none

## How it showed
In an independent attack, a former pledgee read a later payment between two other venues from the account's balance. A voided pledge did the same.

## The cause
An answer asked whether a pledge was recorded, and not whether it was in force.

## The fix
It asks what a debit asks. Answers are in the header, so every height now sets the ledger's time, even after an epoch has closed. By reading, a restored validator's unproved answers take a lapsed pledge for live until it executes a height.

## The test
`a_pledgee_is_told_the_balance_only_while_its_pledge_is_in_force`, in the ledger's crate. It covers a lapse, and not a voiding.
