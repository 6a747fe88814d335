# D7: One venue denied all the others large receipts and the log

**State:** mended
**Cost:** a pool can be exceeded by 1/128 of it, and one more answer or height, for each venue and for its readers

## How it showed
A venue left two responses unread: a refusal of 28 MB that quoted its input, and 45 MB of receipts in JSON. For as long as it liked, another venue then got 429 for every page of the log, and no receipts over 16 KiB.

## The cause
A party may hold as much as is left, and is judged by what it holds already, so any one thing fits. Two very large things left nothing, and then even a party that held nothing was refused.

## The fix
- A venue, its readers and the operator may each always hold 1/128 of a pool, and so always get one thing, however large.
- Nothing is that large any more. A refusal's message is cut at 1 KiB, and answers stop at their caller's share ([B2](bug-B2-receipt-copies.md)).

## The test
`a_member_is_served_though_others_have_filled_every_pool` in `crates/api/src/quota/tests.rs`, and `a_refusal_does_not_quote_a_long_input_back` in `crates/node/tests/api/bad_input.rs`.

## What is left
By reading, each of several hostile venues still halves what is left of a pool, down to that 1/128. For bodies this is 256 KiB, and a larger request must then go to another validator or be cut.
