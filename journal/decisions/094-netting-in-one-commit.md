# A cycle nets in one commit

**State:** in force
**Area:** ledger
**Decision:** A `net` applies all its trades, takes out the last debit of the lowest short account until none is short, and then tries those trades one by one. Of the accounts that overdraw a shared funder, only the neediest is short.
**Cost:** The rule is greedy. A signer can pay more than its net position. A cycle of over about 7,000 trades goes as slices, which lose much of the saving and make the largest venue slower, unless they commit together.

## The problem
The product's main job is a netting cycle, and it did not net. [A review](../reviews/findings/user.md) tried one `settle` of net positions with 2% of members out of
cash. Each failure named one account and no amount, so 5,000 trades took 14 to 20 commits. [Its design](../designs/settlement.md) had run only in Python, without
funders, meters or cosigners. [The ledger's page](../../docs/reference/ledger.md) has the rules as built, and [another page](095-what-a-net-costs.md) their cost.

## Where the design broke

### A shared funder unwound the innocent
In the design, every account with a need on an overdrawn funder is short, and the lowest goes first. So one member's huge trade takes out the netting of
every member numbered below it. I saw this on paper, judged it rare, and built the rule as written. It then broke a five-trade test of the books that I had
written for another purpose.

`journal/measurements/scripts/net_funders_model.py` gives the percentage settled, over three seeds. 5,000 members hold half their net, their funders hold 110% of the rest, and 100 of
them add one payment that nobody could cover.

| Trades | Funders | Gross | Lowest is short | **Neediest is short** | All but the 100 |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 5,000 | 10 | 84.5–87.8 | 84.1–88.4 | **98.0** | 98.0 |
| 5,000 | 100 | 86.3–86.8 | 92.3–93.7 | **97.7–98.0** | 98.0 |
| 50,000 | 10 | 87.7–88.2 | 90.8–92.4 | **99.8** | 99.8 |
| 50,000 | 100 | 88.0–88.8 | 95.5–96.2 | **99.7–99.8** | 99.8 |

The design's rule could be no better than not netting. The new one costs a heap of needs in place of a heap of numbers.

### A draw could pass 64 bits
Five payments of 2^63 − 1 from an account to its own funder are covered, since the funder's tentative balance rises as fast as the need. That draw fits neither a
receipt nor the books. An account whose need is 2^63 or more is now short. Its trades still settle, one by one.

### The list of short accounts would have broken readers
The design replaced `{"account": 7}` with `{"short": [...]}`. Programs read the first, so the JSON has both. In Rust the list is a new case, and `Failure` is no longer `Copy`.
An outcome of its own would have kept that, but every `Outcome::Failed(_)` would then have taken a short trade for a success.

## Attacks that it stood
| Attempt | What happens |
| --- | --- |
| A capped venue takes 1,000, and pays 900 back in a trade that it cannot cover | The payment goes, the room turns negative, and the debit goes too. |
| It pays back with a cosigner's money | A co-signed credit moves no meter, as in a `settle`. |
| Two accounts each draw within their keeper's room, and together beyond it | The needs on a meter are summed. |
| It moves huge sums that cancel out, with no room | That settles, and shows on the keeper's statement. A cap is on the net debit. |
| A drafter shows a cosigner a small net position, and lets its own half fail | **The cosigner pays its half in full.** |

The last is no worse than two transactions in one co-signed batch, but the word "net" invites the mistake. Refusing co-signed nets would lose netting between
two venues. Making them all or nothing is what one wide `settle` already does. So `cosign review` shows each trade, never a position, and says why.

Three readings of the page agree on hostile input: the ledger, a naive model in its tests, and the Go check. One author wrote all three, so they guard against
slips, and not against a misreading. The fuzz target `net` ran 167,340 inputs against the model. The Go check ran 1,208 nets at 4 validators through every fault
of its default schedule, and no promise broke.

## What it settles
`tidewater-lab exec` on `netting`, at 40,000 trades a second for 30 s, settles **84.7%, where gross settlement would settle 58.1%.** Members hold their net to the unit, so
each trade that is taken out leaves someone else short. Through `submit --net`, with 5,000 members who hold their net and 2% without cash:

| Trades | Slices | Settled | The whole command |
| ---: | ---: | ---: | ---: |
| 5,000 | 1 | 91.8% | 0.2 s |
| 100,000 | 13 | 74.7% | 1.1 s |
| 1,000,000 | 123 | 87.2% | 9.6 s |

That is one run each, with 4 validators on loopback, in the test profile on an overloaded machine. The design's model gives 95% for one `net` of 100,000. So slices cost
about 20 points. The ledger has since come to [join them](123-slices-join-in-the-ledger.md), and that page has later figures for this section and the next.

## How long it takes
`tidewater-lab measure standard netting`, at 40,000 a second. These are each seed's p99 of cycle time, in simulated ms.

| Validators | `standard` | **`netting`** | With unordered slices |
| ---: | --- | --- | --- |
| 16 | 787, 771 | **806, 790** | |
| 31 | 729, 737, 723, 720 | **830, 799, 801, 814** | 730, 745, 746, 737 |
| 150 | 743, 880 | **1,977** (one seed) | Not measured |

**The target was within 10% of `standard`, and it is missed from 31 validators on, and by far at 150,** where the median is 655 ms and the slowest cycle 4,759. Only cycles of several slices are slow. They are chained, so one carrier must upload
them all. Its window holds about two full slices, so a standby carries the third. If that parcel is ordered first, it is dropped as `after_unused`, and sent again.
The lab's `standard` is unordered, and is spread over many carriers.

Unordered slices avoid that, and `--unordered` allows them. But at 31 validators they settled 75 to 84% of trades in place of 85 to 86%, because the pay-in may run late. They would also
let covered trades fail at random, [as cycles once did](082-cycles-run-in-order.md). One large batch, spread in coded stripes, has neither fault, so I left the queue alone.

On 4 real validators, over the emulated network `world`, two runs of 20 s each gave a p99 of 551 and 551 ms for `standard`, and 553 and 556 for `netting`. The machine's load was about 70.

My first figure at 31 was 3,719 ms. The simulator's venues had never sent a chained batch, and did not act on a drop as the library does. They now do.

## Smaller choices
- **One nonce and one position for a `net`,** and not for each trade. The other way would have left statements and the books nearly unchanged, but 1,024 outcomes bound a
  batch everywhere, and a draw on a net position belongs to no trade.
- **The books** of a preview chain get a table and a column, which is also all that a migration needs. Other books keep their schema.
- **`netting` pays each cycle's members in,** with its first trade. Opening balances of about each member's net would need thousands of ranges in the genesis, and members
  who return would grow rich from earlier cycles.

## Not done
A failure gives one trade's shortfall. It does not tell the member who brought too little from those who were counting on that member. That takes each one's balance, and so a read
of many accounts at one height.
