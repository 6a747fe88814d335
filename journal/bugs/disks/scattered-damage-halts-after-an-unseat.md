# Scattered damage halted the chain again, after an unseating

**State:** mended
**Cost:** in a long stall a validator asks each peer for the next height every 4 s

## How it showed
An independent test of the core spoiled one block of each of four logs, at different heights of an epoch whose fifth validator had left. Each stopped at its own gap, though every height was on three disks. It brought back [an earlier bug](scattered-damage-halts.md).

## The cause
A height of such an epoch is believed only once headers join it to the hand-over. Those were asked only of peers that claimed them, and each peer claimed only what it had replayed. The validator's own log had them, but was asked only for the next height.

## The fix
In a stall the own log is asked for those headers too. After 4 s peers are asked whatever they claim, once each in every 4 s. Both are needed: a header may be on no disk but the validator's own, or on any disk but that.

## The test
`damage_at_another_height_of_each_log_is_passed_after_an_unseating` and `heights_that_one_disk_each_holds_are_joined_to_the_hand_over`, in `crates/validator/tests/validator/turnover`.
