# `cosign review --key` failed on a machine whose clock was fast

**State:** mended
**Cost:** an account that was opened a moment ago may be shown as unproved, which counts against the reader

## How it showed

It was an untried lead from [the same fault in drafting](fast-clock-cannot-draft.md). The review waited for 20 s, which is longer than a draft lives, and failed as `not_current`.

## The cause

It read the accounts at the first height that is stamped later than its own clock.

## The fix

It reads them at the highest height of `f + 1` validators. Their assets and keepers never change.

## The test

`a_review_reads_its_accounts_without_waiting_for_the_present`, in `crates/cli/tests/following`.
