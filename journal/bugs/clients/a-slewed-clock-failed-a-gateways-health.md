# A gateway's quick health check gave wrong verdicts

**State:** mended
**Cost:** a gateway that only reads keeps its hundred connections, and a failed check is followed by a read of the present

## How it showed
An independent test of [the panel](../../decisions/700-a-client-keeps-a-panel.md#the-gateway) found three cases among 25 to 40 validators, before any release had it.

- After its clock had been slewed forward by 8 s, a gateway answered `not_current` for up to ten minutes, while its payments went through.
- A gateway that only reads was healthy while it reached too few validators to read the present.
- With its whole panel dark and 15 others in reach, a gateway was unhealthy for 30 s.

## The cause
The quick check waited for a time that it worked out from the last read of the present, by a steady clock that slewing moves too. It then waited until its caller gave up, so it never came to the read that would have put that right. And we had argued from what a payment needs, which is not a reader's job.

## The fix
The last read is forgotten unless the quick check succeeds. The present is also read after 2 s in which new heights came, and none was late enough. A gateway that only reads always reads the present.

## The test
`a_health_check_goes_on_passing_after_the_chains_clocks_have_been_slewed_back`, in `crates/cli/tests/cli/following/crowd.rs`. The other two cases have no test of their own.
