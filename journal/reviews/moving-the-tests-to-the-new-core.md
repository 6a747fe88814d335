# Moving the tests to the new ordering core

Most tests of a validator's promises had run only on the first core. Each was run on the new one, and each that failed was sorted:
it tests a mechanism that goes, it tests a promise and was ported, or it shows a fault. Whoever ported them wrote this page, and [a review](checking-the-tests-of-epochs-and-fuses.md) has checked the tests that changed.

## How they were ported
- **Liars** sign each round once an honest validator has, copy its votes, and add their own acknowledgements. So about 70 tests of parcels, debts, pruning and lost disks run as they were.
- **The chain never rests** (`Tuning::never_rests`), since these tests count heights with no load. The scenes of clocks and drafts still run on a chain that does.
- **Validator 1 wins the first lot.** Otherwise any change to the genesis's format would deal every scene again.
- A round takes 70 ms there, and took 100.

## Faults that this found
The fourth is now a stated limit, and the last is mended only with the first core's deletion. The others are mended.

| Fault | Shown by |
| --- | --- |
| A wiped or copied folder that had been started once no longer said so to the store. It passed for drained in a hand-over, and needed no token. | Reading, and then `a_wiped_validators_log_says_that_it_has_forgotten` |
| `hear_all_within_ms` did not set the wait for peers at a start. | `backups` |
| The status said `running` while a peer's heights held back the first vertex. | Three tests of `images` |
| Liars that sign and vote, but answer no challenge, keep a wiped validator out. | `liars_that_sign_and_do_not_answer_cannot_keep_…` |
| In a stall whose rounds go on, each step costs more: 200 simulated seconds took 8 s, and 600 over 150. | A first port of `unheld_parcel`, whose liar abstained by mistake |
| Each new link is sent 16 vertices, outside any budget. | `a_link_that_keeps_dropping_…` |
| `/v1/evidence` is empty at a validator that learnt of twins from an anchor. | `offences` |
| The simulator's false witness told no lie on the new core. | Reading |

## Tests whose limits or scenes changed
| Test | Change | Why |
| --- | --- | --- |
| `a_scarce_parcel_that_no_height_has_room_for_…` | **Weaker:** 1.8 s, from 1.2 | A standby sees a parcel safe only once it is ordered. |
| `a_far_validator_keeps_up_…` | **Weaker:** 16 rounds behind, from 6. It was 11. | Nothing is relayed. |
| `a_batch_is_ordered_if_the_rounds_are_slow_enough_…` | **Weaker:** its case of 4.2 s goes | The least round is no longer a setting. |
| `a_link_that_keeps_dropping_…` | **Weaker:** it counts only parcels | With 23 validators' last vertices it was 17.3 MB, against 16.8. |
| `heights_are_quick_with_the_heaviest_parcels_…` | All hear the liars' vertices, and only the holders can ask them | A vertex that four hold is never ordered. When all could ask the liars for parcels, a batch waited 8.2 s. We did not try that on the first core, whose fetcher is the same. |
| `requests_for_heights_leave_room_…` | The victim must catch up, where the chain had to resume | It goes on signing, so the chain does not stop. |
| `a_checkpoint_is_taken_whose_certificate_rests_…` | Looks every 100 ms, from 1 s | A later checkpoint came within the second. |
| `nothing_is_held_of_a_batch_…` | Both checks come 500 ms sooner | Rounds are quicker. |
| `a_peers_copy_of_a_height_that_is_being_executed_…` | Any number of heights is ordered, from one | A term's first commit makes three. |
| `a_step_checks_only_so_much_…`, `…sleeps_and_does_not_repeat_itself` | A sleep is above 0, and not an exact length | The core has its own timers. |

## Tests of the first core's mechanisms
Files are in `crates/validator/tests/validator`, unless they are the simulator's (`sim`) or the core's own (`ordering`).

| Those that go | Their promise | What keeps it |
| --- | --- | --- |
| Challenges and answers in `credulity`, `images`, `asking`, `lost_disk`, `shunning` and `backups` | No old answer clears a start. No read goes back. Reads open in the end. | `starts`, case by case |
| `asking`, for parcels | A missing parcel is fetched soon, and patiently. | `missing_parcels`, with the same times |
| `asking`, `fetching`, `answering`, `backlogs`, `resending` and `returning`, for vertices | A validator gets what it lacks whatever liars do, and serves within a budget. | `sim` `returning` and the liar `drain`; `ordering` `seeds` and `puppets` |
| `suspicion`, `limits` for vertices, and convictions in `bounded` | Nonsense is ignored, costs few checks, and convicts only its author. | `offences` |
| `bounded`, `endorsing`, `stocks` | Twins and hidden history fill no memory, and stop no round. | The bound on memory in every seed, under `equivocate`, `hide`, `mule`, `lead-hoard` and `flood` |
| `shunning`, for batches | Liars cannot keep an honest acknowledgement out. | `ordering` `validity`, for what an anchor owes; `sim` `next_liars` |
| `anchors` | Liars neither make waits spiral nor unseat the honest. | `sim` `next_liars`; `ordering` `pace` |
| `long_stall` | The chain resumes after any stall. | `the_chain_is_at_its_usual_pace_ten_seconds_after_a_long_stall`, and `sim` `long_stalls`. **Stalls of months are no longer played.** |
