# While slow clocks hold the time back, a halt prolongs a pledge that has ended

**State:** limit
**Cost:** none

## How it showed
An independent test of [the rule for pledgees](../../decisions/625-a-height-lists-a-pledgees-debit-only-in-time.md) had three of seven clocks slow and two validators down. An issuer halted and resumed its asset 11 s after a pledge's end by every right clock. No header had passed that end, so the pledge got another day, and its pledgee was paid once the clocks were right. A freeze did the same, and is now left out as a debit is.

## Why it stays
[The validators cannot tell](unheard-majority-revives-a-pledge.md#what-protocol-12-cannot-do) whether the pledge has ended. If it has not, the halt must prolong it, or [the issuer robs the pledgee](../ledger/a-halt-costs-a-pledgee-its-time.md). So a halt that acts prolongs it in both cases, and the only other choice is to hold the halt back.

That would need the halt to be in time for every pledge of its asset. Any holder can make pledges that end every half second, which is sooner than a confirmation comes. So whenever liars kept parcels in doubt, a holder could keep the halt out for good. And beside slow clocks one ended pledge would keep it out while everyone else went on trading. A halt is for emergencies.

It takes over `f` liars or slow clocks, with right ones unheard. The issuer gains only the choice of the moment, since it could have halted before the end.

## The test
`a_halt_that_may_be_late_prolongs_no_pledge`, in `crates/ledger/tests/ledger/timing.rs`, is expected to fail.
