# A proxy's header that was split or long broke the connection

**State:** mended
**Cost:** none

## How it showed

An independent test of the fixes found it by reading.

## The cause

The validator looked once, at up to 536 bytes. If those were not a whole header, it took them for the start of a request.

## The fix

It reads until the header is whole. `P` and `PR` stay unread, since a request can begin so too.

## The test

`a_proxys_header_may_be_long_or_come_in_any_segments` in `crates/api`.
