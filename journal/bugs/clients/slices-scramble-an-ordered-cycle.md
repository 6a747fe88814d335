# One net in slices let all of an ordered cycle's parts leave at once

**State:** mended
**Cost:** none

## How it showed
An independent test put two `net` lines before 200,000 payments. At 20 Mbit/s the cycle took 20 to 50 s, and was logged 6 to 11 times.

## The cause
Every part of a cycle that had any slice counted as awaited by the others, so they overtook each other and were dropped.

## The fix
A part is awaited only while it begins inside a net that is under way. The same test then took 6 s and was logged once, in one run.

## The test
Parts now leave together on purpose, since [early batches wait](../../decisions/330-early-batches-wait.md). `the_parts_of_an_ordered_cycle_with_a_net_in_slices_are_never_dropped`, in `crates/node/tests/node/api/uplink.rs`.
