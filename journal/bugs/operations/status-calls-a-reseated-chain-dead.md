# `status` called a chain dead whose founders had all been replaced

**State:** mended
**Cost:** One more request to a validator that shows no header.

## How it showed
In an independent test four decrees replaced the four validators. Payments found the new ones through the old, but `status` said that none
was healthy.

## The cause
It learnt of a hand-over only from a later epoch's header, which an unseated validator refuses to show.

## The fix
It asks such a validator for its hand-overs.

## The test
`test_status_finds_the_validators_that_have_replaced_every_founder`, in `check/guards/test_operators.py`.
