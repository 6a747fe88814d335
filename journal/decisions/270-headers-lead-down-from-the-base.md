# Headers lead down from the base

**State:** in force
**Area:** catching-up
**Decision:** A validator takes a height of an epoch with a retired key only if bare headers, fetched downwards from that epoch's base, give its digest.
**Cost:** Peers read each such height two or three times. One round trip more for a validator that is over two heights behind when someone is unseated.

## The problem
[A retired key and `f` liars can certify any header](../bugs/ordering/retired-key-feeds-replay.md) of that key's epochs. Real chains can now unseat a validator, so replay, mending and the download of a checkpoint could all be fed a false past.

## The options
| Option | Verdict |
| --- | --- |
| A page of the tree of headers with each 256 heights, as clients use | Only an archive can make the path on a long chain. A validator that is a few heights behind at a change would depend on one being up. |
| Discount retired signers in a certificate | Logs keep only `f + 1` signatures, so true heights would fail. |
| Take a height once `f + 1` present members serve it | Old heights have one or two holders. |
| **Walk down from the base by `previous`** | Chosen. It needs only those who hold the heights themselves, and works for protocol 9 too. |

Only every 256th digest is kept on the way down, which is 40 bytes for each, and the run below one is fetched again when replay reaches it.

## What it leaves
- A height that every peer has lost also keeps those below it in its epoch from being mended. Nothing could then prove them by hashes.
- An archive that starts a long epoch walks all of it before it executes the first height, and again after a restart. This was not timed on real processes.
