# Tests that changed with deadlines

Every fault test that was changed or deleted when [plain batches lost their deadlines](../decisions/098-batches-without-deadlines.md). The author of the change wrote this list, and [a review](checking-the-tests-of-protocol-10.md) has checked it.
Edits that only rename `valid_until` are left out. So are those that replace a time that never came, such as `u64::MAX` or an hour, with no deadline.

## Rust

| Test | Old promise | New promise |
| --- | --- | --- |
| `api/venue.rs`: `a_batch_that_expires_in_an_outage_is_signed_again_and_paid_once` | It is signed again, and paid once. | Renamed `a_batch_outlasts_an_outage…`. In the same outage it is signed once, and paid once. |
| `api/journal.rs`: the observer of every test | What is sent is in the journal, but for its time. | Stricter: its very bytes are there. The filter that holds id 1 back matches the new encoding. |
| `api/journal.rs`: `a_batch_that_is_signed_again_is_still_the_venues_own_after_a_crash` | The batch that paid has a later time. | It has no deadline, as the second call asked for none. |
| `api/references.rs` | The same venue resumes an expired batch, with 2 s again. | The venue is opened again with no deadline, since one call no longer tries twice. |
| `api/uplink.rs`, both tests | A cycle that takes longer than its 4 s life is paid once. | It has no life. With one it would now end as `expired`, as asked. |
| `api/paying_once.rs`: `a_slow_clock_and_a_liars_old_proof…` | The second signing counts from the chain's time. | The only signing does. The others sit until the liar's proof is refused, and not until a second signing. |
| `api/paying_once.rs`: `an_ordered_batch_behind_one_that_was_cancelled_by_hand…` | It expires, and stays unfinished. | The same, and then with no deadline it is `stranded`. |
| `api/cosigning.rs`: `a_cosigner_gives_no_more_of_an_option…` | A batch dated after its proof is refused. | Dates are gone. A deadline with more setbacks than its proof is refused. |
| `api/cosigning.rs`: `a_senders_cosigned_batch_is_not…`, two tests, one an expected failure | It does not seem old to validators. | Deleted. `no_clock_keeps_out_a_batch_whose_sender_has_every_key` has the same slow clock, and demands the receipt. |
| `types/cosigning.rs`: the test of a batch's date | It reads as it was written. | Deleted with dates. |
| `cli/tests/pruning.rs`: `the_end_of_a_pruned_cycle…` | The journal's batches expired by a slow clock. | They expire by a life of zero. Same assertions. |
| `vectors/memory.rs`: `a_parsed_batch_holds_nothing_that_grows_with_it` | At most 192 bytes beside its own. | **Raised to 216,** for the longer terms. |

## Python and the attacks

| Test | Old promise | New promise |
| --- | --- | --- |
| `test_cosigning.py`: two forged dates | Refused. | One forged `setbacks` is. |
| `test_journal.py`: the expired batch that is resumed | Both signings are sent, and the first was listed. | Only the new one is sent, and it was listed. Reads pass, since a deadline needs one. |
| `test_journal.py`: `test_a_taken_nonce_does_not_lose_the_rest…` | The expired batch is signed again unasked. | `ExpiredError`, and it is paid after `renew`. |
| `test_liars.py`: `test_an_old_proof_of_expiry…` | It does not date the next signing. | With the same clock and proof, the one signing is paid. |
| `test_network.py`: `too_many_runs`, and no quorum | With a life of 1 s. | With none. The saved batch is paid as it is. |
| `test_network.py`: `test_an_expired_batch_is_signed_again…` | It is, unasked. | `ExpiredError`, and it is paid after `renew`. |
| `attacks/test_numbered.py` | The library signs again as lives of 50 ms and 1 s end. | The test repeats the id on `ExpiredError`. Same seeds, lives and assertions. |
| `test_ids.py`: idle for a day | Its batch has 20 s left. | It has no deadline. |
| `attacks/keeper.py`, `desk.py` | Signings are told apart by their time, and a fast clock's batch lives long. | By `signing`, and it has no deadline. |
| `attacks/test_stuck_time.py`, two tests | Nobody signs while a time that is ahead stands still, even if liars show it moving. A slow clock can sign. | `test_fast_clocks.py`: nobody signs by a time that is ahead, moving or not, with no validator asked. **A slow clock needs a flag.** The liar `replay` is deleted. |

## The check in Go

| Where | Old | New |
| --- | --- | --- |
| The judge: time never falls | The timestamp. | The pair, and no setback but at a hand-over or in a run that makes a clock slow. |
| The judge: no height is stamped before the run | Always. | **Not after a setback, in a run that makes a clock slow,** since the time now follows most clocks. The upper bounds stay. |
| The load | Every batch lived 30 s. Those sent once, and decrees, an hour. | The ordinary batches of odd-numbered venues, those sent once and decrees have no deadline. The seed's draws are unchanged. |
| The judge, only on a run with hand-overs | | A `dropped` or `not_held` reply between an epoch's base and its end is not judged, since it may be of a dropped height. |
