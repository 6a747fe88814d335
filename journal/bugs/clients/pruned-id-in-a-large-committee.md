# In a large committee, a pruned id had no answer in time

**State:** mended
**Cost:** each `not_held` has a part sent to two more validators and not one, but to no more than `n` in all

## How it showed

An independent check repeated a pruned id with no journal. With 22 validators, of which 7 were paused, Python ended in `unanswered` after 60 s, and would at each try.
With 150 made-up validators it did so though all were honest. So did the search for an archive's receipt, and the rest of a cycle whose batches had expired was not signed again.

The rules for sending had a second fault, in both languages. Run on a simulated clock with 49 of 150 validators that sit on a batch, they had heard from 13 of the other 101 after 40 s.

## The cause

`used_before` needs `not_held` from `n − f`, and had been tried only with four validators.

- Python asked for a pruned receipt of one validator after another, with growing pauses and time limits. The pauses alone come to 93 s for 150. It did that for each batch.
- In both languages, each `not_held` to a submission earned one more request. A liar that was asked earned none, so soon there was one request in two seconds.

## The fix

Python asks four times as many validators at each step, which with 49 silent liars takes 20 s. After one search in vain it makes no more for that cycle.
In both languages, each `not_held` earns two requests, until there have been `n`. So the search widens though every other validator lies.

## The test

`test_all_of_150_validators_are_asked_for_a_pruned_receipt_within_the_usual_patience` in `sdk/python/tests/test_ids.py`, and
`liars_that_sit_on_a_pruned_part_do_not_slow_the_search_to_minutes` in `crates/client/src/routing/recipients/tests.rs` and Python's `test_routing.py`.
The 22 validators now give `used_before`, in 26 s on a busy machine. Nothing here has been run on 150 real ones.
