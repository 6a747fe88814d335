# A movement had up to three permanent ids, and one id named two movements

**State:** mended
**Cost:** About 35 bytes for each movement in JSON, and one more query for each page of a statement. Books of a whole chain keep two more bytes in memory for each account.

## How it showed

An independent test of the books settled `[[10, 500], [0, -700], [1, 200]]` on a private chain. Events called the -700 `0-0`, and the statement and camt.053 called it `0-1`, which in events was the +200.

## The cause

A view has only the venue's own movements, so events counted those. The books counted everyone's wherever they had the batch.

## The fix

A new `movement_id` rests only on the account's own movements. It is in JSON, CSV and camt.053. On protocol 12, `line` and `NtryRef` still differ between sources, since users have stored each. From protocol 13 the books also count `line` as a view does. See [decision 562](../../decisions/562-a-movements-id.md).

## The tests

`every_interface_tells_the_truth_of_every_line…` in `crates/cli/tests/cli/venue/lines.rs`.
