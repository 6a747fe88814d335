# After a long stall in which rounds went on, the chain can resume slowly

**State:** open
**Cost:** none yet

## How it showed

Of seven validators in memory, one is down, and two liars sign every round and vote for no leader. After eight hours the liars vote again, and the chain resumes 31 minutes later. Operators can end that wait with `hurry_after_start`.

Two other stalls can outlast their cause, and have no test:

- [The stocks of twins are not proved large enough](B7-stall-outlasts-its-cause.md), so the operators' `lift_history_bound` stays.
- Liars that keep those stocks full [made one validator of 150 wait 110 s](liars-grow-the-stocks.md#what-is-left).

## The cause

An undecided round cannot be collected, so [rounds get ever slower](stall-uses-up-the-graph.md#its-slow-end) to keep the graph in bounded memory. A decision needs about three of them.

## A wrong guess

We expected the same when the absent validator returns, for which 40 minutes were on record. It now signs the rounds that it missed, and its votes decide them. The chain resumed within 3 s after stalls of eight hours, 250 days and 57 years, so that test now allows two minutes where it allowed an hour.

## What is left to try

Validators could hurry a few rounds by themselves when a leader gets a quorum's votes, under a budget that grows with the stall. Nothing was built.

## The test

`it_resumes_within_two_minutes_once_the_liars_vote_again`, in `crates/validator/tests/validator/long_stall.rs`, is expected to fail.
