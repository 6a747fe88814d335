# Common and scarce parcels

**State:** in force
**Area:** mempool
**Decision:** A parcel that few validators hold is ordered only within 2 MiB of room in each height.
**Cost:** Liars with a hostile venue can still leave 49 honest validators behind.

## The problem
Heights are executed in order. So a parcel that is ordered while few honest validators hold it makes everyone
wait for those few. Our rule ordered an old parcel on `n − 2f` acknowledgements, which may be three honest
holders of 150, and a liar could name an old round. In a test by an independent check, an honest batch then
waited 6.5 s. On real machines `withhold-parcels` had a p99 of 2,978 ms. All figures are our own.

## The cause
The low threshold was there for liveness, in case 49 honest validators are never cited. But it applied whether
or not they were. The history shows who is there. So a parcel is now *common* when all but `f` of those
present have acknowledged it. The honest bring that about by themselves. Liars cannot, unless 52 honest
validators have the parcel, or the others really are absent. Age plays no part any more.

## Is `k` still worth having?
With everyone present, common means 101 acknowledgements, and `k` is 67. The p99 of `standard` in the simulator,
in ms, on seeds 0 and 1:

| | |
| --- | --- |
| Before | 768, 770 |
| Common only (`--protocol extra_acks_percent=34`) | 809, 825 |
| **And scarce ones, with 2 MiB of room** | **766, 775** |
| With 8 MiB (`--protocol height_weight=67108864`) | 766, 775 |

```sh
tidewater-lab measure standard --validators 31 --seeds 0..2 --seconds 20
```

So it is worth 45 ms, and we kept it, as a quick path that liveness does not need. We first meant to give it a
flat 512 KiB. But the largest venue's cycle weighs 2 MB, and sets the p99. A scarce parcel is therefore charged what
each honest holder would have to serve, which falls from 4.6 times its weight at 67 acknowledgements to once at 100.
A room of 2 MiB a height is about what a validator's budget for serving parcels earns in that time.

## What followed
- Nobody fetches a parcel that their own graph would not order. It was `f + 1` acknowledgements, so three
  holders could be made to serve parcels that were never going to matter.
- We had expected to make those who fetch a parcel pass it on. With the room there is no need.
- A peer that asked for a parcel which had been collected got no answer (`sim --validators 9 --seeds 3684
  --rigour full`). It is now told how far the chain has come, as it is for vertices.

- An independent review found that a liar could answer a fetch with a twin, at once, and so stay first among those
  asked: 1.2 s a height at 150 validators. Only the parcel that was asked for now counts as an answer.
- It also found that a carrier could repeat its own batches in every round for two seconds, uncharged, since only its
  latest parcel of a batch counted as a copy.
- A vertex acknowledges `n` parcels, which is just the rate at which slots come. Once every carrier was busy, a burst
  stayed in the queue for ever: seven rounds, at 7 validators. A carrier now rests while its own parcels wait.

## Left
Liars with a hostile venue can fill whole heights with parcels that only 52 honest validators get. Those 52 keep
up, and can certify. The other 49 fall behind, and must take heights from them.
