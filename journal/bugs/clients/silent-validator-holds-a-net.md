# On a thin uplink, one silent validator holds up a net

**State:** partly mended
**Cost:** an uplink that suddenly falls to under half its pace may carry two copies at once

## How it showed
An independent test of the fixes paused the validator to which a venue uploaded a full `net` batch at 3 Mbit/s. The net took 10 to 12 s. Before [the fix for the least uplink](least-uplink-stops-a-net.md) it took under 4.

## The cause
That fix held every other copy back until the first upload had ended, and gave that upload 9 s, however soon the uplink was idle again.

## The fix
The next copy goes once the last has had twice the time that it needs, at the uplink's measured pace.

## What is left
That makes three uploads' time, which is over 6 s below about 1 Mbit/s. A client that has yet to measure its uplink still waits the 9 s. It would have to see its sockets drain to do better.

## The test
`a_net_leaves_a_silent_carrier_once_the_uplink_should_have_carried_it`, in `crates/node/tests/api/uplink.rs`. The test after it, at 0.8 Mbit/s, is expected to fail.
