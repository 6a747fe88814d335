# The libraries' `withdraw` may repeat a withdrawal that was never anchored

**State:** unconfirmed
**Cost:** none yet

## How it showed

By a review of [the mend that lets `withdraw` repeat its answer](a-withdrawn-id-became-used-before.md). Nobody has played it.

## The cause

A command that can mark its answer takes a withdrawal with no quorum in reach, says `anchored: false`, and writes it to the journal. Retired keys could have forged it. A later `withdraw` of a library believes the journal, and returns a bare empty list.

## What is left to try

Let the marked call leave such a withdrawal out of the journal. The id then stays unfinished until a quorum has confirmed the epoch.
