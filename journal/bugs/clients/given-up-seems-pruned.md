# A height that was given up seems pruned

**State:** mended
**Cost:** A read of pruned history takes one more round trip to a quorum.

## How it showed

In an independent check, three idle gateways had verified heights near 713, and the chain went on from 221. The first request to each, for events,
an account or a withdrawal, took 3 s and failed with 410 `not_held`. The second was answered rightly.

## The cause

A read asks for the client's verified height or above. Every validator says that it does not hold that yet, and `ask_several` takes those words for pruning.
The first refusal starts a canvass, which finds the hand-over just after the read has failed.

## The fix

Before it says `not_held`, a read asks for hand-overs, and begins again if its epoch has ended.

## The test

`a_read_from_above_the_base_does_not_take_a_hand_over_for_pruning` in `crates/cli/tests/following/client.rs`.
