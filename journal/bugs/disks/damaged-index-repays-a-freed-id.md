# One flipped bit in the only archive's index had a freed id paid twice

**State:** mended
**Cost:** none

## How it showed
An independent test of the clients' fixes found it on real processes. An id was paid, and then freed by too low a `--free-from`. With a bit flipped in the archive's index, a repeat from another journal paid again.

## The cause
A search of an index gave the same result for "no such row" and "unreadable". The lookup of freed ids took that for "never used".

## The fix
The search tells the two apart, and the lookup answers `not_held` until the index is rebuilt, about a second later. It also counts only heights that were held throughout the search.

## The test
`a_damaged_index_never_says_that_a_used_nonce_was_not`, in `crates/store/tests/store/mending.rs`.
