# Twins that liars had made public could outweigh every stock, and stop the rounds for good

**State:** mended
**Cost:** two more kinds of message, and time: what outweighs the stocks comes a stock at a time

## How it showed
In a script with 16 validators, of which five lied, a `collection_depth` of 256 and a stock of 75 kB. One honest validator was cut off for two seconds. No height came in the hour after it was back.

1. Each liar shows `f + 1` honest validators a hidden chain, with one large vertex in each uncollected round, and has its head made public. They cite it.
2. The other honest validators have been shown different vertices in those slots. To them each chain is twins, four stocks of them, and none is backed until its head is in.
3. Each holder's stock fills with a part of some chain, and no chain is ever whole. The liars fall silent.

That stock is scaled down. By arithmetic, a chain is as many stocks at 150 validators if 800 rounds are uncollected, which a genesis may allow. That was not run.

## The cause
A stock had a fixed size, counted for 32 uncollected rounds. But an author's own chain counts against no share, and what a stuck validator echoes grows with time. So no fixed size is enough.

## The fix
The first fix let every stock grow past what `f + 1` peers were charged for. [Liars could use that](liars-grow-the-stocks.md), so it has been replaced.
Now a twin in a full stock is refunded once `f + 1` validators endorse it, and a public vertex has so many honest holders. So rounds do not depend on our having counted how much liars can make public.

## The test
`stocks::public_chains_of_twins_that_outweigh_every_stock_are_fetched_all_the_same` is the first case. Without the fix the heights do not go on.
