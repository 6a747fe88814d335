# One batch can wait beyond the simulator's bound while the heights go on

**State:** open
**Cost:** none yet

## How it showed
An independent test swept fresh seeds with changes of epoch. These broke `bounded_wait`, and break it at `0df050ca` too. A run ends there, so the whole wait may be longer.

```sh
tidewater-lab sim --validators 4 --seeds 77600154 --rigour full --epochs
tidewater-lab sim --validators 4 --seeds 77300136 --rigour full --decrees-and-nets --epochs --private
tidewater-lab sim --validators 4 --seeds 77701075 --rigour full --epochs
```

| Seed | Waited | Allowed | What the trace shows |
| --- | --- | --- | --- |
| 77600154 | 4.5 s | 3.2 s | One validator runs twice. An honest carrier's parcels of rounds 180 and 194 are not ordered, while its later ones are. |
| 77300136 | 1.9 s | 1.89 s | There is no liar, and no fault yet. Rounds take 100 ms, but the carrier sends no parcel for 1.3 s. |
| 77701075 | 1.9 s | 1.89 s | Not traced |

## The cause
**77600154.** The plan has a `collection_depth` of 6, so a parcel lapses after six rounds, and not 32. The carrier's vertices come a round late, so the others
suspect it and do not cite it. A fifth of its parcels lapsed, and none of theirs. A parcel needs three acknowledgements of four, so if the validator that runs twice gives none,
it needs the carrier's own. A suspect is cited for that only after six rounds, when the parcel has lapsed. That needs a depth far below the default.

[A patch](../../set-aside/citing-a-suspect-sooner.patch) waits for a quarter of the depth at most, which changes nothing from a depth of 24 up. It mends this. These are a batch's longest wait on 60 networks, with that seed's settings and traitor, run past the bound:

| | Mean | Longest | Over the bound of 3.2 s |
| --- | ---: | ---: | ---: |
| Today | 1.56 s | 11.1 s | 4 |
| **With the patch** | 0.74 s | 1.5 s | 0 |
| If the slow path and the wait for far holders also begin as soon | 1.03 s | 3.0 s | 0 |

It is not yet taken, since one fault test fails with it, of the 93 in the simulator that it could affect. `commits_agree_under_collection_with_twins_and_odd_orders_of_delivery` keeps every promise on its 24 seeds.
But it also demands an indirect decision in its first three, and those no longer have one. It needs a replacement that is as strict, which someone else has checked.

**77300136** is no fault of a validator. The batch that waited names an `after` which its venue sent only 1.4 s later. The simulator counts that time against the carrier.

**77701075** passes with other timing, and was not traced.

**1300848** came in [a later sweep](../../measurements/the-raise-to-protocol-13.md), with `--validators 7 --decrees-and-nets --epochs`. It waited 2 s, where 1.98 s is allowed.
A newcomer had taken the batch as an epoch ended. In the next it signed nothing, while it waited its 2 s for one validator that gave false answers to its challenge.
The same wait in the epoch before had been cut short by that epoch's end. So the cause is that a validator takes batches while it waits to start. Nothing was tried.

## The test
`no_batch_waits_beyond_the_bound_beside_a_validator_that_runs_twice`, in `crates/sim`, is expected to fail. It played 77600154 until a change to the
timing of epochs made that seed pass, with nothing mended. It now plays the same settings and traitor with no epochs and no other fault, on the one network of 40 that broke the same bound.
