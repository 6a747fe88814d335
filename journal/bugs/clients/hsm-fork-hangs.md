# With a key in an HSM, a forked Python child hung or died

**State:** mended
**Cost:** a fork waits for a signature that is under way

## How it showed

An independent test of the clients forked just after closing a venue. Of 50 children, 8 hung and 3 died.

## The cause

A background task dropped the key's last copy, and was unloading the module when the parent forked. The child inherited the loader's lock.

## The fix

Every use of a module, from loading to unloading, takes a pass from `pkcs11/gate.rs`. Hooks on `fork` and `exit` stop new passes, and wait for the others to be given back. Never unloading the module would have left the same race on the module's own locks.

## The test

`test_python_neither_hangs_nor_dies[forks]` in `check/guards`.

## A second cause
That test later failed once on a loaded machine, in its 44th child. A call's thread gave up its pass before it ended, and an ending thread runs the module's destructors of thread-local data. OpenSSL's take a global lock, so a fork could still find that held.
This is inferred, since the child left no trace. The thread now counts as inside until another has joined it, within the same 30 s. `test_a_fork_waits_for_a_thread_that_is_leaving_the_module` makes such a destructor last a second, and fails without that.

Later, 147 forks with a key in SoftHSM passed on a machine whose load was above 70.
