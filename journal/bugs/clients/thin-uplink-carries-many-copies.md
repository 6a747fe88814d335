# On the least uplink, a cycle is uploaded many times over

**State:** open
**Cost:** none

## How it showed
An independent test of the clients sent 1 MB with `--unordered` and with `--in-parts`, at 0.55 Mbit/s behind a queue of 150 kB. That took 69 to 114 s, and five to eight times the bytes. A whole net took 30 s. Nothing was paid twice.

## The cause
This is from reading, and the share of each part has not been measured. A new client takes its uplink to be wide, and begins the whole cycle towards five validators. It gives that up after a second, but its sockets still send what they have taken. Then the window falls no lower than 2 Mbit/s allows. So a part can be overdue while it is still uploading, and its copy makes both later. Only a net's copies wait for the upload that is under way.

## What is left
No fix has been tried. Every large part's copies could wait as a net's do. But [a busy uplink hides a silent validator](busy-uplink-hides-a-silent-carrier.md) from that rule, and a cycle's own parts keep it busy. So that bug comes first.

## The test
`an_unordered_cycle_crosses_the_least_uplink_less_than_three_times`, in `crates/node/tests/api/uplink.rs`, is expected to fail.
