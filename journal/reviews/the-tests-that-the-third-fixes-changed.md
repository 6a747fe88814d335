# The tests that the third fixes changed

An independent review of the changes from `5d4b23dc` to `eaffdc3d`. It is by reading alone: nothing was built or run.
It read the changes to tests, checks and documents, and the product's code only where a verdict needed it.

## Tests that changed

| Test | As strict? If not, was the old one wrong? |
| --- | --- |
| Gathering has room for 40 MiB, not 24 | **Weaker.** The old tests were right. `a_slow_net_ends_beside…`, `a_large_net_on_a_fast_link…` and `abandoned_nets_give_way…` no longer fill the room. New tests do, but none with a fast net beside slow ones. Mended since: each has more venues, and asserts that the room overflows. |
| The camt files have new ids | **Weaker.** The old ids are still right for protocol 10, and nothing pins them now. |
| The Go reader of hand-overs | **Looser than Rust's.** It takes a `rebuilt` of 0, and an empty `suspends_accounts`. |
| `a_plain_plan_certifies_no_height…` | It follows a new rule, and checks the certificates. No test was found of a plan that miscounts `rebuilt`. |
| `a_suspended_venue_pays_nothing…` | It lets a withdrawal be ordered, as bars need, and now checks that it does not commit. |
| Two tests of freed ids pass `--stolen-after` | Fair. The old default could pay twice, and the changelog tells. That default has since been put back, with both tests. |
| Two tests of given-up repeats | Replaced by stricter ones, which check balances. |
| `of_a_venues_nets_that_do_not_all_fit…` | The same, with a third net for the larger room. |
| `no_quorum_signs_away…`, `a_chain_whose_base_is_lost…` | The same. Each is changed so that a new rule cannot hide its case. |
| `test_all_are_asked_for_a_pruned_receipt` | The same. A demand that each is asked once came and went, since the client asks again on purpose. |
| `test_a_suspended_thiefs_withdrawals…` | Its first form was wrong: the thief used the venue's journal. |
| The check lets strangers read its private chain | Fair, since it has no key. Such a run says nothing of privacy from strangers. |
| The Go rules for histories and the next epoch's signatures | Stricter, but for one new proof of expiry, which the format has. |
| Simulated tickets and lapsed parcels | Liars are as strong as at first, and the network does as the transport does. |
| The slow archive, a removed key, a journal's copy | Stricter. |
| Five planted faults, and three fuzz targets | The same. |

## Expected failures that went

| Bug | Does any of it remain? |
| --- | --- |
| `give-up-renumbers-accounts` | **Yes, with no test.** A new journal still pays a fork's other account. A row says so, but its test has only a failed line. |
| `silent-validator-holds-a-net` | **Yes, with no test,** while other cycles keep the uplink busy. It has a row, but its page says mended. |
| `twins-outgrow-the-sure-part` | **Perhaps.** The new test has a real asker, but gives it 30 s before each answer. The wait is still unmeasured. |
| `slow-rounds-overfill-the-lab` | No. But its test would pass if the lab died early for any reason. |
| `lying-drafter-outvotes-the-holder` | Only if an older report stands in for the new one. The test gives signers both. |
| `given-up-failure-pays-twice`, `give-up-revives-a-read-key`, `lost-side-still-verifies`, `liars-use-up-a-venues-limit`, S5 | Yes. Each has a row and a new expected failure. |
| `fast-nets-keep-a-slow-net-out` | Not at up to 96 venues. A new test shows that, and the old one does not. |
| `a-freed-range…`, `salvage-drops…`, `suspended-venue-cannot-revoke` | No. |

## Shortfalls with no row or no expected failure

| Promise | What the documents admit | Page |
| --- | --- | --- |
| A line is paid once | A freed id that was told `id_reused` pays a line that was sent again, edited or with another journal. The bug's page has lost that sentence. | Settling |
| Slices commit together | A stray batch on a middle slice lets the last be paid alone. The test's stray was moved. The manual forbids such batches. | The bug's page |
| A repeat pays only what is missing | The row omits `renew`, which strikes nothing out, and numbers that could not be retired. | Settling, Recovering |
| A slow net waits for one net of each venue's | Only up to 96 venues. A hostile one's turn can last 63 × 512 heights. | Decision 201 |
| No clock keeps out a batch with no deadline | A fast one can now keep out a decree. The row names only batches' deadlines. | Time |
| An id can be repeated after `signing_failed` | A library that hangs with its lock held needs a restart. | HSM |
| Each open bug has a test | The rows on `sign --split` and thin uplinks have none. | Known issues |

| Changed since `402024df` | In the changelog? |
| --- | --- |
| A dropped batch can change the state, and a leaf has `barred` | No, though it breaks others' verifiers. It still says that a suspended key's batches are not carried. |
| `delegate` asks the validators. Offline after a `--give-up` it needs `--epochs`. | No. |
| Rust's `Answer::verify_path` is gone | No. |

The steps of a recovery are also out of order: venues repeat their ids in step 5, which is printed before step 4.

## Arguments that no fix exists

| Claim | Verdict |
| --- | --- |
| Liars can choose a stalled draft's outcome | Sound now. With lots it shows a bias, and not a free choice. |
| Slow clocks revive a pledge | Sound. The first run is within the promises, and forces the second. It covers no run in which the right majority is heard. |
| One fast clock must keep a draft out | The twins are sound, but **it is a choice.** Each late twin has two slow clocks of four, where no refusal is promised. The page used to say so. |
| A journal with no lost receipt must repeat every line | Sound for a failed line, unless the venue says more. It does not cover a fork's numbers, which the plan names. |
| Only a venue can tell its ranges from a thief's | Sound. |
| A silent validator costs one upload | Sound, on a link that carries one copy at a time. |
| A flood of fresh addresses looks like new venues | Sound, while a credential comes only in the handshake. |
| Rebuilt books cannot give an old camt id | Sound. |
| No program can tell that books of version 2 were restored in part | **Too strong as a limit.** A query could refuse until `index` has checked them. |

## From `eaffdc3d` to `6e0ea837`

An independent review, by reading alone: nothing was built or run.

| Test | As strict? If not, was the old one wrong? |
| --- | --- |
| `an_id_of_a_range_that_the_venue_ended_itself_stays_ended_without_its_journal` | **Weaker:** it is now expected to fail, as its fix was undone. The old test was right, and matched the manual of its day. The bug has a row again. It can pay a withdrawn id, though only after too low a `--free-from`; the fix only cost ids. |
| `a_successor_is_given_the_freed_ids…`, `a_freed_id_repeats_no_payment…`, `test_a_thiefs_range_is_given_back…` | The same assertions, without `--stolen-after`, so they demand the default that reopens that bug. **A little is lost:** no test now passes a height of 0. The old ones were right. No expected failure shows that a plain export reopens a venue's own range. |
| `abandoned_nets_give_way…`, `a_large_net_on_a_fast_link…`, `a_slow_net_ends_beside…` | Stricter: more rivals, the same deadlines, and the room must overflow. |
| `a_drafter_can_leave_out_neither…` | Stricter. One refusal is now `would_give_up` before it is `bad_orders`, and both cases must be refused with and without consent. |
| `a_run_fits_its_disk_although_its_rounds_are_slow` | Stricter: the run must succeed, or say that it stopped for its disk. |
| `a_key_is_still_new_after_a_set_up_that_met_a_full_disk` | Stricter: the old case and two later ones. |
| The Go reader of hand-overs | Stricter: it refuses three empty fields. |
| `a_settle_weighs_at_least_a_posting…` | The same bound, and still expected to fail. |
| `test_an_emptied_validator_does_not_take_the_drafters_word…` | The same assertions. It first waits 20 rounds, so that the stale validator has a height to report. That one still misses the payment. |
| The check's private chain | The same checks. The old set-up was wrong: it wrote `strangers_may_read` twice. `strangers_may_submit` is left to its default. |
| The planted fault `image-enters-as-new`, and simulated liars' tickets | The same fault, and the same tickets dropped. |
| Callbacks of `apply`, `net_beside_a_silent_carrier`, `Stage::named` | The same: only their form changed. No test was deleted. |

## Changed after failing in CI, and not yet checked by anyone else

| Test | Change, and why |
| --- | --- |
| `a_stranger_with_more_connections_than_there_are_seats…` | It opens 600 connections, not 300. The seats had grown from 256 to 512, so it no longer filled them. |
| `a_venues_job_goes_ahead_of_those_of_thirty…` | It lets every job get in line before it frees a worker. It failed once, as if the venue's job had not yet done so. That cause is by reading only. |
