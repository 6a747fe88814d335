# Liars can grow their stocks of twins by having one honest peer charged

**State:** open
**Cost:** none, since nothing was changed

## How it showed
In a script with 64 validators and default settings, of which 21 lied. One honest validator was away, so the rounds stood still. Within 30 s another held 71 MB of twins, where the liars' usual stocks and all that was public come to 25.

1. Each liar shows `f + 1` honest validators a hidden chain, with one large vertex in each uncollected round. It shows the victim other vertices in those slots.
2. The liars echo the chains, and vouch for them to one honest validator alone. With one away, nobody else has a quorum of vouches. That one cites them all.
3. The victim fetches them from that peer, and is never shown that they are backed. So the peer stays charged for all of them.
4. Each liar fills its own stock with junk as the limit rises.

The victim ends with `f + 1` times the weight of all the chains, and then it stops growing. With a `collection_depth` of 256 that was 479 MB, where 43 are counted, after 200 s.

## The cause
[Every stock stays above what `f + 1` peers are charged for](bug-public-twins-outweigh-the-stocks.md), and `f` of those can be liars. So whatever one honest peer is charged for, each liar may have held too.

By arithmetic that is about 700 MB at 150 validators, where [the sum](../docs/operations.md#memory) counts 88. It is in proportion to the uncollected rounds, so a `collection_depth` of 1,024 makes it over 20 GB.
Twins that [stuck](../docs/protocol.md#bounded-history) validators have echoed would be multiplied in the same way, and those grow with the stall. The liars can add about 5.5 MB a second. None of that was run.

It takes a stall in which an honest validator is away or cut off. When the liars vouched to everyone, each chain was refunded as soon as it was whole, and at 64 no stock grew. A height that collects the rounds frees it all.

## The test
`stocks::liars_get_no_larger_stocks_for_what_one_honest_peer_is_charged`, at 16 validators with a small stock, is expected to fail.

## What is left
No fix was built. The victim cannot tell a liar's junk from an honest peer's part of a chain until the chain is whole. A ceiling brings back the halt that the growth mended, and slow growth turns that halt into a long wait.
It would take fetching a long history from its head downwards, by digests, so that only what is known to be needed is held.
