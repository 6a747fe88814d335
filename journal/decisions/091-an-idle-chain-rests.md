# An idle chain rests, and any one validator wakes it

**State:** superseded by [230](230-one-core.md)
**Area:** ordering
**Decision:** With nothing to order, the next core signs a round every 2 s, or as soon as anyone else has signed it.
**Cost:** An idle chain's newest header is 6 to 8 s old, since an anchor commits three rounds late. One liar can keep a chain at full pace.

## The problem
[The design](../designs/core.md) signs 16 rounds a second for ever. Four idle validators then log 2.6 GB a day each, before the disk's own overhead, and the aim is under 1 GB.
The first payment must not pay for the rest, and a resting leader must not look dead.

## Options
Simulated, on the network of the crate's tests. The wait is from a payload at one of seven validators until all have committed it, as the mean of 40.
The bytes are the core's own records, at four validators.

| | First payment | Logged in a day |
| --- | ---: | ---: |
| Never rest | 319 ms | 2,571 MB |
| Rest, and wake on holding a payload that is not ordered | 400 ms | 79 MB |
| **That, and sign any round that someone else has signed** | **305 ms** | 79 MB |
| That, with no beat after the first round | 294 ms | |
| That, with no beat for six rounds | 283 ms | |

The third row also lets a host ask for heights with no payload to give, as when it has just started and cannot answer reads. It needs no flag in the vertex.
A flag would not bind liars either, who can always send a payload.

We did not keep the last two rows. They gain 4% and 7%, for another exception to rule 3. And on one seed of the eight they lost 14%.

Stopping altogether was not tried. The chain's time would stand still, and nobody would find out that the leader is dead until a payment did.

## The timers
The timers for commits and for silence rest. The one for a late anchor stays on, since it runs from a quorum's reaching a round and so is as true at any pace.
A dead leader is therefore replaced during the rest, and the next payment takes its usual time.

A validator stays awake until a quorum's commit marks, and its own, cover the last height that ordered a payload. Otherwise those who commit first would go to sleep, and liars could
hide the locks from the others, who learn of a commit only from marks.

It also stays awake while `T` is raised. By reading, 64 idle rounds take longer than the `16T` after which a raised `T` ends the term, so `T` would never have come down.

## A wrong guess
The first test compared five payments for each seed, and one seed was 14% slower from rest. We blamed the beat, removed it, and that seed got worse. It was the phase of the rounds: over all eight seeds
rest was quicker from the start. The test now compares the totals, and allows no margin.
