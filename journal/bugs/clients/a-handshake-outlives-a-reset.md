# After every validator froze and was reset, a payment took up to 20 s

**State:** mended
**Cost:** one empty packet a second for each connection that has written and heard nothing since; such a connection ends if the network is cut for 5 s; two system calls for each request

## How it showed
An independent test froze four validators for 10 s, and then restarted them while their old connections went silent, as after a reset of their machines. The next payment took 11 and 20 s. Before [dials had a budget](../../decisions/600-a-budget-for-dials.md) it took 1 and 4 s.

## The cause
During the freeze the client replaced its silent connections, and the kernels took the new ones. A handshake is never thrown away for being slow, since that made [a storm](late-checks-start-a-storm-of-handshakes.md). It sends nothing while it waits, so only its timeout of 15 to 30 s ended it. The same holds for an old connection whose health check the frozen machine's kernel had acknowledged: it waited for its trial.

## The fix
From each write until the next read, a socket has TCP's keep-alives each second, and fails after four with no answer. A kernel answers them however busy or frozen its program is, so a lack of CPU still causes no dial. Behind a proxy they reach only the proxy.

In the first case, where the old connections' packets are dropped, the payment took 0.2 to 5.2 s in nine tries. It took 4.5 to 17.1 s in ten before. A machine that answers with a reset should be noticed within a second.

A first version probed only handshakes, which the test's report had named. A list of the sockets during the wait showed that most were old connections.

## The test
`a_request_fails_if_the_machine_is_gone_and_goes_on_if_the_program_is_only_slow`, in `crates/client/src/probed.rs`.
