# A paid trade was said not to exist, if its net committed during the lookup

**State:** mended
**Cost:** None.

## How it showed

An independent record of clients' requests polled for the third trade of a net. The gateway said "the cycle is shorter, or was withdrawn" for 31 of 50 nets, and the command `spare` for 15.

## The cause

The lookup read two nonces at two heights. The first was still unused, and the second had become one of the net's spare nonces.

## The fix

The first proof that a nonce is unused fixes the height. Any nonce that its leaf lacks then counts as unused, and is not asked for.

## The tests

`every_interface_tells_the_truth_of_every_line…` in `crates/cli/tests/cli/venue/lines.rs`, which polls while each cycle commits.
