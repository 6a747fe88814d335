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
It is not known, and the causes may differ. In the first, the batch probably waits for its parcel to lapse, which takes 32 rounds.

## The test
`no_batch_waits_beyond_the_bound_beside_a_validator_that_runs_twice`, in `crates/sim`, is expected to fail. The other seeds have no test.
