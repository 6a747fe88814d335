# Damage to both the end of the log and the watermark passed for a torn tail

**State:** mended
**Cost:** availability: a validator whose watermark is damaged or removed just after a loss of power may count as a damaged disk

## How it showed
While [the override](the-override-stalls.md) was tested, the watermark and the last 3 to 14 blocks of all four validators were overwritten with rubbish. In 6 of 12 runs none of them noticed. They cut off synced
blocks, and signed those rounds again with no override, which can undo a receipt. [P12](P12-damaged-last-write.md) had left this as a limit.

## The cause
A bad block counted as torn unless a later block or the watermark showed that it had been synced. A damaged watermark showed nothing.

## The fix
A bad tail beside a watermark that is missing or damaged is damage. The validator has forgotten what it signed, and nothing is cut.

A loss of power cannot cause that, and so cannot make everybody forget. The watermark is written at each start before anything is logged, and from then on only while all of the log is synced.

## The test
`damage_to_both_the_last_write_and_the_watermark_is_forgetting`, in `crates/store/tests/store`. Without the fix a synced block is cut, and the validator believes the rest.
In 12 more of those runs all four forgot, and the override then restarted the chain.
