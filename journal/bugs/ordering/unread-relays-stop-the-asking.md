# Liars kept a returning validator from asking for vertices, and so halted the heights

**State:** mended
**Cost:** an answer holds back further requests for 64 steps at most, so a validator that reads one for longer may fetch some vertices twice

## How it showed
In two scripts at 64 validators with default settings. One honest validator missed 17 rounds, and the 21 liars then stopped signing, so the chain needed it. With every link up, neither run made a height in 300 s.

- **Whole rounds.** It asked a liar first. That one sent it relays without end, and the others used up every step with answers that held only what was parked already. It never asked anyone else for rounds. This takes no twin.
- **Parents.** It had been shown a twin that nobody else held, which only a request about parents mends. Three liars at a time gave answers that are read two vertices a step. It went on asking for whole rounds, which gave liars more turns to answer, and never asked an honest peer about parents.

A step is 10 ms there. A real validator steps as fast as it can, so the liars would have to send faster or make its steps slower. That was not run.

## The cause
Two limits keep a validator that is behind from being sent the same vertices by everyone. It asked nobody for whole rounds while anything of the last source's was unread, and nobody about parents while three answers were. Liars chose for how long that was.

## The fix
An answer counts as unread for the 64 steps in which four of the longest are read, and relays do not count. Only an answer about parents takes one of the three places, so a liar must win each by lot.

Liars [could foresee that lot](../catching-up/liars-foresee-the-lot.md), which is mended too.

## The test
Both tests in `crates/validator/tests/validator/backlogs.rs` fail without the fix.
