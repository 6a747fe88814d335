# The model checks: their scenes, planted errors and abstractions

The rules for ordering parcels, keeping them, coming back and bounded history are checked at small
size with [Stateright](https://www.stateright.rs), which visits every state that a model can reach. Each model
is run under the rules as they are built, and then once for each planted error, for which it must
find a counterexample. It was written by someone who had not written those rules. The code is
[`crates/validator/tests/model`](../../crates/validator/tests/model/main.rs), and CI runs it.

```sh
cargo test -p tidewater-validator --test model -- --nocapture    # Prints each counterexample.
TIDEWATER_MODEL_DEEP=1 cargo test -p tidewater-validator --test model history -- --nocapture
```

The first takes about three minutes of CPU, and about a minute on six threads. The second, for bounded
history alone, takes half an hour of CPU and 4 GB. It is not a proof: it says nothing of larger sizes,
and the models are checked apart. The counts of states are from `34ef07c` or before.
[Lockstep](../../docs/design/protocol.md), the rules for clocks, and the echoes of a validator that is stuck are in no model.

## Ordering parcels

A graph of four validators, one a liar, grows for seven or eight rounds with a collection depth of
four. Two validators turn it into heights. One never restarts. The other comes from the resume state
at every height, has collected all that it may, and sees further ahead. Both follow a second, short
statement of the rules. **Both also run the real `Graph` and `Orderer` at every step**, which must
order the same parcels, replace the same leaders and leave the same resume state.

| Scene | Explores | States |
| --- | --- | ---: |
| Twins | Twin parcels, acknowledged by anyone in any round, and by the liar in twin vertices | 87,977 |
| Crowd | Three parcels that do not fit one height, and a skipped anchor | 24,440 |
| Leaders | An anchor that is skipped, or left one certificate short and complained of | 65 |

| It demands that | And finds it broken if |
| --- | --- |
| An ordered parcel has an honest acknowledgement | `f` are enough; a parcel is common too soon; unlike acknowledgements add up; twin vertices count twice |
| A slot has one parcel ordered at most | A parcel is ordered again; both twin parcels are ordered |
| Both validators find the same heights | Acknowledgements beyond the anchor's history count; parcels lapse by a validator's own graph; the resume state omits what is ordered, the carriers' round robin, or the leaders' strikes |
| A height is within its cap | There is no cap |
| An honest carrier's parcel that is common waits one height at most | The round robin does not continue across heights |

**Abstracted.** The commit rule is taken as given: each anchor is committed by later rounds that are
made up for the purpose. (The hostile graphs of `crates/consensus/tests` and
[the simulator](../../docs/testing.md) test that rule.) A round has one slot, with no backups, and a vertex cites only the
round before. One author acknowledges something new in each round, and a run has one mishap at most.
Graphs that are alike for the rules are explored once, so the real code sees one of each kind.

## Refusing votes

One slot has twins. Each of four to seven validators cites either or neither, and may refuse their author, and each liar signs all six such vertices.
It demands that a slot is never both skipped directly and certified, and is skipped once every honest validator refuses it, and it holds the real rule to its counts.
It finds that broken if a refusal still votes, if it does not abstain, if `f + 1` refusals skip, or if a liar's count twice. Whom a validator refuses is not modelled, since safety does not depend on it.

## Keeping a parcel

One parcel, and two heights. Either may order it, and the second one's collection round reaches it.
Validators receive it, fetch it, acknowledge it, execute, certify, take a peer's checkpoint, finish
a checkpoint and prune. Each can lose power at any moment, any number of times, with any prefix of
its unsynced log surviving.

| Scene | States |
| --- | ---: |
| Three honest validators, and a liar that acknowledges, signs and serves only when it likes | 1,028,317 |
| No liar, and any number of disks lost one after another | 266,926 |

It demands that some honest validator can always supply an ordered parcel, its height, or a
checkpoint that covers it. It finds that broken if:

- `f` acknowledgements are enough;
- a parcel is acknowledged before it is synced, or when it was only fetched;
- it is dropped a height early, or before the height that collects it is certified;
- it is pruned before that height is synced;
- that height releases it without the earlier heights or a finished checkpoint;
- a lost disk counts among the `f` only until its validator signs again, or only until it holds that
  height unsynced.

**Abstracted.** Only the number of acknowledgements comes from the real code. Here and above it is `f + 1`, the fewest that a test chain may ask for.
[The store's tests](../../crates/store/tests/store/parcels.rs) hold the real log to the same rules.
Vertices are left out, though they are kept by the same rule. It takes for granted that what one
honest validator holds can be fetched from it, and that a checkpoint will do, which for an archive
validator it will not. Damage is only the loss of a whole disk.

## Coming back

Validators sign rounds, restart, and answer each other's challenges in any order. **The floor is
chosen by the real `Rejoin`.** A liar gives any answer or none, and acknowledges a parcel that does
not exist.

| Scene | Rounds | States |
| --- | ---: | ---: |
| Seven validators, with a liar and a lost disk | 4 | 27,352 |
| Seven, with two lost disks | 2 | 1,175,107 |
| Four, with two lost disks, which is more than `f`, so the chain may stop | 4 | 116,391 |
| Four, with a liar, and all the others restart | 2 | 157,914 |
| Four, of which one loses its disk and two more restart | 2 | 1,863,753 |
| Four and seven, with `f` liars and a lost disk; and four, with a liar and two lost disks. The chain may stop here too. | 4 | |

| It demands that | And finds it broken if |
| --- | --- |
| Each validator's rounds only rise | `f + 1` answers are enough; the floor is one round lower; answers of those who have forgotten count |
| No floor is more than three rounds past the last quorum | A round is believed before it is validated |
| The honest can always go on without the liars | Validators do not answer while they are starting, or not again once cleared; rejoining waits for parcels |

**Abstracted.** A vertex is only its round, and is synced as it is signed. Each validator restarts
once. An old backup is left out, since it [may sign twins](../../docs/operators/running.md). `Rejoin` is
never shown a parcel, so for that rule the model shows only why it is needed.

## A change of epoch

Of four validators, one is replaced, one lies, and one loses its disk at any moment. Each may lose power. The model demands that
[the new epoch](../../docs/design/epochs.md) does not fork, and finds a fork if:

- a validator that has signed the hand-over answers a challenge for the old epoch;
- it signs before the last height is synced;
- one that has forgotten what it signed enters the new epoch as if it had signed nothing.

**Abstracted.** It runs none of the real code, and was written with those rules. The new epoch has one round.

## Bounded history

Honest validators sign, echo, vouch, convict, suspect, jump over a round and lose power, and any message
may be late or lost. Liars sign twins and hidden chains, show them to whom they like, and say any word
to anyone. **The real `Graph`, `Visibility`, `LightHistory`, `SlowPath` and `Parents` make every decision.**
Their source files are compiled a second time beside a smaller share, which holds two honest vertices
or one of a liar's.

From every state the model also **heals**: the faulty fall silent, all that was in flight is lost, every
proof spreads, and every validator suspects every other. The honest have only what they repeat in a stall,
and what they fetch from a vertex's author or, once it is delivered, from its echoers.

| It demands that | And finds it broken if | In moves |
| --- | --- | ---: |
| An honest vertex rests on at most a share of each other author, beyond what `f + 1` honest validators have synced | An echo is not synced | 7 |
| It adds nothing of a convicted author beyond that | Words about different twins add up; a lost disk is not counted among the `f` | 8; 8 |
| What is echoed rests on at most a share of each other author, beyond what the honest have cited or vouched for | (An edit of the real code, in [the journal](../decisions/070-model-checking-bounded-history.md)) | |
| On healing, what is public anywhere becomes backed everywhere, before anyone signs again | **A name counts for all that lies beneath it**; a vouch is not synced; citations of different twins add up | 7; 6; 8 |
| On healing, nobody has to fetch more than a share of an author from the only peer that it may ask | **History is fetched only from whoever cites it** | 7 |
| On healing, every honest validator signs the round after the highest | **Only the first twin can be cited** | 11 |

The three in bold are the ways in which the first form of these rules fell. At this size only the last of
them is shown to stop the chain. The other two break the steps on which the argument for progress rests.

Each scene is explored to its last state. It has four validators and one liar, unless it says otherwise.

| Scene | Explores | States | The deep run adds | States |
| --- | --- | ---: | --- | ---: |
| Citing | Any two vertices of the liar in three rounds, two showings, two convictions and a restart | 263,803 | A fourth round | 1,275,615 |
| Twins | Any three, three showings, and a jump | 91,196 | A showing and a conviction | 2,376,292 |
| Words | All that can be said of a pair of twins, with a conviction and a restart | 52,210 | One more of each, and a showing | 1,982,056 |
| Whisper | The same for a chain of two shares, which may then be cited | 46,139 | A round and a showing | 1,079,892 |
| Decoy | All that can be said of two vertices, one beneath the other | 10,101 | A round and a conviction | 758,118 |
| Held up | All that can be said of any one slot in three rounds, honest or not | 113,443 | A restart | 228,398 |
| Accomplice | Seven, with two liars, one of whose vertices rests on two shares of the other | 16,719 | A conviction | 100,314 |
| Lost disk | No liar. All that can be said of one slot, with a restart and a lost disk | 22,109 | Seven, with a liar and a lost disk, and no restart | 181,961 |

Seeded random walks go further, with the same demands on every state: six rounds, up to twelve liars'
vertices, and every kind of move together. They visit only a sample. The deep run takes fifty times as many,
and visits 1,906,975 states.

| Validators | Walks | States | That needed the slow path |
| --- | ---: | ---: | ---: |
| Four, with a liar | 600 | 22,772 | 4,663 |
| Seven, with two liars | 150 | 7,699 | 2,500 |
| Seven, with a liar and a lost disk | 150 | 7,997 | 2,095 |

**Abstracted.** Progress is shown under one fair order of events from each state, and not under all. Whom a
validator may ask, and what it repeats, are restated and not the real code. Nor is the pacemaker: a validator
may sign, or be held up, at any time. Between two moves it is rebuilt from its log and from what it has
delivered, so words that met no threshold are heard again or forgotten. A slot has two twins at most, and a
liar cites every honest vertex of the round before that exists. One that has lost its disk counts among the
`f` for good. In the scenes no validator signs a round before those with lower numbers, and only the walks
have suspects before the healing.

**Not covered.** Time, and every bound in bytes or seconds. Collection and the horizon. Parking, hints, the
stock of twins and the serving budgets, any of which could keep a fetch from succeeding. The end of a
conviction. How much the liars can have made public, and so the rule that ends the excuse for citing twins.
Two rules that the argument for progress uses can each be removed without the model noticing: that `f + 1`
citations back a vertex, and that the round below the top is echoed.
