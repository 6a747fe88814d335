# B11: A stranger took every file descriptor

**State:** mended
**Cost:** under a limit of 1,024 descriptors the API keeps about 110 connections of each kind, where it kept 256; at the unit file's 8,192, about 1,850 silent ones for 2,048

## How it showed
At a hard limit of 1,024, about 1,030 idle connections with no key stopped a validator with `disk_failed`. At the unit file's 8,192, one address that connected and hung up took over 8,170.

## The cause
The API took three quarters of the descriptors, though strangers can hold 512 more at the peer port. And an evicted connection gave up its place at once, but kept its socket until its
task next ran, which was slower than the loop that accepts.

## The fix
The API's limits come out of what the peer port, the links and the data folder leave. Each open socket holds a permit, and nothing is accepted without one.

## The test
`a_flood_of_connections_leaves_descriptors_for_the_peer_port_and_the_log`, in `crates/api/src/server/tests.rs`.
