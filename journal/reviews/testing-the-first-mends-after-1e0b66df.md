# Independent tests of `1e0b66df`, and of the first mends after it

Each test was by someone who had not written the code, on the real programs as separate processes. They took 15 to 45 minutes each, on two to four cores of a shared machine. Each find repeated, and passed with its trigger left out. It has a page under [the bugs](../bugs/), which says whether it is mended.

## Three tests of the release

| Part | Finds | The worst |
| --- | ---: | --- |
| The core | 3 | Any decree disarmed the witness. A decree that shrank the committee halted the chain for good. |
| The clients and connectors | 8 | A validator went on refusing an admitted venue's gateway, which then called a paid id `used_before`. A statement aborted that gateway. |
| The operator's tools | 8 | A `resume` that never passed let a restart revive a stolen key. A successor forgot a pending `rekey`. |

The test of the core also recorded what clients sent and got back, and judged that against the promises. Its nine storms on four to seven validators had 502 faults, 58 epochs, 8 restarts, 1.9 million transactions and 16,842 receipts. With at most `f` faults no receipt was lost, nothing forked, and no id paid twice. The judge found only three wrong answers that were already known, and caught 31 of 32 planted faults. The other had no place in that record.

It did not try liars, the full size, wide-area delays, an HSM, an upgrade, a successor, a funder's meter, or a restart that undoes a receipt.

## Tests of the mends

| Mends | Finds | Of which the mend had caused | What held |
| --- | ---: | ---: | --- |
| The cold start | 4 | 1 | 84 restarts under load resumed by themselves. Among 13, one missing validator was borne, two were awaited, and `f + 1` signals released the rest. |
| Restarts and the council's memory | 6 | 0 | Four disasters by the manual undid no surviving receipt. The release's notes, journals, exports and plans opened. |
| Answers and clients | 11 | 5 | The release's books, journals and cursors opened. Old and new clients and validators worked together. |
| Catching up, and the jams | 2 | 2 | A history forged with retired keys was not taken. Mixed committees changed epoch, and each program opened the other's folder. Every validator returned within 5 s through 32 epochs. |
| Later mends of restarts, and the frame of protocol 13 | 3 | 0 | Two old and two new validators ran 22,000 random lines, and nothing diverged. A real chain could not be led onto the draft. |

**The lesson is that a first mend covers the case that was shown.** Many of these finds were the same fault by another door: Python's binding, a CSV, a repeated command, a folder with no key. The tests also judged the changed tests, and found three that the cold start's new wait had made vacuous.

Nobody independent has tried the mends of these finds, but for those of the restarts, or the rules of the draft of 13.

## Proofs that a review refused

Four bugs had been called limits, or mended by a narrower promise: too low an N with its journal lost, an empty disk beside images, `account` in a stall, and `books verify` of the past. The review showed a fix to try for each, and all four are now open. It accepted the limits of images beside a validator that was already away, and both of fast clocks.

## Tests that are less strict than before

- No test bounds the CPU that floods take together, since [the cap of 40% is gone](../decisions/601-no-waiting-for-an-idle-thread.md).
- `receipts_hold_when_every_machine_with_validators_dies_and_resumes` accepts any signal by the lab, and does not check that only the crashed were excused.
- A bug in the state `unconfirmed` needs no failing test.

Both tests of the lab that fit a run in 90 MB failed in runs of all the checks at loads of 150 and more, beside other builds. [Slow rounds are known to do that](../bugs/tools/lab-outgrows-its-disk.md), and [these were traced later](../bugs/tools/the-lab-sees-its-disk-too-late.md).

## Leads that nobody has followed

- After every validator froze and was reset, the next payment took 11 to 20 s, against 1 to 4 s before dials had a budget. That is [mended](../bugs/clients/a-handshake-outlives-a-reset.md).
- Repeats of 256 abandoned cycles may queue behind new ids, which then get `too_many_runs`.
- Every Python receipt and every draft carries all hand-overs, and so grows with each epoch.
- With a read-only config folder, `epochs.json.council` is lost with the data folder. No other place is then writable, so the manual asks for an `epochs_file` on another disk. Councillors' notes stand in for it.
- The Go check's driver plays no operator, so a schedule that kills everyone just after a liar falls silent would wait.
