# Bars let a suspended key flood, and some parts did not know of them

**State:** mended
**Cost:** a successor has a barred id as used, unless the export is told that the key was stolen

## How it showed
An independent test of [bars](../../decisions/200-a-key-can-bar-what-it-cannot-commit.md) and of `--stolen-after` found five faults on real chains.

| Fault | Cause | Fix |
| --- | --- | --- |
| A suspended key had 60,000 batches ordered, for 30 bars. | Each was judged by a leaf that did not show those under way. | A token bucket for each venue |
| A successor paid a barred id. | The export left bars out. | It has them as used. |
| After a `--give-up`, the journal that had barred an id paid it. | It recorded only ranges and receipts. | It records a bar first. |
| `cosign settle` waited until a barred draft expired. | It watched only used nonces. | It watches bars too. |
| `--stolen-after` did not give back an id that the venue had tried during the theft. | The thief's receipt came from the journal, and only those from validators were judged. | Both are. |

## The test
`check/guards/test_bars.py`.
