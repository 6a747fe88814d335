# A leftover plan made a later re-key do nothing

**State:** mended
**Cost:** none

## How it showed

An independent test of the operator's tools filled one disk during `migrate all`, and finished that folder with `apply`. The next `migrate all --orders` exited with 0 and changed nothing, so a stolen key went on paying.

## The cause

The same as for [the cancelled plan](stale-give-up-plan-undoes-receipts.md). Only a `migrate all` that finished removed its file.

## The fix

A plan that every folder has passed is removed, and a new one is drafted.

## The test

`test_the_plan_of_a_finished_hand_over_swallows_no_orders` in `check/migration/test_recovery.py`.
