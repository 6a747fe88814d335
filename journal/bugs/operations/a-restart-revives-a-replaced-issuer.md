# A restart gave a replaced issuer its power back

**State:** mended
**Cost:** The former issuer is suspended whole, until the council has passed the decree again and resumed it.

## How it showed

An independent test lost a decree that had replaced an asset's issuer. The former issuer reopened before the council could act, and issued 10^9.

## The cause

A plan repeated only lost suspensions. A hold is no guard here, since the venue that gains is the one that lifts it.

## The fix

A plan suspends each issuer or administrator at its base whom a lost decree has replaced. The drafter and each signer find those in the reports, and a councillor in its notes. `review` names the lost decrees.

Letting a plan carry `asset` orders would spare that venue its suspension, at the price of a new field that every verifier must read.

## The test

`a_restart_suspends_an_issuer_to_which_it_would_give_its_power_back` in `crates/hand-over/tests/hand_over/picking.rs`.
