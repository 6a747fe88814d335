# With CR CR LF line ends, `failures` named the wrong line

**State:** mended
**Cost:** a file that ends some lines in LF, and others in CR alone, is refused

## How it showed

An independent test of the clients picked the failed lines with `sed`, as the manual said, and paid a settled trade
again.

## The cause

Lines were split at LF, and again at every CR that was left.

## The fix

Lines are counted as `sed` counts them. Only a file with no LF is split at CR. The manual no longer picks lines by
number.

## The test

`a_file_reads_alike_however_it_was_saved` in `crates/cli`.
