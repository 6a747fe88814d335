# Liars with a retired key can feed false heights to a validator that replays an old epoch

**State:** mended
**Cost:** A validator that replays such an epoch fetches its headers first, in runs of 256.

## How it showed
By a review of the design of epochs.

## The cause
A fetched height is checked against its own epoch's keys, and any `f + 1` of those certify it. A validator that has left may lose its key, so `f` liars and that key are enough.

An archive must execute every height, and another validator does so while no later checkpoint is named. It learns that the heights were false only at the hand-over's base, and halts there.

## The fix
[Headers are fetched downwards from the base](../../decisions/270-headers-lead-down-from-the-base.md), and a record is taken only if it has the digest that they give. That covers replay, mending and a checkpoint's record.

## The test
`a_retired_key_and_a_liar_feed_no_height_that_does_not_lead_to_the_base`, in `crates/validator/src/finality/catch_up/tests/heights.rs`, and the two after it.
