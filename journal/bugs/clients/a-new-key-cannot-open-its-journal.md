# A venue whose key a decree brought in could not open its journal with the chain down

**State:** mended
**Cost:** such a venue reads the start of its journal twice, up to the hand-over that has its key

## How it showed
[The existing tests, on a chain with a past](../../reviews/the-tests-on-a-chain-with-a-past.md). `an_id_settles_once_and_keeps_its_receipts_with_the_chain_down` failed once its venue had been given a new key.

With no validator in reach, or none of the genesis's left, `submit` of an id whose receipts were in the journal failed as `unanswered`. A gateway did not start. Python's `Venue(...)` held its event loop for the client's whole patience, and then raised. A founder's key did all three at once. `--epochs` avoided it.

## The cause
A journal belongs to a venue, so the key was placed before the journal was opened. Only validators and `--epochs` were asked for the hand-over that brings the key in, although the journal had it.

## The fix
`find_key_in_journal` follows the journal's hand-overs first, until the key is known. It takes no lock and trusts nothing, since each hand-over is verified. The commands, the gateway and Python call it. Under `--trust` it does nothing, since the trusted hand-over must be seen first.

A first start, with no journal, still asks the validators.

## The test
`a_key_that_a_decree_brought_in_opens_its_journal_with_the_chain_down` in `crates/cli/tests/cli/past.rs`, and `sdk/python/tests/test_past.py`.
