# A quick hand-over went unseen for ten seconds

**State:** mended
**Cost:** one more canvass after the connections of `f + 1` validators have ended or been made again

## How it showed

In an independent check, four honest validators were stopped, handed over with `--give-up`, and started again within ten seconds. A gateway that had kept
running then called a given-up id committed, and paid nothing when it was repeated. After an outage of 15 s its answers were right.

## The cause

A client trusted its epoch for ten seconds after confirming it. That rested on the operators stopping the venues ten seconds before the validators, which nobody does before losing disks.

## The mend

At first that trust also ended when the connections of `f + 1` validators changed. It is now [a lease](../../decisions/118-a-lease-on-the-newest-epoch.md), which the hand-over's signers wait out.

## The test

`a_venue_gives_no_given_up_receipt_once_the_signers_have_waited` in `crates/cli/tests/following/leases.rs`.
