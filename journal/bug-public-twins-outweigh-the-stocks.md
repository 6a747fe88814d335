# Twins that liars had made public could outweigh every stock, and stop the rounds for good

**State:** mended
**Cost:** memory: once an honest peer is charged for over half a stock of twins, each liar may have as much more held

## How it showed
In a script with 16 validators, of which five lied, a `collection_depth` of 256 and a stock of 75 kB. One honest validator was cut off for two seconds. No height came in the hour after it was back.

1. Each liar shows `f + 1` honest validators a hidden chain, with one large vertex in each uncollected round, and has its head made public. They cite it.
2. The other honest validators have been shown different vertices in those slots. To them each chain is twins, four stocks of them, and none is backed until its head is in.
3. Each holder's stock fills with a part of some chain, and no chain is ever whole. The liars fall silent.

That stock is scaled down. By arithmetic, a chain is as many stocks at 150 validators if 800 rounds are uncollected, which a genesis may allow. That was not run.

## The cause
A stock had a fixed size, counted for 32 uncollected rounds. But an author's own chain counts against no share, and what a stuck validator echoes grows with time. So no fixed size is enough.

## The fix
Every stock stays half of its usual size above what `f + 1` peers are charged for. One of those is honest, so liars alone raise nothing. A public vertex has `f + 1` honest holders, and one of any `f + 1` peers now has room.
So rounds no longer depend on our having counted the worst attack.

## The test
`stocks::public_chains_of_twins_that_outweigh_every_stock_are_fetched_all_the_same` is the first case. Without the fix the heights do not go on.

## What is left
Memory now gives way where liveness did. An honest peer is charged for more than half a stock only in such attacks, but [liars can multiply that by `f`](bug-liars-grow-the-stocks.md). It grows with the uncollected rounds, and with how long validators have been stuck.
