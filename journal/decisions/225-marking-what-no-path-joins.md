# Mark whatever no path joins to its epoch's base

**State:** in force
**Area:** operations
**Decision:** After any hand-over, an older header is refuted, proved or marked as unanchored, by one rule. Clients fetch the proof unasked.
**Cost:** A true receipt says `anchored: false` if its path cannot be had. Reading an ended epoch takes one or two more requests for each 256 heights, and up to 10 s if nobody gives a path. Without an archive, a saved receipt grows by up to 0.7 MB.

## The problem

An epoch can fork unnoticed, and then end in a hand-over that claims to give nothing up. Signatures are as true on one side as on the other. [Receipts](../bugs/books/lost-side-still-verifies.md) and [histories](../bugs/books/books-take-a-refuted-history.md) of the lost side were called anchored.

## The options

| Option | Outcome |
| --- | --- |
| Refuse only what an epochs file refutes | That was the first fix. It calls a lost receipt anchored whenever the file lacks its height. |
| Require an anchor after every hand-over | Not built. Saved receipts and records would stop verifying at each upgrade, against a promise. |
| Mark what is neither proved nor refuted | Chosen. |

## The choice

`Chain::leads_on` answers yes, no or unknown. No is refused. On unknown, a client asks the validator that gave the header for a path, and then the others, so that a liar cannot have it marked. Each gets 5 s, since a walk through protocol 9 can take hours. After a miss it does not ask again for 30 s. A reader of exported history reads on towards the base.

## Wrong guesses

- At first a refuted header below a `--give-up`'s base failed as `given_up` everywhere. Two tests showed that callers rely on `unanchored` there: a draft passes over such a proof of an account. It is refused either way, so that code stays.
- A withdrawal whose receipt has no anchor fails as `used_before`. That would have come to follow every upgrade, so it still needs a hand-over that requires anchors.
