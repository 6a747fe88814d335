# Nothing blocks the client's runtime

**State:** in force
**Area:** clients
**Decision:** A worker never waits for a device, a disk or the chain. Each kind of blocking job takes a turn before it takes a thread, and keeps the turn until it ends. Clippy refuses the calls that break this.
**Cost:** a hop between threads for each body, and for each signing in a device

## The problem

[A burst deadlocked the gateway](../bugs/clients/a-burst-deadlocks-the-gateway.md) from 530 cycles up, and [a hung HSM froze it](../bugs/clients/a-hung-hsm-freezes-the-gateway.md) for 30 s at a time. An earlier fix had moved one of eight places that sign off the workers, and nothing kept the others from blocking.

## The options

- **A larger pool of threads.** The gateway keeps 16,384 connections, so that only moves the limit.
- **`spawn_blocking` at each place.** Callers that wait or give up each keep a thread, until the journal's jobs find none.
- **A turn, and then a thread.** The journal, the key's device and the directory's file each use at most one thread, and parsing 16. This was chosen.

## What it costs

A gateway with a directory, on a private chain of four, took this much CPU time in three alternating runs. The machine was overloaded, and the new program was built with assertions, so only a large cost would show.

| | Before | After |
| --- | --- | --- |
| 1,000 repeats of a cycle of one line | 760, 620 and 610 ms | 760, 730 and 490 ms |
| One cycle of 100,000 lines with names | 250, 220 and 210 ms | 230, 240 and 230 ms |

## The lint

`crates/client/clippy.toml` lists the calls. It covers the client, the gateway, the proxy and the translator of names. Each exception says what bounds it. It sees only direct calls, so signing also has a type: code that is not inside `Sender::in_turn` has no `Signatory`.

## What is left

A program that drops the last copy of a key closes its token on whichever thread does that, for up to 30 s if the token hangs. The gateway never drops its key. Closing in the background would let a command exit with its session open.
