# A column that a user added to `trades` hid every trade

**State:** mended
**Cost:** none

## How it showed

An independent test found it by reading. In books of version 2, `books reference` would then not find a settled trade.

## The cause

A table was taken for the user's own unless its columns were exactly ours.

## The fix

Its first columns decide.

## The test

`a_column_that_a_user_adds_hides_no_trade`, in both databases.
