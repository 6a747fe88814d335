# Tests that had been loosened, and what mended pages left

A reading of the history found tests that were changed after they had failed. Each change below is its author's own, and nobody else has checked it yet. No fault was planted to see them fail, except where the table says so.

| Test | What it had lost | Now |
| --- | --- | --- |
| `test_a_statement_makes_one_read…` | It allowed 49 reads, where it had allowed one for each page and validator. | Every statement keeps that limit, and one of at most ten must keep the old one. Load only adds reads, and a second call would show in all ten. |
| The snoop | It might read `/v1/peers`, whatever that held. | Any other field there, or a false proof, is a leak. It failed at once on a new field, `newest_protocol`, which is harmless and now named. |
| The hoard's two tests | Batches of 200 kB had become 20 kB. | They play both. The heavy ones take six rounds, with the hoard or without. |
| The random test of restarts | It took `RefusedInUse` whatever the id's state. | The state that the error names must be true. Its 36 such refusals all say that the id is used, so the other two states are not met. |
| A frozen validator's attendance | A gauge that was stuck at 0 passed. | It must come back to a half. |
| An archive's health | It met no gap that was being filled, and awaited one validator. | It awaits all that run. A second test fills a gap, and health must mean that it is whole. |
| The assertion that certified heights rise | It was dropped, since a record's resume state can name another height. | The log goes by the record's own height, and the assertion is back. |
| `it_goes_on_if_only_the_one_that_has_forgotten…` | A failure at one of ten moments hid the rest. | It plays all ten, and the first must pass. It halts at 20, 30 and 40 ms. |

**Not restored:** the 187 mutants that CI never ran, dear batches after a first burst, `AfterUnused` in the transcript, and fresh convicts and lag in the model of history.

## The snoop's test that failed by chance

`views_stay_whole_through_a_crash_and_a_snoop_learns_nothing` once failed under load, and its output was not kept. We ran it 60 times, six at once on one core of a busy machine. **It failed every time, and never for a leak or a broken promise.**

Beside any pest the lab sends newcomers, and warns if one has no height within 3 s. The test allows no warning, so it measures speed. In two runs the first such warning was a refused connection to the validator that is restarted. `a_new_key_pays_above_the_ids_that_a_thief_has_used` has the same check.

That is probably the old failure's cause. The test is unchanged, since without that limit it would be less strict. The mend is for the lab to tell a late newcomer from one that never gets in, and to warn only of the second.

## What mended pages left

We read the section on what is left in 66 pages of closed bugs. These were open bugs, and are now listed: [a restore of a fork's other side](../bugs/disks/restore-across-a-gap.md), [a slow end of a stall](../bugs/ordering/a-long-stall-ends-slowly.md) and [an archive's slow return](../bugs/catching-up/an-archive-returns-slowly.md). Others were in the costs of fixes.

Most of the rest are of protocol 9 or of code that has gone, or lead to a listed bug or limit. These small ones are neither listed nor tested:

- A lying validator can use [a client's bandwidth](../bugs/clients/liar-in-http2.md).
- After a fork a liar can make a folder [keep unanchored heights](../bugs/disks/fork-repair-erases-the-archives.md), which no client believes.
- A lookup that meets [a damaged index](../bugs/disks/A9-damaged-index.md) gets `not_held` for about a second.
- A start at 250 million accounts replays for about 50 s, [by arithmetic](../decisions/450-checkpoints-by-the-states-size.md).
