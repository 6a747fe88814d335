# On a busy thin uplink, a silent validator holds up a net

**State:** mended
**Cost:** a ping for each 16 KiB, until the uplink is known to be wide

## How it showed
It is what [the fix for an idle uplink](silent-validator-holds-a-net.md) leaves, and was found by reading that fix. A venue on 0.8 Mbit/s sends four small cycles a second beside a net. The validator that is reading a full batch of the net falls silent, and a copy leaves after 8.7 to 8.9 s. The net is paid in the end. With small cycles twice as large, whose copies take about two thirds of the link, it was not paid within a minute. That was not tried without the silent validator.

## The cause
A copy waited until all the client's sockets were idle, or the upload had had twice its time at the measured pace. Other cycles prevent the first, and a new client has measured nothing. That leaves the request's limit of 9 s.

## The fix
Each upload is judged by [what its own validator has acknowledged](../../decisions/275-pings-acknowledge-an-upload.md). The copy leaves after about a second, and beside the heavier load the net is paid in about 6 s.

## The test
`a_net_leaves_a_silent_carrier_although_small_cycles_keep_the_uplink_busy` and `a_net_gets_past_a_silent_carrier_beside_a_heavy_load`, in `crates/node/tests/node/api/uplink.rs`.
