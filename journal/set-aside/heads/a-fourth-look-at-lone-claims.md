# A fourth look at lone claims

This is about [heads](../heads.md), which are not in the product.

An independent test read the bound on claims against the code of `c59f6e08`, and then the mends in `8b3ab164`. It had half an hour.
**It halted the first commit in the simulator, and that halt is mended. By reading, one halt for good still stands on the second.** It did not look for forks or losses, and met none.

## The cause
The liars show one honest **insider** their claims of every anchor that it claims, honest ones too. With its own those are `f + 1`, so it settles each, and nobody else does.
All root its vertices by the votes. So it is never in debt, and nobody is sent those claims. From then on it weighs history differently from the rest, for as long as the liars like.

## Finds

| | What follows | Evidence | State on `8b3ab164` |
| --- | --- | --- | --- |
| 1 | The insider's chain brings over three shares of a convict, which only witnesses excuse. But it finds every chain short, and so marks none. | **Simulated:** no height for 294 s, to the end of the run, with one claimer in each round | Mended: in lockstep all is marked |
| 2 | Each lying winner adds a tree to the last, which the insider has settled. That outruns the limit's doubling for the rest. | Read | Mended, by reading |
| 3 | An author that claims alone in a long stall is never lean, so each leader makes up its quorum by bytes. A liar that rests on a convict is lighter, and hides from one honest validator. | Read | **The mend is not enough.** See 5. |
| 4 | After about 100 rounds of lockstep, at 105 validators or more, one lone claim can exceed 32 stocks. | Calculated | The limit stops at 48 shares, which widens 5 |
| 5 | The insider's last vertex cannot be witnessed yet, and claims an anchor that cited the liar. So both bring a convict, and the liar is cited again. Since the limit stops, its own chain of 70 full vertices would also do. | Read. **A liar for it did not halt the chain.** | **Open** |

The mends of 3 and 4 were this test's own proposals. 5 needs three spoilt anchors in a row once votes go by lot. The liar never got that far: in the run that was traced, all claimed again as lockstep began.
A storm at that moment might do it. Three runs with 150 ms of jitter did not.

## Runs
[The liar's patch](cloister.patch) puts it in the place of `mire`, and `LURE=1` aims it at 3 and 5. It is no test yet, so **nothing guards the mend of 1.**

```sh
tidewater-lab measure mire --with-leader --scaled --validators 10 --rate 2 --fault-at-s 10 --seconds 30 --seeds 0..6
```

| The longest gap | Seeds 0 to 2, where nothing stalled | Seeds 3 to 5 |
| --- | --- | --- |
| `c59f6e08` | 0.5 to 0.8 s | 24 s, to the end |
| `8b3ab164` | 0.5 to 0.8 s | 5.0 to 6.1 s |

The 294 s are seed 7 of an earlier draft of the liar, with `--rate 10 --seconds 300`. With `LURE=1` at 16 validators, three seeds gave 4.9 to 6.2 s on `8b3ab164`. Nothing larger was run.

## Every limit on the path

| Limit | In a stall | Can an honest vertex lead to it? |
| --- | --- | --- |
| Shares of a first claim, and of a tree | Doubles, to 48 | Yes, through a leader's fallback (5) |
| Three shares of a convict | Fixed | The same |
| A leader's two shares, and its bytes | Fixed | Yes, but it then falls back, which is the way in for 5 |
| A stock of twins | Grows, to 32 | One claim brings about 16. Several that only some have rooted are not shown to fit. |
| The rates for twins and for serving, 0.1 and 0.2 MB/s for each peer at 150 | Fixed, and they refill | Yes. Sixteen stocks from one claimer take over four minutes. Holders that are asked together send the same bytes, so their rates do not simply add up. |
| An answer's size, and parking | Fixed | They only slow a fetch, since the lowest rounds go first |
| A voter's one share | Fixed | Claimers and holders are asked too |
| The horizon, and the rounds that a graph holds | Fixed | The horizon moves with the graph, and the pause doubles |
| A debt, and the bar on first claims | Ends once a quorum has rooted the chain | See below |

**The bar does not deadlock honest validators,** by reading. With the liars silent, an anchor is whole for all only if all have rooted the debtor, and that lifts the bar.
A fresh debt does bar large anchors at once, so two groups can claim alternate rounds. But one of them has `f + 1`, so all settle its anchor, and the next is small.

**The bound in `protocol.md` does not give progress.** It compares stocks with claims, and takes honest anchors to be light. 1, 2, 3 and 5 stay far inside the stocks.
