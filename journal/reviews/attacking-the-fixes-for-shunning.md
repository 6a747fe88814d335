# Attacking the fixes for shunning

Someone who wrote none of them had half an hour with the three fixes of [the fourth attempt](attacking-lockstep.md#a-fourth-attempt), and with ca4bc56.
They found [one wrong answer](../bugs/disks/an-old-peer-opens-reads.md) and mended it. Nobody else has attacked that fix. Nothing was run at 150, or on real processes.

## Reads at one that is never cited
By reading, `f` liars and delays alone cannot open reads early, whether the validator was restarted, wiped or restored. One peer on an old image beside them could, which is that bug.
The rule does not touch when a validator answers or signs. The reworded limit in the promises says only that reads may open sooner, and promise 6 is as it was.

## Echoes for a parcel
These pass the same test of honesty as other echoes, and one more. To see the worst, the code was changed for some runs so that **every author is always awaited**.

| Run | Result |
| --- | --- |
| The 19 tests of the model of bounded history, with that change | All passed. The model has no collection and no stocks. |
| The 12 tests of the stocks and of endorsements, with that change | All as before |
| The simulator at 100 validators and 2,000 transactions a second, one seed each: `standard`, `crash`, `liars`, `withhold`, `seesaw`, `withhold-parcels`, `endless-parcels`, `stuff-bytes`, `bare-quorum-twins` and `all-liars` | No violation. An author was awaited only under `all-liars`, for 16 echoes in all. |
| `crash`, `hoard` and `bare-quorum-twins` there, with that change | No violation, and at most 22 MB. Each validator sent 63 to 111 Mbit/s, where `crash` sends 4. |

Liars can have only the `f` absent awaited, and the simulator has none that tries. By reading, they can also have vertices that may not be echoed looked at again in every round. That was not measured.

## A debtor's parcel
By reading only, it cannot exhaust a validator. Memory has the same limit for each carrier as before, a parcel that is opened in vain costs a rest too, and the work shares each step's limit.
But one unordered batch serves every liar at once. So at 150 they can have about 3 MB of weight read and ordered in a round, of the 16 MiB that a height may hold.

## Answers about whole rounds
By reading, they lose no honest vertex. If its parents are all public, so is its author's chain, unless that author lost its disk. The server's own last vertex is always sent, with a quorum beneath it.
`wipe` and `pause` at 31 validators, two seeds each, gave the same figures with and without ca4bc56.
