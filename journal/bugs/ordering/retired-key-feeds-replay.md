# Liars with a retired key can feed false heights to a validator that replays an old epoch

**State:** open
**Cost:** none yet

## How it showed
By a review of the design of epochs, which are a preview.

## The cause
A fetched height is checked against its own epoch's keys, and any `f + 1` of those certify it. A validator that has left may lose its key, so `f` liars and that key are enough.

An archive must execute every height, and another validator does so while no later checkpoint is named. It learns that the heights were false only at the hand-over's base, and halts there.

## The fix
None yet. Each height of such an epoch would have to come with its path to the base's history root, as a saved receipt does. That changes the reply to a request for history.

## The test
`a_retired_key_and_a_liar_feed_no_height_that_does_not_lead_to_the_base`, in `crates/validator/src/finality/catch_up/tests/heights.rs`, is expected to fail.
