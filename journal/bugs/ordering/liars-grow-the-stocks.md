# Liars could grow their stocks of twins by having one honest peer charged

**State:** mended
**Cost:** two more kinds of message. While a stock is full, up to 22 kB a second goes to each peer. Twins that outweigh the stocks come more slowly: in 20 scripts the longest wait was 34 s, where that script had taken 10

## How it showed
In a script with 64 validators and default settings, of which 21 lied. One honest validator was away, so the rounds stood still. Within 30 s another held 71 MB of twins, where the liars' usual stocks and all that was public come to 25.

1. Each liar shows `f + 1` honest validators a hidden chain, with one large vertex in each uncollected round. It shows the victim other vertices in those slots.
2. The liars echo the chains, and vouch for them to one honest validator alone. With one away, nobody else has a quorum of vouches. That one cites them all.
3. The victim fetches them from that peer, and is never shown that they are backed. So the peer stays charged for all of them.
4. Each liar fills its own stock with junk as the limit rises.

The victim ended with `f + 1` times the weight of all the chains. With a `collection_depth` of 256 that was 479 MB, where 43 are counted, after 200 s. By arithmetic it is 700 MB at 150 validators, and over 20 GB with a depth of 1,024.

## The cause
[Every stock stayed above what `f + 1` peers were charged for](public-twins-outweigh-the-stocks.md), and `f` of those can be liars. So whatever one honest peer was charged for, each liar could have held too.
Amounts cannot tell `f + 1` honest holders of one history from one holder and `f` liars. Only the honest agree on *which* twins matter.

## The fix
No stock grows. While one is full, everyone is asked about 256 of its twins twice a second, beginning with those that were asked about longest ago. A twin is refunded once `f + 1` peers **endorse** it, or the asker does.
A validator endorses the history of its own vertices, of what is backed, and of what `f + 1` have vouched for. [Rule 5](../../../docs/design/protocol.md) argues that this frees every honest peer's stock, and that it gives liars no room.

Vouches count before delivery, since the validator that asks may be too far behind to vouch, and the others cannot deliver without it. Echoes do not count, since liars can have each honest validator echo different chains.

| Not built | Why |
| --- | --- |
| A ceiling, or slow growth | The first brings the halt back. With the second a long stall still fills the memory. |
| Growth of `1/(f + 1)` for each peer | `f` holders can be full of other twins, and the last needs room for all. |
| One pool that peers hold in turn | Twins would have to leave the graph and the log, and `f` turns can be liars'. |
| Fetching from the head downwards | It needs a second store for vertices without parents, and a head that is known to be needed. |
| Counting the peers that *send* a twin | It needs no message. But all `f + 1` must send the same part, and full parking or a cut answer can prevent that for good. |

## The test
`stocks::liars_get_no_larger_stocks_for_what_one_honest_peer_is_charged`, at 16 validators with a small stock. The tests in `endorsing` take the rule apart, and each of six breaks of it failed one.
With no refund, the halt of `stocks::public_chains_of_twins_that_outweigh_every_stock_are_fetched_all_the_same` is back.

The first cases now end with 23 MB charged where it was 71, and 22 where it was 479. That leaves out what was refunded, which is at most the chains: 3 and 21 MB.

Twenty variants were run once each at 16 validators, with a small stock and 256 rounds. The liars vouched to no holder, one, `f` or all, or for each chain to another. In half of them they flooded the victims and endorsed their own junk.
The victim never accepted more than 600 of those twins, where it had accepted up to 3,200. The heights went on in all, 1.5 to 34 s after the return. Before the fix that was 1.8 to 32 s.

## What is left
- **What is public must still be held,** once. A hidden chain of each of 49 liars is 14 MB for every 32 uncollected rounds, and [stuck](../../../docs/design/protocol.md) validators let more through as a stall goes on.
- **It comes at no more than 512 twins a second,** once the stocks are full. If a question goes unanswered while 49 liars keep their stocks full of small twins, it is two minutes until it is asked again. [One validator among 150](../../reviews/attacking-endorsements.md) waited 110 s.
- **A new way to make honest validators pass on junk would be a halt again,** as [the last one](honest-validators-spread-liars-twins.md) was. Stocks that grew would have made it a waste of memory, if `f + 1` peers passed it on. [One more](a-delayed-proof-fills-an-honest-stock.md) has since been found.
