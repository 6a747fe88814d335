# The promises at `5d4b23dc`

An independent test of the core judged [the 224 promises](the-promises-at-402024df.md) again: **91 held, 9 were broken, and 124 were not tried.** Many that held were tried only in part.

Five runs were recorded, at 4, 7 and 16 validators, and all passed. They had 6,541 calls by venues, 36,976 reads, 9,852 heights and 1,808,201 transactions.
Their 75 faults were kills, pauses, cuts, delays, power cuts of all, wipes, single old images, a wrong clock, slow disks and liars. Two more runs were stopped early, and not judged.

The checker is an earlier test's, with slices and a net's step 6 added from the manual (`record/`). One run of the project's Go check passed too.
Of the known bugs, only old images, the fast clock and the false outage were played. So "held" does not clear the others.

New finds are in bold. The scripts that this page names are not in the repository.

| Id | Verdict | Evidence |
|-|-|-|
| B1 | broken | Known: three old images of four paid one id twice (`known-bugs.py images`, and `setup-images`). It held in the records. |
| B2 | held | Outcomes and read balances equal a serial replay. The Go check also recomputed every root. |
| B3 | broken | Known: three old images of four paid one id twice (`known-bugs.py images`, and `setup-images`). It held in the records. |
| B4 | broken | Known: three old images of four paid one id twice (`known-bugs.py images`, and `setup-images`). It held in the records. |
| B5 | held | Nothing first sent in a stall was answered during it (one storm, and the Go check). |
| B6 | held | In the records: no read fell or was false, and present reads followed every earlier receipt. |
| B7 | not tried |  |
| B8 | not tried |  |
| B9 | held | `short-maker` on four threads: at most two executions, and equal to serial. |
| B10 | not tried |  |
| B11 | not tried |  |
| B12 | held | `short-maker` on four threads: at most two executions, and equal to serial. |
| B13 | held | No fork. Five `outlast` liars of 16, with one honest validator away, made nine stalls of 18 to 22 rounds, past where lots begin. With restarts, power cuts of all or other lies inside them, all were healthy 2 to 9 s after its return. |
| O1 | held | In the records: one certified chain with no gap, and every certificate verified. |
| O2 | held | Outcomes and read balances equal a serial replay. The Go check also recomputed every root. |
| O3 | held | In the records: every answer matched the log, and nothing was paid twice. |
| O4 | held | Nothing first sent in a stall was answered during it (one storm, and the Go check). |
| O5 | held | In the records: one certified chain with no gap, and every certificate verified. |
| O6 | held | Evidence named only liars and rolled-back validators. Its proofs were not verified. |
| O7 | held | Evidence named only liars and rolled-back validators. Its proofs were not verified. |
| O8 | not tried |  |
| O9 | held | In part: with each validator paused in turn, a payment took 0.2 to 0.5 s, and two got strikes. |
| O10 | not tried |  |
| O11 | not tried |  |
| O12 | not tried |  |
| O13 | not tried |  |
| O14 | not tried |  |
| O15 | not tried |  |
| O16 | not tried |  |
| S1 | held | Every receipt kept its place through power cuts of all. No torn write was drawn. |
| S2 | held | Every receipt kept its place through power cuts of all. No torn write was drawn. |
| S3 | held | By the Go check: storms at four validators, with a council and `retention_mb = 1`. |
| S4 | held | Recovered from every kill, pause, cut, wipe and single image. |
| S5 | held | Recovered from every kill, pause, cut, wipe and single image. |
| S6 | not tried |  |
| S7 | held | A flipped bit in a height of 34 MiB was found, and fetched again. |
| S8 | held | With the heights between pruned (563ab5cf), the newest checkpoint was damaged at one, at one with another down, and at three of four. All were healthy in 3 s. |
| S9 | not tried |  |
| S10 | not tried |  |
| S11 | not tried |  |
| S12 | held | In part: two checkpoints, and all heights after the newest ripe one, stayed at `retention_mb = 1`. |
| S13 | held | A wiped archive refilled itself across a `--give-up`. But see leads.md for passing false `not_held` answers. |
| S14 | not tried |  |
| S15 | not tried |  |
| R1 | held | In the records: one certified chain with no gap, and every certificate verified. |
| R2 | held | In the records: no read fell or was false, and present reads followed every earlier receipt. |
| R3 | held | In the records: no read fell or was false, and present reads followed every earlier receipt. |
| R4 | held | In the records: every answer matched the log, and nothing was paid twice. |
| R5 | held | In the records: every answer matched the log, and nothing was paid twice. |
| R6 | held | By the Go check: storms at four validators, with a council and `retention_mb = 1`. |
| R7 | held | By the Go check: storms at four validators, with a council and `retention_mb = 1`. |
| R8 | held | In the records: no read fell or was false, and present reads followed every earlier receipt. |
| R9 | held | In the records: no read fell or was false, and present reads followed every earlier receipt. |
| R10 | not tried |  |
| R11 | not tried |  |
| R12 | not tried |  |
| R13 | not tried |  |
| R14 | not tried |  |
| R15 | held | By the Go check: storms at four validators, with a council and `retention_mb = 1`. |
| R16 | not tried |  |
| R17 | held | In part: 503 with unordered batches. |
| R18 | not tried |  |
| R19 | held | In part: the first piece of one checkpoint was the same at all four. |
| T1 | held | Recovered from every kill, pause, cut, wipe and single image. |
| T2 | broken | **stuck-deadline-blocks-other-deadlines**, and the known fast clock (`known-bugs.py fast-clock`). |
| T3 | broken | **stuck-deadline-blocks-other-deadlines**, and the known fast clock (`known-bugs.py fast-clock`). |
| T4 | held | In part: with each validator paused in turn, a payment took 0.2 to 0.5 s, and two got strikes. |
| T5 | broken | **stuck-deadline-blocks-other-deadlines**: one venue takes all the room for deadlines. |
| T6 | broken | Known: fast-clocks-fake-an-outage (`known-bugs.py fake-outage`). |
| T7 | held | In the records, with at most `f` wrong clocks. |
| T8 | broken | **answer-hides-a-leap** |
| T9 | held | In the records, with at most `f` wrong clocks. |
| T10 | held | In the records, with at most `f` wrong clocks. |
| T11 | held | In the records, with at most `f` wrong clocks. |
| T12 | not tried |  |
| T13 | not tried |  |
| T14 | not tried |  |
| T15 | held | In part: those stalls (B13) ended once the absent validator was back. `cordon` was not seen to strike. |
| T16 | not tried |  |
| T17 | not tried |  |
| L1 | held | By the serial replays. |
| L2 | held | By the serial replays. |
| L3 | held | By the Go check: storms at four validators, with a council and `retention_mb = 1`. |
| L4 | held | By the serial replays. |
| L5 | held | By the serial replays. |
| L6 | held | By the serial replays. |
| L7 | held | By the serial replays. |
| L8 | held | To the letter: they go by the height's time. That can be stale: see T8. |
| L9 | held | By the serial replays. |
| L10 | held | By the serial replays. |
| L11 | held | By the Go check: storms at four validators, with a council and `retention_mb = 1`. |
| L12 | held | By the serial replays. |
| L13 | held | By the serial replays. |
| L14 | held | Nets of two and three slices committed whole in one height, or not at all. |
| L15 | held | By the serial replays. |
| L16 | not tried |  |
| L17 | held | By the Go check: storms at four validators, with a council and `retention_mb = 1`. |
| L18 | held | By the serial replays. |
| L19 | held | By the Go check: storms at four validators, with a council and `retention_mb = 1`. |
| L20 | held | By the serial replays. |
| L21 | held | To the letter: they go by the height's time. That can be stale: see T8. |
| L22 | not tried |  |
| L23 | held | By the Go check: storms at four validators, with a council and `retention_mb = 1`. |
| L24 | held | By the Go check: storms at four validators, with a council and `retention_mb = 1`. |
| L25 | not tried |  |
| L26 | held | By the Go check: storms at four validators, with a council and `retention_mb = 1`. |
| L27 | not tried |  |
| L28 | not tried |  |
| C1 | held | In the records: every answer matched the log, and nothing was paid twice. |
| C2 | held | In the records: every answer matched the log, and nothing was paid twice. |
| C3 | held | One trial of one case. |
| C4 | held | In the records: every answer matched the log, and nothing was paid twice. |
| C5 | not tried |  |
| C6 | held | In the records: every answer matched the log, and nothing was paid twice. |
| C7 | held | In part: a net that was too heavy signed nothing. |
| C8 | held | In the records: every answer matched the log, and nothing was paid twice. |
| C9 | not tried |  |
| C10 | held | In the records: every answer matched the log, and nothing was paid twice. |
| C11 | held | In the records: every answer matched the log, and nothing was paid twice. |
| C12 | held | In the records: every answer matched the log, and nothing was paid twice. |
| C13 | not tried |  |
| C14 | not tried |  |
| C15 | not tried |  |
| C16 | not tried |  |
| C17 | not tried |  |
| C18 | held | In the records: every answer matched the log, and nothing was paid twice. |
| C19 | not tried |  |
| C20 | not tried |  |
| C21 | not tried |  |
| C22 | held | In the records: every answer matched the log, and nothing was paid twice. |
| C23 | not tried |  |
| C24 | not tried |  |
| C25 | not tried |  |
| C26 | not tried |  |
| C27 | not tried |  |
| C28 | not tried |  |
| C29 | held | In the records: every answer matched the log, and nothing was paid twice. |
| C30 | held | One trial of one case. |
| C31 | not tried |  |
| C32 | not tried |  |
| C33 | not tried |  |
| C34 | held | One trial of one case. |
| K1 | not tried |  |
| K2 | not tried |  |
| K3 | not tried |  |
| K4 | not tried |  |
| K5 | not tried |  |
| K6 | not tried |  |
| K7 | not tried |  |
| K8 | not tried |  |
| K9 | not tried |  |
| K10 | not tried |  |
| K11 | not tried |  |
| K12 | not tried |  |
| K13 | not tried |  |
| K14 | not tried |  |
| K15 | held | In the records: every answer matched the log, and nothing was paid twice. |
| K16 | not tried |  |
| M1 | not tried |  |
| M2 | not tried |  |
| M3 | not tried |  |
| M4 | not tried |  |
| M5 | not tried |  |
| M6 | not tried |  |
| M7 | not tried |  |
| M8 | not tried |  |
| M9 | not tried |  |
| M10 | held | One trial of one case. |
| M11 | not tried |  |
| M12 | not tried |  |
| M13 | not tried |  |
| M14 | not tried |  |
| M15 | held | In part: a chain of a7e4c72 migrated, and its paid cycle was recognised with a new journal. |
| M16 | not tried |  |
| M17 | not tried |  |
| M18 | held | In part: plain and `--give-up` hand-overs of drained chains, which clients followed. |
| M19 | not tried |  |
| M20 | held | In part: plain and `--give-up` hand-overs of drained chains, which clients followed. |
| M21 | held | In part: plain and `--give-up` hand-overs of drained chains, which clients followed. |
| M22 | not tried |  |
| M23 | not tried |  |
| M24 | not tried |  |
| M25 | not tried |  |
| M26 | not tried |  |
| M27 | not tried |  |
| M28 | not tried |  |
| X1 | held | No fork. Five `outlast` liars of 16, with one honest validator away, made nine stalls of 18 to 22 rounds, past where lots begin. With restarts, power cuts of all or other lies inside them, all were healthy 2 to 9 s after its return. |
| X2 | not tried |  |
| X3 | not tried |  |
| X4 | not tried |  |
| X5 | not tried |  |
| X6 | not tried |  |
| X7 | not tried |  |
| X8 | not tried |  |
| X9 | broken | **stuck-deadline-blocks-other-deadlines**: one venue takes all the room for deadlines. |
| X10 | not tried |  |
| X11 | not tried |  |
| X12 | not tried |  |
| X13 | not tried |  |
| X14 | not tried |  |
| X15 | not tried |  |
| X16 | held | One trial of one case. |
| X17 | not tried |  |
| F1 | not tried |  |
| F2 | not tried |  |
| F3 | held | In the records: one certified chain with no gap, and every certificate verified. |
| F4 | held | One trial of one case. |
| F5 | not tried |  |
| F6 | not tried |  |
| F7 | held | In part: a chain of a7e4c72 migrated, and its paid cycle was recognised with a new journal. |
| F8 | not tried |  |
| F9 | not tried |  |
| V1 | not tried |  |
| V2 | not tried |  |
| V3 | not tried |  |
| V4 | not tried |  |
| V5 | not tried |  |
| V6 | not tried |  |
| V7 | not tried |  |
| V8 | not tried |  |
| V9 | not tried |  |
| V10 | not tried |  |
| V11 | not tried |  |
| V12 | not tried |  |
