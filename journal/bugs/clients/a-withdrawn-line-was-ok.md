# `nonce` and `/proof` said `ok` of a line that was withdrawn

**State:** mended
**Cost:** A lookup whose receipt has one plain success fetches that height, or the venue's view of it.

## How it showed

Two independent tests of the clients withdrew a cycle, or let it miss its cut-off. `tidewater nonce 0 ID:1` said `committed` and `ok`, `/proof` gave 200, and `verify` showed "line 1: ok". A cosigner was told `spare` of a trade that was paid.

## The cause

A withdrawal is one `noop` on the first unused nonce, and its result is that of any one payment. The command and the gateway each worked a line's fate out from the result alone.

## The fix

`Client::line` is the one place that says what became of a line. It fetches the batch of a result that could be a withdrawal. `verify` says when a file is one. An id that an earlier release may have freed is `used_before`, and never unpaid.

The first fix fetched the reader's own view, so an administrator's lookup became `not_held`. An independent test of it found that. It now fetches the view of the venue that is asked about. That test also found that Python had only `lookup`, whose receipt cannot tell. It now has `line`, and its movements have their ids.

## The tests

`every_interface_tells_the_truth_of_every_line…` in `crates/cli/tests/cli/venue/lines.rs`.
