# Whole exported history was called unanchored before an unseat

**State:** mended
**Cost:** An audit or an index that stops early reads on to the end of that epoch.

## How it showed
In an independent test of the operators' tools, `audit --history --to-height` said `anchored: false` of a height before an unseat, and `export-accounts` refused it. The files held the whole chain.

## The cause
Both `audit` and `index` read on to the epoch's end only if the header needed no anchor. That very walk is the anchor.

## The fix
They read on in every case.

## The test
`test_whole_history_is_anchored_at_any_height_before_an_unseat` in `check/guards/test_survivors.py`.
