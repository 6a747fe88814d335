# `cosign review` hid that a signature released the reader's collateral

**State:** mended
**Cost:** in protocol 11, a co-signed trade that releases a signer's pledge must be drafted by the pledgee

## How it showed

An independent test of the clients had North pledge 1,000,000 USD to South, and draft a trade that debits that account. The review said that South could pay 0.00 USD. South signed, and lost it all.

## The cause

The review took a debit for another signer's if that signer keeps the account. The ledger asked who controls it: a pledgee or an administrator. No review could know that, since the drafter can attach an old proof, or pledge afterwards.

## The fix

From protocol 11 a cosigner lends no right of control over an account that another signer keeps. Who keeps an account never changes, so the review is true whatever happens later. The ledger and the review both ask `Signers::control`. Where the right is still lent, to the drafter and on protocol 10, the review counts it: in `pay` if the pledge is proved, and otherwise in `pay_if_pledged`.

Having `sign` read each account was rejected, since it loses the race. Withholding the drafter's right too would have ended the exchange of collateral in one trade.

## The test

`a_signer_never_loses_more_than_its_review_said` in `crates/cli`, over random ledgers, pledges, administrators and drafts, with proofs from before those changes.
