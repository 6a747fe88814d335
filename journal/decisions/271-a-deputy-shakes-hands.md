# A deputy shakes hands for a key in a device

**State:** in force
**Area:** clients
**Decision:** A device signs once to certify a key in memory, which then makes every TLS handshake for a day.
**Cost:** A copy of the process's memory can read as the venue for up to a day. Such a client's clock must be right within 12 hours.

## The problem
A client dials every validator, and signed twice for each, on a runtime thread and inside the dial's 5 s. An independent test found that among 49 validators a payment took 43 s at 200 ms a signature, and was never made at 300 ms.

## The options
| Option | Verdict |
| --- | --- |
| Make the certificate once, and sign each handshake | Still 150 signatures: 45 s. |
| Dial only the few that are needed | Reads and the confirmation of the epoch need a quorum. |
| Connect with a read key | Readers may not submit, and have another share. |
| TLS resumption | It saves nothing for a command, which starts afresh. |
| **A deputy** | Chosen. |

The deputy's expiry is checked at the handshake only. Ending open connections would need clients to dial again on a schedule, and a new key already ends them.
One that never expired would need no clock, but a core dump would then be a read key that nobody could revoke.
