# Proving a reader's rights at the height of an answer

**State:** in force
**Area:** clients
**Decision:** A private answer that shows none of a venue's accounts counts only between two proofs of the council that have the same hand-over and serial, and that give the reader its right.
**Cost:** One more read for each such answer, and one more commit for the first after a decree.

## The problem
On protocol 12, ["you may not read" and "you have nothing"](../bugs/clients/may-not-read-passed-for-nothing.md) are the same certified answer.

## Options
| Option | Why not |
| --- | --- |
| Validators check again after the answer | They do, but one that lags or lies need not. |
| Read the council afterwards | The venue may have been resumed meanwhile. This was the administrator's case, in which the command exited with 0. |
| Prove the council at the answer's height | Validators prove only their latest state. |
| Read the council beside every question | It doubles the requests of reads that prove themselves: only a working key is shown any account. |
| **Bracket the answers that need it** | Chosen. Every decree raises the serial, and every hand-over changes its digest. The last proof is kept as the next answer's lower side, and the genesis is the first. |

The check is made for each validator's answer, so a liar delays only its own. A refusal counts as that validator's, and it takes a quorum to end the read.
