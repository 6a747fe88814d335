# While its proof was delayed, a liar could fill an honest peer's stock, and stop the rounds for good

**State:** mended
**Cost:** none

## How it showed
In a script with 16 validators, of which five lied, a `collection_depth` of 96 and a stock of 75 kB. For 64 rounds one honest validator was a round behind, and of all that it sent only its fetches arrived.
Then all links were good. No round ended after the next, in the five minutes that were run.

1. The liars vote for no leader, so nothing is collected.
2. In each round one of them shows validator 0 a large vertex whose parents are all public. Nobody cites it.
3. The one that is behind asks validator 0 for whole rounds, and is sent that vertex. The liar has just shown it another, so validator 0 is charged for a twin.
4. After 61 rounds that stock is full, of twins that nobody [endorses](liars-grow-the-stocks.md#the-fix).
5. The other liars show each honest validator twins of its own, and fall silent. The asker can never accept validator 0's next vertex, and every quorum needs it.

That stock is scaled down. By arithmetic, 49 liars fill one at 150 validators in five rounds. That was not run.

## The cause
An answer about whole rounds has the newest vertices whose parents are all public, unless their author is convicted. That was thought to be two of each liar, since the asker convicts at the first twin.
But it is the *sender* that must know, and nothing bounds how long a proof takes to reach it. The same script also halted the stocks that grew, since only one peer is charged.

## The fix
An author's newest vertices are left out while any older one of its own is held and not public. So of those that were sent, at most two are not public, whatever is delayed.
An honest author loses nothing, since its older vertices are in the history of those public parents.

Leaving out all that is not public or ours is simpler. But a validator that signs nothing then cannot serve its top round, and five tests failed.

## The test
`stocks::a_liar_whose_proof_is_delayed_cannot_fill_an_honest_stock_through_whole_rounds` is the first case. Without the fix the heights do not go on.
