# Passes that were copied from the wire close a venue's connections

**State:** open
**Cost:** none yet

## How it showed

An independent test of [the pass](../../decisions/660-a-pass-in-the-first-packet.md) noted 128 of a venue's hellos to one validator. After a change of epoch it sent their passes again, with no key. All were taken, and the venue's four connections were evicted. The venue can dial again, so no payment was lost.

## The cause

A validator forgets the stamps with each epoch and each start. A connection with a pass evicts the member's proved ones, and keeps its place if its handshake proves no key.

## What is left to try

Let a connection with only a pass evict only others like it, and give it back to its address if the handshake proves nothing. The pass stays meanwhile: this takes a watcher of the wire, and [the flood that it mends](S5-floods-from-many-addresses.md) took only a stranger.

## The test

`a_pass_is_good_only_once_across_a_restart`, in `crates/api/src/server/pass_tests.rs`, is expected to fail.
