# Model-checking the rules for parcels

**State:** in force
**Area:** tools
**Decision:** Three small Stateright models check the rules for parcels, and call the real code.
**Cost:** The rules for ordering are written twice, so that faults can be planted.

Parcels took the batches out of the graph, so an ordered batch may now have a single honest holder.
The rules that keep it safe are short, and fail only after several rare events in one order, which
seeded runs seldom meet. Someone who had not written them read them as an enemy, and modelled them.
[The model check](../../docs/testing.md) says what is explored. All the figures here are our own,
from a busy machine of 32 cores.

## Choices

- **Stateright, not TLA+ or Quint.** The models are Rust, so they call the real `Orderer` and
  `Rejoin`, and CI needs no other tool. The other two were not tried.
- **The rules for ordering are written twice.** Errors cannot be planted in the real code without
  flags in it or a build for each. So they are planted in a short copy, and the real code is held to
  that copy at every step.
- **Three small models, and not one.** Keeping a parcel with four validators that may each receive
  it and lose a disk had not finished after two minutes. With three, of which two are sent it, there
  are 266,926 states.
- **Vertices are not signed.** Nothing that is modelled checks a signature, and each step makes up
  to 29 vertices.

## What was found

By reading, while deciding what the model should say. Each halt has a test that failed first.

- **A halt after an unfinished checkpoint.** A restart reloaded no vertex below the last logged
  height's collection round, and parcels only for 96 rounds above the replayed one. But rounds go on
  while nothing is certified, and the parcels that matter lie just under the checkpoint. Now heights
  after a gap release nothing. The old rule is among the planted errors, and is found in 8 steps.
- **A halt with one honest validator ahead.** The rule lets a holder keep only a checkpoint. But the
  others asked for one only when `f + 1` peers, or three, said that a height was pruned. Before
  parcels they could have ordered it themselves. Now one peer is believed after 10 s. The model
  could not have found this, since it takes for granted that what is held can be fetched.
- A validator that had lost its disk could fetch its own parcel back from a liar with a spoiled
  signature, and pass it on as its own. That is mended, with no test.

By the model:

- **"Holds a height" must be "has synced it".** A lost disk was to count among the `f` until its
  validator held a late enough height. In 16 steps the parcel's other holder then loses its disk, the
  first loses power, and the parcel is gone. The promise now says "synced".
- Synced is not enough by itself, which was a wrong guess of the model's. A height can lie in the
  log from an unfinished checkpoint and not be in use. The validator must have reached it too.

Left as it is: the room for parcels that have only `n − 2f` acknowledgements goes to the oldest, and
not to carriers in turn. Liars can fill it, so an honest carrier is sure of its turn only with `k`.

## Does it watch the real code?

Errors were planted by hand in the real code, one at a time.

| Error | The model | The golden transcript |
| --- | --- | --- |
| One more acknowledgement is needed | caught | caught |
| Both twin vertices stand; the higher one stands | caught, both | caught, both |
| The higher twin parcel is taken | caught | caught |
| Leads are forgotten; the cap is doubled | caught, both | caught, both |
| Parcels lapse by this height's round | caught | caught |
| One certificate fewer keeps a seat | caught | missed, until its graph was changed |
| Scarce parcels wait a round more; they have more room | not run | caught, both |
| Anchors are judged a round later | not run | caught |
| Those who have lost a seat are not put last; the first bench is not reviewed | not modelled | **missed, both** |
