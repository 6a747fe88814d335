# A stranger's TLS hello holds a place for peers' handshakes for 256 s

**State:** open
**Cost:** none yet

## How it showed

By reading. It is the cost of [letting far peers link](a-long-round-trip-cuts-a-link.md). Three hellos a second keep all 640 places full, where that took 160 a second before.

Each new caller then evicts the oldest from the address that has the most. So a near peer still gets in. But beside strangers at 640 addresses, a far peer whose dials overlap has the most, and loses its longest dial. Nobody has run that.

## The cause

The listener cannot know who calls until the handshake ends, so it gives the longest time to any whole hello.

## What is left to try

Nothing was built. Only validators' known addresses could get the long time, and be evicted last. A far peer behind a NAT calls from another address, and would then never link, unless its last one is remembered. A firewall that lets in only validators prevents it.

## The test

`a_stranger_that_only_says_hello_is_turned_out_within_a_minute`, in `crates/transport`, is expected to fail.
