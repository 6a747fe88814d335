# A repeated sweep paid more than its receipt

**State:** mended
**Cost:** the venue pays a lost sweep under a new id

## How it showed
An independent test repeated a lost `sweep` after the account had been credited, and it moved more than it had before.

## The cause
A `sweep` names no amount.

## The fix
A repeat strikes it out.

## The test
`a_repeated_sweep_moves_nothing`, in `crates/cli/tests/cli/following/repeats.rs`.
