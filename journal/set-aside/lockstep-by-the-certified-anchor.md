# Pacing lockstep by the certified anchor early in an epoch

Until round 32 of an epoch is certified, [the pause follows a validator's own heights](../decisions/500-a-fresh-conviction.md#lockstep-early-in-an-epoch).
[The patch](lockstep-by-the-certified-anchor.patch) keeps the certified anchor's round, and paces by that. It applies to the commit "Do not lengthen the wait for any skipped round".

A young chain whose execution lags then slows its rounds from round 13, as an older one does. Two fault tests depend on its not doing so:

| Test | With the patch |
| --- | --- |
| `heights_that_the_honest_can_order_from_their_own_disks_do_not_stretch_a_start` | Its liar no longer gets 16 heights ahead in 4 s. |
| `a_parcel_that_is_served_after_its_request_was_given_up_on_is_kept` | Not all of its batches are ordered in time. This was not traced. |

Both pass without it. To take it up, find out whether the second also fails on an older chain, and replace them with tests as strict.
