# On the next core, one lying leader could crash every honest validator

**State:** mended
**Cost:** none

## How it showed
An independent attack won a lot, and sent a first anchor that followed one by validator 256. Everyone who voted for it panicked. It was never released.

## The cause
Only a head's own author was checked against the committee. The fetcher put the missing anchor's author in a set of validators, which has room for 256.

## The fix
A head is refused unless the authors of its vote and of its link are members too. A sound proof's anchor has the author of its votes, so that is covered.

## The test
`a_message_that_names_a_stranger_is_refused_and_crashes_nobody`, in the ordering crate.
