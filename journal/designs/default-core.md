# The default core's defences and bounds

[The protocol](../../docs/design/protocol.md) gives the rules and the argument for safety. This page records the finer rules as protocol 10 has them:
the bounds that were worked out, each gap in the argument for liveness, and the catalogue of defences with their tests. Numbers are the defaults at 150 validators.

## The graph

Every validator signs one **vertex** in each round. A vertex of round `r` **cites** at most one vertex of each author
as its parents: a quorum of round `r − 1`, and any older ones that came late. Its **history** is its parents, theirs, and
so on. A vertex is **valid** if it has that shape and a good signature, and it is **accepted** into a validator's graph once
its parents are. Until then it is **parked**. Neither validity nor acceptance ever depends on holding a parcel.

One author's place in one round is a **slot**. Two different vertices in a slot are **twins**, which is equivocation. Both
can be accepted, since honest validators may already have cited either.

Parents are written in **layers**, one for each cited round: a bitmap of authors, and one digest over those parents'
digests. The receiver assumes that each bit means the first vertex that it holds of that author. If the digest does not match, the sender has cited
a twin. The receiver then sends the digests that it assumed, and gets back the vertices that differ. A sender that already knows of a twin
saves that round trip with an unsigned **hint**, which names the twin that it cites.

A missing history is fetched from the peers that sent a vertex resting on it, since an honest one holds it all. The request
says which slots the asker holds, and the answer brings what it lacks, parents first.

The **collection round** is `collection_depth` (32) rounds below the last committed anchor. Nothing at or below it is ordered any more. Once
that height is [certified](../../docs/design/protocol.md), those rounds are garbage collected, and a parent in them need not be held.

## Parcels

A validator that is handed batches is their **carrier**. It packs them into a signed **parcel**, and sends that to everyone at
once. A parcel names a round, usually its carrier's present one. Carrier and round are the parcel's slot, and at most one parcel of
a slot is ever ordered. Its **weight** measures its cost, from its bytes, transactions, postings (changes to a balance), signatures and the pages of accounts that it amends.
One unit is about a byte of memory, or 15 ns of work.

A validator **acknowledges** a parcel in its next vertex, once it has checked every batch and synced the parcel to disk. It
acknowledges one parcel of a slot, and serves that until the collection round has passed it.

| Identical acknowledgements | Of 150 | Mean that the parcel |
| --- | --- | --- |
| `f + 1` | 50 | is valid and has an honest holder |
| `n − 2f`, and a tenth of `n` more | 67 | is **scarce**, and is ordered if the height has room for it |
| All but `f` of those present | 101, or 52 with 49 down | is **common**, and is ordered |

No parcel is ordered with fewer than `f + 2`, so that it outlives `f` liars and one failed disk. Only a test chain, with `extra_acks_percent = 0`, is content with `f + 1`.
A parcel that holds a batch with a deadline also needs [timely acknowledgements](../../docs/design/time.md), and its id says that it is one. An honest validator takes the id from the parcel, so a false id gets only liars' acknowledgements.

The validators that are **present** have a vertex in the last four rounds of the anchor's history. If 49 are down, 101 are present, and all but
`f` of those is 52. Scarce parcels are ordered so that the usual parcel need not wait for the furthest validators. But `f` of a scarce parcel's
holders may be liars who will not serve it. So the threshold of 67 leaves at least 18 honest holders, and a height takes only as many scarce
parcels as would leave each of those 2 MiB to serve. Whoever lacks a parcel that is about to be ordered fetches it, unless it has come and [waits to be checked](../bugs/catching-up/a-busy-validator-fetches-what-it-has.md).

Each height counts acknowledgements afresh, by distinct authors, in the history of its own anchor. It takes parcels up to
`height_weight` (16 MiB), by deficit round robin over their carriers, and the rest are counted again next time. A parcel that the
collection round passes first has **lapsed**, and an honest carrier packs its batches again.

A venue also hands each batch to a few **standbys**, each with a time called its **hold**. A standby carries the batch too if
it has seen no parcel of it by then, or if the parcel that it saw is not soon common. That is how a venue gets past a dead or
lying carrier. A second copy of a batch is dropped at execution, by its nonces. [Settling once](../../docs/venues/settling.md)
has the venue's side.

## Leaders

The schedule is a function of the committed heights alone, so validators at one height agree on it.

- A **leader set** of eight stays until a member fails. The first two are the **primaries**, and have the first slot in even and in odd
  rounds. The rest are **backups**, whose slots follow. A slot of round `r` is decided indirectly by an anchor of `r + 3`. With two primaries that
  is the other one's, so a single liar cannot keep its own slots undecided.
- A primary is replaced, and gets a **strike**, when its slot is skipped or when a majority of validators **complain** of it in their
  ordered vertices. So is every leader of a round in which all are skipped. A member that is not present is replaced without a strike.
- A vacancy goes to the present validator with the fewest strikes. Ties go first to the two thirds of the committee whose vertices are most often
  cited in the next round, and then by a drawn order. The first set is chosen before there is any such record, so once, at round 64,
  members outside those two thirds are replaced.
- The slots of the eight rounds after the last height are **scheduled**, and never change. That covers an indirect decision, which takes six.
  The first slot of each later round goes to all validators in turn, in a drawn order that repeats every `n` rounds. That is the **rotation**,
  and so the failure of the whole leader set cannot stop the chain. The next `f` in that order are the round's backups, so leaders that are down cost no round.
- Both orders are **drawn** from the digest of the first anchor, and again from the first anchor of every 1,024 rounds. So nobody knows them
  for more than about two minutes ahead. That anchor's author can try many digests, and pick the orders that it likes best.

Each validator decides by its own timers when to complain. The schedule reads only the complaints in ordered vertices, so it stays deterministic.
A validator complains of a leader that it waited for and whose anchor was not committed directly, and it stops waiting for that leader at once. It
complains of both primaries if eight rounds average over 210 ms. For comparison, a round takes 110 ms, or 170 ms with a third of the validators down.

## Advancing rounds

With a quorum of round `r − 1` that it may cite, a validator proposes in `r` as soon as one of these holds.

- It has the anchor of `r − 1` and a quorum of votes for the anchor of `r − 2`, or the vertices that have yet to arrive could not supply what it lacks.
  Even then it leaves 50 ms between its proposals.
- `f + 1` others have proposed in `r`.
- The round has timed out: it is 340 ms since its last proposal, and 150 ms since it had the quorum. These two timeouts are the **waits**. The first
  is long enough for an honest anchor whose parent must be fetched, or a liar could make that anchor fail by showing a vertex to its author alone.

For votes alone it may wait one timeout longer, out of [what earlier rounds have saved](../decisions/741-a-reserve-for-the-last-votes.md).

The anchor that it waits for is that of the first leader that is up, has not just failed, and is no [suspect or convict](#defences). A peer that has been
silent for a whole round and 340 ms is not up, so leaders that go dark together are waited for once.

While an undecided slot holds back the heights, the 340 ms grow by as much again with each round, up to 3 s, and fall back with the next height. Skipped rounds do not count.
That saves time against most liars, and is no part of the argument for liveness. The waits also double when more than `f` distinct leaders have failed, since one of those was honest. Beyond four times the usual, they must also have [run out after the anchors of as many](../bugs/ordering/slow-leaders-earn-a-liar-long-waits.md). That doubling is undone once `f + 2` quorums in a row have come well within the shorter
wait. If the waits then have to double again, it takes four times as many quorums the next time. A validator that is behind jumps a round only when the
slots that it would vote on and certify there are decided. This is Starfish's pacemaker.

**Lockstep.** All of that depends on one validator's opinion of who leads and who may yet come, and liars can sway both. So a round that is more than 12 past the last
*certified* anchor has another rule. A validator signs a fixed **pause** after it has the quorum, or once `f + 1` others have signed, and never sooner. Meanwhile it echoes every vertex that could be honest,
unless it has ordered an anchor of the last 12 rounds: then execution is what lags, and echoes would add to the load.
The pause is 340 ms, and grows by 170 ms with each round, up to 2.7 s. An operator's timers can lengthen it, and cannot shorten it. While no height is certified nothing is discarded,
so after `n + 40` such rounds (and at least 88) the pause doubles every fourth, and every 32nd once it is a day. After an outage of more than a few minutes in which rounds went on, the next few rounds can therefore take as long as the outage did.

## Bounded history

**The attack.** A vertex is accepted only with its whole history. So liars can show one honest validator a large history, have it cited, and fall silent.
Every quorum then needs that validator's vertex, and the chain stands still while everyone fetches the history from it alone. A limit that is waived when a
quorum is at stake is no limit, since liars can always put one at stake. So this limit is never waived, and a slow path keeps it from stopping the chain.
None of this changes what is valid or ordered.

| Word | Meaning |
| --- | --- |
| **public** | A vertex and its history, once a quorum cites that vertex as a parent, or the slow path has delivered it |
| **backed** | A vertex and its history, once `f + 1` cite that vertex as a parent, or it is public |
| **share** | An allowance for one author: 12.5 kB of its vertices, and at most eight of them. The largest valid vertex fits in one. |
| **light** | A vertex whose history, leaving out what is public, has at most a share of each other author |
| **convicted** | An author of whom a validator holds two signatures for one slot. That proof takes 200 bytes. |

1. **An honest validator signs only light vertices.** It adds nothing of a convicted author to its history but what is public. Of twins it cites the
   public one, and otherwise the first that it accepted.
2. **Every proof is passed on** to everyone, and on each new link. Rounds are divided into periods of 1,024. A proof convicts during the period of its own round and the next,
   which is two to four minutes. A conviction ends because an honest validator on an old copy of its disk can sign twins once. Each vertex lists those whom its author has convicted.
3. **A validator that is held up runs Bracha's reliable broadcast** on digests. It is **limited** when it holds vertices that it needs for a quorum or a vote and may not cite, and it is **late** 340 ms after it last signed. [An abstention is not needed](../decisions/740-no-slow-path-for-abstentions.md) while votes that would be a quorum are awaited.
   - It may **echo** a vertex of the last two rounds that could be an honest one: its author has no twins but from before a public vertex of its own, and it obeys rule 1 if what is backed counts as public.
   - Which of those it does echo depends on its state. Any validator echoes a vertex that `f + 1` have echoed. A late one also echoes a vertex that anyone has echoed.
     A limited one does both, and also echoes the vertices that it cannot cite. Outside [lockstep](#advancing-rounds) an honest validator starts a broadcast only when it is limited or stuck, so a network that is merely slow sends no echoes.
   - There is one exception. If [a parcel waits for an absent author](#why-it-is-live), it echoes that author's vertices of any round, if they could be honest and rest on no twin that is not backed.
   - It **vouches** (Bracha's READY) for a vertex that a quorum has echoed, or that `f + 1` have vouched for. A quorum of vouches **delivers** the vertex, and whoever lacks it then fetches it
     from those who echoed.
   - It echoes and vouches at most once for a slot, syncs each echo or vouch (together called **words**) to disk before sending it, and repeats them on each new link. In a stall it repeats them to its peers in turn, at 2 MiB a second, of which half is kept for the words of the last two rounds.
4. **Twins are excused once.** An honest author may have cited a twin just before the proof reached it. So a vertex may be echoed even though its history has a convicted
   author's twins that are not backed. This excuse ends with the author's first vertex that has `f + 1` parents which list the conviction, since it must have known by then.
   And it applies only to an author whose vertices each cite the one before, or a liar could go on signing vertices for earlier rounds.
5. **Each peer has a quota for the twins that it sends,** called its **stock**. A twin counts against the peer that sent it until it is backed or collected. While 1.8 MB count against
   a peer, no more twins are accepted from it. An honest validator sends only the history of vertices that it has signed, echoed or seen become public, and in answers about whole rounds two more vertices of each author, so liars cannot use it to
   pass on twins and exhaust its stock. What is public can still outweigh any stock. So while one is full, everyone is asked about its twins, and a twin stops counting once `f + 1` peers **endorse** it, or the asker does.
   - A validator endorses the history of its own vertices, of what is backed, and of what `f + 1` have vouched for. It does not endorse what it has merely echoed, since liars can have each validator echo another history.
   - *An honest peer's stock does not stay full.* What is public there is endorsed by the `f + 1` honest validators that cited or echoed it. The rest is at most a share and two vertices of each liar, and a stock is `3f` shares.
   - *Liars gain no room.* No stock grows, [a restart empties none](../bugs/ordering/restarts-forget-the-stocks.md), and whatever is endorsed by an honest validator is in an honest vertex's history, or has been echoed by a quorum.
6. **A validator that has signed nothing for 10 s is stuck.** `f` liars cannot hold up a round for so long. But with more than `f` faulty, counting convicts and lost disks, an honest vertex
   may never look honest. So a stuck validator echoes every vertex of the last two rounds whose history has at most a share of twins that are not backed, and one more share for each further 10 s.
   Rule 1 still holds for what it signs, so liars gain nothing that outlasts the stall.
7. **Convicts are cited only if more than `f` are proved to have failed.** A validator that has lost its disk signs [two rounds above the others](#coming-back), so beside `f` convicts they cannot get there without one, and twins can split the echoes.
   So if the convicts and those who say that they have lost their disks are together more than `f`, a stuck validator cites as many convicts as it needs. Its history may then hold a third of a stock of all convicts together, in place of a share of each.
   Whoever says so has failed or is lying, so `f` faults cannot bring this about. [More](../bugs/disks/convicts-beside-a-lost-disk.md).

**Rounds go on.** What is public on one honest validator becomes backed on all: a quorum of citers includes `f + 1` honest ones, whose vertices reach everyone, and reliable
broadcast delivers everywhere or nowhere. So an honest validator's latest vertex, which was light when it was signed, can eventually be echoed by every honest validator. If a round stays held up, some honest validator is limited and all the rest are late. The honest are a quorum, so that vertex is delivered, and then
anyone may cite it. Only rule 6 grows with time, so a stall earns the liars 184 kB of twins a second, and whatever first vertices they have hidden.

**How long a round can take,** at 1 Gbit/s and 150 ms for each hop:

| What everyone must fetch | At most | The round |
| --- | --- | --- |
| What one honest validator alone holds: a share of each liar | 49 × 12.5 kB = **612 kB** | 340 ms, seven hops, and 0.7 s to serve 149 peers: **2.1 s** |
| What liars can add once in a conviction: each of 101 honest validators cites different twins before the proofs arrive | 101 × 612 kB = **62 MB** | The same, since each serves its own part, and the receiver takes 0.5 s over it all |
| What liars can have made public while only 52 honest validators hold it: 14 MB of first vertices, and 15 MB of twins under rule 4 | **29 MB** more | Those 52 answer with 1.5 MB each, in 0.9 s. With the row above, about **4 s** in all. |

The 14 MB are one largest vertex (8.7 kB) of each of 49 liars in each of 32 rounds. The 15 MB arise if about half of the liars stay unconvicted, and each cites a share of the twins of each of the others, in the two rounds
for which rule 4 excuses it: 24 × 25 × 12.5 kB × 2.

**What is not proved.**
- The last row assumes that the holders' answers differ. Each begins at its own place in the history, but nothing forces that, and the same small history has been seen to be fetched 19 times.
- The 15 MB, and the size of a stock, come from counting the best attacks that we could think of. If more is public, it comes a stock at a time, and [no faster than 512 twins a second](../bugs/ordering/liars-grow-the-stocks.md#what-is-left).
- Rule 5 needs an honest peer to send little but what it says. Any way to make it send more is a halt, and [two](../bugs/ordering/honest-validators-spread-liars-twins.md) [have been found](../bugs/ordering/a-delayed-proof-fills-an-honest-stock.md). One whose log loses its last writes may send two more vertices of each liar.
- The argument for rounds going on is [model-checked](../../docs/testing.md) at four validators, with restarts. That check leaves out collection, the stocks, the end of a conviction, echoes for a parcel, and rules 6 and 7.
- Each thing that a peer can make a validator hold has [a limit](#defences), but [their sum](../../docs/operators/running.md) is twice the target of 800 MB, and more in a long stall.
- A validator that has lost its disk may contradict its earlier words for as long as their rounds are uncollected, and counts among the `f` until then.
- Rule 6 ends a stall only if the vertex that is needed has no twin. Otherwise operators have [a switch that lifts rule 1](../../docs/operators/running.md).

**That bounds a round, and not a receipt.** Liars that vote for nobody make every honest vote necessary, and they can delay one by the times above. The next section says why the heights go on all the same.

## Why it is live

Assume that at most `f` validators are faulty, and that from some time on, honest validators' messages arrive within some bound.

1. *Rounds go on.* They wait only for vertices and for timers, and by the section above every honest vertex can be fetched and cited. What is public is cited whatever is
   thought of its author. A request for vertices is never refused: one that is over its sender's budget waits. An answer that is slow to read [holds back other requests for 64 steps at most](../bugs/ordering/unread-relays-stop-the-asking.md). A link that is short of memory
   may drop an answer, but never while that answer's lane is empty, and the request is made again. Each answer [begins with what its request shows to be lacking](../bugs/ordering/convicts-fill-every-answer.md), and [every peer has its turn](../bugs/catching-up/liars-foresee-the-lot.md) to be asked.
2. *If the heights stand still, all the honest go in lockstep.* Suppose that no further height is certified on any honest validator. Each comes to hold the last one, since it asks
   its peers for heights whenever it is stalled, [also those that lacked them before](../bugs/catching-up/a-peer-that-once-lacked-a-height.md). So in every later round all have at least the same pause. At most `f` honest validators have ordered a further height, or it would be certified,
   so `f + 1` of them echo everything, and the rest follow.
3. *Every honest vertex then cites every honest vertex of the round before.* Let `t` be when an honest validator first holds a quorum of round `r`. No honest validator signs `r + 1` before `t`
   and a pause, since the first to do so cannot have seen `f + 1` others. That quorum has `f + 1` honest vertices, so every honest validator soon signs `r` without waiting. Each of those vertices
   is echoed by all the honest, is delivered, and is then public. All this takes a time that does not depend on the pause, and the pause grows until it is longer.
4. *So every honest anchor is committed directly,* whoever a validator takes to be leading or to be up, and also when slots are decided afresh. A validator jumps only rounds whose slots it has decided.
5. *Three rounds in a row whose first leaders are honest decide every earlier slot.* A slot waits only for the first that is not skipped, three or more rounds later, so it cannot wait past all three. The rotation is a cycle of `n > 3f`, so it has
   three such rounds in a row within any `n + 2`. Every honest validator then orders the next height.
6. *That height is certified,* since the honest fetch the parcels that they lack, execute, and sign. In a stall a validator leaves off fetching parcels only if
   an honest peer has *certified* the height, and so can serve it. This contradicts 2, so the heights go on.
7. *An honest carrier's parcel is ordered.* Every honest validator acknowledges it, 12 rounds late if liars have [put the carrier in debt](../bugs/mempool/liars-indebt-a-carrier.md), and a history that has an honest author's later vertex has that
   acknowledgement too. So a few rounds on, only liars among those present lack it. It is then common, unless `n = 3f + 1` and `f` honest validators are absent, which leaves it one short of `f + 2`, or it holds a draft and any honest validator is absent.
   Liars can bring that about, by making them suspects or [too heavy to cite](../bugs/mempool/shunning-keeps-a-batch-out.md). After six rounds of that, every honest validator echoes the vertices of those who have acknowledged it, and cites them,
   suspects or not. The round robin then bounds its wait for room. This needs `collection_depth` rounds to outlast the sending of one batch to everyone and that slow path, with room to spare.

**What is not proved.**
- Steps 1 and 3 rest on [bounded history](#bounded-history), and share its gaps. Steps 2 to 6 are not model-checked.
- Steps 1, 2 and 6 take it that an answer which comes is read. One that comes with another from the same peer is not, and [some twins may be only in that one](../bugs/ordering/convicts-fill-every-answer.md#the-fix).
- Steps 2 and 6 take it that an honest peer can serve a certified height or a later checkpoint. An archive takes no checkpoint, and needs an honest validator that has not yet pruned the height. [Some honest validator has logged it](#logs).
- Step 7 is not proved for a carrier in debt with more than 64 KiB a round under way. Its parcels can lapse while they wait to be read, and the argument then relies on its window shrinking.
- Step 7 fails if a round trip to one honest validator outlasts a parcel, and [liars keep the rounds going without it](../bugs/time/far-validator-keeps-drafts-out.md). It also fails if [parcels take longer to arrive than they live](../bugs/mempool/slow-parcels-lapse.md).
- Step 7 begins with a parcel. Liars can [hold a venue to each carrier's part of its limit, and keep a heavier batch out of one for 64 rounds or more](../bugs/mempool/liars-use-up-a-venues-limit.md).
- The graph is finite: it holds 614 rounds past the last certified anchor, and nothing is decided once those are used up. [They take over a century](../bugs/ordering/stall-uses-up-the-graph.md).
- The pause stays at 2.7 s for a whole rotation. If that is too short for the network, or the stall has already outlasted it, step 5 runs while the pause doubles. Each lying leader in the way then makes the stall 1.7 times as
  long, and enough of them use up the graph. Operators of a slower network should raise `round_ms`.
- Step 2 has no useful bound on its time. An honest validator that alone holds the last height is not in lockstep, and with the liars it can end the others' pauses until they have fetched that height.

**How long a stall lasts.** Liars that are both primaries can leave the scheduled slots undecided, which takes 4 s or more. The stall then goes on for as long as every third leader of the rotation is a liar. It must show its anchor to some and not to others:
one that is down is skipped, and a backup's anchor stands for its round. By chance that is so for `k` turns at one place in `3ᵏ`,
and a turn takes 2 s at first and 9 s later. The liars can wait for the best place: at 150 each draw has one of about four turns, and an hour of draws one of about seven. An attacker that can choose whom to corrupt after a draw gets `f` turns, which is [about seven minutes at 150](../bugs/ordering/B3-liars-lead-every-third-round.md).
One that only tries digests gets a turn for every threefold of its work. No schedule that is read from the graph can prevent either: that takes leaders whom nobody can foresee, as with a threshold coin.

## When a leader equivocates

Suppose that a primary sends twins `A` and `A′` for round `r`, each to some of the validators.

1. Each honest validator votes for the one that it has, if it does not yet know of the other. Nobody votes for both.
2. A vote for `A′` reaches a validator that holds `A`. Its digest does not fit, so that validator fetches `A′`. It now has a proof, convicts the leader, and sends the proof to everyone.
3. A validator may still cite the votes for the twin that it voted for itself, since they add nothing new of the convict. It may cite votes for the other twin only once they are public. If a quorum cannot be had without them,
   the slow path makes them public, which costs the round two more hops. Otherwise those voters may go uncited until round `r` is collected. Their parcels are ordered all the same.
4. At most one twin can have a quorum of votes. If one has, and a quorum certifies it, it is committed like any other anchor. If a quorum of round `r + 1` cites no vertex of the leader at all, the slot is skipped and the next backup's
   anchor stands for the round. In every other case, as when the votes are split between the twins, the slot is undecided. It holds back later heights until an anchor of `r + 3` or later commits, and is then committed or skipped by
   whether that anchor's history has a certificate.
5. For as long as the leader is convicted, nobody waits or votes for it, so its slots in the rounds that are already scheduled are skipped directly, and its backups' anchors are committed. The first skip that is ordered replaces it
   in all later rounds, and gives it a strike. Strikes never expire.

No receipt can be wrong at any point. The cost is a delay of some three rounds, and that leader cannot cause it again until it has been made a leader again. It stays a member, and the proof is at `/v1/evidence`.

## Coming back

This is crash recovery. A validator that restarts must not sign a twin of a vertex that it signed before, even if its disk was lost or restored from an old copy.

At every start a validator signs nothing until a quorum, itself included, has answered a fresh challenge with their own latest vertex and the latest that they hold of the challenger's.
It then gives the rest 2 s, since the quickest quorum may be as old as it is. A peer that links later is challenged too, and the challenge is repeated until it is answered.
If one claims more heights, the validator [takes them first, for a limited time](../bugs/disks/images-contradict-a-peer-without-vertices.md).

It has **forgotten** if its folder is empty or a copy, if damage may hide its last vertex, or if anyone shows it a vertex of its own above its disk's last. It then syncs a mark that says so, and waits
for `n − f − 1` others that have not forgotten and [are themselves cleared to sign](../bugs/disks/a-starting-peer-vouches-for-its-image.md), and at least `2f + 1`, counting each only once that validator's latest vertex is accepted or collected. It signs nothing below two rounds above the highest of those.
A peer's vertex counts as its answer if it cites `f + 1` vertices that were sent after their authors had answered, since it was then signed after this start.
To have signed in round `r` it must have seen a quorum in `r − 1`, and one honest member of that quorum is among those who answered. So the highest is at least `r − 1`, and
two above it is past `r`. That holds beside `f` liars. Until it signs again it costs a vote.

**Reads** are answered at certified heights only. After a start there are none until a height orders a vertex that was signed since that start. That height is later than any that was served
before, whatever happened to the disk. [Nobody cites a convict](../bugs/disks/R9-convicted-serves-no-reads.md), and [liars can keep anyone from being cited](../bugs/ordering/shunned-serves-no-reads.md).
So for a convict, or once its first new vertex has been collected, a height will also do whose anchor cites `f + 1` vertices that were sent after their authors had answered, and [since those authors started](../bugs/disks/an-old-peer-opens-reads.md).

### Catching up

Catching up, or state transfer, has three states. Everything that it fetches is checked against a certified header before it is used.

| State | When | What it fetches |
| --- | --- | --- |
| `Following` | It is level with its peers. | Only heights that [its disk has lost](../../docs/design/storage-and-links.md) |
| `Heights` | It is 16 heights behind, or stalled, or lacks what its next height needs. | The next 32 MiB of certified heights |
| `Checkpoint` | A checkpoint is quicker than replaying, or an honest peer cannot serve the heights and some peer has pruned them. | The [ripe](#logs) checkpoint that the highest certified header names, and heights from peers that lack it |

An archive takes a checkpoint only to pass the base of a [hand-over](../../docs/operators/recovering.md), and then fetches the heights below it.

**Chunks verify alone.** A header [commits](../../docs/reference/formats.md) to each 128 KiB of its height, and its state root to each piece of a checkpoint, which has 65,536 accounts.

**No request is given up, and no peer is ranked.** Each peer has one request open, for an equal share of the 32 MiB, up to 4 MiB. An idle peer gets the missing chunks that the fewest others are being asked for.
A chunk that execution waits for may be asked of twice as many peers every 100 ms, up to `f + 1`, so it soon reaches an honest one. A peer that lacks it does not count among those.
A peer that has not answered is sent an empty request each second. If that is answered first, the other was lost.

Two rare cases do wait for a time, at first 4 s:
- All may have skipped the named checkpoint, since they were stopped or still writing the last. If `f + 1` lack it and nothing of it comes, the one before is tried. Each lap of that search is more patient, and a newer checkpoint ends it.
- A piece, a manifest or a height of protocol 9 that is over 2 MiB verifies only whole. Peers take turns to send one, and each turn that a peer fails doubles its next.

The uncollected rounds are then fetched in order, and that is no race with the chain, [unless liars hide large vertices from it](../reviews/attacking-lockstep.md#what-was-not-settled). Once its heights are within 64 of the others', a validator keeps every vertex and parcel that is broadcast, so the rounds
that it lacks are a fixed gap. Fetching fills it, by turns from the nearest peer and from one that is drawn by lot. If no peer serves a vertex at all, the collection round passes it within 32 rounds.
Only vertices that liars hide from it must still be fetched as fast as they are made. [Only a few peers at a time](../bugs/ordering/hidden-vertices-outrun-a-return.md) send it those.
While it is more than 16 rounds behind, a validator signs and echoes nothing, and takes each height from its peers.

## Witnesses

An image of a whole disk looks intact, and the challenge shows it to be old only if a peer that knows better answers. A **witness** is a certified header that is shown to a validator.
Peers and clients show their highest on connecting, also while it is starting.

- **Below a witness a validator signs no header,** but for one that a witness bears out. It still signs vertices, since after a loss of power the way back to that height may take new rounds. After a start its reads wait for that height too.
- It stores the witness and passes it to its peers: at once if it has just started, and otherwise if it has not reached it within `stall_ms`. It then also fetches heights up to it.
- **If it holds, fetches or computes another header of that height, it halts as [forked](../../docs/operators/running.md),** and shows both to its peers. A height that it has pruned or skipped is not compared.
- A header of an ended epoch is no witness. A peer also shows its last four [hand-overs](../../docs/operators/recovering.md), and a client shows all of its own if its witness is refused. A validator whose epoch one of them ends saves it, and stops.

So a receipt that every restarted validator sees first is never contradicted. Shown later, it halts the fork. No start waits for venues, since their silence would then stop the chain.

## Logs

A validator orders, and so signs, at most 64 heights or 64 MiB past the last height that is **synced** to its log. After a loss of power, an honest signer of any header can therefore order its way back to it, with no new certificate.

A checkpoint is **ripe** once a header 64 heights above it is certified. That header has an honest signer, whose log was synced up to the checkpoint. Only a ripe checkpoint is named by a header, pruned to, or taken from peers.
So the first honest validator to pass any height has logged it.

## Defences

Safety needs none of these. They change whom a validator cites, waits for and serves, and they bound what liars can cost in time and memory.

An **accusation** is a validator's statement, in its vertices, that it has itself seen a peer misbehave. A peer is accused while it has had no new vertex accepted for four rounds, and for 10 s if it sends
something malformed or if its vertex comes 75 ms after one that cites it. An author that 62 validators accuse (`f + 1 + f/4`) is a **suspect**. Nothing of a suspect is cited unless it is public,
or nobody else could still supply a quorum, a vote, or a parcel's last acknowledgement. A lost packet can cause an accusation, so all of this expires.
A validator that accuses over `f + f/4` peers at once of being late or malformed blames the network: those accusations end within 2 s, and so do any that it makes until 10 s after it last added to so many.
Idle peers do not count. Liars and a few slow honest validators [can keep this up](../bugs/ordering/accusations-outlast-a-storm.md#what-is-left).

| Defence | Its module | What it bounds, at 150 | A test that fails without it |
| --- | --- | --- | --- |
| Light vertices | `bounded/light` | History that one honest validator alone must serve: 612 kB | `neither_a_hoard_nor_a_convict_is_cited` |
| The slow path | `bounded/slow_path` | What that limit costs a round: two hops. One word of each kind is kept for each peer and slot. | `the_slow_path_makes_citable` |
| Convictions | `peers/convictions` | Twins are cited innocently once in two to four minutes | `stop_everyone_citing_their_author` |
| The single excuse for twins | `bounded/light` | Twins that liars can have made public: 15 MB | `a_vertex_that_cites_a_convict_is_echoed_only` |
| The stock of twins | `sync/twins` | For each peer, 1.8 MB held that no honest validator endorses | `hold_only_its_stock_of_twins` |
| A budget for checking twins | `sync/intake` | For each peer, 112 kB/s checked. Only two twins of a slot are taken from their author. | `twins_from_others_are_held_to_the_allowance` |
| Serving only vouched-for history | `sync/serve` | Liars cannot use up an honest peer's stock | `no_twins_that_only_a_liar_has_shown` |
| The horizon | `sync/intake` | Nothing is kept of rounds more than 16 ahead of both the graph and `f + 1` peers | `more_than_sixteen_rounds_ahead` |
| Lockstep, and slower rounds while nothing is certified | `proposer/lockstep` | The graph holds at most 294 rounds, and up to 646 once a stall has lasted for weeks | `rounds_slow_down_while_nothing_is_certified` |
| A share of the parking | `sync/parking` | For each peer, 2 MiB or about 120 vertices | `only_its_own_share_of_the_parking` |
| Few relayed vertices in a step | `sync/intake` | A round waits behind at most 256 of them | `a_flood_of_relays_is_checked_a_little` |
| Few parcels in a step | `parcels` | A round waits behind at most 512 KiB of them, and what is read of debtors' | `a_step_checks_only_so_much` |
| Budgets for serving | `peers` | For each peer, 224 kB/s of vertices, as much of parcels, and 1.8 MB/s of committed history | `served_at_the_allowance` |
| Asking few peers for a vertex, and then more | `sync/fetch` | Three copies, and liars that never answer cost a few doublings of 100 ms | `asked_of_three_who_cite_it` |
| The same for a parcel | `parcels/fetch` | One copy, and a few doublings of 200 ms | `fetched_from_one_peer_and_patiently` |
| Suspects | `proposer/suspects` | An author that hides its vertices from many stops costing a fetch in each round, unless a parcel needs its acknowledgement | `a_withholder_serves_learns_not_to_cite_it` |
| Ignoring a peer that sends something malformed or falsely signed | `peers/standing` | One wasted check in 5 s | `a_false_signature_is_ignored` |
| Sending everyone a parent that two peers lack | `sync/push` | Before its author is a suspect, a hidden vertex costs far peers no round trip | `a_parent_that_two_peers_lack` |
| Sending a peer the authors that it accuses | `sync/push` | An author that hides its vertices from a few costs them one hop, and not three | `hidden_from_a_few_for_good` |
| An author's later vertices in an answer | `sync/serve` | A far validator from which some authors hide stays a few rounds behind, and no more | `a_far_validator_keeps_up` |
| A leader set with strikes | `leaders` | A lying leader spoils the rounds that are already scheduled, and then goes to the end of the line | `lost_a_seat_comes_after` |
| The review at round 64 | `leaders` | A badly placed member of the first leader set leads for 64 rounds | `loses_its_seat_at_round_64` |
| Complaints | `proposer/complaints` | A leader that fails is waited for once, and slow ones for about 20 rounds | `a_leader_that_has_failed_is_not_waited_for` |
| Not waiting for the silent | `proposer/pacemaker` | Leaders that go dark together cost one wait | `go_dark_together_are_waited_for_once` |
| Timeout backoff | `proposer/backoff` | The waits grow on a slow network, and `f` failing leaders cannot make them | `waits_grow_only_when_more_than_f` |
| Waiting for votes | `proposer/parents` | Liars that hurry and abstain cannot make an honest leader fail | `votes_that_may_yet_make_a_quorum` |
| Sending a vertex three times when votes are few | `proposer` | A lost packet costs a round 4 ms, and not a round trip | `vertices_are_sent_as_critical` |
| Little room for scarce parcels | `availability/readiness` | An honest holder serves at most 2 MiB for a height | `heights_are_quick_with_the_heaviest_parcels` |
| Round robin under a height's cap | `availability/round_robin` | A height weighs 16 MiB, and liars get a third of it | `a_carrier_of_full_heights_gets_no_more` |
| A limit on a carrier's unordered parcels | `parcels/inbox` | For each carrier, 2 MiB held and 1 MiB waiting | `twice_its_window_unordered` |
| A budget for waste | `parcels/waste` | For each carrier, 56 kB/s of batches that are repeated, or have been dead for 2 s | `replays_are_held_to_the_floor` |
| Reading the clean parcels of a carrier that is over that budget | `parcels/waste` | Debt delays only parcels with waste | `a_carrier_in_debt_has_a_light_parcel_read` |
| Standbys | `mempool/queue` | A carrier that sits on a batch costs one hold | `only_the_standbys_see_delay_a_batch` |
| A carrier's window | `mempool/window` | A carrier has 1 MiB unordered, and half as much after each lapse | `a_carrier_sends_a_window_at_a_time` |
| Dating parcels ahead after a lapse | `mempool/window` | A carrier that is up to eight rounds too slow still has its parcels ordered | `lapse_on_the_way_dates_them_ahead` |
| A carrier's share of its uplink | `mempool/uplink` | Parcels take 70% of it, so excess load waits in the queue and not in the links | `what_its_uplink_could_not_take` |
| Fair queueing of venues | `mempool/queue` | The queue holds 32 MiB, and a venue no more of it than it leaves | `one_venue_cannot_crowd_out_another` |
| [The rate limiter](#the-rate-limiter) | `mempool/rate_limiter` | What one venue has under way | `a_venue_that_floods_every_carrier` |
| Back-pressure from execution | `finality` | 16 MiB and 64 heights wait to be executed or certified | `execution_is_handed_only_so_many_bytes` |
| Resting a source of history that was false | `fetcher` | A false source costs one reply in 10 s | `their_source_is_left_alone` |
| Longer waits while a height is overdue | `proposer/pacemaker` | Most stalls end before lockstep begins | `the_wait_grows` |
| Asking twice as many peers for a late chunk | `fetcher` | Liars that claim a chunk and never serve it cost six doublings of 100 ms | `the_next_height_reaches_an_honest_peer` |
| Asking only three at a time while rounds behind | `sync/fetch` | Three answers of up to 2 MB wait to be checked, and not 149 | `asks_only_a_few_peers_at_a_time` |
| Asking for the spans of a gap only once in a return | `sync/spans` | Five more answers of up to 2 MB wait, and near liars that sit on them cost one stall each | `spans_that_are_never_answered` |
| Asking for whole rounds by lot | `sync/fetch` | Near liars that serve slowly cost every other request | `by_turns_of_the_nearest` |
| Subscribing to one peer at a time, and stopping those whose relays are needless | `sync/fetch`, `sync/push` | A hidden vertex is relayed to its victim by a few peers, and not by all that it ever asked | `between_a_subscription_and_a_stop` |
| Reading a debtor's parcel in the end, if a batch in it is still not ordered | `parcels/debtors` | Debt costs an honest carrier's batch 12 rounds, and gains a liar 64 KiB a round | `indebting::` |
| A total for ordered parcels | `finality/logged`, `parcels` | Ordering waits while 64 MiB are not yet certified and synced, and certified ones stay only within 32 MiB | `flooding::` |

The last column is part of a test's name, for `cargo test -p tidewater-validator -p tidewater-consensus -p tidewater-sim`.
[A script](../measurements/scripts/switch_off_defences.py) adds a switch for each row but the last seven, in this order, and each test has been seen to fail without its defence.
Some of these tests show only that the mechanism works. [The journal](../decisions/079-pruning-the-defences.md) says which mechanisms no scenario has been found to need.

What liars can still do is in [the known issues](../../docs/known-issues.md). They can also have honest validators accused, if their own
links are more than 75 ms quicker than the honest ones. That costs time, since a suspect's vote then needs the slow path, but never a right answer.

## Overload

None of this affects what a height orders or computes, so each operator may set it differently.

- **The excess stays in the queue.** A carrier limits the weight that it has sent and not yet seen ordered to a congestion **window**, and
  sends no faster than its uplink. A venue may fill no more of the queue than is still free, by weight, and is then told to retry.
- **Venues take turns**. The one that has lately had the least carried, by anyone, goes first,
  and none takes the last quarter of the window.
- **One rate limiter** bounds what each venue has under way at all carriers together. See below.
- **Standbys hold back.** A hold starts again whenever the standby could not have carried anyway.
  A validator whose own queue for a venue is a second behind takes no standbys from it.
- **Standbys wait longer while the committee lags,** up to eightfold. Otherwise [copies feed an overload](../decisions/320-standbys-wait-for-a-busy-committee.md).
- **None of these waits lasts for ever.** A venue's oldest batch is [forced](../bugs/mempool/a-standbys-wait-never-ends.md#the-fix) after 64 rounds, or more if it is heavy: it goes first, whatever its holds and the rate limiter say.
- **A venue backs off as a whole** when every validator to which it has handed batches says to retry.

### The rate limiter

It is a congestion window, with no timer. Weight is **under way** from when a parcel is seen until its height
is certified here, which is about five rounds. It then counts as **lately certified**, and fades by one part in 24 at
each height, or by more at a slow one, so that it is never much more than the last 2.6 s. Every carrier sees every parcel, and carries for a venue while

```text
its weight under way + the others' (each up to as much as its own) + its own lately certified
    <  8 MiB + the others' lately certified (each up to 4 MiB)
```

The right side is its **limit**. Its own lately certified weight counts only up to four times the others', so a venue that is alone
can always have the whole 8 MiB under way. A parcel counts as at least 32 KiB. A carrier cannot see what the others are sending at
the same moment, so it takes only a part of the room: `4/n` for a cycle that fits in that, and otherwise `1/n`, or its
share of what the venue lately had certified if that is more.

Liars could fill the left side with parcels that they never let be ordered. So for 1,024 rounds after a parcel of a venue's has lapsed, or has not become common in ten rounds,
others' parcels count against that venue only from when they are common or ordered.

| At 150 validators, with rounds of 110 ms | 40,000 tx/s | 400,000 | 1,000,000 |
| --- | --- | --- | --- |
| The limit, in MiB of weight | 13 | 45 | 85 |
| The largest honest cycle | 1.7 | 17 | 43 |
| What one steady flood gets in a second | 4 | 12 | 20 |
| What it adds to a height's execution, at 15 ns for a unit of weight | 7 ms | 21 ms | 35 ms |

- A flood begins with one limit's worth, which is 200 ms of execution at 40,000 transactions a second. A venue that rests, and then
  hands every carrier just what fits, gets four limits through: 52 MiB, or 800 ms. It then has nothing carried for 3.5 s,
  and has nearly its whole room again after 10 s. No rule can tell that burst from a first honest cycle at a million
  transactions a second.
- Each further venue that floods adds 4 MiB to every limit.
- A venue that is alone gets 8 MiB in five rounds: about 300,000 transactions a second, or more if operators raise `venue_window_mb`.
- When the chain is full, what is lately certified stops growing, and so does what is under way: about 8 MiB and
  2.6 s of the chain's work. A small venue waits behind that, and not in the queue.
- A liar that carries for a venue need not keep to any of this. It is held only to its own window.
