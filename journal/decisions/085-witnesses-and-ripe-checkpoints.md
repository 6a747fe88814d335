# Witnesses, and checkpoints that must ripen

**State:** in force
**Area:** disks
**Decision:** A validator signs no header below a certified one that it is shown, halts if that contradicts its own, and orders at most 64 heights past its synced log. A checkpoint is taken or pruned to only once a header 64 heights above it is certified.
**Cost:** New links. 64 more heights on disk, up to 1 GiB. A receipt of a history that operators gave up halts the chain until they set `given_up_before_ms`.

## The problem
Two known issues were both about what a certificate fails to show.

- [Old images of whole disks](../bugs/disks/A3-old-backup-forks.md) forked the chain when no current peer answered in time. The venue that held the receipt was often connected to them throughout, and had no way to say so.
- A certificate showed that an honest validator had *computed* a height, and [not that any had logged it](../bugs/catching-up/no-honest-validator-logs-a-height.md).

[The design](../designs/time.md#witnesses) had rules for both, and a prototype. This page is what changed when they were built.

## Where the design was changed

| The design | What was built, and why |
| --- | --- |
| Keep the highest witness, and take one for each connection, or liars delay signatures | Liars can connect again at will, so that is no limit. We keep up to 64 witnesses, and sign a header that one of them bears out, which is final already. A liar that always shows a higher one then delays a slow validator's signatures only by its own lag. The limit for each peer is left only to bound the checks. |
| Store it and pass it on | On a running chain nearly every connection brings a witness that is a height or two ahead. Each would cost two syncs and 149 messages of 3.5 kB, from every validator that is as far behind. So a witness is stored and passed on only at a start, or after 600 ms below one, and then at most once a second. |
| Halt | `diverged` ends the process. A forked validator stays up and shows both headers to its peers, since otherwise one venue's receipt would stop one validator, and the other `n − 1` would go on with the fork. The two headers are on its disk, so a restart ends nothing. |
| The witness is the header | It is the last of the certificate's descendants, which is what was signed. Otherwise heights between the two could be contradicted. |
| Nothing about the override | See below. |
| A header names a checkpoint once it is 64 heights old | That needs a new header. The answer to a request for a checkpoint carries a later certified header instead, and the taker keeps that as a witness. So it can offer the checkpoint in its turn, before its own log is 64 heights longer. |

A peer's old header is compared with the log on the thread that serves history, since that may read a whole height. A client's is compared by the API, at that client's cost.

## Callers
A client posts its header beside the first request on each connection, and takes no answer until both are in. Sending it first would add a round trip to every `submit`.
It shows the header of its journal even if it has since verified a higher one, which may be of the fork. Its first check of each validator's health shows nothing, since at 150 validators that would be 500 kB for each command. A validator that is unhealthy, or whose connection has been made again, is shown it at once.

The books held only a digest, which proves nothing. They gain a table with one row, and their version stays.

## Counting from the synced log
A validator did not know which heights were synced. Three ways were weighed:

| Way | Why not, or why |
| --- | --- |
| A sync of its own every 16 heights | 6% more syncs, each of which can delay a vertex |
| Count syncs as they are asked for and come back | We began with this. The lab's liars drop syncs of the validator that they wrap, and it would have lagged for ever. Any driver that did so by mistake would too. |
| Each sync carries the last height before it | Built. Heights ride on the syncs of vertices, and one is added only when ordering is waiting for it. |

The limits of 64 heights and 64 MiB were in two modules, and are now one rule in `finality/logged.rs`, which no ordering core can pass by. The limit on rounds needed no change: a vertex is synced with the heights that allowed its round.

## When to make a checkpoint
Finishing a checkpoint only once it is ripe would have left the store as it was. But a checkpoint that falls due meanwhile must then be skipped, and which ones are skipped depends on when a validator started. Peers would offer different ones, which is the case that [liars can stretch](../bugs/catching-up/H17-stretched-catching-up.md). So checkpoints are written as before, and the store offers the newest ripe one. It keeps a third only where they come less than 64 heights apart. For pruning, only synced heights count towards ripeness.

## Beside the override for lost disks
The override can give up certified heights. Their receipts still verify, so each is a witness that halts the chain, for ever. With epochs the rule will be that only the newest epoch's certificates count. Until then nothing in a header says that an override happened.

| Option | Why not, or why |
| --- | --- |
| A validator that runs the override remembers it | The others do not run it, and would halt. |
| Ignore witnesses up to a height | Nobody knows the highest height that was given up, and the new history may be far below it. |
| Ignore witnesses from before a time | Built, as `given_up_before_ms`. Everyone knows when the disks were lost. |

The override also gained something: a venue's receipt now counts as a peer's certificate does, so it is waited for. Before, the override contradicted any receipt that no validator in reach knew of.

## What it costs
In the simulator, so in simulated time, with 16 validators on seeds 0 to 2. The commands are `tidewater-lab measure NAME --validators 16 --seeds 0..3`, with `a7e4c72` and with this change.

| Cycle p99 in ms | Before | After |
| --- | --- | --- |
| `standard` | 787, 771, 832 | the same |
| `standard --execution-slowdown 60`, where execution is far behind ordering | 7,478, 7,719, 7,999 | the same |
| `wipe` | 1,175, 1,201, 1,255 | 1,167, 1,201, 1,273 |
| The slowest return in `wipe` | 3,800, 3,900, 3,900 | 3,800, 3,700, 3,900 |
| `pause` | 1,175, 1,192, 1,231 | 1,199, 1,192, 1,231 |

So counting from the synced log costs nothing by itself: the first two rows have no restart, and are equal to the millisecond. The other rows add the witnesses of peers that connect.
None of these runs takes a checkpoint from peers. By arithmetic, one that returns within 64 heights of a checkpoint gets the one before, and so replays up to 4,096 more heights or 8 million more transactions. That is 1.6% of returns with a checkpoint every 4,096 heights. We first wrote that it cost only 64 heights, and [a review](../reviews/tests-that-changed-with-witnesses.md) corrected that. Nothing was measured at 150 validators.

400 fresh seeds (`sim --seeds 840000..840400 --validators 4..=10`) broke no promise, with 1,590 power cuts, and 1,483 starts at which the venues' header was ahead of the disk.

Those seeds now take 14 checkpoints from peers, where they took 26, since an outage must be 4 s longer for that. The draw was left alone, because tests pin its seeds.

What each part gains is shown by its planted fault:

| Without | What happens |
| --- | --- |
| `signs-below-a-witness` | Old images certify another history. |
| `witness-not-stored`, `witness-kept-back` | They do so after a power cut, or unless each is shown the receipt itself. |
| `fork-unnoticed` | They go on past the receipt's height. |
| `witnessed-header-unsigned` | A liar holds receipts back by 10 heights, against 4, where two validators lag by 3. |
| `weight-from-unsynced` | A flooded chain that loses power stays below the venue's header. |
| `heights-from-unsynced` | A validator whose disk has stopped goes on signing. |
| `unripe-checkpoint-taken`, `pruned-to-unripe` | A height is passed that no honest log has, or a peer is left with nothing that it may take. |

## Wrong guesses
- Two of those faults were missed at first. Passing a witness on gives a starved validator its certificate within a second anyway, which hid the first until the test's lag was cut from 1 s to 300 ms. And honest validators that offer only ripe checkpoints healed the old script of the second, so it now looks before they can.
- We thought that signing no header kept old images from answering reads. On the next ordering core one served height 12 after it had served 120, in the simulator. Reads now wait for the witness too.
- We judged it too rare to matter that `a7e4c72` could have pruned to a checkpoint which is not ripe. An independent check upgraded such a chain while it needed a laggard, and it halted for good. Such a folder now offers that checkpoint, and it is taken if `f + 1` offer it, since one of those is honest and has logged it.
- A halted validator kept its old timers, and would have spun on a core. The simulator's check that no validator spins found that.
- The store counted a checkpoint as proof that an older one is ripe, but did not show peers its certificate. After a power cut it had pruned, and offered nothing.
- We expected the scripts for late drafts to be untouched. Two changed their outcome, for the better: a restart in the script linked two validators that were meant to be cut off, and a witness now made them catch up in time to report the lost time. The scripts now cut those links again.
- The simulator's scenarios fetched checkpoints after 5 s. At 60 ms a height, none is ripe by then, and two scenarios had to begin 4 s later.
