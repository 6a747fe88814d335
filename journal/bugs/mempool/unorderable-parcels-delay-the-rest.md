# On the next core, parcels that are never ordered delay the rest

**State:** mended
**Cost:** none

## How it showed
With the behaviour `clog`, each liar sends one light parcel in every round to a third of the honest validators. They acknowledge it, and are too few
to have it ordered. It needs no venue's help, since each parcel holds a batch that has just been ordered. The leader is honest, so the target is 1.6 s.

| Validators, in the simulator | Cycle p99 | Sent by the mean honest validator |
| --- | ---: | ---: |
| 64, `abstain` | 1,082 ms | 6.6 Mbit/s |
| 64, `clog` | 2,016 ms | 22.9 Mbit/s |
| 150, `clog` | 2,504 ms | 75.8 Mbit/s |

Those are `tidewater-lab measure NAME --preview core`, with `--seconds 7 --fault-at-s 2 --rate 2000` at 64, and `--seconds 8 --fault-at-s 1 --rate 1000` at 150. Every cycle was answered. At 31 validators the p99 is only 1,203 ms, and at 52 it is 2,110.

## The cause
Until `f + 1` acknowledge a parcel, its count takes a place of one who acknowledges it, and each validator has `512 / n`
places, oldest first. The liars' parcels fill those of every honest validator. So an honest parcel loses its count unless `f + 1` acknowledgements fall in one height, and must
wait until they are repeated. The liars' parcels lose theirs too, and are therefore repeated in every vertex until they lapse, which is the traffic.

## The fix
The newest counts now get the places, and only a parcel that `f + 1` are seen to hold is repeated. [The host's page](../../decisions/096-hosting-the-next-core.md#counting-acknowledgements)
has what each gains, and the attacks that have not been tried. It was not measured again at 150. Places could also go to carriers in turn.

The test is `parcels_that_are_never_ordered_do_not_delay_the_rest`.
