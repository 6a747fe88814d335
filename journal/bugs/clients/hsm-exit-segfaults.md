# With a key in an HSM, Python died at its exit

**State:** mended
**Cost:** an exit waits for a signature that is under way

## How it showed

An independent test of the clients cancelled a large cycle and let the program end. 20 of 180 died of a signal.

## The cause

`exit` ran the module's destructors while one of the library's threads was signing.

## The fix

Every use of a module, from loading to unloading, takes a pass from `pkcs11/gate.rs`. Hooks on `fork` and `exit` stop new passes, and wait for the others to be given back.

## The test

`test_python_neither_hangs_nor_dies[exits]` in `check/guards`.
