# A sealed folder that was put back claimed never to have signed

**State:** mended
**Cost:** An empty file beside `epochs.json`, for each epoch that a validator enters with no memory.

## How it showed

An independent test of the operator's tools found it by reading. A folder was moved aside, its validator ran on an empty one, and the first was put back and converted. It could then sign rounds again.

## The cause

A seal showed that this folder had not run, and was taken to show that the key had not.

## The fix

A start on an empty folder, and an `apply` that leaves one forgotten, note that outside the data folder. A later `apply` for that epoch then converts as after a lost disk.

## The test

`test_a_sealed_folder_that_is_put_back_does_not_vouch_for_the_new_epoch` in `check/migration/test_tools.py`.
