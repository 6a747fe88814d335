# A burst of cycles with names deadlocked the gateway

**State:** mended
**Cost:** a body makes one hop to another thread, or three with a directory. A request may wait for two rounds of reads

## How it showed

An independent test of the clients sent 700 one-line cycles at once to a gateway that had a directory, on a private chain. None was answered, nor was `/health`, and SIGTERM did not stop it. A burst after a start or a change of epoch was enough, and so was a stall of 15 s.

## The cause

Each request waited for the chain inside `block_in_place`, and so held one of the pool's 512 threads. A worker needs a thread of that pool to take its place. With none left, no socket or timer was polled, so no request could end.

## The fix

Translation is an ordinary future. Only parsing leaves the runtime, at most 16 jobs at a time. One thread looks at the directory's file. One task asks the chain, and all who arrive meanwhile share its next round, so the known assets are copied once for a round and not for each request. The wait ends at `--timeout`, and the round goes on for the repeat.

[A lint](../../decisions/610-nothing-blocks-the-runtime.md) now refuses such calls.

## The test

`test_a_burst_of_named_cycles_waits_for_the_chain_without_a_thread_each` in `check/guards`.
