# Python could abort as it exited in the midst of a call

**State:** mended
**Cost:** One small module with `unsafe`, for a hook at exit.

## How it showed
Two tests of exiting failed once each, in one run of CI on a loaded machine. Both passed before and after, so each was traced before it was run again.

## The causes
- **A first handshake during the exit.** Among 1,962 exits, 20 at a time, a core dump showed a thread aborting in AWS-LC's random generator while the main thread ran its destructors.
- **A daemon thread inside a conversion.** Python before 3.14 ends such a thread with `pthread_exit`, whose unwinding PyO3's frame for panics catches: "FATAL: exception not rethrown". This cause is from reading the message, and was not reproduced.

## The fix
A hook at exit lets the handshakes' current steps end, and begins no others. A thread that is unwound out of Python code stays where it is, as Python 3.14 has it.

## The tests
`test_python_neither_hangs_nor_dies`, in `check/guards/test_hsm.py`, and `test_the_interpreter_exits_cleanly_in_the_midst_of_calls`. Each fails only rarely without the fix.

Later, 147 exits with a key in SoftHSM, and five runs of the second test, passed on a machine whose load was above 70.
