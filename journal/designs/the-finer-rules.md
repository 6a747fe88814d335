# The finer rules

[The protocol's page](../../docs/design/protocol.md) and [the page on time](../../docs/design/time.md) leave out tuning and corner cases.
This page keeps them as they stood at `0df050ca`, with the same numbers for the rules. *Twins* are an equivocator's two vertices.

## Beside other protocols

| | Bullshark (partially synchronous) | Mysticeti | Tidewater |
| --- | --- | --- | --- |
| A vertex is cited after | A quorum has signed it | One broadcast | One broadcast, with reliable broadcast as a fallback |
| Equivocation | Is prevented | Is tolerated | Is tolerated, and its cost is bounded |
| An anchor commits on | `f + 1` votes | A quorum of certificates | Mysticeti's rule |
| Leaders | Rotate, every second round | Rotate, and several commit in a round | Two alternate until they fail, and one commits in a round |
| Transactions travel | In batches that a vertex names | In vertices | In parcels, for which no vertex waits |
| A commit orders | The anchor's history | The anchor's history | The parcels that this history widely acknowledges |

Tidewater keeps its leaders because, under rotation, a third of them could be liars, and each could delay commits by three rounds.

Bullshark is from CCS 2022. Parents are encoded, for each round, as a bitmap of authors and one digest over their vertices, so a vertex usually fits one packet.

## Rules that the manual shortens

- Rule 2. **On a batch for which you are a standby,** wait. Carry it yourself if no parcel of it appears, or too few acknowledge that parcel. A venue names a few standbys, to get past a dead or lying carrier. Wait up to eight times as long while the committee *lags*: two fifths of the peers' vertices take longer than usual to arrive after their timestamps, or parcels queue to be checked. Carriers are then late for want of CPU, and copies would make them later. Go on waiting while the first parcel that you saw would be common among those who have signed since its first acknowledgement, since heights take some rounds to show who is absent. A standby of a large cycle is a *watcher*: it has only the batch's name, and asks the venue for the bytes when it would have carried them.
- Rule 5. **On holding a quorum of round `r − 1`,** wait for that round's anchor, and for a quorum of votes on the anchor of `r − 2`. Then sign your vertex for `r`, at least 50 ms after your last. Stop waiting if those cannot come, if `f + 1` others have signed for `r`, or on a timeout of 340 ms, which backs off on a slow network. While a slot is undecided the timeout grows by as much each round, up to 3 s.
- Rule 12. **On a parcel that is still unordered 32 rounds behind the last anchor,** drop it. Its carrier packs the batches again, and names a later round, searching further ahead after each lapse. It sends no more copies of the old parcel, and peers keep the new one until its round. Vertices that old are garbage collected, once the height is certified.
- Rule 13. **On a leader whose anchor you waited for and that did not commit directly,** complain in your vertices, and stop waiting for it. If rounds average over 210 ms, complain of both primaries. **On a slot that the graph shows spoilt,** refuse its leader for 48 rounds, so that its next slots are skipped directly. A slot is spoilt if over `f` pass it over, or if five rounds bring no direct commit. Refuse the latest `f` at most, and nobody after 15 rounds of lockstep.
- Rule 14. **On a height that shows a primary skipped, or a majority's complaints,** replace it, and give it a strike. Anyone whom a majority refuse loses its place too, and has at least one strike. Vacancies go to the present validators with the fewest strikes, preferring the well connected, which leading does not make them. The first primaries, chosen before any of that was known, retire at round 64. The next eight rounds keep the leaders that they already had.
- Rule 15. **On a round more than eight past the last height,** take its leaders from a rotation over all validators, so that a failed leader set cannot stop the chain. The rotation's order is drawn from an anchor's digest every 1,024 rounds. More than 12 past, draw **lots** first: each vertex shows its author's verifiable random number for the round (RFC 9381), and the lowest rank first.
- Rule 16. **On a round more than 12 past the last certified height,** enter **lockstep**. Replace rule 5's waits with a fixed pause after the quorum, cut short only when `f + 1` others have signed. The pause grows each round, to 2.7 s, and later doubles. Unless only execution lags, reliably broadcast every vertex, as in rule 18.
- Rule 17. **On choosing parents,** keep the non-public part of your history within 12.5 kB and eight vertices for each other author, even if that leaves you without a quorum. So that two of your own vertices fit, put no more acknowledgements in one than half of that holds: 93 at 150 validators.
- Rule 18. **On needing a vertex that rule 17 forbids,** start Bracha's reliable broadcast of its digest. Others that are held up echo it, if an honest validator could have signed it. A quorum of echoes, or `f + 1` READY messages, makes a validator send READY. A quorum of those makes the vertex public.
- Rule 19. A conviction is [fresh](../decisions/500-a-fresh-conviction.md) for two rounds, and vertices list it only after that. So the excuse for twins lasts four rounds, and [the bound](default-core.md#bounded-history) of 15 MB on them is 30 MB.
- Rule 25. **On being shown a certified header** by a peer or a venue, sign no header that could contradict it. At a start, sign no vertex until your graph leads to it. At a start or in a stall, if it is of the next height, commit its anchor on one certificate. If you already hold a different one, halt as forked.

At `n = 3f + 1` the honest validators that are near may be only `f + 1`. If a present carrier's parcel is 20 rounds old and lacks only an
absent holder, and an absent validator is still signing, up to five rounds wait for it. They take up to 21 s, and twice as long each time that the
same batch is waited for again. The wait ends as soon as the parcel has its holders, or any absent validator has caught up.

## Batches that wait

**Early batches.** A height first sorts its own chains, and lists last those batches that are still early. One that a suspension or a hold keeps out does not wait, and none waits over 128 heights.
One with a deadline is let go unless a batch that this height orders, with a deadline no later, has led to it: only [that one](../../docs/design/time.md#deadlines-in-a-stall) was shown to be in time.
When the room is full, the venue that has most in it loses the batch with the highest `after`. Each venue's early nets weigh at most 20 MiB, since they may join.

**Slices.** Each venue has its oldest net in a **line**, first come, first served. One whose slice expires goes to the back. After each height the net at the head keeps
all its slices, and each behind it keeps one. The rest of the room goes to the nets that should finish soonest, up to 64 more slices for each venue.
A net's time to finish is the number of missing slices, times the longer of the mean
gap between the net's slices and the time since its last, in heights since the last checkpoint. Last come the nets that have been idle
for over 16 heights plus four times their longest gap, or for over 128. A net with no new slice in 512 heights is let go.

**Checkpoints and epochs.** After a checkpoint only the batches in that height's own list wait. So what waits follows from heights that every validator has, and is
never stored. A checkpoint's list ends with the early batches, which then wait until the next multiple of 128 heights, and the slices, the line's nets first.
Up to 16 MiB, it has a net's last slice twice if that net has gained one since the last **sweep**, which is every 512th height. A sweep lets go of the nets that have gained none.
An online change of epoch keeps whatever is still validly signed. An offline hand-over lets everything go.

## Overload

27. **On more batches than the chain can take,** queue them fairly by venue, and then answer `retry_later`. A carrier keeps at most 1 MiB unordered. A venue may have about 8 MiB in flight over all carriers, plus what other venues have recently had certified. It also has an **allowance for bursts** of 56 MiB, which refills in a minute, but only while it keeps within half of that limit. A carrier grants none to a backlog that the whole allowance would not clear. A batch counts for its weight, plus an estimate for the different meters and funders that it can reach, and for the pages of profiles that it amends.

Heights run in order, so a small cycle waits for all that is in flight. A carrier therefore measures how fast it executes, and lets all venues together have only what that gets through in five rounds and 0.3 s.
Half as much again is a reserve, which the smallest venues are the last to lose. The rest waits in the queues. So while a venue has over 4 MiB in flight, a standby gives each of its batches eight rounds.
While four or more venues burst at once, and it has held a batch back itself within five rounds, it gives up to sixteen, except to a venue that has under 24 KiB of weight there.

A batch of an ordered cycle can run only after all before it. So a carrier sends it only when the weight before it that no parcel has shown yet would fit the room that other venues leave.
Within a venue's line, the batch with the least such weight goes first.

## Two examples

**A primary crashes.** No vertex of the next round cites it, so its slot is skipped directly, and the
next leader's anchor makes that round's height. That height replaces the primary. Validators wait for it at most once.

**A primary sends twins, each to half of the validators.** The votes split, so neither twin gets a
certificate, and no quorum ignores the slot. Heights stop until the other primary's anchor of `r + 3`
commits. Its history has no certificate, so the slot is skipped, and the primary is replaced. Meanwhile
validators refuse it, and those that see both twins convict it. The cost is about three rounds, and no receipt is ever wrong.

## Time

### How a validator stamps a vertex

Each second, a validator asks its peers for their raw clocks. It stamps its vertices with its own clock,
moved just far enough that no majority is certainly ahead or certainly behind. So a validator with a
wrong clock still stamps correctly, to within a round trip and a quarter of a second.

A reading outlasts its link, and a slow answer does not displace a quick one that it agrees with.
Only a start, or a clock step of over a second, discards the readings.

After either, a validator signs nothing until a majority agrees to within a second, or for 2 s at most.
It waits likewise, once for each peer, when a link comes up while no linked majority agrees.

A machine that was paused with its clocks sees only that its peers' clocks leap. So a vertex whose author's clock has leapt by over a second is
doubted, until new readings agree. That lasts 2 s at most, or 12 s while a peer that was heard just before has not answered. A validator signs only if a majority of all validators are among its parents and not doubted.

### How a height gets its time

A time is a pair, `(setbacks, ms)`, compared in that order. Normally `ms` rises to the median stamp of the
anchor's parents, which are at least a quorum. Of two middle stamps, the earlier counts. If a majority of all
validators have stamped a later time in the last four rounds of the anchor's history, `ms` rises to that.

If most clocks were fast and have been corrected, the chain makes a **setback**: `ms` falls to the median,
and `setbacks` rises by one. For that, most parents must be stamped over 2 s behind `ms`, by authors that had
already committed the height that last moved it. A stall or a late anchor therefore causes none.

The pair never falls. A deadline is such a pair too, so expiry is final, and a setback expires every
open deadline. So does a hand-over, since epoch `e` starts with `setbacks` at `e × 2³²`.
A pledge ends by `ms` alone, so it outlives a setback. The ledger first clears those that had lapsed.

### Deadlines in a stall

The first height after a stall may have a time from before it, and must not admit a batch that was
withheld past its deadline. So batches with deadlines travel in separate parcels. Such a parcel is ordered only if
a majority of all validators acknowledged it in vertices stamped at most 2 s after the height's time. It runs first in its
height, so that a late withdrawal cannot overtake it. A decree has a deadline, and travels likewise.

Some of that majority may be far away, or have fast clocks. So once the parcel is 16 rounds old, `f + 1` timely **confirmations** will do instead.
A validator confirms a parcel only if a majority's clocks, read after each batch came, showed that its deadline had not passed.

Pledges lapse by the height's time too. So any other parcel needs acknowledgements from half of all validators, each timely or one that all the
anchor's parents have in their histories. The latter takes about three rounds, whatever the clocks say.
If the timely parents are no majority of all validators, their own parents must have it too, which takes one round more.
It needs a majority's if the anchor, a parent or any of its acknowledgements is stamped too late. Fewer will do once the parents have all of them.

## Execution

If a busy account keeps changing transactions' outcomes, each thread forecasts its balance from the earlier postings on it. In a window
that runs serially, the threads share the checks that need no balance.
