# A liar that alone holds certified heights can stretch a start by 30 s for each

**State:** open
**Cost:** none yet

## How it showed
In memory, with four validators. Three went back to images. The fourth showed a far certificate, and served one height every 20 s. After five minutes the three had signed nothing.

## The cause
[A start waits for a far certificate](images-contradict-a-peer-without-vertices.md) until no height has come for 30 s.

## Why the wait must stay
An honest peer on a bad link sends the same messages at the same times. A rule that gives up on the liar gives up on that peer too, and contradicts receipts that it was still handing over.
A limit on the whole wait, or on the last heights, would do just that.

The liar must hold heights that the honest can neither fetch nor order from their own disks. By reading that takes more than `f` faults, or is one of the last 64 heights before a crash, whose deciding vertices were never synced.
Operators can end it by a hand-over that gives up those heights.

## What is left to try
This page once said "no bug". But with at most `f` faults the liar need never be the only holder: a validator could sync the deciding vertices before it signs a header. That would put a sync on each receipt's path, and was not built.

## The test
`a_power_cut_leaves_no_certified_height_that_only_a_liar_can_supply` is expected to fail. It shows one such height, beside one liar and one absent validator. Nobody has shown the lead of over 16 that earns the 30 s, with so few faults.

In `crates/validator/tests/validator/images.rs`, `a_start_waits_for_as_long_as_a_lone_peers_heights_come` demands the wait. An expected failure once demanded the opposite of the same run. A review of the design had it removed: the heights are certified, whoever holds them, so to sign would [contradict receipts](images-halt.md).
`heights_that_the_honest_can_order…` shows that a liar which merely holds far certificates alone delays a restart by under 3 s.
