# A review with a key can outlast a large draft

**State:** unconfirmed by a test of ours, though an independent one repeated it
**Cost:** none yet

## How it showed

On a private chain, a gateway reviewed a net on 1,000 of its 333,000 accounts in 12.5 s, and one on 2,000 accounts on which it had mandates in 15 s. The draft lives for 10 s by default, so the trade could not settle. That was on two shared cores, with debug assertions. The last release asks nothing, and leaves those accounts undescribed.

## The cause

Each question takes a commit. The first case took 21 commits for its pages, and the second 55, at 32 accounts each.

## What is left to try

Give `describe` a share of the draft's life, and leave the rest undescribed. A gateway could also use the keepers that it already knows.
