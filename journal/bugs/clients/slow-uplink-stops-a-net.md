# A large net did not commit over an uplink of a few Mbit/s

**State:** mended
**Cost:** every open chain serves `POST /v1/answers`

## How it showed
An independent test of [whole nets](../../decisions/151-slices-wait-beside-the-ledger.md), before their release, sent 100,000 trades at 1 to 4 Mbit/s. Nothing was paid in 120 s, where parts took 42 s.

## The cause
No slice is answered until the last is ordered. The client took each early slice for overdue, and its copies crowded out the rest. The command's timeout also started again only with a receipt.

## The fix
While any slice has yet to be uploaded, and for 4 s more, the others only ask for their answers by name. On a thin uplink, later copies go two at a time. A slice's first upload counts as progress.
The preview of private chains lacks this unless it has coded parcels, since that route's timing would show other venues' ids.

## The test
`a_net_in_slices_gets_through_a_thin_uplink`, in `crates/node/tests/api/uplink.rs`.
