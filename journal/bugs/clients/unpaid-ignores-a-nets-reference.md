# `paid --cycle` listed a paid `net` line as unpaid

**State:** mended
**Cost:** none

## How it showed

An independent test of the clients had two `net` lines with one trade and two references. The manual's recipe paid one twice, and the other never.

## The cause

Trades were compared without their net's reference.

## The fix

A trade that has no reference is compared under its net's, as statements show it.

That alone listed a trade as unpaid if one file had it in a net with a reference, and the other bare. Those now match, unless the reference has a match of its own.

## The test

`equal_trades_are_told_apart_by_the_references_of_their_nets` in `crates/cli/tests/following`.
