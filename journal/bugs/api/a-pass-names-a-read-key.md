# A read key's first packet shows its public key

**State:** open
**Cost:** none yet

## How it showed

An independent test of [the pass](../../decisions/660-a-pass-in-the-first-packet.md) found the same 32 bytes in a read key's hello to each of four validators. TLS had hidden them. A watcher of the wire can follow one reader across validators and addresses. By reading, the same holds for the deputy of a key in an HSM.

## The cause

A validator cannot know such a key beforehand, so the pass names it for the key exchange.

## What is left to try

Name a fresh X25519 key, and seal the real one with its papers. That costs the validator one more exchange.

## The test

`a_read_keys_pass_does_not_show_that_key`, in `crates/api/src/server/pass_tests.rs`, is expected to fail.
