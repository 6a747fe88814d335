# A large net that had been paid was refused as a cycle that cannot be sent

**State:** mended
**Cost:** such a refusal needs one read of the chain

## How it showed
An independent test of the fix for [nets in slices](../ledger/net-in-slices.md), before its release, repeated on a standby a net that protocol 10 had paid. It got `bad_cycle`, whose advice to net fewer trades paid them twice.

## The cause
The limit was checked before anything asked whether the id was used.

## The fix
The client reads the venue's nonces before it refuses. An id that has been touched goes on in parts, under the same digest.

## The test
`a_cycle_that_is_too_large_for_one_net_is_refused_unless_it_may_go_in_parts`, in `crates/cli/tests/netting.rs`, and `check/migration/test_protocol_10.py`.
