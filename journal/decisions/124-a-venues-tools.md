# A venue's tools stay on its own side

**State:** in force
**Area:** clients
**Decision:** Cut-offs, names and the check of the books need no rule of the ledger. The one new thing that a validator serves is a proof of whole pages of accounts.
**Cost:** One height's read is at most 64 pages. Reports still name accounts by number, and only the command and the gateway read a directory.

## The problem
In [a review](../reviews/findings/user.md), 1,000 proved reads took 17 s at 259 heights, nothing bounded how late a cycle could be paid, files had only numbers, and the example took 79 s for 60 trades.

## The choices
- **Pages, and not a list of proofs.** A page's balances are one subtree, so an account costs about 10 bytes in place of 2,500. Execution waits while they are copied, hence the limit of 64.
- **`books verify` carries the books forward.** Validators prove only their latest height, which the books have never reached. Waiting for an indexer would fail whenever none runs, so the command
  adds the verified log's movements itself. It checks closing balances, and not each old entry. It misses an account that is gone from the books together with all its page.
- **An amount beside a name must be text.** Reading `98` as cents and `"98.00"` as dollars would turn a dropped point into a payment a hundredth of the size. The decimals come from the chain for a like reason.
- **The journal keeps a cut-off.** `resume` signs a batch with a deadline again, without one, and so would have paid late. I first had it keep every deadline. That broke two tests, rightly: a lifetime
  is one call's own. A cut-off now has its own entry, and a repeat that forgets the flag still keeps it.
- **A review's totals are gross.** What pays a signer can fail while the rest settles.
- **The example's retries have ids of their own,** whose contents follow from earlier receipts. So it needs no state to get past a short member.

## Figures
One run each, of the whole command, with 4 validators on loopback, in the test profile, on a machine with a load of about 90.

| | Seconds |
| --- | ---: |
| `accounts`, for 65,536 | 0.5 |
| `books verify`, for 333,002 | 1.3 |
| `paid`, for 100,000 trades in the journal | 0.3 |
| Repeating those with names, from a directory of 333,000 | 1.3 |
| The example, netting and reconciling 100,000 trades in 16 cycles | 7.4 |

The gateway first read its directory for each cycle. After the fourth row it keeps it until the file changes.
