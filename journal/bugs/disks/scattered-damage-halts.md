# One flipped bit on each validator halted the chain

**State:** mended
**Cost:** a stalled validator looks in its own log every 600 ms

## How it showed
An independent test of the store found it on real processes. Each of four had one bad block, at a different height after its checkpoint. After a restart all stopped below the highest of those, though each served the next height at its API.

## The cause
A start replays the log up to its first gap, and nothing read the rest again. A validator claims only what it has executed, and peers are asked only for what they claim.

## The fix
In a stall a validator asks its own log for the next height, and goes on for as long as that has one. That suffices: whoever holds the height after the highest claim first fetches up to that claim, then finds the height, and then claims it. A start now warns of each gap.

That passed the first test, and the real processes then reached their last height and stalled there. The logged vertices after each gap lacked parents, and all but 128 rounds of them had been dropped at the start. They are now kept until the graph comes up to them.

Two other ways were put aside. Asking every peer whatever it claims would spend the budgets for history in every stall. Taking the log's highest header as a witness would stop all signing below it, so a height that every log had lost could not be certified again.

## The test
`crates/validator/tests/validator/scattered_damage.rs`.
