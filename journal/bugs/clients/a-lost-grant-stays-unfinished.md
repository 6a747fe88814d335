# The second id of a lost `grant_capped` was never finished

**State:** mended
**Cost:** none

## How it showed
In an independent test a restart lost both ids of a capped grant. However often they were resumed, the second stayed unfinished.

## The cause
Resuming the second repeats the first, whose `cap` is struck out. That failure ended the call before it came to the second id.

## The fix
If the cap has failed for good, and the journal has this grant's mandate, its id is withdrawn.

## The test
`resuming_a_lost_capped_grant_finishes_both_its_ids_and_grants_nothing`, in `crates/cli/tests/cli/following/repeats.rs`.
