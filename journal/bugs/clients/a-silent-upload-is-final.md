# An upload that paused for 60 s was refused as `final`, and its memory stayed

**State:** mended
**Cost:** a new code, `incomplete_body`. The gateway returns freed memory every 10 s

## How it showed

An independent test of the gateway stopped a body half way. It got 400 `bad_request`, `final`, and the same request then paid. After each ten such uploads the gateway kept more memory: 41 MiB, and then 257, 277, 289 and 311.

## The cause

Any error of a body counted as a bad request. The allocator gives memory back only as it frees more, and the pieces were spread over every worker's heap.

## The fix

A pause is 503 `incomplete_body`, `retry`. A body that is cut short stays `bad_request`, but is not final, since a proxy may have cut it. Pieces are copied into one buffer as they come, and a timer has the allocator return what is free.

## The test

`an_upload_that_stops_is_to_be_repeated` in `crates/cli`, and `test_the_memory_of_broken_uploads_comes_back` in `check/gateway`.
