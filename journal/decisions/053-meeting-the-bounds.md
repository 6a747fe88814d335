# Meeting the simulator's bounds

**State:** in force
**Area:** ordering
**Decision:** The simulator's failing seeds were mended by small rules for fetching, dating parcels and checkpoints, and its bounds were kept.
**Cost:** Eight seeds still waited too long, and were not traced.

## The problem
Under its full demands the simulator failed about one seed in 300, nearly always because a batch waited too long. Nobody
had traced them. All figures here are our own.

A failure is a poor signal: a mend shifts every later random choice, so the seed passes whether or not the cause is gone.
Two of the nine seeds that we started from passed before we had changed anything. So we judged the mends by direct tests,
and by fresh sweeps. A sweep now also names its *near misses*, where a wait took two thirds of its bound.

| After | Sizes | Seeds | Failed |
| --- | --- | --- | --- |
| Nothing | 4 to 10 | 1,598 from 10000 | 7 |
| Sequels | 4 to 10 | 4,054 from 10000 | 4 |
| | 8 to 19 | 3,197 from 20000 | 5 |
| [Probation](052-forgiving.md#doubts), and long answers behind parcels | 4 to 12 | 8,069 from 40000 | 4 |
| [Lineups](047-lineups.md), [waits that fall](052-forgiving.md#waits), and the lead | 4 to 12 | 5,575 from 40000 | 1 |
| A floor under the window | 4 to 16 | 3,211 from 50000 | 1, the judge's |
| The inbox and small checkpoints, without that floor | 4 to 16 | 2,851 from 53000 | 1 |
| The floor again, and [stricter liars](054-what-liars-may-ask-for.md#two-liars-had-gone-soft) | 4 to 16 | 3,604 from 200000 | 1 |
| | 4 to 31 | 1,140 from 300000 | 0 |
| Debtors' parcels, and liars aimed again | 4 to 14 | 2,432 from 500000 | 0 |
| [One deadline](055-one-deadline.md), at `3f7f3b4` | 4 to 14 | 3,932 from 600000 | 0 |
| | 4 to 31 | 1,453 from 700000 | 1, [not mended there](#the-full-sweep) |

```sh
tidewater-lab sim --validators 4..=10 --seeds 10000..14054 --rigour full
```

## What the seeds showed
Seeds are given as size/number. They replay only on the commit of their row above.

| Seeds | Cause | Mend |
| --- | --- | --- |
| 4/3939, 4/3185, 5/1275, 5/3667, 11/2893, 13/2778 | A validator could not hear a liar that a near quorum kept citing. An answer held only the history that was asked about, so it gained one round for each round trip, and fell ever further behind. Nor was it sent vertices along, since its doubts were read from a graph that its vertices no longer reached. | An answer also brings the *sequels*: the later vertices of the same authors. Doubts are read from the peer's proposal. In the test, the lag is 4 rounds where it was 34. |
| 16/3119 | The fixed wait of 800 ms against private vertices, under `forge`. | [It is now in proportion](047-lineups.md#private-vertices). |
| 7/11161, 8/21336 | Lost packets made suspects of the honest, for good. | [Probation](052-forgiving.md#doubts) |
| 16/20828, 10/20954, 10/43548 | Waits that had grown in a fault stayed long, and liars used them up. | [They fall](052-forgiving.md#waits) |
| 7/11126, 7/42456 | A bench of one was silent, and was waited for in all eight named rounds. | A leader that has been skipped is not waited for again. |
| 19/20195, 19/22703 | Answers to a flood went ahead of a carrier's own parcels. | [Long answers go behind them](054-what-liars-may-ask-for.md). |
| 9/20821, a near miss | We took it that a far carrier's parcels lapsed on the way, and a direct test shows that they can, every time. | After a lapse it names a later round. |
| 14/55546 | One lapse closed a carrier's window to one small batch, and a backlog took seconds to open it. | The window stays at 64 KiB or more. |
| 11/45061 | A parcel that waited unread in the inbox was thrown away when it was ordered, and then fetched, too late. | It is taken from the inbox. |
| 16/202578 | After a stall of 12 s several honest carriers carried the same backlog, and were in debt for it. Their next batches were left unread for seconds. | A debtor's light parcels are read if they hold no waste. |
| 4/10185 | Checkpoints came every 210 ms, and a far validator needed longer than two of them to fetch one. | Up to 512 KiB of removed checkpoints are still served. |

## Choices
**Sequels of the same authors, and not everything that the asker lacks.** What it holds is a round trip old when the
answer is made. After one lost packet at 150 validators, each of three answers would repeat a round or two that is on its way.

**Dating parcels ahead, and not slowing the rounds.** The quorum could wait for whoever is too far behind, but then any
liar could make every round last its whole wait. We could also have called a collection depth of 4 a wrong draw. A genesis
may have it, so it should work. At the default depth the lead stays 0 unless parcels really lapse.

**Clean parcels of a debtor, and not a cap on debt.** With a cap, a liar would pay the same for a mebibyte of copies as for a few.

**Small checkpoints only.** A lease on whichever checkpoint is being fetched would help large ones too, but liars would
hold it for ever, at the price of a whole checkpoint of disk. A large one must still be fetched within two intervals.

## Wrong guesses
- That 11/45061 was a closed window. We put a floor under the window, and the run did not change by a nanosecond. We took
  the floor out, and within 3,000 seeds 14/55546 was a closed window.
- That 4/10185 was because a peer that lacked a height was then left alone for 250 ms, for pieces too. That was true, and is
  mended, but the seed still failed.

## The judge was wrong once
In 14/51074 an honest validator sent twins. A backup had been taken between the signing of a vertex and its sync. Power was
lost, the round was signed again and sent, and then the backup was put back. A validator on an old disk that cannot tell is
excused, but the judge knew an old disk only by an earlier round. It now also knows one whose last vertex is not the one that
was sent. Disks that were never harmed are judged as before.

## The scrubber
The simulator now runs it on every disk that has been damaged, and a damaged archive must end with no gap and every receipt.
Before, it was excused. In 4,015 seeds scrubbers named lost heights 2,212 times, and all were mended.

## The full sweep
At `3f7f3b4`, seed 12/701436 waited 1.9 s where 1.89 is allowed, and the two nearest misses (14/603690, 11/601498) look alike. The
bench had shrunk to one liar. It was a suspect, but with no deputy behind it, it was still waited for in every named round.
Those three pass since `2dc9d73`.

An independent sweep of `f155741` then ran 20,000 seeds at 4 to 31 validators, and 43 at 150. Seven more at 150 did not end in the time that it had.

```sh
tidewater-lab sim --validators 4..=31 --seeds 1000000..1020000
tidewater-lab sim --validators 150 --seeds 2000000..2000050
```

- **12/1001792 was a real loss of data.** A start pruned old segments before it had begun the new one. After a checkpoint from
  peers that could be all of them, and a loss of power just then took the last own vertex. The validator knew that it had forgotten,
  so it signed no twin, but it counted among the `f`. The two steps are now in the other order (`801877b`).
- **Eight seeds wait too long, and are not traced:** 26/1000322, 8/1019148, 24/1004828, 10/1011310, 30/1013402, 12/1003696,
  31/1018611 and 150/2000048. The last had waited 4.2 s where 3.5 is allowed. One was [traced later](076-quiet-validators.md#a-withheld-parcel).
