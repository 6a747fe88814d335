# On a busy thin uplink, a silent validator holds up a net

**State:** open
**Cost:** none

## How it showed
It is what [the fix for an idle uplink](silent-validator-holds-a-net.md) leaves, and was found by reading that fix. A venue on 0.8 Mbit/s sends four small cycles a second beside a net. The validator that is reading a full batch of the net falls silent, and a copy leaves after 8.7 to 8.9 s. The net is paid in the end. With small cycles twice as large, whose copies take about two thirds of the link, it was not paid within a minute. That was not tried without the silent validator.

## The cause
A copy waits until all the client's sockets are idle, or the upload has had twice its time at the measured pace. Other cycles prevent the first, and a new client has measured nothing. That leaves the request's limit of 9 s.

## What is left
No fix has been tried. A shorter limit would bring back [two copies that both time out](least-uplink-stops-a-net.md). The client could watch each upload's own socket, but must then tell a silent validator from a connection that the others starve.

## The test
`a_net_leaves_a_silent_carrier_although_small_cycles_keep_the_uplink_busy`, in `crates/node/tests/api/uplink.rs`, is expected to fail.
