# One dropped connection to the only archive had Python say `used_before`

**State:** mended
**Cost:** a read of a pruned height takes up to 5 s longer if some validator refuses connections, as it already did in Rust

## How it showed
An independent check attacked [the fix for Python's log](one-dropped-connection-ends-the-log.md). Three of four validators said that they had pruned, and the archive closed one connection without an answer.
`withdraw` of a paid id then raised `UsedBeforeError`, which is final, though the archive had the receipt. Nothing was paid twice.

## The cause
That fix made `log` search again, and left the search as it was. Receipts and single heights use it too. Once `n − f` had said `not_held`, it went back to a validator that was busy, but not to one whose connection had failed.

## The fix
It asks that one again too, within the same 5 s.

A second check broke that among seven: those were asked again all together, so a liar that stalled used up the 5 s, and the archive had only two tries, also if it was merely busy. Each is now asked again by itself.

## The test
`test_a_paid_id_keeps_its_receipt_though_the_only_archive_drops_a_connection` in `sdk/python/tests/test_ids.py` fails without the fix, for the receipt and for its height.
`test_a_liar_that_stalls_does_not_use_up_the_archives_tries` shows the second, with scripted answers and no network.
