# A stall of weeks in which rounds go on ends the chain

**State:** open
**Cost:** none

## How it showed
By reading, and then in a script with seven validators. One honest validator is cut off, and two liars sign every round and vote for no leader. So rounds go on, and no slot is decided.
After eight hours of that the chain resumed once the validator was back. After 250 days it had stopped 160 rounds past the last certified anchor, and did not resume in as long again.
The chain is promised to resume by itself after any stall.

## The cause
Only certified heights collect the graph, so it holds a fixed number of rounds past the last of them: 160, and 262 at 150 validators. Once those are signed, no later anchor can decide them.
[The pause doubles](bug-B4-halt-after-an-absence.md) so that this takes weeks. A stall in which too few validators are up to make a round uses up none.

## The fix
None was tried. Without a last round, liars could make the graph grow without bound. Operators have those weeks to bring the missing validators back.

## The test
`long_stall::the_chain_resumes_after_months_of_rounds_that_decide_nothing`, in `crates/validator/tests`, is expected to fail. The one beside it plays the eight hours, and passes.
