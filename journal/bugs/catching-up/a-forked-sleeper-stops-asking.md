# A sleeper that a retired key has halted stops asking for hand-overs

**State:** mended
**Cost:** none

## How it showed

In an independent test a validator slept through five decrees, of which the last replaced a stolen key. That key and one liar showed it a false header. It stayed `forked` beside honest peers, also after a restart, and the chain of four stood while the liar was silent.

## The cause

A halted validator asked for hand-overs only until its epoch had ended, and one answer has at most four.

## The fix

It goes on asking, for the epoch after the latest that it knows. A peer that has shown it a new hand-over is asked again.

## The test

`a_forked_sleeper_asks_until_it_has_every_hand_over`, in `crates/validator/tests/validator/turnover`.
