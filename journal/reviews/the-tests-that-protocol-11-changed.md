# The tests that changed with protocol 11

Each was checked by an independent review. Since then, the old demand of `clocks.rs` has become an expected failure.
[The hand-over's tests](testing-the-fixes-of-protocol-11.md#the-fixes-to-recovery) are on another page.

## The fixes to the protocol and the store

By reading the diffs. No Rust test was run.

| Test | Verdict |
|-|-|
| `version_in_id` | As strict. It pins only a test chain's id, no file can set it, and the rules run are protocol 11's. But its commit does not say whether seeds failed under the new id. Run once without it, and confirm that no failure is a violation. |
| sim epochs | About as strict. Six seeds, not three, must keep the promises, and three must still have over four changes. A run with few changes is now excused whatever the reason. |
| clocks.rs, one wrong clock beside `f` dead | **Weakened.** For the three fast clocks a payment replaces the draft. That covers a real regression: one-fast-clock-stops-deadlines. The name says "only delays", but only a new draft is sent after the fourth returns. |
| validator witnesses.rs | As strict on the default core, with the new test that nothing is signed. **Weaker on the next core:** a near receipt had to halt, and now only may. The simulator's test still demands `Forks` there. |
| sim witnesses.rs | Dropping `Forks` on the default core fits the fix. It does not demand that there are none. |
| cli old_images.rs | As strict: no proposal and no fork, instead of a halt. `--discard-to` is a new consent. The first test's hand-over no longer starts from forked validators. |
| images.rs, dripped-heights | The expected failure was **deleted with no fix**. Its twin demands the opposite of the same run, so that is defensible, but it is reclassified and not mended. |
| proposer/tests.rs | **Loosened** from 86,400 s to 40 s, with the design. The test of a stall of decades stays. |
| long_stall, slow_parcels, drafts | Stricter: expected failures must now pass. |
| store folder.rs | Stricter. |
| scattered_damage.rs (new) | Narrowed so that each keeps its last vertex. Damage to the last vertex is not covered by it. |

### 152: the argument for four is not sound within the promises
The two runs do look alike. But two slow clocks of four leave no right majority, so that run is outside [C], while one fast clock of four is inside it. A promised case was given up for an unpromised one. `n - majority + 1` timely acknowledgements keep the promise. It may be a wise trade, but it is not an impossibility.
The argument for seven holds as far as I can see, though it shows only that a right time and progress cannot both be had: the three could wait.

### 157: sound, but it is a mitigation
Old images and an honest restart beside a dead validator are the same run, so only an endless wait or an outside witness is safe. A3 rightly stays an expected failure.
"Any `f + 1` such peers include one of each quorum" assumes that those peers are not images. The wait is the image's own age, so an image of 61 s gives the current validator only 61 s.

## The fixes to the clients and guards

By reading the diffs. Nothing was built. **None is weakened without an intended change of behaviour.** Two are slightly loose.
In `crates/{client,python,api,settings}` and `cli/src`, no assertion or test was removed.

| Test | Change | Verdict |
| --- | --- | --- |
| client `journal/tests.rs` | `..Recorded::default()` | As strict |
| `cycle_file.rs`, `a_file_reads_alike...` | One more kind of line end | Stricter |
| `following/client.rs`, `a_paid_id_whose_receipt_cannot_be_anchored...` | Deleted | Intended. `journals.rs` still demands `used_before` without the journal. |
| same, `a_running_venue_stops_giving_a_receipt...` | The hand-over now gives up | As strict. `leases.rs` has the plain case, as `forked`. |
| `following/leases.rs` | `forked`, and then the old check after a give-up | Stricter |
| `following/commands.rs` | A cursor over empty given-up heights goes on | Intended and documented. The count of movements is pinned. |
| `following/cursors.rs` | Compares epoch and height, and not the whole cursor | As strict. The new trail is not pinned there. |
| `following/stage.rs` | The mock can say `superseded`, and pages hand-overs | Truer |
| `netting.rs` | Exact outcomes and counts, and `--timeout 600` | Stricter in results. **Looser in time:** the coded-parcels test had the default of 120 s. |
| `old_images.rs`, first | No proposals and no fork, in place of `forked` | Intended, and as strict on safety |
| `old_images.rs`, second | `--discard-to height + 64` | **Slightly loose:** it does not pin what is discarded. |
| `review.rs` | An unproved account's amount has no asset | As strict |
| `venue/council.rs` | Version 12 for 11. `should_panic` is gone, and the code is exact. | Stricter |
| `test_cosigning.py` | `conclude` by id gives the receipt | Intended, and it compares the result. It has no freed id, so it misses thiefs-trade-called-ours. |
| `test_upgrade.py` | A cursor with a trail goes on over empty heights | Intended. Two bare cursors must still give `given_up`. |

## The fixes to the books

### Existing tests in 6e999244, 3051a790, b60ec3b3, 80c3b615 and d220aeb2
The tests of ff07203f and e042b23f, which also touch these paths, were not read.

| Test | Verdict |
| --- | --- |
| `following/commands.rs`, `books_exports_and_cursors_drop_empty_heights...` | As strict. `given_up` became exactly 4 movements, where only empty heights were dropped. `cursors.rs` still demands `given_up` elsewhere. |
| Python, `test_records_and_cursors_of_a_lost_history_are_refused` | The new answer is right, since the lost side is empty. But this test no longer refuses any cursor that has a trail. |
| `following/cursors.rs`, `a_cursor_above_the_base...` | As strict: the same two fields. |
| `types/hand_overs.rs` | Stricter. |
| `connection_string.rs`, `the_environment_fills_in...` | Equivalent. It sees the file's name in an error. |
| `books/{databases,hand_overs,hosted}.rs`, `migration/test_books.py` | No weakening seen: helpers moved, and cases added. |

### The Go check and `rest.py`
| Change | Verdict |
| --- | --- |
| `answers.go`, `suspended` | **Weaker than it need be.** The log had to drop that very batch. Now it is enough that a signer is suspended at any time in the run, even long after the reply or before a resumption. 705f5ab4 forces a change, but the judge could demand a suspension at a height that the validator could have had during the exchange. I saw no forgery that tests it. |
| `epochs.go`, `mayLose` | Stricter. "Gives up unasked" is equivalent. |
| `log.go`, clocks | Stricter for slow clocks. Looser in one corner: over f liars with no slow clock now excuse a setback. |
| `delivery.go` | Only a re-keyed venue's batches are not sent again, and only in the new schedule. |
| `schedule.go`, `handover.go` | The old schedule keeps its orders. One is added. |
| `rest.py` | As strict: ports, and protocol 11. |

### The arguments that no fix exists
**Decision 160: sound in its core.** A saved receipt with no path cannot be placed offline. But "both or neither" leaves out taking both and saying that the receipt is not anchored. It also says nothing against giving a path to receipts that are saved after the hand-over.

**a-freed-range-forgets-its-withdrawal: sound only for a venue that has lost its journal,** which is the one case that its test covers. The chain's two histories are equal, but the journals need not be: the venue's could record its own `--through`, and the thief's range is never there. By `docs/venues/settling.md`, even the journal that ended the range reopens the ids that it had not begun. That part can be mended. The rest could be, if the re-key named the last height that the venue vouches for.

## The later fixes

(a) was run. The rest is by reading, since nothing may be built.

### (a) c8e2ceac, the wait in `rest.py images`: less strict. The old one was wrong in part.
I ran the old `early` half, with a shorter timeout for the rival. It failed in 11 of 18 runs, in two different ways.
- **A race of the test (2 runs).** Validator 0's first answer was `awaited`, and 8 s later all four said `held`. `until` takes any answer as true.
- **A lasting wait (9 runs).** All four still said `awaited` after 8 s, and after 120 s in the one run that waited so long, with validator 0 back on its intact disk.
  `journal/bugs/disks/images-halt.md` says that the wait lasts "until its holder returns or a hand-over is made", so only the hand-over is left.

Neither breaks a promise: no rival was paid, nobody forked, and two images of four are beyond `f` for progress. The chain commits nothing afterwards even in runs that pass.
But the wait removes the hardest case, a receipt whose height is in no log. Better: no wait, accept `held` or `awaited`, then `migrate all --give-up`, and demand the same header.
I did that in 15 runs, 8 of them with the lasting wait. Each kept the receipt's header, and the chain went on. **So the failure shows no product bug.**

### (b) `version_in_id`: the assertions are as strict, but the old fixture was NOT wrong.
Any chain id is a valid draw of lots. If a test failed with version 11's id, then either its bound is false or the next core has a bug for that draw, and the pin hides which.
Neither the commit nor the journal names the test. The pin is reasonable for repeatable runs, but keep the failing draw as a case or an expected failure. Only a preview is affected.

### (c) Both are as strict, and both old ones were wrong.
- **The models.** An administrator that only co-signs beside the keeper, and also holds a mandate, was the "actor" by its mandate and equal to the controller, so the models lifted the suspension.
  The ledger (`Right::Mandate(_) => false`) refuses, which is the safe reading and agrees with "a cosigner never acts as controller". Both models and the page were changed to follow the code, so they are no independent evidence here.
- **`closed_books_are_whole…`.** The assertions and the open transaction are unchanged. The old one went round `each`, which now notes a commit. All five commits in the product are `run("COMMIT")`.
  The behaviour did narrow, on purpose: a writer that commits nothing no longer empties the log.

### (d) "No program can remove these"
1. **Lost data: the first sentence holds, the number does not.** In protocol 11 an overdue parcel is on only `n − 2f = f + 1` disks (protocol.md's third row, and the comment on `safely_absent`).
   So exactly `f + 1` lost disks and liars can be enough, not "more than `f + 1`". The number is also a choice: a receipt could wait for `n − f` logs.
2. **Given-up receipts: holds,** for an offline check. "Its bytes have not changed" says nothing of *forged* ones: forward-secure keys would stop forgery with keys stolen after they retire. That half is a choice, unless the holders lied while seated.
3. **Deadlines: overstated.** With 76 slow clocks of 150, the other 74 see the deadline pass, and are more than `f`, so they could keep the batch out. The price is that 74 fast clocks could do so wrongly.
   "Most" is therefore a trade-off. It is impossible only once liars and slow clocks make a whole quorum.

## Not yet checked

- Under protocol 11's chain id, two tests of the next core drew lots that missed their scenes: `a_winner_leads_though_one_validator_alone…` and the expected failure `one_lying_leader_keeps_a_stall_within_the_bound_soon…`. Neither broke a promise.
- `history.rs` now waits for its first client to end. That could show an old header to the second history, which then rightly never began: 1 run in 40 under load.
- `health.rs` now has its validators wait for each other at the start, since one that starts late behind that path never catches up. It failed there in 1 run of 40 under load.
- The judge's tighter check of `suspended`, the previews' new expected failures, and the tests of retired account numbers.
