# After an offline hand-over, a new validator of the next core stops

**State:** open
**Cost:** none yet

## How it showed

[An independent test of changing the members](../../reviews/an-hour-at-changing-the-members.md) seated a validator on such a chain. It stopped with `data_folder_epoch_ended`, and the `migrate apply` that it advised said `bad_key`. Emptying its data folder worked.

## The cause

Not traced. `setup` prepares a folder of epoch 0, and a start seems to take it for one that ran in that epoch and must be converted.

## A possible fix

Not tried. A validator that was no member of an epoch has nothing of it to convert.

## The test

`test_a_newcomer_waits_for_its_seat`, in `check/guards/test_previews.py`, is expected to fail after a hand-over. It passes without one.
