# A stranger's TLS hello holds a place for peers' handshakes for 256 s

**State:** mended
**Cost:** A peer that calls from another address than the one it listens on must end its handshake in 32 s, which bears a round trip of about 12 s. A validator looks up the names of unlinked peers that dial it.

## How it showed

By reading. It was the cost of [letting far peers link](a-long-round-trip-cuts-a-link.md). Three hellos a second kept all 640 places full, where that took 160 a second before.

Each new caller then evicted the oldest from the address that had the most. So a near peer still got in. But beside strangers at 640 addresses, a far peer whose dials overlap had the most, and lost its longest dial.

## The cause

The listener cannot know who calls until the handshake ends, so it gave the longest time to any whole hello.

## The fix

Only a caller at a validator's address gets the longest time, and as many dials as the validators there can have under way are evicted last. Strangers can still fill the other places, with 20 hellos a second, but that displaces only callers at other addresses, oldest first.

One design was rejected, which needs no addresses: keep a caller only while its address goes on dialling. A far peer's short dials never reach the listener, so it calls as rarely as a stranger would.

## The tests

`a_hello_holds_its_place_for_over_a_minute_only_from_a_validators_address` and `strangers_at_many_addresses_displace_none_of_a_far_peers_dials`, in `crates/transport`.
