# A validator's key cannot be replaced

**State:** open
**Cost:** none

## How it showed

A review of the design noted it. A lost or stolen validator key counts among the `f`, and reads every trade, for the chain's whole life. [A read key could not be revoked either](../api/read-key-for-good.md), which is mended.

## The cause

Only the preview of epochs changes validators. An offline hand-over keeps them.

## Why it is open

Changing validators on a real chain is a feature. It brings retired keys, against which every old receipt would need an anchor.

No tool can do it alone. Every verifier refuses an offline hand-over that changes the validators, so a fix changes the protocol. None was built.

## The test

`a_hand_over_replaces_a_validators_stolen_key` in `crates/hand-over/tests/hand_over/members.rs`. It is expected to fail.
