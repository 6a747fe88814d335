# No minority holds the time back while the majority signs

**State:** in force
**Area:** ordering
**Decision:** A height's time is at least what a majority have lately stamped. A decree is ordered like a batch with a deadline. A peer whose clock leaps is doubted, and stops nobody else's signing.
**Cost:** Protocol 11. Nothing in the simulated wait, healthy or with `f` crashed.

## The problem
Over `f` slow clocks [revived pledges and decrees](../bugs/time/unheard-majority-revives-a-pledge.md), and [a false alarm hid a pause](../bugs/time/a-false-alarm-hides-a-pause.md).

## The options
| Option | Verdict |
| --- | --- |
| Every parcel needs a majority's timely acknowledgements | One fast clock beside one dead validator of four would stop every payment. |
| Execution leaves out a batch that meets a pledge on whose end the stamps differ | Not built. The same fast clock would keep a pledgee from a good pledge until it had lapsed. |
| A pledgee may debit only in a batch with a deadline | It has the same fault, and breaks every program that debits a pledge. |
| **Count a decree's deadline as its batch's** | Chosen. The carrier can see it, which is not so of a pledge's end. |
| **Raise the time to a majority's last stamps** | Chosen. [As the only rule](152-a-minority-of-clocks-decides-nothing.md) it let liars stop the time. Beside the median it can only raise it, and never past every right clock. |
| Look further back than four rounds for those stamps | Corrected clocks would keep the time ahead for as long. |
| Raise an alarm when `f + 1` peers leap | Three paused of seven make a quorum with only two others. |
| **Doubt the peer that leapt, and sign on a majority of other parents** | Chosen. A liar gains less than by silence. |

## What it costs
A cycle's p99 in ms, on seeds 0, 1 and 2. The runs before and after were the same in every figure.

```sh
tidewater-lab measure standard crash --validators 31 --rate 2000 --seconds 12 --seeds 0..3
```

| | Before and after |
| --- | --- |
| Healthy | 720, 741, 730 |
| Ten crashed | 1,132, 1,203, 1,135 |

## Wrong guesses
We expected the majority's stamps to help whenever that majority was up. In the first test all the slow validators were cut off from the same right one. It could then not start, and was a suspect whom nobody would cite. So the rule helps only if each right validator reaches a quorum.
