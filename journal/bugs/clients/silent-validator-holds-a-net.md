# On a thin uplink that is otherwise idle, one silent validator holds up a net

**State:** mended
**Cost:** an uplink that suddenly falls to under half its pace may carry two copies at once

## How it showed
An independent test of the fixes paused the validator to which a venue uploaded a full `net` batch at 3 Mbit/s. The net took 10 to 12 s. Before [the fix for the least uplink](least-uplink-stops-a-net.md) it took under 4.

## The cause
That fix held every other copy back until the first upload had ended, and gave that upload 9 s, however soon the uplink was idle again.

## The fix
At first the next copy went once the last had had twice the time that it needs, at the uplink's measured pace. That still took 11.6 s at 0.8 Mbit/s, and did nothing for a client's first upload.

Now it also goes once the client's sockets have taken under 16 KiB for a second and a round trip. Nothing then competes with it. A proxy that takes everything at once makes the sockets look idle too, and a copy each second would stop the net altogether. So this is a guess, which is made again only once its copy has won. Until then, idle sockets count only after the time that the least uplink needs.

A silent validator may swallow a whole copy, so each one still costs up to an upload and that second. No client can avoid that on a link which carries one copy at a time. And if other cycles keep the sockets busy, only the older rule applies. [That part](busy-uplink-hides-a-silent-carrier.md) was mended later, by [acknowledgements that replace the guess](../../decisions/275-pings-acknowledge-an-upload.md).

## The test
`a_net_takes_six_seconds_beside_a_silent_carrier_if_two_copies_take_five` and `a_first_net_leaves_a_carrier_that_falls_silent_in_the_middle`, in `crates/node/tests/api/uplink.rs`, fail without the fix. The last test there holds the guess in check.
