# After a long outage a start waits ten minutes for the silent

**State:** partly superseded by [580](580-a-cold-start-fails-closed.md)
**Area:** disks
**Decision:** If a validator's last vertex is over a minute old, and at most `f` peers answer that they are signing, it waits for every silent peer. It waits ten minutes. SIGUSR1 ends the wait.
**Cost:** Beside a dead validator, an outage of nearly all lasts ten minutes longer, unless `f + 1` operators act.

## The problem
[Old images cannot be told from an honest restart](../bugs/disks/A3-old-backup-forks.md). One current validator stops the fork, but it was given only 2 s to answer.

## The options
| Option | Verdict |
| --- | --- |
| Wait until all answer or an operator acts | One dead validator would then keep the chain from resuming by itself. |
| Ten minutes, if the outage was over ten minutes | An image of nine minutes would still get 2 s. |
| As long as the outage, from one minute to ten | Built first. An image of 61 s gave the current validator only 61 s to boot, though its boot does not depend on that age. |
| Ten minutes, if the outage was over one | Chosen. A quick restart stays quick. |
| End the wait by a setting or a flag | It would stay in the config or the unit, and disarm the next start. A signal acts once. |

A peer answers that it is signing only once its own start is over. Any `f + 1` such peers include one of each quorum, so a validator that returns to a running chain does not wait.

We first overlooked that vertices are hours apart in a long stall, so a restart with `hurry_after_start` waited too. In such a stall that setting now ends the wait.

## A cost that a sweep found
Two of 3,120 fresh seeds failed the simulator's demand for progress: 923119 at 5 validators, and 920984 at 6. [Wrong clocks had faked an outage](../bugs/time/fast-clocks-fake-an-outage.md).

## What it does not cover
An image that is under a minute old by the validators' clocks, or from before the chain's first start, gets the 2 s. A machine that is resumed with its memory makes no start at all.

## The tests
`old_images_wait_for_a_current_validator_that_starts_nine_minutes_late` and the two after it, in `crates/validator/tests/validator/images.rs`.
