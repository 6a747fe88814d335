# A validator that lied in HTTP itself could take a client's thread, sockets and memory

**State:** mended
**Cost:** the Rust client reads 16 kB a second of what answers nothing, and shows 500 plain characters of a refusal; the Python package takes 4 KiB of a response's headers

## How it showed
The clients bounded each answer, and trusted their HTTP libraries with everything beneath. A validator that wrote its own frames could do these:

| The liar | The client |
| --- | --- |
| Allows no stream | Rust gave up, and the socket stayed open |
| Answers submissions, and grants no window for their bodies | Rust kept every body, for as long as the connection lasted |
| Sends unknown frames, window updates or `100 Continue` without end | Rust parsed them as fast as they came, on the thread that serves the other validators |
| Begins a reply of 4 MiB to every request, and ends none | Rust held them all |
| Puts escape codes in a refusal | The command printed them |
| Sends `100 Continue`, or chunks of one byte, without end | Python, which speaks only HTTP/1.1, parsed them in its event loop until the time limit |

No answer was wrong.

## The cause
The libraries drop or keep such things by themselves, and never show them to the code that counts.

## The fix
- **A connection's tasks end** when no request uses it, whatever the validator does. One that has left a request untaken for 10 s gets no more.
- **Bytes are counted beneath TLS.** Requests and the bodies of responses earn them back, and a connection in debt is not read. Python gives such a response up.
- **Unfinished answers** on one connection may take 16 MiB together.
- A refusal's words are cut short, and anything but plain ASCII becomes `?`.

## The test
The five of `crates/client/tests/rude_validators/main.rs`, one for each row, and `test_a_response_that_is_mostly_not_its_body_is_given_up_early` in `sdk/python/tests/test_rude_liars.py`.

## What is left
Body frames earn their bytes even on a stream that was cancelled, so a liar can still use the client's bandwidth, 16 KiB at a turn. The bounds are for each validator, and so 49 liars have 49 times as much.
