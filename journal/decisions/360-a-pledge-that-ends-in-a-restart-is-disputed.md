# A pledge that ends in a restart is disputed

**State:** in force
**Area:** ledger
**Decision:** A pledge that was in force at a restart's base, and is past its time at the first new height, pays neither side until one gives way or the council decides. A pledge's clock stands while either side is held.
**Cost:** After each restart, pledgees must release the pledges that ran out in the outage, even if nothing was lost. Two more passes over the pages of profiles, once.

## The problem
Three faults, of which two were filed as limits: [a lost `reopen` revived a pledge](../bugs/ledger/a-lost-reopen-revives-a-pledge.md),
[a lost hold let one lapse](../bugs/ledger/a-lost-hold-lets-a-pledge-lapse.md), and [so did its pledgee's hold](../bugs/ledger/a-held-pledgee-loses-its-pledge.md).

The argument was that two histories leave one state, and need opposite answers. That is so, but it assumed that the account must go to
one of the two. It also hid a commoner case, which needs only one restart: the pledgee took its collateral in time, that height was lost,
and the pledge had lapsed when the chain resumed.

## The rule
Time tells the sure cases from the rest, since no lost height is later than the first new one.

| The pledge | It is |
| --- | --- |
| Had lapsed at the base | Cleared |
| Ends at or after the first new height | In force, and holds stop its clock |
| Anything else | Disputed |

A hold's time no longer outlives a restart, which was the cause of the revival.

## Options, and attacks on them
| Option | Why not |
| --- | --- |
| The pledgee must claim it in its `reopen`, or it lapses. | A pledgee that overlooks one loses its collateral. On a private chain it cannot even list them. |
| The keeper gives way with any new pledge. | It would name the next millisecond. A day's grace only moves the trick to a weekend. So the new pledge has no end. |
| Dispute every pledge that ends under a hold, and delete the grace. | A defaulter could then send any pledgee to the council by reopening late. With the grace it needs a second restart. |
| An order that decides one pledge. | An administrator can already act for the keeper, and `void_pledges` for the pledgee. It is heavier, and should be rare. |
| A new kind of restriction. | Generated clients would get a second object in that union, under new names. A field in the pledge breaks none. |
| A pledgee's hold stops no clock, or it could extend its pledge for ever. | It could have taken the whole account by reopening, so it gains no money by waiting. It cannot pay anyone meanwhile, and the council can lift its hold. |

## What is left
If the lost heights' clocks were ahead of the first new height's, a pledge that lapsed there is in force. That is the same as a lost release:
the keeper sees it before it reopens, and nothing moves until then.

## Wrong guesses
I first marked disputes only at the first new height. Two restarts with no height between then forgot the earlier hold, and cleared a pledge
that it had kept. So they are also marked as a hold begins.

## The tests
`across_any_restarts_no_pledge_comes_back_and_none_lapses_unseen`, in `crates/ledger/tests/ledger/holds.rs`, goes back to any kept height, in
100 seeds. `check/migration/test_repeats.py` has a dispute on real processes. The Go ledger replays
`vectors/protocol-12/holds.json`. It agreed on all 35 seeds that were tried. The one that is kept is the first that notices each of six faults
put into `check/ledger/holds.go`.
