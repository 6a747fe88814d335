# A journal whose head was refused could stay locked for a moment

**State:** mended
**Cost:** none

## How it showed
A test of damaged journals failed once: a journal that nobody had open was called busy.

## The cause
When its head was refused, the file was closed without being unlocked. A child that another thread was starting had a copy of the descriptor, and so kept the lock.

## The fix
That path unlocks the file, as every later one did.

## The test
`a_refused_head_leaves_no_lock_with_a_child_that_is_starting`, in `crates/client/src/journal/tests.rs`, fails without the fix.
