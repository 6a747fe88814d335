# A restart ended the override's wait for a certified height

**State:** mended
**Cost:** format: one more small file in the data folder, written only under the override

## How it showed
In memory, with four validators and no liar. Three were wiped and had the override. The only disk showed its certificate, and went away. The three were restarted together,
as the guide says to do if no height comes within a minute. They then signed without its heights.

## The cause
[The certificate](time-ends-the-wait-for-the-only-disk.md) was kept only in memory.

## The fix
Once heights have stood still below it for 0.6 s, it is written to the file `awaited`. A start under the override checks its signatures and waits for it again. `wait_for_height` still gives it up.

## The test
`a_certificate_outlives_a_restart…` in `crates/validator/tests/validator/overriding.rs` fails without the fix. `the_last_awaited_certificate…` in the store's tests covers the file.
