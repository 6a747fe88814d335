# A sleeper that a retired key has halted stops asking for hand-overs

**State:** unconfirmed by a test of ours, though an independent one repeated it
**Cost:** none yet

## How it showed

In an independent test a validator slept through five decrees, of which the last replaced a stolen key. That key and one liar showed it a false header. It stayed `forked` beside honest peers, also after a restart, and the chain of four stood while the liar was silent.

## The cause

By reading, a halted validator asks for hand-overs only until its epoch has ended, and one answer has at most four.

## What is left to try

Go on asking, for the epoch after the latest that it knows.
