# A read counted `f + 1` by the committee that it began with

**State:** mended
**Cost:** A read whose last answer shows a new committee is asked again.

## How it showed

An independent test of the core took a chain from 13 validators to 4 with one decree. With all four healthy, `account` failed as `not_current` or `not_held`. By reading, growth was worse: from 4 to 7, the present could rest on two liars' answers.

## The cause

A read began again when the committee changed, and kept the number of answers that it needed.

## The fix

`Client::ask_several` works the number out for each committee.

## The test

`a_read_counts_its_answers_by_the_committee_that_it_ends_with` in `crates/cli/tests/cli/venue/council.rs`.
