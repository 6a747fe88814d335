# No batch was ordered beside f liars and f validators over 10 s away

**State:** mended
**Cost:** none on a healthy chain. Beside such liars a batch takes two to eight round trips to the far validators, and so do the rounds

## How it showed
A review of the changed tests found it admitted in the design. In memory, one liar of four signed every round and acknowledged nothing, and one honest validator was 15 s away. A payment was not ordered in five minutes.

## The cause
At `n = 3f + 1` a parcel then needs a far holder. [The rounds waited for it](../../decisions/173-rounds-wait-for-a-far-holder.md) for 21 s, the parcel lapsed, and its next copy got the same 21 s. In lockstep they did not wait at all.

## The fix
The wait doubles each time that the same batch is waited for again, and applies in lockstep too. It is counted by batch, so that unrelated mishaps do not add up to a long wait.
It also ends once any absent validator has caught up. Otherwise a liar that passes for a laggard could have used the whole of it.

| Distance, one way | Validators | A payment, s |
| --- | --- | --- |
| 15 s | 4, 7, 10 | 54 to 61 |
| 15 s | 5, 6, 8, 9 | 0.4 to 0.5 |
| 40 s | 4 | 148 to 382 |
| 60 s | 7 | 409 to 546 |
| 200 s | 4 | 1,541 to 2,954 |

These are in memory. A real link that acknowledges nothing for 4 s [counts as cut](../ordering/a-long-round-trip-cuts-a-link.md), so such distances also need longer `handshake_ms` and `link_silence_ms`.

## The test
Both tests in `crates/validator/tests/validator/far_holders.rs` failed before.
