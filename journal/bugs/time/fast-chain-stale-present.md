# With fast validators' clocks, a balance from before a receipt was called current

**State:** mended
**Cost:** a read of the present asks `f + 1` validators twice, and needs that many whose vertices are being ordered

## How it showed
An independent test of the core found it on real processes. Three clocks of four were a minute fast. A partition left a venue with the two validators that lacked its payment. Nine seconds later `account` gave the old balance, with `"current": true`.

## The cause
Any header that was stamped after the call passed for the present. While the chain's time is ahead, old ones are.

## The fix
The client also asks `f + 1` validators for [a height that orders a vertex which they sent after the request](../../decisions/156-reads-of-the-past-and-the-present.md). That needs no clock. The next core, a preview, and validators of an earlier release still give only their latest header.

## The test
`a_stamp_from_the_future_does_not_make_a_stalled_chains_header_current`, in `crates/node/tests/api/reads.rs`, and `a_read_index_names_no_height…`, in `crates/validator/tests/validator/reading.rs`.
