# After a long stall in which liars kept the rounds going, the chain can resume slowly

**State:** limit
**Cost:** quick rounds that do not end the stall make the next ones up to 1.7 times as long

## How it showed

Of seven validators in memory, one is down, and two liars sign every round and vote for no leader. After eight hours the liars vote again, and the chain resumes 31 minutes later. It was no quicker if honest programs took their place. Operators had to restart a quorum with `hurry_after_start`.

## The cause

An undecided round cannot be collected, so [rounds get ever slower](stall-uses-up-the-graph.md#its-slow-end) to keep the graph in bounded memory. A decision needs up to five of them.

## The fix

[Twelve quick rounds follow each new link](../../decisions/587-quick-rounds-follow-a-link.md), as far as the stall's age allows. Whoever returns, restarts or is mended makes a link.

`lift_history_bound` is needless while nobody has signed twins. A validator that has signed nothing for 10 s echoes every recent vertex that rests on few twins, and the stocks count only twins. Among liars [the stocks are still not proved large enough](B7-stall-outlasts-its-cause.md), and [one validator of 150 waited 110 s](liars-grow-the-stocks.md#what-is-left), so that setting stays.

## What no program can mend

The case above, in which the liars merely begin to vote. Suppose that a chain always resumes within a time `T` of that.

1. Liars can send the same messages until the honest sign a new round, whether or not they will then vote. So the honest must sign one in every `T` of the stall.
2. The liars can leave each such round undecided, since the honest that are up are no quorum.
3. A later anchor may commit any undecided round, so each must be kept. Memory then grows with the stall's length.

So with bounded memory and this commit rule, the time must grow with the stall. A round takes at most a seventh of it, and a fourteenth if no quick rounds were spent. The same holds for a network that delays just the votes of each round, with no liar and no link lost.

A review accepted that the time must grow. The seventh is not proved: it comes from keeping 848 rounds in memory, and undecided rounds could go to disk.

## A wrong guess

We expected the same when the absent validator returns, for which 40 minutes were on record. It signs the rounds that it missed, and its votes decide them. The chain resumed within 3 s after stalls of eight hours, 250 days and 57 years.

## The test

In `crates/validator/tests/validator/long_stall.rs`, `a_stall_of_any_length_ends_within_half_a_minute_once_nobody_lies` fails without the fix. `with_no_liars_the_chain_resumes_within_seconds_after_decades` needs none.
`it_resumes_within_two_minutes_once_the_liars_vote_again` is expected to fail, and must resume within a tenth of the stall.
