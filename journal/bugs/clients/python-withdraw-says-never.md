# The libraries said "never paid" on one stale validator's word

**State:** mended
**Cost:** these calls fail while no quorum is in reach

## How it showed

An independent test of the clients gave up a withdrawal, paid the id from a standby, and repeated `withdraw` in reach of only the validator that had missed the hand-over. It returned an empty list.

## The cause

The commands mark such an answer `anchored: false`. An empty list, a meter's number and `None` cannot carry a mark.

## The fix

They fail as `unanswered` unless a quorum confirms the epoch. `tidewater mandate` has the mark.

## The test

`test_no_answer_without_a_mark_rests_on_one_validator` in `sdk/python/tests`.
