# A validator's key cannot be replaced

**State:** mended
**Cost:** Protocol 12. It needs a council and a chain that still runs, since an offline hand-over keeps the validators.

## How it showed

A review of the design noted it. A lost or stolen validator key counts among the `f`, and reads every trade, for the chain's whole life. [A read key could not be revoked either](../api/read-key-for-good.md), which is mended.

## The cause

Only the preview of epochs changed validators. An offline hand-over keeps them.

## The fix

[Epochs run on the default core](../../decisions/231-epochs-on-the-default-core.md), so one decree unseats the old key and seats a new one.

## The test

`test_a_private_chain_changes_its_members_under_load` in `check/guards/test_epochs.py` does that on a real chain.
