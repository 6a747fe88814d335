# Liars kept a batch from ever being ordered, by keeping f honest validators from being cited

**State:** mended
**Cost:** speed: at `n = 3f + 1` with `f` absent, echoes while a parcel has waited six rounds for one of them. Liars can bring that about.

## How it showed
In a script with 64 validators and default settings, of which 21 lied. An honest validator carried one batch fifteen times in 500 rounds. Every honest validator acknowledged it in time, the heights went on, and it was never ordered.
The liars signed no twin, and the network delayed nothing.

1. A liar shows one large vertex to `f` honest victims alone, who cite it.
2. In each later round it shows everyone another. The two are more than its [share](../../../docs/design/protocol.md), so the other honest validators cannot cite the victims. They have a quorum with the liars, so no slow path runs.
3. The liars acknowledge nothing. A parcel then has `f + 1` acknowledgements in any anchor's history, and needs `f + 2`.
4. The hidden vertex is collected after 32 rounds. To hide the next, the liars must let the victims be cited for a round or two. They do that just after the parcel has lapsed, and before its next copy is acknowledged.

It takes `n = 3f + 1`, so not 150, unless the parcel [holds a draft](../time/cut-off-validators-take-an-old-draft.md). The script has one batch and no standby. On a busy chain some parcels would be ordered at each such opening.

## The cause
[The fix for B6](../disks/B6-lost-parcel-halts.md) made a parcel need one of the absent. It had them cited although they were suspects, and overlooked that the limit on history can forbid it too.

## The fix
When all but `f` of those present are too few, and a parcel has waited for six rounds, every validator echoes the vertices of its absent holders. They become public, and so can be cited.

Those vertices may be many rounds late, so their age does not count. The limit on age is there to bound the twins that liars can have made public, so these echoes excuse no twin that is not backed.
Waiting for the victims instead would have let absent liars slow every round.

The batch is now ordered after 10 rounds, and after 19 if the victims are 200 ms further away.

## The test
`a_batch_is_ordered_although_f_who_acknowledge_it_cannot_be_cited` and the one after it, in `crates/validator/tests/validator/shunning.rs`, fail without the fix.
