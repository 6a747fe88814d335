# Dear batches count for more, afterwards

**State:** superseded by [342](342-pricing-a-batch-in-advance.md)
**Area:** ledger
**Decision:** Weights stay. Execution estimates what one batch of each height really cost, and carriers multiply that venue's weight by the ratio.
**Cost:** A first burst is not held back.

## The problem
[A `settle` can cost 19 times its weight on an idle machine](../bugs/ledger/cpu-beyond-weight.md), because of what its accounts lead to.

## The options
Only the last was built. The figures are arithmetic on [an earlier benchmark](095-what-a-net-costs.md).

| Option | Verdict |
| --- | --- |
| Weigh each posting as the worst | A legal batch has 65,000 postings, and would weigh 10 MiB where a parcel holds 1. Either such batches are refused, which breaks programs, or every bound on a liar's parcels grows tenfold. Ordinary batches would weigh about ten times as much. |
| Make the worst case quick | A `net` already reads each profile once, and takes 880 ns for such a posting. A `settle`'s weight allows 120. |
| Charge the excess as recent weight | That counts only up to four times what the others send, so on a quiet chain a flood would keep its whole window. |
| Measure processor time | The simulator could not repeat a run, and a busy machine would blame honest venues. |
| **Count what a sample reaches, and scale the venue's weight** | Chosen. |

Each different meter or funder in a batch counts 48, which makes the worst `settle` 19 times its weight. Accounts that share a funder add next to nothing.
The batch is drawn by weight, with the state root as the lot. The highest ratio stays, and falls by one in 1,024 rounds, so cheap batches in between do not hide it.
