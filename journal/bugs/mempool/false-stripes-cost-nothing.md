# With coded parcels, one venue's false stripes take all of every ordering thread

**State:** gone, with [the code that had it](../../decisions/230-one-core.md)
**Cost:** none yet

## How it showed
An independent check ran four real validators on `internet`, with no liar. One venue kept handing each the same piece: a stripe of 110 small batches, of which the last had a false signature.

| Pieces a second to each validator | Validator 0's ordering thread | Another venue's payment, in the last ten tries |
| --- | --- | --- |
| None | Nearly idle | 0.4 to 0.5 s, once the flood had ended |
| 200, or 2.3 MB | 89% of a core | 0.7 to 1.0 s |
| 310, which was all that they took | 99% | 1.0 to 2.6 s |

The chain did not halt. The machine was busy and assertions were on, so the times are rough.

## The cause
Every validator rebuilds a stripe and checks its signatures on the ordering thread. A false one is then forgotten. It takes no room in the pool and none of the pace, so nothing slows its venue, and each copy is checked again.
A carrier charges only for the piece's bytes and one signature. By reading, a larger committee gives the venue more carriers, and so more of each validator's time.

## The test
`starving::a_venue_cannot_have_one_false_stripe_checked_again_and_again`, in the parcels crate, is expected to fail. Remembering the stripe would not be enough, since a new salt gives it a new name.
