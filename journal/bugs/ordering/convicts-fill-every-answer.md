# Convicts' vertices that the asker held filled every answer, and so halted the heights

**State:** mended
**Cost:** speed: an answer that takes several parts because of convicts is up to 448 KiB longer, and may repeat some of itself

## How it showed
In a script with default settings. One honest validator was away while the liars signed the largest vertices for 40 rounds. They then signed one twin each, and nothing more, so the chain needed that validator.

| The chain stood still for | Before | After |
| --- | --- | --- |
| 64 validators, no delays | 22 s | 1 s |
| 150, no delays | Over 370 s. The run was ended with 12 of its 33 rounds still to fetch. | 2 s |
| 64, with each peer's long answers delayed until they come together | Over 300 s, with no round fetched | 140 to 280 s |

In the last row nothing was lost, and an answer waited for the same peer's last part, which took up to about 80 s. That script was not kept. [A later one](convicts-slow-a-return.md) found most of such a stall to be the delay itself, and mended what convicts added to it.

## The cause
A request says which slots are filled, and not by which twins. So a peer sends all of a convict's vertices that the asker has not cited, from the collection round up. If they fill an answer, it remembers which it has sent, and goes on from there next time.

But requests for whole rounds go to each peer in turn, so every peer had to send a part before any sent the next. And of answers that come together only the first is read, while the peer takes them all to have been.

## The fix
Each part now begins with the lowest of what the request itself shows to be lacking: empty slots, and twins that differ from those that it lists. That depends on nothing that the peer remembers.

One vertex can cite more twins than that room holds, at 150 validators. So [each server begins at another equivocator](twins-outgrow-the-sure-part.md).

## The test
Both tests in `crates/validator/tests/validator/resending.rs` fail without the fix.
