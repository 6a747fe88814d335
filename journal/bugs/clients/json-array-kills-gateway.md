# A cycle that was sent as one JSON array ended the gateway

**State:** mended
**Cost:** a line has at most 8 MiB

## How it showed

An independent test of the guards sent a million trades as one array of 116 MB, to a gateway with 2 GiB.

## The cause

To explain or translate a line, the whole of it was read as a JSON value, which takes 20 to 30 times its size. Lines were also read past the most that a cycle can have, and an error could quote a key of any length.

## The fix

`lines_of`, which both readers use, refuses a line of over 8 MiB. Reading stops at the first transaction too many, and a reason is cut at 1,024 characters.

## The test

`what_is_too_large_is_refused_unread_and_in_few_words` in `crates/cli`.
