# A stall of weeks in which rounds go on ended the chain

**State:** mended
**Cost:** memory: a stall of eight hours adds about 130 rounds to the graph, and none adds more than 688

## How it showed
By reading, and then in a script with seven validators. One honest validator is cut off, and two liars sign every round and vote for no leader. So rounds go on, and no slot is decided.
After eight hours of that the chain resumed once the validator was back. After 250 days it had stopped 160 rounds past the last certified anchor, and did not resume in as long again.
The chain is promised to resume by itself after any stall.

## The cause
Only certified heights collect the graph, so it held a fixed number of rounds past the last of them: 160, and 262 at 150 validators. Once those were signed, no later anchor could decide them.
[The pause doubles](B4-halt-after-an-absence.md) so that this took weeks. A stall in which too few validators are up to make a round uses up none.

## The fix
The graph holds 352 more rounds, unless an honest peer has certified more, in which case the validator takes heights as before. Once the pause is a day, it doubles only every 32nd round, and no longer every fourth.
So those rounds last for over a century, and each takes only a small part of the time that the stall has lasted.

Safety does not depend on either number. They decide when a validator signs and which vertices it keeps, and never what is valid or committed.

## The test
`crates/validator/tests/validator/long_stall.rs` plays stalls of 8 hours, 250 days and 57 years. Without the fix the second does not end. `it_would_take_a_century_to_use_up_the_graph` adds up the pauses.

## Its slow end
With those numbers, the three stalls ended 4 hours, 17 days and 3 years after their cause had gone. A review of the design showed that this can be cut and not removed:
liars can leave any round undecided, an undecided round cannot be collected, and so in bounded memory rounds must get ever slower.

The quick doubling now stops at 22 s and not at a day, and the graph holds 688 spare rounds, which still last a century. `it_resumes_within_an_hour_after_eight_hours_of_them` took 40 minutes, where it took 161. [What is left of that](a-long-stall-ends-slowly.md) needs liars.

People can know that the cause has gone, and liars cannot fake that. With `hurry_after_start`, a validator's first rounds keep the pause of 2.7 s. They are only a rotation's worth, since a cap without end, left on in a stall that went on, would use up the graph in half an hour.
`operators_end_a_stall_of_months_within_a_minute_and_a_mere_restart_does_not` shows it.
