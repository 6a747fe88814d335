# Attacking dates and standstills

An independent check of d7a3182, which gave [a draft a date](../bugs/time/A7-clock-jump.md#a-draft-that-was-signed-before-the-time-stuck) and the ordering state a standstill. The runs are of real validators, nearly all in memory.

## What broke
| Attack | What happened | Now |
| --- | --- | --- |
| A liar and one slow clock, on a running chain | No batch was ordered. That is older than this commit. | [Mended](../bugs/time/a-slow-clock-stops-a-running-chain.md) |
| `draft` is repeated beside validators that lag | The cosigner refused a good draft. | [Mended](../bugs/clients/a-draft-given-again-is-postdated.md) |
| Change the count of 40, or the bytes of a standstill or a date | By reading, no vector would notice, though headers depend on the first two. | The count is in `protocol.rs`, and tests pin all the bytes. |
| Time is lost in a stall, one carrier starts again, and two venues give it drafts with old dates | Its parcels lapsed: 2 of 20 plain batches committed in 20 s. With a standby all did within 3 s. | [Mended](../bugs/time/a-start-forgets-lost-time.md) |
| The same stall, and a liar carries an old draft | It committed once two of the three honest validators had started again, and not with one. | [Mended](../bugs/time/a-start-forgets-lost-time.md) |

## What held
- **Right clocks.** On 300 chains of 4 and 7, venues chose any dates and lives, `f` liars stamped the start of time, and the chain stalled and validators started again. No parcel was refused, and there was no standstill.
  `where_clocks_are_right_no_parcel_is_refused…` runs these with `TIMES=150`.
- **Forks.** A standstill is a function of the anchors' parents, and has one encoding. A validator that took a checkpoint refused the same draft as its peers. Go and Python only hash the ordering state.
- **Paying once,** by reading. Rust and Python know a trade by its signers and transactions, and never by its digest of a cycle. The ledger compares that digest only within an open id, and a signer's trade takes a whole one. The books do not read it.
- **Its tests fail without it.** Each of four parts was taken out in turn: the standstill, carrying a time on past a minute, counting from the date, and the Rust cosigner's check. Each time one to three of its tests failed.

## What A7 leaves
| Remainder | Verdict |
| --- | --- |
| A quorum's fast clocks, one slow clock after a stop, and a draft that was acknowledged in time | The arguments hold. |
| Time that was lost with no heights to record it | The argument holds only if the machines have started again too, and it allows fixes that cost good drafts. [One was built later](../bugs/time/a-start-forgets-lost-time.md), and this check did not see it. |
