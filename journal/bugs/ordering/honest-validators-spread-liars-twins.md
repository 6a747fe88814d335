# Liars had honest validators spread their twins, and so stopped the rounds for good

**State:** mended
**Cost:** none

## How it showed
In a script with 106 validators and default settings, of which 35 lied. One honest validator was cut off for about three seconds. No round ended in the hour after it was back.

1. The liars show each honest validator 136 large twins of one of them.
2. Two at a time, they ask it for its own latest vertex *and* for a vertex that rests on four of those twins. It sends the four to everyone.
3. Every honest validator is now charged for 0.9 MB of twins at every other, of a [stock](../../../docs/design/protocol.md) of 1.05 MB. Nobody cites those twins, so only a new height would free that.
4. The other liars show each honest validator twins of its own, which it cites, and fall silent. Those no longer fit the stocks, so no honest validator can accept another's vertex.

## The cause
A parent of our latest vertex that two peers lack is sent to everyone. The code took all that an answer held for such parents, if our vertex was among those asked for.
So step 5 of bounded history was false: an honest validator did pass on twins that it had neither cited nor echoed.

## The fix
An answer is spread only if all of it is in the history of our own vertices.

## The test
`stocks::twins_that_liars_ask_for_beside_an_honest_vertex_are_not_sent_to_everyone`, at 31 validators with a stock of 175 kB. Without the fix one validator holds 3.3 MB of twins, where the liars sent it 0.2.
With this fix the first case, at 106, goes on.
