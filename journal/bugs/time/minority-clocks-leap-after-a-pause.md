# A minority of fast clocks moved the chain's time after a pause

**State:** mended
**Cost:** while no linked majority's clocks agree, a validator waits up to 2 s, once, for each peer that returns

## How it showed
An independent test of the core ran five validators, two of them an hour fast, and paused those two for 5 s. The time leapt by an hour, and a cycle failed as `too_late` 30 minutes before its cut-off.

## The cause
A lost link took the peer's clock reading with it, so the fast validators stamped by their own clocks until new answers came. A slow answer did the same, by up to its delay. And of two middle stamps the later counted.

## The fix
Readings outlast links, and a slow answer keeps the precision of the one before. A validator whose fresh readings make no majority waits for a new link's answer before it signs. In protocol 11 the earlier middle stamp counts.
[The decision](../../decisions/152-a-minority-of-clocks-decides-nothing.md) has the one case that no rule can tell apart.

## The test
`a_minority_of_fast_clocks_moves_no_stamp_when_links_are_cut_or_slow`, in `crates/validator/tests/validator/clocks.rs`.
