# A height that was given up seems pruned

**State:** open
**Cost:** none yet

## How it showed

In an independent check, three idle gateways had verified heights near 713, and the chain went on from 221. The first request to each, for events,
an account or a withdrawal, took 3 s and failed with 410 `not_held`. The second was answered rightly.

## The cause

A read asks for the client's verified height or above. Every validator says that it does not hold that yet, and `ask_several` takes those words for pruning.
The first refusal starts a canvass, which finds the hand-over just after the read has failed.

## What would mend it

Before it gives up, a read could ask for hand-overs, and begin again if its floor has fallen. That adds a round trip to every read of pruned history. It has not been tried.

## The test

`a_read_from_above_the_base_does_not_take_a_hand_over_for_pruning` in `crates/cli/tests/following/client.rs`, which is expected to fail.
