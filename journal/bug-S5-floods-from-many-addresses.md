# S5: A flood from hundreds of addresses can keep a venue's new connections out

**State:** partly mended
**Cost:** none

## How it showed
Under `pests` on real machines, 10 of 160 newcomers with a key got no height in 3 s. An independent check could not reproduce that on one machine. By reading, two things were wrong:
1. With `--tls`, the lab's strangers spoke plain HTTP. From another machine they were only refused, and so tested nothing.
2. A connection is a stranger's until it shows a credential, and there are 256 places for those. If each is held from an address of its own, the oldest makes room, and that may be a venue in its handshake.

## The cause
Before its credential, nothing tells a venue's connection from a stranger's.

## The fix
The lab's strangers now shake hands. [D9](bug-D9-api-thread-and-workers.md) mends one way in which a newcomer was locked out.

## The test
`a_stranger_shakes_hands_where_the_api_is_reached_by_tls`, in `crates/lab/tests/pests.rs`.

## What is left
The second. Connections that have shown a credential are not touched, and a firewall that lets only venues reach `api_listen` prevents it. Keeping places for addresses that have
proved a venue before would narrow it, and was not tried. `a_venues_handshake_outlasts_a_flood_from_hundreds_of_addresses`, in `crates/api/src/server/tests.rs`, is expected to fail.
