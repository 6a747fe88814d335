# B1: Whoever answered at one validator's address halted the chain

**State:** mended
**Cost:** none

## How it showed
An independent check stopped one validator of four, and passed the TCP bytes that came to its address on to the others. It had no key.
At 100 ms each way, the chain went from 148 heights in 15 s to 9, and then to none.

## The cause
A dialler took any key of the genesis in the TLS handshake, and compared it with the peer that it had dialled only after sending its own
signature and greeting. So when A dialled B and was led to C, C had a finished handshake from A, and replaced their working link by one that A had already dropped.
A dials twice a second, and a new link takes over three round trips.

## The fix
The dialler compares the keys as soon as the listener has proved its own, and before it sends its second flight. C never sees a finished handshake. No byte on the wire changes. The first case then gave 132 to 138 heights in each 15 s, against 134 with no relay.

## The test
`a_dial_that_is_led_to_another_validator_does_not_end_the_link_with_that_one`, in `crates/transport/src/tests`.
