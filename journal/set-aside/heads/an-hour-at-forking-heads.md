# An hour at forking heads

This is about [heads](../heads.md), which are not in the product.

An independent test, by someone who had not written the rules, tried to make heads fork, lose a receipt,
order a parcel that is not held, or backdate a payment, with at most `f` faulty. It read the code of `ef421323`, and later that of excerpts.

**The commit rule held.** No two validators decided a round differently. Every find was in a rule that had relied on a vertex bringing all its parents' history, or in the new seconds.

## Finds

Each has a test that failed. None was in a release.

| | What happened | Why | The mend | Test |
| --- | --- | --- | --- | --- |
| **A certified height was lost** | A plain hand-over ended one height early, even with an honest drafter, and no signer objected. By argument, a lying drafter could also move a payment to another height. | A validator can claim an anchor and lack the one before. The drafter copied one reporter's heights, and a signer trusted only what its own log gave alone. | The drafter executes on a report's state, or asks for one. A signer refuses whatever its log and the plan's graph give together. | `hand_over`, `scattered` |
| **A payment was backdated** | A parcel that came after a stall of 60 s ran at the time from before it, in an epoch's first height. | "Every parent's parents follow an acknowledgement" is true of round 1, which has none. | Some must. | `an_epochs_first_height_cannot_backdate_a_parcel` |
| **A halt, with no liar** | After a power cut, beside one dead validator, one that was shown a receipt never signed again. | The closing rule needs rooted claims, and a start fetched no claimer's chain. | It fetches each author's latest vertex with its chain. | `a_witness_stops_no_start_whose_claimers_chains_have_gaps` |
| **No payment, under narrow leaders** | The anchors cited the validators that sign last, and those never seconded. | A second was allowed only before its round had a quorum. | The quorum's acknowledgements must be of that round or earlier. | `validator`, `seconding` |
| **The same, under load** | Of seven, four parcels were acknowledged in a round and three seconded. With a depth of 20, 52 payments of 300 committed, and none in the last two seconds. | Seconds went oldest first, so in the end each came as its parcel lapsed. | A validator seconds only what it has acknowledged, with at least as much room. Then 189 commit. | The same |
| Spoilt rounds early in an epoch | An insider stayed out of lockstep until about round 44. | The pause read its own last anchor. | See its page. | `proposer::model` |
| An honest primary made heavy | Its anchor cited a hoard that it alone had settled. | A leader weighed against all that it had settled. | See its page. | The same |

**Options that lost.** Seconds could have had a vertex's whole room. Liars could then save up parcels, and keep all acknowledgements out of several rounds beside honest leaders.
A signer could have objected only to heights at or below its own last claim, with no change to the drafter. One lying report could then block every plain hand-over, and not be named.

**A wrong guess.** A lone claim was expected to make the next judge heavy, through its claimer's vertex. It does not on a timely network, since a quorum witness that vertex before the judge is weighed.

## The searches

All but the model of a change run the real graph and rule. Each must also find every planted error. They are random searches of 4 to 16 validators, and no proof.

| Where | It demands that | Planted errors | Seeds in CI; run once |
| --- | --- | --- | --- |
| `consensus/tests/consensus/model.rs` | Views agree. Three claimers' logs give every height. No plan that lacks one passes those claimers. | Both wrong skips, a bare start, one log, and signers that judge alone | 500; 40,000 without the plans |
| `consensus/tests/consensus/narrow.rs` | Under leaders that cite `n − 2f` honest authors, no parcel is starved, ordered with one honest holder, or backdated, beside laggards and paused machines. | No seconds, none by laggards, seconds on `f + 1`, seconds on later rounds, and paused machines that trust their clocks | 400; 30,000 |
| `validator/src/ordering/model.rs` | Under those leaders, every honest `ready` is ordered within 32 rounds. | No relays, `f` relayers, and old excerpts that count | 100; 500 |
| `validator/src/proposer/model.rs` | In lockstep an honest winner commits, whatever heights the honest have ordered. | A vote by one's own height, and a hidden ticket | 40; 500 |
| The same | No honest anchor is heavy, and the fullest vertex fits a share at every size. | Claims that are not weighed, and leaders that cite all | 60; 500 |
| `validator/tests/model/epochs.rs` | An epoch's last height outlives power cuts, a liar and a lost disk. | Signing before the sync, and `f + 1` signers | Every state |

`SEEDS=N` searches further. The search of parcels also found the backdating above, at seed 34, before its mend. The older search of whole heights, in `agreement.rs`, passed 3,000 seeds.

**In the simulator,** every validator loses power at each of 20 steps from its first `ready`, and again while one loses its disk, at seven beside a validator that signs twins.
Its judge now also demands that a disk which was never harmed roots its validator's last vertex, and that no honest chain skips a vertex that was sent. Each rule caught a planted error on the first seed.
With them, 337 fresh seeds at four to seven passed, with 1,259 power cuts:

```sh
tidewater-lab sim --validators 4..=7 --seeds 900000..900160 --rigour anchors
tidewater-lab sim --validators 4..=7 --seeds 910000..910085 --rigour full --epochs
tidewater-lab sim --validators 4..=7 --seeds 920000..920092 --rigour returns
```

## Read, with nothing found

- Claims that are believed on `f + 1` claims, starts after a lost disk, and a commit on a certified header.
- Rooting at different collection rounds, invented predecessors, false hints, and the hints that a log keeps.
- What a header depends on: twins in a history, candidates that only some graphs have, and the order of excerpts.
- Rounds, `seen` and stamps at their greatest, and authors beyond the committee in heads, hints and excerpts.
- Protocol 11's orderer, line by line against the one that it replaced.

## Not tried

- Real processes, or more than 16 validators. The searches of lockstep and weight have no twins, and restate how anchors are fetched and settled.
- Protocol 11's released program against the new code on hostile graphs. Only its transcript and the migrations compare them.
- Two readings of one log that remain in `--give-up`: `orders_to` and `pays_to` in a reporter's statement. With heads they can be too low, so a plan might skip the records of heights that only a lagging folder leads to, and not ask for consent. No test was written.
- Private chains' secrets, and catching up from a checkpoint beyond what the simulator's seeds did.
