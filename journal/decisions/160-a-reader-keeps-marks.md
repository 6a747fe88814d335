# A reader keeps marks, and asks what became of them

**State:** in force
**Area:** clients
**Decision:** A cursor holds the digests of two headers, and `Chain::fate` checks a hand-over's claim against them.
**Cost:** A cursor has about 200 characters, and earlier programs cannot read it.

## The problem
A cursor was an epoch and a height, so it had to trust `gives_up`. It [went on after a lost payment](../bugs/books/lost-side-still-verifies.md) without the flag, and [failed after none](../bugs/books/cursor-below-base-given-up.md) with it. A running log had better rules, which ended with its process.

## Options
Only the last was built.

| Option | Verdict |
| --- | --- |
| Never use a height's number again | Heights are consecutive in every format, and nobody knows the highest that a lost disk served. Old hand-overs remain. |
| Keep the position | It misses a fork whose sides have as many transactions, as when a lost payment is sent again. |
| Keep the last digest | A follower is usually above the base, where that digest matches nothing. |
| **Keep the last header, and the last with transactions** | The second decides whether the reader was misled. The first links it to the next header. The running log and the stored cursor become one mechanism. |

## What `verify` cannot know offline
Take a receipt with no path, two or more heights below a plain hand-over's base, whose position the base has passed. The verifier has the genesis, the receipt and the hand-overs. The base commits to that height only through hashes whose other inputs the verifier lacks. So it cannot tell the kept side from a lost one, and must take both or neither.
To take neither would end every receipt that was saved before a migration. It takes both, which is wrong only after over `f` validators have certified a fork and nobody noticed. A reader with a network compares the header itself.

An independent review agreed, and named two things that could still be done. `verify` could call both unanchored, but would then say that of every receipt saved before a migration. And receipts that are saved after a plain hand-over could carry a path. Neither is built. Instead [an epochs file may prove the digests below the base](../bugs/books/lost-side-still-verifies.md).
