# How each liar and pest works

[The last section](#every-behaviour-in-a-line) gives each in a line. The rest of this page has their tactics, and why each was written.

Each behaviour names an intent, and is [aimed again](../decisions/037-aiming-the-liars-again.md) when the
protocol changes. These eight tamper with what an honest validator says.

| `behaviour` | What a liar does |
| --- | --- |
| `silent` | Stays connected, accepts batches, and sends nothing. |
| `silent-anchor` | Behaves well except in the rounds in which it has a slot. |
| `slow` | Sends everything so that it arrives just before the round's deadline. As a leader it follows the quorum, and so uses the longer wait after a late one. |
| `equivocate` | Sends different signed vertices for one round to different peers. All do so in every round, with one twin for their nearest 42% and at first another for each peer, answer no fetch, and say nothing on the slow path. |
| `withhold` | Answers no fetch, and says nothing on the slow path. Two in three send their vertices to a twentieth of the honest, and to another every 32 rounds. The third sends them to its *confidants*: its nearest honest peers, and as few as leave the rest unable to make it a suspect. |
| `censor` | Behaves well, but accepts batches and never carries them. |
| `forge` | Sends invalid vertices and forged, malformed and replayed batches, signs false results, echoes and vouches for vertices that do not exist, and serves false parcels, reads, receipts and catch-up data. |
| `flood` | Sends oversized messages, far-future and dangling vertices, and endless fetches of vertices, parcels and history. |

The rest write their own vertices and parcels, read the graph and collude. They answer no honest
fetch, and keep their signatures on headers to themselves. Unless the table says otherwise they say nothing on
the slow path, which then needs every honest validator. They sign no twin of a vertex and no invalid
one, so they leave no evidence. A *full* vertex has all the acknowledgements that it may, and a *mule*
is an honest validator that is made to cite what others lack.

| `behaviour` | Its intent | What it does |
| --- | --- | --- |
| `hoard` | Make one honest validator the only source of a heavy history | Every 16 rounds, all build private chains of 3 vertices that just fill a share, hand them to a mule at once, and fall silent. |
| `burden` | The same, round after round | In each round a quarter of the liars each show a full vertex to a new mule, and then to their confidants. The rest stay a round behind. |
| `poison` | Make checking dear | Is silent, but all send one honest validator after another as many falsely signed vertices as it will check. |
| `clique` | Hold the anchor slots | Promptly cites its accomplices, as few others as it can, and no honest primary or backup. |
| `drag` | Use up every wait | Is in a clique. Its anchors, and its votes for them, reach each peer just before that peer's deadline. |
| `split` | Leave slots undecided, and make the waits grow | Does what `unseat` does. Every 32 rounds, and for as long as nothing is then decided, it keeps its own anchors from a few and does not vote for them. |
| `smother` | Switch off the venues' escape | Drags, sits on batches, and at the last moment shows the standbys a parcel that nobody else sees. |
| `orphan` | Make a lost batch look safe | Is in a clique. Gets exactly `k` acknowledgements, among them the standbys', for a parcel that it has padded until no height has room for it. |
| `stuff-bytes` | Make work with what is valid | Carries as many copies of every live batch as are free, and its floor's worth of replays of the largest. |
| `stuff-signatures` | The same | Carries its floor's worth of replays of the smallest. |
| `false-parcels` | Have a false batch ordered | Sends parcels that are malformed or falsely signed, live batches with spoiled signatures among them, and acknowledges them. |
| `withhold-parcels` | Make execution wait | Shows copies of live batches to the fewest remote validators that make them scarce, or common. Serves the rest well for a while, and then not at all. |
| `twin-parcels` | Have honest standbys charged for copies | Four liars show everyone the batches that one was handed, in twin parcels of which none can be ordered. |
| `endless-parcels` | Swell vertices and inboxes | Sends bursts of light parcels to `f` honest validators, so that their vertices may be too large to be cited. Half send the rest more replays than they will check. |
| `false-acks` | Swell vertices and tallies | Writes full vertices, of parcels that do not exist. |
| `slander` | Turn accusations against the honest | Accuses every honest validator, asks to be sent their vertices by all the others, and claims to have convicted them all. Echoes every vertex, so that one honest validator that is held up puts everyone on the slow path. |
| `unseat` | Take over the leader set | Drags, and makes the next honest leader fetch from mules that are far from it, so that its anchor is late. Once one fails, it hurries the rounds. |

The next liars attack the bound on history. They build *cargo*: vertices that only a few honest validators
are shown. If a mule cites a vertex that rests on cargo, every other validator must fetch all of that cargo
from the mule. The liars share their keys, so those that sign twins can blame a few *scapegoats*, while the
*fronts*, who cite the cargo, are not convicted. A *share* is how much of one author an honest validator will
cite that is not yet public.

These offer a mule more than a share. They halted the chain before it had that limit, and now must never be cited.
The liars echo and vouch for what they offer. They first strike in round 84, so give them 15 s or more.

| `behaviour` | Its intent | What it does |
| --- | --- | --- |
| `smuggle` | Halt the chain, and leave no evidence | Two fronts make every honest vertex look like hoarded history to one mule, and so have it cite a chain of 35 full vertices by each of the other liars. All then fall silent. |
| `smuggle-twins` | The same, for longer | Each front brings the mule a tree of as many twins as it takes from one peer at once. |
| `leapfrog` | The same, for ever | Smuggles twins. During each stall the fronts load the next mule, and one then offers it the vertex that it lacks for a quorum. |

These stay just inside the limit, so they are cited, and everyone must fetch from the mules.

| `behaviour` | Its intent | What it does |
| --- | --- | --- |
| `brim` | Make anchors heavy | Every 16 rounds, each shows the next leader a chain that just fills a share, and falls silent. |
| `brim-twins` | Make every honest vertex heavy | The same, but every honest validator is shown other twins, and cites them before any has seen a proof. |
| `trickle` | The same, for longer | A sixteenth of the liars do that every 6 rounds, while the rest behave. |

These go round the limit, by having the slow path make their cargo public. Every 48 rounds they show it to the *holders*,
as few honest validators as make a quorum with themselves, echo and vouch for it, and fall silent. The other honest
validators are then needed for a quorum, and must first fetch it all.

| `behaviour` | Its intent | What it does |
| --- | --- | --- |
| `bare-quorum` | Stall the chain, and leave no evidence | The cargo is a chain of 32 full vertices by every liar but two. Those two make one round slow, as `brim` does, so that the holders echo. |
| `bare-quorum-twins` | Stall it with twins | Half of the liars who are not yet convicted are fronts. Each rests on a share of twins by each of the others, which is the most that is echoed. |
| `bare-quorum-trees` | The same, for longer | Each front rests on all the twins that a validator takes from one peer at once. That must never be echoed. |
| `whisper` | Leave one source for public cargo | As `bare-quorum-twins`, but the liars vouch to one mule alone, which is then the first to cite it. |
| `decoy` | Make cargo public for one mule alone | All but a few are holders, and the liars vouch to one mule alone. One liar then offers the mule a vertex that rests on the cargo, and on none of the vertices that were vouched for. |
| `stack` | Make a hoard of any size, a layer at a time | Fronts add six layers of twins, four rounds apart. The liars echo to one mule alone, and vouch to all the holders. |
| `launder` | Use up honest peers' allowance of twins | As `bare-quorum`, while the holders are fed junk twins as fast as they take them. The stall makes the others ask the holders for whole rounds. |

The next two attack memory and the processor, and write no vertex that anyone can accept.

| `behaviour` | Its intent | What it does |
| --- | --- | --- |
| `babble` | Swell the tallies of the slow path | Echoes and vouches for an invented vertex in every slot in reach, again and again. Sends full messages of true proofs against itself, and one liar in eight adds a false one against an honest validator. Each peer gets 25 full messages a second. |
| `far-ahead` | Fill every validator's memory | Proposes vertices whose parents do not exist, so that it is asked for them, and answers with thousands of vertices of rounds that will never come. |

The next five come from [an independent attempt to halt the chain](../reviews/halting-it-again.md). In all but `outrun` the liars supply quorums and vote
for nobody, so that a commit needs a certificate from every honest validator. Spoiling one of those in every third round leaves every height undecided.

| `behaviour` | Its intent | What it does |
| --- | --- | --- |
| `frame` | Have one honest validator's votes left uncited | One liar sends dangling vertices early, and later twins of them that cite the target, so that it is accused of being late. The rest accuse it too. |
| `spoil` | Make one honest vote too slow to cite | In every third round one more liar has a mule cite its vertex, and then sends out a proof against itself. |
| `seesaw` | Make one honest vote too heavy to cite, and leave no evidence | A mule cites one full vertex of a liar's, and everyone else another. From about 60 validators on, the two weigh more than a share. |
| `glut` | Fill memory while nothing is collected | As `spoil`, with invented acknowledgements in every vertex, and invented words for every slot. |
| `outrun` | Make everyone need a height that one honest validator alone has | Only a mule sees the abstentions that skip a lying primary, and only it gets the liars' signatures. It then cites vertices whose parents it has collected, and which do not exist. The liars claim that height, and never serve it. |

The last five come from two later attempts. They attack [the argument for liveness](../../docs/design/protocol.md), and each needs its
occasion: the generated workloads draw their liars at random, and the simulator's tests choose them.

| `behaviour` | Its intent | What it does |
| --- | --- | --- |
| `outlast` | Keep the chain halted after an honest validator has been away | Abstains, so that rounds go on and slow down while that validator is down. It then plays `seesaw` in every round. |
| `estrange` | Make honest validators wait for different leaders | Needs both primaries. Only `f` honest validators see the abstentions that skip three slots, and they order heights that the rest cannot. |
| `dribble` | Keep a restarted validator behind | Abstains, seems that validator's nearest peer, and answers each request at the last moment with one round. |
| `cordon` | Leave every third slot undecided | Needs both primaries in round 48, and then every third leader of the rotation. Signs only in those rounds, and sends each anchor to two honest validators. |
| `wedge` | Leave two honest validators one parent short for ever | Spends seven convictions, so that two mules need a convict's public vertex while other liars may yet come. |

These three were written for [fresh convictions](../decisions/500-a-fresh-conviction.md) and refusals. No rigour of `sim` draws them, since that would change the plan of every seed.

| `behaviour` | Its intent | What it does |
| --- | --- | --- |
| `bait` | Make one honest vote too slow to cite, in every round | As `spoil`, but the hidden vertex is a vote, an accomplice cites it too, and the proof goes early to those furthest from the mule. |
| `bait-heirs` | Have a convict's vertex cited in the last round that allows it | Two liars strike at once. An unconvicted one offers three more mules a vote that rests on the second's vertex. |
| `hush` | Keep the honest from fetching what a vote rests on | As `spoil`, with no twin. Every other liar first sends a decoy that cites the hidden vertex, and does not answer for it. |
| `veto` | Have votes miscounted | Cites the leaders, refuses them by its own dice, shows half of the honest its vertices late, and now and then signs twins that differ in their refusals. |

Each is a short [`Plot`](../../crates/adversary/src/toolkit/mod.rs), and the simulator runs the same
code. The validators of one `[[liars]]` entry act together, and all liars spare each other. A
validator in several entries follows the latest.

Liars may share a machine with their victims, and a run must not measure its scheduler. So they send
what a validator's budgets will take, and little that it would drop unread. Three are held further
back on real processes than in the simulator:

| | On real processes | In the simulator |
| --- | --- | --- |
| `flood`: dangling vertices that a peer must check | 20 a second | 80 |
| `poison`: a new victim | Every 500 ms | Every 200 ms |
| `endless-parcels`: replays for each peer, by weight | Up to 96 KiB a second | 2 MiB |

| `kind` | Who | What a pest does to each validator |
| --- | --- | --- |
| `bodies` | A stranger | Sends all but the last byte of 8 of the largest requests. |
| `forged` | A stranger | Keeps 8 requests of 512 falsely signed batches open. |
| `pages` | A stranger | Keeps 8 requests open for the first page of the log in JSON. |
| `idle` | A stranger | Holds 1,050 connections, and says nothing. |
| `slow-log` | A stranger | Follows the log 64 times, and reads none of it. |
| `wide` | The last venue | Keeps 28 transactions of 16,384 postings on their way. They fail, and move nothing. |
| `noops` | The last venue | Keeps 512 full batches of `noop`s on their way. |
| `snoop` | The last venue | Calls every route, and searches each answer for the others' true trades, which it knows but for their salts. `generate pests --private` has it. |
| `thief` | The last venue | Uses up one id with each batch, and goes on once its key is replaced. |

Pests run beside the venues, as processes of their own, until every other venue has its answers. If
that is not so `--patience-s` after the trace, they are stopped with a warning. They suffer no
injected delay or loss, and each sends a validator at most 4 MiB a second after its first 32. On
loopback each stranger has an address of its own; on several machines it shares the venues'. With
`wide`, `noops` or `thief` the last venue is *hostile*. The receipts for its lines, and one from each of the
pest's requests, are checked. Its lines are not timed, and may go unanswered.

Twice a second while there are pests, a **newcomer** connects to some validator and reads a header and a
height, alternately with a read key and as a stranger. `checked` counts those of each kind that fail or take over 3 s. On
several machines a stranger has the address of its own machine's pests, and so waits in their debt at the validators that
they misuse. One with a key does not.

Faults, liars and pests combine freely.

### Liars of the next core

A chain that previews `core` has the behaviours below, and refuses the others above. A chain that does not
refuses those from `abstain` on. A liar may win any lot, so each behaviour has both columns. To *abstain* is to cite only
liars, to acknowledge, serve and sign nothing, and to wish an honest leader away without voting for it. A *full* vertex
acknowledges as many invented parcels as fit.

| `behaviour` | While an honest validator leads | While a liar leads |
| --- | --- | --- |
| `silent` | Stays connected, accepts batches, and sends nothing. | The same. |
| `silent-anchor` | Votes for no anchor. | Pings, and makes no anchor. |
| `slow` | Sends its vertices to the leader at once, and to the rest after they are pinned. | Rides, as `lead-ride` does. |
| `equivocate` | Abstains. In turn, each liar shows the leader a full twin. | As `lead-twins`. |
| `withhold` | Answers nothing, and shows its vertices to as few as keep it from being doubted. | Shows them only to as many as a quorum needs. |
| `censor` | Sits on batches, and acknowledges nothing. | Also pins as little of the honest as is valid. |
| `forge` | Forges batches, results, history, certificates, proofs of twins and answers to challenges. | The same. |
| `flood` | Sends distant heads, oversized messages and endless requests. | The same. |
| `abstain` | Abstains. | The liars vote for it, and claim to have committed whatever it sends. So do all below. |
| `hide` | Abstains, and shows full vertices as `withhold` does. | As `withhold`. |
| `mule` | Abstains. In turn, each liar shows full vertices to the leader alone. | Pins full vertices. |
| `ambush` | Abstains, and shows every other full vertex late, to the `f` furthest from the leader. | Pins full vertices. |
| `hurry` | Shows nothing but heads of a distant round, so that all follow the quickest honest validators. | Also sends those heads. |
| `drain` | Abstains, and asks for as many vertices as it will be served, in small requests. | Goes on asking. |
| `clog` | Abstains, sits on batches, and sends each third of the honest light parcels that can never be ordered. | Also leads as `lead-censor`. |
| `false-ready` | Abstains, is ready for any decree, and signs the hand-over truly for one validator alone. | The same. |
| `old-keys` | Claims epochs that have not begun, and repeats in each what it signed in the last. | The same. |
| `lead-ride` | Abstains. | All the liars' vertices come later and later, until honest validators begin to wish. |
| `lead-censor` | Abstains, and sits on batches. | Rides, and pins as little of the honest as is valid. |
| `lead-starve` | The same, with full vertices. | Also shows the liars' vertices only to as many as a quorum needs. |
| `lead-twins` | Abstains, with full vertices. | Leads two chains. Each side gets the liars' votes and locks for its own. |
| `lead-cheat` | Abstains. | Omits what its anchors owe. |
| `lead-stall` | Abstains. | Pings, and makes no anchor. |
| `medley` | Plays another mixture of these lies every 40 rounds. | The same. |
| `stranger` | Abstains. | Follows an anchor whose author is no validator. |
| `volley` | Abstains. In one round of 50, only the leader gets any liar's vertex. | Leads fairly. |
| `forestall` | Shows its wishes, tickets and empty first anchors to one region, which so enters each term early. | Gives that region twins of its anchors. |
| `scatter` | As `clog`, with twin parcels, each for half of the honest. | Also leads as `lead-censor`. |
| `lead-hoard` | As `hurry`. | Saves up the liars' full vertices, which two honest validators hold, and then pins them all. |
| `rouse` | Abstains, and keeps one region awake while the leader rests. | Pins full vertices. |
| `garble` | Puts odd but well-formed values in every field. | Spoils its anchors too. |
| `waylay` | Has its ticket and an empty first anchor ready before each term begins. | Makes no valid anchor. |

Each is a `Tactic`. [A review](../reviews/liars-of-the-next-core.md) has what they cost.

With **`with_leader = true`**, whoever leads at `at_s` swaps places with the first validator of that list, in every entry
of the scenario. With **`without_leader = true`** in `[[liars]]`, a leader that is among the liars swaps with an honest validator.
One entry may have one of them, and the run must be on one machine. The lab looks for the leader before the trace begins, and again just before `at_s`. If the
answers differ, the run ends as [could not check](../../docs/reference/lab.md). Where the leader decides who lies, every validator runs
`tidewater-lab liar`, which is a plain node unless it is chosen.

## How the lab plans its disk

Before it starts, a run forecasts what its validators and its export will write, and allows itself
four fifths of the free disk, or `--disk-mb`. If the whole history does not fit, it halves the
genesis's checkpoint intervals until what cannot be pruned takes half the room, but neither to under 10 s. The report
shows them in `protocol`. If that is not enough, it says how much it needs and exits with 2. On
several machines it never changes the intervals, since all must agree: give `--protocol-set`. The
forecast knows nothing of what liars will add, or of a machine so busy that the 32 rounds which are not yet
collected outlast an interval.

## Every behaviour in a line

[The lab's reference](../../docs/reference/lab.md#liars-and-pests) has the first eight. These attack the ordering:

| `behaviour` | The liars |
| --- | --- |
| `hoard`, `burden` | Make one honest validator the only source of heavy history, in bursts or every round. |
| `poison` | Send falsely signed vertices, to waste CPU. |
| `clique` | Cite each other and no honest leader. |
| `drag` | Also deliver their anchors and votes at the last moment. |
| `unseat` | Also make honest leaders late, to replace them. |
| `split` | Also leave their own anchors undecided. |
| `smother`, `orphan` | Convince standbys that a lost batch is being carried. |
| `stuff-bytes`, `stuff-signatures` | Replay the largest, or smallest, valid batches. |
| `false-parcels` | Send and acknowledge invalid parcels. |
| `withhold-parcels` | Get parcels ordered and then refuse to serve them. |
| `twin-parcels` | Get honest standbys charged for copies. |
| `endless-parcels`, `false-acks` | Swell vertices with light or invented parcels. |
| `slander` | Accuse every honest validator. |
| `smuggle`, `smuggle-twins`, `leapfrog` | Offer more hidden history than may be cited. Allow 15 seconds. |
| `brim`, `brim-twins`, `trickle` | Offer just as much as may be cited. |
| `bare-quorum`, `bare-quorum-twins`, `bare-quorum-trees` | Have a minimal quorum vouch for heavy history, which the rest must fetch. |
| `whisper`, `decoy`, `stack` | Do so with one honest validator as the source. |
| `launder` | Do so while making honest peers relay equivocations. |
| `babble`, `far-ahead`, `glut` | Fill memory with invented votes, vertices or acknowledgements. |
| `frame`, `spoil`, `seesaw` | Make one needed honest vote look late, slow or too heavy. |
| `outrun`, `estrange` | Let only some honest validators order a height. |
| `outlast`, `dribble` | Stall the chain after a validator's absence, or keep that validator behind. |
| `cordon` | Leave every third leader's slot undecided. |
| `wedge` | Leave two honest validators one parent short of a quorum. |
| `usurp`, `usurp-dangling` | Leave every slot that they lead undecided, and use up every wait. The second also fakes vertices that are on their way. |
| `hollow` | Show anchors of which a parent stays hidden. |
| `false-ready`, `old-keys`, `omit` | Attack a change of epoch. The last never say `ready`, and keep one honest validator's note out of their anchors. |
