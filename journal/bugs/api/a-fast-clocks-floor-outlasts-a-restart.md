# After a fast clock, a venue's credentials stayed stale even after a restart

**State:** mended
**Cost:** a start forgets all but each venue's last 512 credentials from over a minute ahead, so [the rest can be taken once more](S4-credential-from-the-future.md#what-that-left) when their time comes

## How it showed
In [an attack](../../reviews/attacking-the-last-five-fixes.md) on the fix that keeps spent credentials on disk. A validator was started on a file such as a clock leaves that was an hour fast.
Sixteen Python readers made 34 reads and had 5 fail, against 192 and none without the file. By reading, `tidewater credential` could not work at all, for as long as the clock had been ahead.

## The cause
A venue that spends over 1,024 credentials under a fast clock has its floor in the future. Only the next millisecond will then do, and each use moves it. A restart had cleared that, until the floor was kept on disk.

## The fix
A start drops a floor that is over a minute ahead. Credentials from that far ahead may fill only half of the venue's 1,024 places.
A validator whose clock is put right while it runs still needs that restart.

## The test
`credentials_that_were_taken_by_a_fast_clock_lock_nobody_out_after_a_restart`, in `crates/api/src/server/credentials.rs`, fails without the fix.
