# Which checkpoint to fetch

**State:** superseded by [103](103-one-fetcher.md)
**Area:** catching-up
**Decision:** A validator fetches the highest checkpoint that `f + 1` peers offer, and otherwise tries each peer's in turn.
**Cost:** Without such a checkpoint, each liar gets a turn.

## The problem
The [internal review](../README.md#reviews) of 4b490fc halted a chain of four with one true statement. A validator came back
to find its heights pruned. The liar offered a checkpoint of its own latest height, with a true
certificate and a true manifest, and left. A download could be replaced only by a *later* one, the
honest peers' checkpoints were earlier, and the chain needed the returning validator to make a later
one. In our copy of that test 3 of 9 cases halted, as did a validator among liars that stayed and
kept offering.

## The options
None is a matter of speed, so we judged each by the worst that `f` liars can do to it. Only the last
was built.

| Rule | What liars do |
| --- | --- |
| Let any other offer replace a download that has been stuck for 3 s | They make it stuck. Requests go round the peers, and 49 neighbours that each sit on one for a second starve the last piece. Then one of them makes an offer, and the honest download is lost. |
| Refuse offers that are not at a checkpoint height | They keep an old one, or a new one that nobody else has finished. |
| Take a checkpoint only if `f + 1` peers offer it | Nothing, but honest validators skip a checkpoint while they write another, and lose them to damage. One honest holder must be enough. |
| **Prefer what `f + 1` peers offer, and otherwise try each peer's in turn** | Below. |

## The choice
Every peer is asked for the height of its newest checkpoint, which costs it no read. The highest
that `f + 1` name is fetched, so in the usual case a liar's offer is never even looked at.

No clock ends a download, since time is what liars can spend. It ends when every peer has said that
it lacks it, or has been late or false since the last good piece. It is *replaced* only when no more
than `f` peers may still hold it, which liars cannot bring about if `f + 1` honest ones do, and only
by a checkpoint that `f + 1` name. While it is in that doubt, heights are fetched beside it.

## Wrong turns, found by attacking the draft
- Liars can vouch for any checkpoint that one honest peer holds, and then disown it. With two such
  checkpoints they could send a validator back and forth for ever. So the sponsors of a download that
  came to nothing go to the back of the queue.
- That alone was wrong too. When the chain outruns a slow download, *all* honest peers are its
  sponsors, and a liar that kept the old checkpoint could then trickle it out. So anyone's word counts
  for a later checkpoint: that direction cannot loop.

## And one that the simulator found
The first version passed every scripted attack, and left a validator behind for good in 4 of 1,061
seeds, none of which needed a liar. In the one that we traced, checkpoints came every three heights,
and the one that the survey had named was always gone by the time that its manifest was asked for.
Now a sponsor answers with its newest, and that is taken once `f + 1` sponsors have moved on.

## What is left
If no `f + 1` peers name the same checkpoint, each liar gets one turn before the honest holder is
sure of its own. [A later fix](../bugs/catching-up/H17-stretched-catching-up.md) lets a clock end such a turn, but each is twice as long as the last.
