# A pledgee's own client co-signed a void pledge

**State:** mended
**Cost:** On protocol 12, co-signing or sending a draft with a pledge reads the council's state.

## How it showed

An independent test of the clients had an administrator draft a pledge beside a loan. The council passed `void_pledges`, and the lender then signed and settled. Both lines were `ok`, and the account was emptied.

## The cause

Only the drafter looked for [a void pledge](../ledger/a-void-pledge-is-ok.md), and the one who loses by it is the cosigner.

## The fix

A cosigner looks before it signs, and every signer before it sends. A private chain hides the account's keeper from a cosigner. So if the drafter administers any venue with `void_pledges`, the draft must prove that the account is the drafter's own. Only such a drafter adds that proof, since a cosigner of the last release refuses a draft that has it. The journal does not keep that proof, so `settle` then needs the draft's file.

## The test

`test_a_lender_neither_signs_nor_sends_a_void_pledge` in `check/guards/test_newcomers.py`.
