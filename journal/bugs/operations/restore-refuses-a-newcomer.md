# `history restore` refused a newcomer that awaited its seat

**State:** mended
**Cost:** None.

## How it showed
An independent test of the operator's and the council's tools gave exported history to a new archive before its seat, and got `not_in_genesis`.

## The cause
It looked the key up in the present charter alone.

## The fix
It finds the number as `migrate` does, by the config if need be.

## The test
`test_a_newcomer_that_awaits_its_seat_takes_history_and_gives_it_to_a_restart` in `check/guards/test_survivors.py`.
