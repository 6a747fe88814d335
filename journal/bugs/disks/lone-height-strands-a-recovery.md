# One liar's report made all sign a base that no folder could reach

**State:** mended
**Cost:** The drafter keeps one copy of every reported height, and not only the best report's.

## How it showed

An independent test of the mended hand-over had a liar report only the newest certified height, two above the honest logs. All signed, no folder could reach the base, and the next hand-over undid three receipts.

## The cause

The draft took the highest report's heights alone, whether or not they joined any other.

## The fix

The drafter pools the heights of all reports. It fills a gap with heights that are made again from the graphs, which the lone header then certifies as its ancestors.

## The test

`a_liar_that_reports_only_the_newest_height_strands_nobody` in `crates/hand-over/tests/hand_over/rebuilding.rs`.

## What is left

With more than `f + 1` lost or lying, a liar may alone hold heights that no graph leads to. A plan from those strands the chain until another [goes back](a-lost-base-ends-the-chain.md).
