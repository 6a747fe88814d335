# D7: One venue denied all the others large receipts and the log

**State:** mended
**Cost:** a pool can be exceeded by 1/128 of it, and one more answer or height, for each venue and for its readers; that for bodies by 4 MiB for each, or 250 MB for sixty

## How it showed
A venue left two responses unread: a refusal of 28 MB that quoted its input, and 45 MB of receipts in JSON. For as long as it liked, another venue then got 429 for every page of the log, and no receipts over 16 KiB.

After the first fix, an independent check had four venues leave bodies unfinished. A fifth then got 429 for a request of 1.9 MB, which is what the libraries send for a large cycle in order.

## The cause
A party may hold as much as is left, and is judged by what it holds already, so any one thing fits. Two very large things left nothing, and then even a party that held nothing was refused.

## The fix
- A venue, its readers and the operator may each always hold 1/128 of a pool, and so always get one thing, however large.
- A body is taken piece by piece, so for bodies they may always hold one whole request.
- Nothing is that large any more. A refusal's message is cut at 1 KiB, and answers stop at their caller's share ([B2](../clients/B2-receipt-copies.md)).

## The test
`a_member_is_served_though_others_have_filled_every_pool` and `a_venue_can_send_the_largest_request_though_others_leave_bodies_unfinished` in `crates/api/src/quota/tests.rs`, and `a_refusal_does_not_quote_a_long_input_back` in `crates/node/tests/api/bad_input.rs`.
