# A hidden parent is spread more often, and copies begin with the first abstentions

**State:** in force
**Area:** ordering
**Decision:** A peer's fetches can have one vertex sent to everyone in each `f / 4` rounds, where it was four at once in 64. Vertices go in copies as soon as the graph shows that few can vote, and not only after a commit has.
**Cost:** By count, liars can have each validator broadcast up to two more vertices in a round. That is 1.2 times as many as before at 150, and four times as many below 50. No liar of the lab does so. Liars that abstain start the copies a few rounds sooner.

Both are about one honest vote that comes late, when all are needed. [The measurements](../measurements/beside-liars-that-abstain.md) have the commands.

## The fetch in every third round
A mule's vote rests on a vertex that only the mule has. Its neighbours ask for that after 20 ms, and it then sends it to everyone, so the strike should cost 20 ms.
But each asker counted once in 64 rounds, and a region has about twelve honest ones. After six strikes the far validators fetched across the world, which is up to 300 ms.

The old rule let a request name four vertices, for the same price as one. Now each is paid for, and the price grows with the committee, as the number of liars does.

| Simulated p99 at 64 validators, ms | Before | After |
| --- | ---: | ---: |
| `spoil`, with no other change | 1,718; 1,641; 1,445 | 1,265; 1,641; 1,453 |
| Liars that keep striking, beside the reserve | 1,746; 1,659; 1,547 | 1,382; 1,196; 1,273 |
| The same, with slow syncs | 2,936; 2,254; 2,466 | 1,896; 2,081; 1,660 |

A liar that strikes in every round still outruns one region. `bait` does, and takes what it did.
We also thought of refunding an asker once the vertex proves to have been hidden. Liars can name a far vertex that most pass over, and so earn that too.

## The onset
At 150 validators and 0.1% loss, about ten vertices between honest validators are lost in each round. That does no harm until every vote is needed.
Copies began once an anchor had committed with few votes. In a trace the losses kept that very commit from coming for seven rounds, since each loser asked the liars first, and they did not answer.

| Simulated p99, liars that keep striking, ms | Before | After |
| --- | ---: | ---: |
| 150 validators, two seeds | 1,799; 2,583 | 1,254; 1,421 |
| 64, three seeds | 1,382; 1,196; 1,273 | 1,315; 1,256; 1,291 |

At 64 there are a fifth as many losses, and no gain. We nearly dropped it for that reason. [While the committee lags](520-fewer-packets.md) there are still no copies.

## The tests
`a_parent_that_two_peers_lack_is_sent_to_everyone_but_not_for_the_same_two_again_soon` now expects the shorter pause. It has seven validators and one vertex, so no test holds the price of several, or its growth with the committee. `a_vertex_is_sent_in_copies_as_soon_as_many_abstain_unless_the_committee_lags` is new.
