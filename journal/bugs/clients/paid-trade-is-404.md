# A gateway called a paid trade unpaid

**State:** mended
**Cost:** concluding with no draft reads the present, and so fails in a stall

## How it showed

An independent test of the clients asked a second gateway for a paid trade, with no body. It answered 404, "nothing is
paid yet". The first did the same once `used_before` had dropped the draft.

## The cause

The answer came from the journal alone.

## The fix

With no draft, `conclude` asks the chain what took the id. `unknown_id` follows only a proof that nothing has.

## The test

The test of lost journals in `crates/node/tests/api/cosigning.rs`, and
`test_asking_about_a_trade_does_not_make_another_pass_for_it` in Python.
