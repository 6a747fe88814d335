# D4: Liars could take a validator past 800 MB through its links

**State:** partly mended
**Cost:** version 5 of the links; a message of over 218 KiB may wait for another lane's; an answer may be dropped when peers leave 32 MiB unread; the advice is 8 GiB for everything, and no longer 2 GB

## How it showed
49 liars took one real node of 150, with an empty ledger, from 178 MB to 807. They sent nine tenths of the longest message on three lanes, and asked for history that they never read.

## The cause
Every limit was for one peer, and none was for all together. A link held 2 MiB of unfinished messages on each of four lanes, and 16 MiB that its peer had not read: 1.2 GB for 49.

## The fix
- **Unfinished messages.** A link's four lanes share the room for one large message, and each has 32 MiB / n of its own. That is 152 MB for 49, where it was 424.
- **Unread messages.** All that a peer can have sent to it at will is a request, an answer or a relay, and the protocol survives the loss of any. Those are *offered* to a link, which takes
  one message or 512 KiB on each lane, and more only while all links together hold under 32 MiB. That is 188 MB, where it was 820.
- **Finished messages** are handed over 4 MiB at a time, with the links read in turn. Otherwise every liar could finish one and begin the next in the same moment.

## The test
`all_four_lanes_together_hold_one_large_message…` and `peers_that_read_nothing_have_only_a_total…`, in `tidewater-transport`.
The same 49 liars, each with the one long message that it may now leave unfinished and with four answers unread, took the node from 180 MB to 276.
The first attack, unchanged and on a busy machine, now left it at 180 MB, and its unread answers alone at 190.
`memory::liars_on_every_link…`, in the lab's tests of processes, plays them against a real validator. Its twin at full size shows [a limit set on the process](../../../docs/operators/running.md).

## What is left
[The limits still add up](../../../docs/operators/running.md) to about 1.5 GB, where the target is 800 MB. That is arithmetic: no liar of ours fills them all.
`the_limits_on_what_49_liars_can_have_held_fit_the_target` is expected to fail.

One pool for all peers does not close the gap. An honest peer must always have room for one longest message, and nobody can tell it from a liar, so a pool under 49 such messages lets the liars
shut honest peers out. The sum is 49 times the longest message, times the places where one can wait. To shrink it, answers must become streams of small messages, which is a new protocol between validators.

Halving the longest message, to the size of the heaviest parcel, was tried and not kept. The tests of fetching passed, but it saves only about 150 MB. No change to the links alone can reach the target:
with all their rows at zero, the sum is still over 1 GB. The rest is the ledger, and what the protocol lets each peer have held: twins, words, parked vertices and parcels.

Shared totals for the largest rows were weighed, and not built. Unordered parcels, unread answers and twins are 560 MB, so with all three at nothing the sum would still be 984.
Unread answers and unfinished messages are already near one longest message for each peer, and so are relays and unchecked parcels. Below that, liars that fill a total could keep out the answer that ends a stall.
