# D5: Liars and a hostile venue filled memory with parcels that were already ordered

**State:** mended
**Cost:** ordering waits while 64 MiB of parcels await certificates; above 32 MiB, a peer that asks for a certified parcel must take its height instead

## How it showed
In the simulator, five liars of 16 carried all that a hostile venue could sign, on links of 10 Gbit/s. An honest validator held 152 MB, where 92 are allowed.

## The cause
A parcel leaves its carrier's window when it is ordered, and stayed in memory until its round was collected. Only the weight of a height bounded that: 512 MiB for the 32 rounds after
a certificate, and 1 GiB more for the 64 heights that may await one if execution lags.

## The fix
- While all parcels take over 32 MiB, those whose slots a certified height has closed are dropped, oldest first.
- No height is ordered while 64 MiB await certificates, or four full heights if that is more. The carriers' windows then fill, and the excess waits in their queues.

## The test
`flooding::` in `crates/validator/tests` has one for each. The case above now holds 76 MB. It takes 6.5 GB for its simulated disks, so it is not in CI.
