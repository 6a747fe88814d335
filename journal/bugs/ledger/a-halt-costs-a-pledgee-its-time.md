# An issuer's halt costs a pledgee its collateral

**State:** mended in protocol 13. A chain of 12 has it until it is raised
**Cost:** protocol 13. The shortest halt keeps every pledge of its asset in force for a day, as a freeze does for one account

## How it showed
An independent test of the ledger halted a pledged bond for 12 s, and kept sending `resume` and `halt` in one batch. All 58 of the pledgee's tries failed. The pledge ended 0.05 s after the halt, and the issuer took the collateral.

## The cause
A pledge lasted as long again as its last halt, and the issuer chooses where one halt ends and the next begins.

## The fix
From 13, any halt that ends leaves the pledgee a day. [The decision](../../decisions/620-protocol-13.md) says why a stopped clock is not enough.

## The test
In `crates/ledger/tests/ledger/protocol_13.rs`, the scene `halts_cost_a_pledgee_no_time` holds on 13, and fails on 12.
