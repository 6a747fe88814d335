# The promises at `1598577d`

An independent test of the core judged [the 224 promises](the-promises-at-402024df.md) again: **143 held, 13 were broken, and 68 were not tried.** Many that held were tried only in part.

It recorded eight runs of about three minutes, at 4, 5, 7 and 10 validators. Its checker, with a ledger written from the manual, passed them all.

- They had 18,106 calls by venues, 51,462 reads, 22,213 heights, 6,750,290 transactions and 345 nets in slices.
- Their 149 faults were kills, pauses, cuts, power cuts of all, wipes, old images, flipped bits, full and slow disks, wrong clocks, thin links, liars and twins.
- Two more runs do not count. In one the rig ran a monotonic clock backwards, which panicked a validator. The other mixed two versions, which do not link.

It also ran 109 scripts of earlier bugs, and 103 passed. Four showed open bugs, and two follow steps that the manual has replaced. Open bugs with no script, such as liars' stalls, floods and memory, were not played, so "held" does not clear them.

New finds are in bold. The scripts are not in the repository.

| Id | Verdict | Evidence |
|-|-|-|
| B1 | broken | Known: images-fork (`directed.py images`, three old images of four) paid one id twice. It held in the records. |
| B2 | held | Outcomes and read balances equal a serial replay, at 1, 2, 4 and 8 threads. State roots were compared, and not recomputed. |
| B3 | broken | Known: images-fork (`directed.py images`, three old images of four) paid one id twice. It held in the records. |
| B4 | broken | Known: images-fork (`directed.py images`, three old images of four) paid one id twice. It held in the records. |
| B5 | held | No call first sent in a stall got a receipt during it. |
| B6 | held | In the records: no read fell or was false, and present and `fresh` reads followed every earlier receipt. |
| B7 | not tried |  |
| B8 | not tried |  |
| B9 | not tried |  |
| B10 | not tried |  |
| B11 | held | At four validators and 20 million accounts: healthy 1.6 s after ten minutes away. Not at 150. |
| B12 | not tried |  |
| B13 | held | No fork under liars and twins. Latency was not judged, and the known long stalls were not played. |
| O1 | held | In the records: one certified chain with no gap, and every signature verified. |
| O2 | held | Outcomes and read balances equal a serial replay, at 1, 2, 4 and 8 threads. State roots were compared, and not recomputed. |
| O3 | held | In the records: every answer matched the log, and nothing was paid twice. |
| O4 | held | No call first sent in a stall got a receipt during it. |
| O5 | held | In the records: one certified chain with no gap, and every signature verified. |
| O6 | held | In the records, evidence named only liars, twins and images. Its proofs were not verified. |
| O7 | held | In the records, evidence named only liars, twins and images. Its proofs were not verified. |
| O8 | not tried |  |
| O9 | not tried |  |
| O10 | not tried |  |
| O11 | not tried |  |
| O12 | not tried |  |
| O13 | held | Only so far as these known bugs' scripts now pass: restore-without-epochs-diverges. |
| O14 | held | All four halted as `forked`, and one again after a restart. |
| O15 | not tried |  |
| O16 | held | One run with odd timers at each validator. |
| S1 | held | Every receipt kept its place through power cuts of all. No torn write was drawn. |
| S2 | held | Every receipt kept its place through power cuts of all. No torn write was drawn. |
| S3 | held | Real full disks, failed syncs and too few descriptors: status 0 or 1, and a good start. |
| S4 | held | Recovered from every kill, pause, cut, wipe, image and flipped bit, once at most `f` were faulty. See S13. |
| S5 | held | Recovered from every kill, pause, cut, wipe, image and flipped bit, once at most `f` were faulty. See S13. |
| S6 | held | Only so far as these known bugs' scripts now pass: stale-index-serves-wrong-height, unset-clock-hides-a-backup. |
| S7 | held | Recovered from every kill, pause, cut, wipe, image and flipped bit, once at most `f` were faulty. See S13. |
| S8 | held | One trial each, in `directed.py store`. |
| S9 | held | One trial each, in `directed.py store`. |
| S10 | held | Real full disks, failed syncs and too few descriptors: status 0 or 1, and a good start. |
| S11 | held | `data_folder_locked` only. |
| S12 | broken | Known: only-one-checkpoint-kept. The manual now says so. |
| S13 | broken | **restart-hides-an-archives-loss** |
| S14 | not tried |  |
| S15 | held | Only so far as these known bugs' scripts now pass: unset-clock-hides-a-backup. |
| R1 | held | In the records: one certified chain with no gap, and every signature verified. |
| R2 | held | In the records: no read fell or was false, and present and `fresh` reads followed every earlier receipt. |
| R3 | held | In the records: no read fell or was false, and present and `fresh` reads followed every earlier receipt. |
| R4 | held | In the records: every answer matched the log, and nothing was paid twice. |
| R5 | held | In the records: every answer matched the log, and nothing was paid twice. |
| R6 | held | In part: single requests in `surface.py`. |
| R7 | held | One trial each, in `directed.py store`. |
| R8 | held | In the records: no read fell or was false, and present and `fresh` reads followed every earlier receipt. |
| R9 | held | In the records: no read fell or was false, and present and `fresh` reads followed every earlier receipt. |
| R10 | held | In part: single requests in `surface.py`. |
| R11 | held | In part: single requests in `surface.py`. |
| R12 | held | In part: single requests in `surface.py`. |
| R13 | held | In part: single requests in `surface.py`. |
| R14 | held | In part: single requests in `surface.py`. |
| R15 | held | One trial each, in `directed.py store`. |
| R16 | held | In part: single requests in `surface.py`. |
| R17 | held | 503 in a stall and with unordered batches. A hung disk passed for about 13 s. |
| R18 | held | Only so far as these known bugs' scripts now pass: withdraw-has-no-anchored-mark. |
| R19 | not tried |  |
| T1 | held | Recovered from every kill, pause, cut, wipe, image and flipped bit, once at most `f` were faulty. See S13. |
| T2 | broken | **large-net-is-crowded-out**, **slow-parcels-remain**, **abandoned-net-blocks-the-next** (the wait), and the known slow-net-never-commits. |
| T3 | broken | **slow-parcels-remain**, and the known one-fast-clock-stops-deadlines. |
| T4 | not tried |  |
| T5 | broken | **large-net-is-crowded-out**: the shared places are not fair by venue. A full queue was not tried. |
| T6 | broken | **fast-clocks-fake-an-outage**, and in spirit **stuck-deadline-throttles-everyone**. |
| T7 | held | In the records. |
| T8 | broken | **stall-revives-a-lapsed-pledge** |
| T9 | held | In the records. |
| T10 | held | In the records. |
| T11 | held | In the records. |
| T12 | not tried |  |
| T13 | not tried |  |
| T14 | not tried |  |
| T15 | not tried |  |
| T16 | held | Only so far as these known bugs' scripts now pass: events-stuck-at-a-large-height, slow-uplink-stops-a-net. |
| T17 | held | In part: jumbled packets, 45% loss, and payloads of 390 bytes. |
| L1 | held | By the serial replay, with one asset. Quotas were not reached. |
| L2 | held | By the serial replay, with one asset. Quotas were not reached. |
| L3 | held | In part: single requests in `surface.py`. |
| L4 | held | By the serial replay, with one asset. Quotas were not reached. |
| L5 | held | By the serial replay, with one asset. Quotas were not reached. |
| L6 | held | By the serial replay, with one asset. Quotas were not reached. |
| L7 | held | By the serial replay, with one asset. Quotas were not reached. |
| L8 | held | To the letter, by the serial replay: they go by the height's time. That time can be stale: see T8. |
| L9 | held | By the serial replay, with one asset. Quotas were not reached. |
| L10 | held | By the serial replay, with one asset. Quotas were not reached. |
| L11 | held | By the serial replay, with one asset. Quotas were not reached. |
| L12 | held | By the serial replay, with one asset. Quotas were not reached. |
| L13 | held | By the serial replay, with one asset. Quotas were not reached. |
| L14 | held | Every sliced net committed whole in one height, or not at all. |
| L15 | held | By the serial replay, with one asset. Quotas were not reached. |
| L16 | held | By the serial replay, with one asset. Quotas were not reached. |
| L17 | held | By the serial replay, with one asset. Quotas were not reached. |
| L18 | held | By the serial replay, with one asset. Quotas were not reached. |
| L19 | held | By the serial replay, with one asset. Quotas were not reached. |
| L20 | held | By the serial replay, with one asset. Quotas were not reached. |
| L21 | held | To the letter, by the serial replay: they go by the height's time. That time can be stale: see T8. |
| L22 | held | In part: single requests in `surface.py`. |
| L23 | held | In part: single requests in `surface.py`. |
| L24 | held | In part: single requests in `surface.py`. |
| L25 | held | In part: single requests in `surface.py`. |
| L26 | held | In part: single requests in `surface.py`. |
| L27 | held | In part: single requests in `surface.py`. |
| L28 | broken | **stall-revives-a-lapsed-pledge** |
| C1 | held | In the records: every answer matched the log, and nothing was paid twice. |
| C2 | held | In the records: every answer matched the log, and nothing was paid twice. |
| C3 | not tried |  |
| C4 | held | In the records: every answer matched the log, and nothing was paid twice. |
| C5 | held | Only so far as these known bugs' scripts now pass: nets-own-reference-is-misreported, submit-succeeds-with-given-up-batches, waiting-cycle-keeps-given-up-receipts, wrong-line-pays-twice. |
| C6 | held | In the records: every answer matched the log, and nothing was paid twice. |
| C7 | held | In part: single requests in `surface.py`. |
| C8 | held | In the records: every answer matched the log, and nothing was paid twice. |
| C9 | held | In part: single requests in `surface.py`. |
| C10 | held | In the records: every answer matched the log, and nothing was paid twice. |
| C11 | held | In the records: every answer matched the log, and nothing was paid twice. |
| C12 | held | In the records: every answer matched the log, and nothing was paid twice. |
| C13 | held | Only so far as these known bugs' scripts now pass: submit-succeeds-with-given-up-batches, used-before-forgets-the-id. |
| C14 | held | In part: single requests in `surface.py`. |
| C15 | held | Only so far as these known bugs' scripts now pass: review-hides-pledged-collateral. |
| C16 | not tried |  |
| C17 | held | Only so far as these known bugs' scripts now pass: directory-pays-times-100, sweep-keep-times-100. |
| C18 | held | In the records: every answer matched the log, and nothing was paid twice. |
| C19 | held | Only so far as these known bugs' scripts now pass: review-hides-pledged-collateral. |
| C20 | not tried |  |
| C21 | not tried |  |
| C22 | held | In the records: every answer matched the log, and nothing was paid twice. |
| C23 | held | Only so far as these known bugs' scripts now pass: give-up-uncaps-a-mandate, half-freed-mandate-hangs. |
| C24 | held | Only so far as these known bugs' scripts now pass: events-stuck-at-a-large-height, give-up-renumbers-accounts, given-up-withdrawal-pays-twice, paid-cycle-called-withdrawn. |
| C25 | held | Only so far as these known bugs' scripts now pass: paid-trade-is-404, restart-is-called-pruned, thiefs-trade-called-ours, used-before-forgets-the-id. |
| C26 | held | Only so far as these known bugs' scripts now pass: events-stuck-at-a-large-height. |
| C27 | held | Only so far as these known bugs' scripts now pass: idle-callers-lock-the-gateway, open-token-file-is-believed. |
| C28 | held | Only so far as these known bugs' scripts now pass: paid-net-is-bad-cycle, paid-trade-is-404, thiefs-trade-called-ours. |
| C29 | held | Only so far as these known bugs' scripts now pass: expired-grant-called-withdrawn, too-late-before-the-cut-off, venue-on-a-keyed-client-never-settles. |
| C30 | not tried |  |
| C31 | held | Only so far as these known bugs' scripts now pass: python-until-hides-give-up. |
| C32 | not tried |  |
| C33 | not tried |  |
| C34 | not tried |  |
| K1 | not tried |  |
| K2 | held | Only so far as these known bugs' scripts now pass: booking-time-depends-on-stops, restore-beside-old-log. |
| K3 | held | Only so far as these known bugs' scripts now pass: booking-time-depends-on-stops, old-camt-changes-currency, restore-beside-old-log, statement-gap-at-hand-over. |
| K4 | held | Only so far as these known bugs' scripts now pass: lock-by-another-name. |
| K5 | held | Only so far as these known bugs' scripts now pass: nets-own-reference-is-misreported, restore-beside-old-log. |
| K6 | held | Only so far as these known bugs' scripts now pass: books-verify-skips-pages. |
| K7 | held | Only so far as these known bugs' scripts now pass: statement-gap-at-hand-over. |
| K8 | not tried |  |
| K9 | not tried |  |
| K10 | held | Only so far as these known bugs' scripts now pass: booking-time-depends-on-stops, history-hides-a-setback. |
| K11 | held | Only so far as these known bugs' scripts now pass: member-id-taken-for-iban, old-camt-changes-currency. |
| K12 | not tried |  |
| K13 | not tried |  |
| K14 | held | Only so far as these known bugs' scripts now pass: old-program-reads-new-books, own-table-trades, read-only-user-locked-out. |
| K15 | held | In the records: every answer matched the log, and nothing was paid twice. |
| K16 | held | Only so far as these known bugs' scripts now pass: old-chains-cursor-skips. |
| M1 | not tried |  |
| M2 | held | Only so far as these known bugs' scripts now pass: members-files-redraw-the-terminal. |
| M3 | held | In part: single requests in `surface.py`. |
| M4 | held | In part: single requests in `surface.py`. |
| M5 | held | In part: single requests in `surface.py`. |
| M6 | broken | Known: thief-blocks-the-export. |
| M7 | not tried |  |
| M8 | held | In part: single requests in `surface.py`. |
| M9 | held | In part: single requests in `surface.py`. |
| M10 | held | One trial each, in `directed.py store`. |
| M11 | held | In part: single requests in `surface.py`. |
| M12 | not tried |  |
| M13 | not tried |  |
| M14 | held | 402024df and this program refused to link, and said why. |
| M15 | held | Only so far as these known bugs' scripts now pass: own-table-trades. |
| M16 | held | Only so far as these known bugs' scripts now pass: one-signed-copy-loses-the-base. |
| M17 | held | Only so far as these known bugs' scripts now pass: leftover-plan-swallows-orders, one-signed-copy-loses-the-base, stale-give-up-plan-undoes-receipts. |
| M18 | held | Only so far as these known bugs' scripts now pass: epochs-file-skips-allow-absent, stale-give-up-plan-undoes-receipts. |
| M19 | held | Only so far as these known bugs' scripts now pass: archive-mends-too-late, restore-without-epochs-diverges. |
| M20 | held | Only so far as these known bugs' scripts now pass: draft-height-out-of-reach, draft-takes-the-other-side, fork-repair-erases-the-archives, give-up-loses-receipts. |
| M21 | held | Only so far as these known bugs' scripts now pass: cursor-below-base-given-up, fork-repair-erases-the-archives, give-up-drops-good-receipts, statement-gap-at-hand-over. |
| M22 | held | Only so far as these known bugs' scripts now pass: give-up-drops-good-receipts, give-up-renumbers-accounts, waiting-cycle-keeps-given-up-receipts. |
| M23 | held | Only so far as these known bugs' scripts now pass: leftover-plan-swallows-orders, resumed-venue-blocks-a-recovery, stale-give-up-plan-undoes-receipts, thief-blocks-its-own-rekey. |
| M24 | held | Only so far as these known bugs' scripts now pass: drafter-frees-ids, give-up-drops-suspension, leftover-plan-swallows-orders, stolen-key-readmitted. |
| M25 | not tried |  |
| M26 | not tried |  |
| M27 | not tried |  |
| M28 | not tried |  |
| X1 | held | No fork under liars and twins. Latency was not judged, and the known long stalls were not played. |
| X2 | not tried |  |
| X3 | held | In part: single requests in `surface.py`. |
| X4 | held | In part: single requests in `surface.py`. |
| X5 | not tried |  |
| X6 | not tried |  |
| X7 | not tried |  |
| X8 | held | In part: single requests in `surface.py`. |
| X9 | broken | **large-net-is-crowded-out**: the shared places are not fair by venue. A full queue was not tried. |
| X10 | held | Only so far as these known bugs' scripts now pass: one-stranger-behind-the-proxy. |
| X11 | held | In part: single requests in `surface.py`. |
| X12 | not tried |  |
| X13 | not tried |  |
| X14 | not tried |  |
| X15 | held | In part: single requests in `surface.py`. |
| X16 | not tried |  |
| X17 | not tried |  |
| F1 | not tried |  |
| F2 | held | Only so far as these known bugs' scripts now pass: verify-passes-edited-hand-overs. |
| F3 | not tried |  |
| F4 | not tried |  |
| F5 | not tried |  |
| F6 | not tried |  |
| F7 | not tried |  |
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
