# Three ways to lengthen a stall are argued, and no liar plays them

**State:** unconfirmed
**Cost:** none yet

## How it showed

Each comes from reading, and would be one more way to [a wait of over 6 s](C5-waits-over-six-seconds.md).

- Two convictions in a row may bring back the stall that [decision 500](../../decisions/500-a-fresh-conviction.md) cut. `bait-heirs` tries that, and its figures do not show it succeeding.
- Liars may [run out an honest leader's wait](slow-leaders-earn-a-liar-long-waits.md#what-is-left) by holding back a vote that it needs, and so make the waits grow.
- Decoys may use up the turns to fetch a slot, so that an honest leader seems dead. [That attack](../../set-aside/README.md), `hush`, was not tried against today's fetcher.

## The next step

Write those liars, and measure them. There is no test until one succeeds.
