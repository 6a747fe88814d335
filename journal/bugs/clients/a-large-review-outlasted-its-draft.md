# A review of a large trade outlasted its draft

**State:** mended
**Cost:** A review may leave another venue's account unproved though the reader has a right on it. It then says that the reader may pay.

## How it showed

An independent test of the clients co-signed a net on 1,000 of the cosigner's accounts through gateways. The review took 25 to 40 s, and the draft had expired. The last release's gateway asked nothing, and so could not say which accounts were the cosigner's.

## The cause

The review asked one question for each account, eight at a time, and each takes a commit.

## The fix

It reads the cosigner's own accounts by pages. It asks about the others 32 at a time, and stops once that finds none, since most are the drafter's and have no answer.

## The test

`a_review_asks_about_the_cosigners_accounts_by_pages` in `crates/cli/tests/cli/venue/answers.rs` counts the questions in the log.
