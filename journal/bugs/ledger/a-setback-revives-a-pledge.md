# A pledge that had lapsed came back when the clocks were corrected

**State:** mended
**Cost:** protocol 12. A height that sets the clock back looks at every page of profiles

## How it showed
In an independent test all clocks ran an hour fast, a pledge lapsed, and its keeper spent. Once they were corrected the pledgee debited the account. A lapsed pledge stayed recorded, and each height judged it by its own timestamp.

## The fix
A height whose timestamp falls first clears what had lapsed, and so does an export. See [the decision](../../decisions/240-a-setback-clears-lapsed-pledges.md).

## The test
`crates/ledger/tests/ledger/lapses.rs`, and the setbacks in the histories that `.ci/differential` gives the Go ledger.
