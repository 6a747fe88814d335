# A height that had just been certified was called pruned

**State:** mended
**Cost:** a lookup of a pruned nonce may wait for the store's next write

## How it showed
An independent test of the core polled `/v1/headers/H` on an idle archive, and got `not_held` without `behind` several times a minute. Beside large nets, `/v1/log` said so too.

## The cause
The handler looked for the height, and only then asked whether the validator had reached it. And a height of over 16 MiB could leave memory before the store had it.

## The fix
A height is gone only if the store had passed it before the lookup. Otherwise the answer has `behind`. A nonce's lookup waits for the store, and looks again.

## The test
`a_height_that_has_left_memory_before_it_is_stored_is_not_called_pruned`, in `crates/node/tests/api/bounds.rs`. It fails without the fix. No test covers the race, or the lookup of a nonce.
