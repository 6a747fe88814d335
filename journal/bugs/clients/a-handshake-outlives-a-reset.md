# After every validator froze and was reset, a payment took up to 20 s

**State:** mended
**Cost:** one empty packet a second for each handshake that waits; such a handshake ends if the network is cut for 4 s

## How it showed
An independent test froze four validators for 10 s, and then restarted them while their old connections went silent, as after a reset of their machines. The next payment took 11 and 20 s. Before [dials had a budget](../../decisions/600-a-budget-for-dials.md) it took 1 and 4 s.

## The cause
During the freeze the client replaced its silent connections, and the kernels took the new ones. A handshake is never thrown away for being slow, since that made [a storm](late-checks-start-a-storm-of-handshakes.md). It sends nothing while it waits, so only its timeout of 15 to 30 s ended it.

## The fix
A new socket has TCP's keep-alives each second until its first byte comes, and fails after three with no answer. A kernel answers them however busy or frozen its program is, so a lack of CPU still causes no dial. Behind a proxy they reach only the proxy.

## The test
`a_handshake_fails_if_the_machine_is_gone_and_goes_on_if_the_program_is_only_slow`, in `crates/client/src/probed.rs`.
