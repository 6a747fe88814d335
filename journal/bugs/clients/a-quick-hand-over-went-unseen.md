# A quick hand-over went unseen for ten seconds

**State:** mended
**Cost:** one more canvass after the connections of `f + 1` validators have ended or been made again

## How it showed

In an independent check, four honest validators were stopped, handed over with `--give-up`, and started again within ten seconds. A gateway that had kept
running then called a given-up id committed, and paid nothing when it was repeated. After an outage of 15 s its answers were right.

## The cause

A client trusted its epoch for ten seconds after confirming it. That rested on the operators stopping the venues ten seconds before the validators, which nobody does before losing disks.

## The mend

That trust also ends when the connections of `f + 1` validators change. Counting one connection would have let a liar force a canvass before every answer.

A client whose canvass reached nobody still trusts its journal until it has connected again, or for ten seconds. That is the [stated limit](../../../docs/following.md) for one that reaches no honest validator.

## The test

`a_venue_that_has_just_confirmed_its_epoch_asks_again_when_the_validators_restart` in `crates/cli/tests/following/client.rs`.
