# One amendment throttled an honest venue

**State:** mended
**Cost:** up to 1 MiB of a venue's surcharge in each height is not held against it

## How it showed
An independent test of the core sent one `restrict` on a page of capped accounts. That venue's large cycles then took 3 to 12 times as long, and by reading would have for hours.

## The cause
[The charge for dear batches](../../decisions/202-dear-batches-count-for-more.md) multiplied all of a venue's weight by one batch's ratio, however little the venue had sent. Here that was about 145.

## The fix
The ratio is applied to what the venue committed in that height, and the result is divided by at least 1 MiB. A larger flood counts as before.

## The test
`one_dear_amendment_throttles_nobody_but_a_flood_of_them_counts_in_full`, in `crates/validator/src/finality/dearness.rs`.
