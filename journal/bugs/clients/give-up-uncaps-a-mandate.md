# A `--give-up` between the two cycles of `mandate` left a mandate with no cap

**State:** mended
**Cost:** the mandate's batch has a deadline, and is signed again after a hand-over

## How it showed

Independent tests of the core and of the clients both found it. The grantee took 1,000,000.00 on a room of 500.00.

## The cause

Only the client ordered the two cycles. The second batch never expired, and so outlived the cap.

## The fix

It now expires at the next offline hand-over, and names the cap's id in `after`. Resuming it settles the cap first,
and takes the meter's number from that. `after` alone would not do: the cap's id could be withdrawn.

## The test

`a_mandate_whose_cap_was_given_up_commits_only_behind_a_new_cap`, in `crates/cli/tests/following`.
