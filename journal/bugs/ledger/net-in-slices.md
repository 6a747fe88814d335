# A large net failed trades that it covered

**State:** mended
**Cost:** protocol 11, and that of [slices that wait](../../decisions/151-slices-wait-beside-the-ledger.md). A net of over 20 MiB of weight needs `--in-parts`

## How it showed
The manual admitted that slices might be netted apart. An independent test on real processes then sent a ring of 100,000 trades that nets to zero: nothing settled, in 12 cycles of 12. A ring of 30,000 settled whole or not at all, by chance.

## The cause
Slices were netted together only if they happened to commit back to back in one height, and a parcel holds one.

## The fix
Each slice signs its place in its net. The ledger commits all of them or none, and validators keep the early ones until the last is ordered.
That covers consecutive `net` lines of a file too, and `--unordered`. A cycle over the limit, or over one slice on a chain of protocol 10, is refused before anything is signed, unless the caller allows parts.

## The test
`with_carriers_the_last_of_100_000_trades_pays_for_the_first`, in `crates/cli/tests/netting.rs`. `crates/ledger/tests/nets/gathering.rs` orders slices at random, and
`every_validator_gathers_slices_alike_through_checkpoints_power_cuts_and_a_lost_disk` adds faults.
