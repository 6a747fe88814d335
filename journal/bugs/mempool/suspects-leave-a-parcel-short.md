# While an honest validator was a suspect, a liar could keep parcels from being ordered

**State:** mended
**Cost:** speed: at `n = 3f + 1`, `f` liars that are suspects can have themselves cited, by showing a parcel to just `f + 1` honest validators. That was not measured. At 150 that takes a parcel with a draft.

## How it showed
`bounded_wait` failed on one seed of a sweep. Heights went on, but none of validator 2's parcels was ordered from 15 s until the run ended at 23 s.

```sh
tidewater-lab sim --validators 4 --seeds 310352 --rigour full
```

## The cause
[The fix for B6](../disks/B6-lost-parcel-halts.md) made a parcel need `f + 2` acknowledgements. At `n = 3f + 1` a quorum may have only `f + 1` honest members. Validator 2 had been accused after a restart of the others,
so it was a suspect and nobody cited it. Its own acknowledgement therefore never counted, and the traitor gave none. That lasts as long as the accusations do. Step 7 of
[the argument for liveness](../../../docs/design/protocol.md) had overlooked it.

## The fix
If for six rounds a parcel has lacked only `f` of those present, and still has too few acknowledgements, the others who acknowledge it are cited even if they are suspects. What is cited must still be light.

## The test
`a_suspect_is_cited_once_a_parcel_has_waited_for_its_acknowledgement`, and that seed in `a_parcel_does_not_wait_for_suspicion_to_expire`. Both fail without the fix.
