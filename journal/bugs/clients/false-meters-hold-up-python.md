# Liars' false meters used up the patience of Python's reads, and false draws still cost seconds

**State:** mended
**Cost:** Python reads each true page of profiles twice, first without its meters

## How it showed

Of 150 addresses in front of four real validators, on a busy machine, the 49 nearest answered each read of an account with two million false meters.
Python read 100 accounts at once, and ended in `UnansweredError`. So did a second new client.

The same liars got round [the fix for false draws](false-draws-hold-up-python.md), with receipts in which one integer had 3.5 MB. 50 lookups took 22 and 48 s.

## The cause

Python read every meter before it hashed the page. That blocked the event loop, so honest validators ran out of their time too.
And its way of passing over draws took one step for each byte, once a single integer was left.

## The fix

A page is first skimmed, as results are. Passing over integers now takes the same few steps whatever their bytes.

The 100 accounts now take 7 and 32 s, and the lookups 5 and 7 s. A draft of 32 accounts takes 14 to 17 s, where it took 49 s, and commits.

## The test

Python now uses Rust's decoder, whose test is `false_meters_take_few_steps_to_refuse` in `crates/types`.
