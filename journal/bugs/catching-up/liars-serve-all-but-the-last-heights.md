# A liar that served all but the last heights cut the wait for a lone peer to 2 s

**State:** mended
**Cost:** availability: a validator that starts over 16 heights behind waits for one certificate from each peer, however near it has come. Liars can show theirs one after another

## How it showed
In memory, with four validators. Two went back to images. A liar served them all but the last ten heights before the lone peer that had those linked. That peer showed its certificate and was slow to serve, and the two were cleared to sign without its heights.

## The cause
[The long wait](../disks/images-contradict-a-peer-without-vertices.md) was for a certificate over 16 heights above the validator's own at that moment. Heights that came after the certificate did not shorten it, but those that came before did.

## The fix
The lead is measured from the height that the disk held at the start.

## The test
`a_liar_that_serves_all_but_the_last_heights…` in `crates/validator/tests/validator/images.rs` fails without the fix.

## What is left
A peer that is 16 heights or fewer above the disk still gets 2 s. A longer wait for those would only move [A3's bound](../disks/A3-old-backup-forks.md#what-is-left), and by reading liars could then add 30 s to a restart of everyone.
