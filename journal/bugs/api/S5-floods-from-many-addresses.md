# S5: A flood from many addresses can keep a venue's new connections out

**State:** partly mended
**Cost:** strangers may hold twice as many connections; while over 256 new addresses hold strangers' connections, one from an address that has had a turn and proved nothing waits in line, about 2 ms for each address ahead of it; a key exchange for each dial, and at a start for each venue

## How it showed
Under `pests` on real machines, 10 of 160 newcomers with a key got no height in 3 s. An independent check could not reproduce that on one machine. By reading, two things were wrong:
1. With `--tls`, the lab's strangers spoke plain HTTP. From another machine they were only refused, and so tested nothing.
2. A connection is a stranger's until it shows a credential, and there are 256 places for those. If each is held from an address of its own, the oldest makes room, and that may be a venue in its handshake.

## The cause
Before its credential, only its address tells a venue's connection from a stranger's.

## The fix
The lab's strangers now shake hands. [D9](D9-api-thread-and-workers.md) mends one way in which a newcomer was locked out.

A validator remembers the last four addresses at which each venue, and its readers, showed a credential. Four connections from each are evicted last.
Any other address keeps its place for 0.5 s, and new ones wait in line for that, with one place in the line each. A flood of handshakes can use up half of that time.

On a real validator, each flooding address came back as soon as it was closed, and a venue showed its credential 0.3 s after its first byte. Of eight tries, so many got in:

| Addresses in the flood | From where it had called before | From a new address |
| --- | ---: | ---: |
| 600, before the fix | 0 | 0 |
| 600 | 8 | 8 |
| 3,000 | 8 | 0 |

The line was first come, first served, and beyond about 1,500 addresses it was longer than a dial's 3 s. But a venue needs one turn, and a flood must come back.
So the line now remembers the last 50,000 addresses that it served, and others go first, the newest foremost. Beside 3,000 addresses on a real validator, eight new addresses of eight then got in, and none before.
Beside 6,000, all got in with either program, probably because the limit on silent connections then shortens the line.

A hostile venue's remembered address skipped the line, and each of its arrivals evicted another's handshake. The line now fills at most half of the places with addresses that are within their 0.5 s, so there is always
another to evict. The places are now 512, so that the line is as fast as it was.

## The test
`a_stranger_shakes_hands_where_the_api_is_reached_by_tls`, in `crates/lab/tests/pests.rs`. In `crates/api/src/server/tests.rs`: `a_venues_handshake_outlasts_a_flood_from_hundreds_of_addresses`
and `a_venue_gets_in_from_where_it_has_called_before_beside_a_flood_from_thousands`, `a_venue_at_a_new_address_gets_in…` `new_addresses_get_in_however_long…` and `a_venue_gets_in_beside_a_flood_that_a_hostile_venue_helps`.

## The second fix
That left a flood whose fresh addresses come faster than the line moves, which is 500 a second. It kept out a venue at any address that the validator had not seen since it started. This was once listed as a limit, wrongly.

- A client now shows [a pass](../../decisions/660-a-pass-in-the-first-packet.md) in its first packet, and does not wait in that line.
- The remembered addresses are saved in the data folder, for callers that show none.
- Each arrival at a full limit went through every party, to find whom to evict. The parties are now kept in order.

One real validator was restarted, and then met 2,000 fresh addresses a second. Of eight runs of `tidewater account`, so many were answered within 2 s:

| The caller | Before | After |
| --- | ---: | ---: |
| A venue's key, at a new address each time | 1 | 8 |
| A read key, the same | 1 | 8 |
| A client with no pass, the same | 0 and 4 | 1 |
| That client, where it had called before the restart | By lot, until it had got in once | 8 |

At 5,000 a second the busy machine gave erratic waits even at a known address, and that was not repeated with passes.

The tests are in `crates/api/src/server/pass_tests.rs`. `a_venue_at_a_new_address_gets_in_beside_a_flood_that_never_repeats_one` was the expected failure. It now shows a pass, and also meets a flood that is ten times as fast.

## What is left
All of this is at an address from which the member has never called, or not among its last four.

- **A caller with no pass,** such as `curl` or a client of `1e0b66df`, waits in the line as before. It does nothing before its handshake that a flood cannot. `a_caller_with_no_pass_gets_in…` is expected to fail.
- **A read key, or a key in an HSM,** has a pass that is dearer to check. A validator checks at most 4,000 of those a second, so a flood that forges more competes with them. That is by arithmetic. The decision says what is left to try.

Connections that have shown a credential are not touched, and a firewall that lets only venues reach `api_listen` prevents it.
