# The Python package could not draft a trade on a machine whose clock was fast

**State:** mended
**Cost:** none; `draft` no longer waits for a commit

## How it showed

With a clock more than a minute ahead, `Venue.draft` waited for 60 s and raised `NotCurrentError`. It had signed the draft by then,
and could never hand it over. It was found by reading, while machines with wrong clocks were being set to trade with each other.

## The cause

A draft carries a proof of each account that it names. The package read those as of the present, which is the first height that is
stamped later than the machine's own clock.

## The fix

It takes any height from that of the draft's own read on. The proofs show only an account's asset and keeper, which never change.

## The test

`test_a_machine_whose_clock_is_fast_can_draft` in `sdk/python/tests/test_cosigning.py`.
