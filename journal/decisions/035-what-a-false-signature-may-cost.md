# What a false signature may cost

**State:** in force
**Area:** signatures
**Decision:** Signatures are checked in groups that stand or fall whole, so no pattern of false ones costs more than two passes.
**Cost:** An error cannot say which signature of a group was false.

## The problem
Signatures are checked together, and a lot that failed was halved until every false one was found.
That is right for a few accidents and wrong for an adversary, who makes them all false and is paid
for at every level. The [internal review](../README.md#reviews) of 4b490fc sent one vertex a second with 5,000 false batches,
and did not even sign it: the p99 at 31 validators was 54 s. A stranger did the same through the API.

## The options
Our own figures, in µs for each signature. Each is the least of 36 tries on a machine that was
heavily loaded, so the small lots are uncertain by half.
```
cargo run --release -p tidewater-types --example signature_costs
```
| Signatures | False | Halving | All, then each alone | All, then each group of 50 | The first false one only |
| --- | --- | --- | --- | --- | --- |
| 100 | none | 9.2 | 8.2 | 16.7 | 14.9 |
| 100 | one | 41 | 34 | 30 | 26 |
| 100 | all | 101 | 35 | 28 | 28 |
| 5,000 | none | 2.8 | 2.7 | 2.7 | 2.8 |
| 5,000 | one | 13 | 21 | 14 | 6.6 |
| 5,000 | all | **156** | 18 | 13 | 7.9 |

With none false, the four make the very same check, so the first row shows the noise.

## The choice
Nobody needs to know *which* of a sender's signatures is false. So claims come in groups that stand
or fall whole: all are checked together, and if that fails, each group by itself. No pattern costs
more than two passes, and a lone group costs one. A vertex's own signature is checked before its
batches are even parsed, so the review's vertex now costs one check in place of 780 ms.

The API's error names the bad batch, so there we follow only the first half that fails. That is two
passes too.

The tests count checks (`Effort`), and time nothing.

## Wrong guesses
- **Two passes are not twice the cost.** A combined check gets cheaper with its size, down to a sixth
  of a single one, so 5,000 groups of one cost seven times the honest lot. It is still a constant:
  about what never combining would cost. Halving wins only with one false signature in thousands.
- **The certifier had the same fault in another form.** After dropping a forger it checked all
  `f + 1` signatures again. With the new checks, 49 liars in a row still cost 4,950 for one height. It
  now remembers the good ones, and its test allows two checks for each signer.
