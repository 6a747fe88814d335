# A private chain's new facts go where a client of protocol 12 does not look

**State:** in force
**Area:** ledger
**Decision:** An answer's cover is the first sibling of its path. A net's reference is a leaf among the answers', and follows a view only for a caller who asks.
**Cost:** Two hashes and 32 bytes for each answer. Every venue learns roughly how many nets with a reference a height has. Neither was timed.

## The problem

Two bugs needed more under a private header. [A payee missed a net's reference](../bugs/books/a-payee-misses-a-nets-reference.md), and an empty answer did not say whether its reader was suspended. But clients of `1e0b66df` must go on verifying on a raised chain, and there are two kinds:

- A venue hashes its view's bytes, and refuses bytes that it does not know. The salt and the path are opaque to it.
- An auditor's indexer builds the whole tree from a record's secrets. It derives each view's salt and leaf. The digests of contents and of answers are opaque to it.

So no part of a view's leaf is opaque to both. Only the list of answers is.

## An answer's cover

An answer's place in the tree becomes the parent of its old leaf and its cover. An old client sees a path that is one longer. A new one hashes the list that it expects, which is nearly always its own venue alone, and so needs no proof of the council. An administrator takes its list from one such proof.

The list itself is not sent. That would need a second form of every answer, also in drafts and receipts' labels, and anyone who could use it already knows it.

## A net's reference

These were argued, and only the last was built.

| Option | Why not |
| --- | --- |
| A second reference in the line | An old client refuses the view. |
| A line that moves nothing | Old clients would show it, and number the later lines differently. |
| A false decree in the view, as a `list` is | Programs that follow the documents would see decrees that never passed. |
| A sibling of the view's leaf, or its salt | An old indexer of whole heights would build another root. |
| A leaf for each venue that needs one | The number and order of leaves would show who else was in a net. |
| A leaf for every venue | 64 kB more in each record at 2,000 venues. |
| **A leaf for each net that has a reference** | |

A liar could leave such a leaf out, so the line must say that there is one. Both flags of a reference together say so, which the old decoder reads as the first alone.

The caller asks with a parameter, and only once it knows of an epoch of 13, since a validator of 12 refuses parameters that it does not know. A stream that was opened earlier ends at the first view that lacks a reference, and is opened again.

A view with no such proofs still verifies from a file, since an old client's exports have none. Books that are built from those lack these references, as on 12.
