# A liar that alone held certified heights could stretch a start by 30 s for each

**State:** mended
**Cost:** a start that is shown a far certificate tries the closing rule whenever its graph has grown

## How it showed
In memory, with four validators. Three went back to images. The fourth showed a far certificate, and served one height every 20 s. After five minutes the three had signed nothing.

It takes no image. Of seven, two liars keep a slot undecided, and then decide over 16 heights at once with vertices that no honest validator has synced when the power fails.

## The cause
[A start waits for a far certificate](images-contradict-a-peer-without-vertices.md) until no height has come for 30 s. An honest peer on a bad link sends the same messages at the same times, so no limit on that wait is safe.

## The fix
The wait also ends once the validator's own graph leads to that certificate's header by the closing rule, as the wait for a witness does. New rounds can then only decide the same heights.

After a mere loss of power the graph soon does. The last anchor that was committed has certificates by `f + 1` honest authors, who synced them with their history. So the wait is left only for images, where it is needed.

## A wrong guess
We took it that the liar must never be the only holder of a height, and so that the deciding vertices must be synced before a header is signed. That would put a sync on each receipt's path. An expected failure demanded it, and is replaced by the test below: it showed one such height, and no wait.

## The test
`a_start_does_not_wait_for_liars_to_serve_heights_that_its_own_graph_leads_to`, in `crates/validator/tests/validator/dripping.rs`. `a_start_waits_for_as_long_as_a_lone_peers_heights_come` still demands the wait of images.
