# Storms on protocol 12, and the tests that it changed

An independent test recorded what clients sent and got back on chains of 4 to 7 validators, under faults, and judged
that record. It also read the fault tests that changed since `0f4186d4`. Its scripts are not in the repository.

**No receipt was lost, nothing was paid twice, no proved answer was false, and no chain stayed halted.** It found two
lesser faults, and two fault tests that had been weakened and are now restored.

## Finds

| Find | Seen on `4fb87772` | Since |
| --- | --- | --- |
| `a-private-venue-waits-to-reopen` | On a private chain, `reopen --show` asks for every page of all venues' accounts, while the venue is on hold. With 2 million accounts that took 36 s, and 1.6 s on an open chain. | A known issue |
| `status-calls-a-reseated-chain-dead` | Once every founder was unseated, `status` said that 0 of 4 were healthy, while payments went through. | Mended, and checked on `16c3d184` |

Three smaller things were seen, and break no promise:

- `proxy 4` and `certificate 4` said that a seated newcomer does not exist, and did not name `--epochs`.
- After a crash in mid-change, a validator whose own `epochs.json` has the hand-over may need `apply` too. The manual
  asks that only of "the others". The error gives the step.
- `council draft` accepts a retired validator's key under a new number.

## The storms

Three venues raced Python, the commands and the gateway on the same ids, with payments, nets, co-signed trades and
withdrawals. A judge that shares no code with the product replayed the log serially. It checked each certificate and
batch against its epoch's keys, and compared the answers with the log. It caught all four errors that were planted in a record.

| Commit | Validators at first | What is special | Faults | Online changes | Plain hand-overs | Give-ups | Calls |
| --- | ---: | --- | ---: | ---: | ---: | ---: | ---: |
| `52164265` | 4 | | 28 | 0 | 0 | 0 | 1,223 |
| | 4 | | 35 | 8 | 0 | 0 | 1,142 |
| | 4 | Private, with power cuts | 20 | 2 | 2 | 3 | 665 |
| | 7 | Made private by decree | 36 | 7 | 2 | 0 | 1,022 |
| | 4 | Pruned, and one sleeps through epochs | 33 | 11 | 0 | 0 | 966 |
| | 4 | A test chain with one liar | 34 | 10 | 0 | 0 | 979 |
| | 4 | Power cuts and give-ups in mid-change | 19 | 10 | 0 | 9 | 718 |
| `4fb87772` | 4 | Give-ups while seats change | 33 | 18 | 0 | 4 | 1,179 |
| | 5 | Begins on `0f4186d4`, and is upgraded | 49 | 5 | 1 | 2 | 1,144 |
| | 4 | Private, slow disks, `epochs.json` lost too | 45 | 20 | 0 | 0 | 1,269 |
| | 4 | Private, give-ups while seats change | 10 | 8 | 0 | 6 | 643 |
| | 7 | A test chain with the Internet's delays | 43 | 17 | 0 | 0 | 1,257 |
| | 6 | The heaviest load | 45 | 1 | 2 | 0 | 1,991 |
| `16c3d184` | 7 | Private, give-ups in mid-change | 15 | 6 | 0 | 4 | 535 |
| | 4 | Power cuts and slow disks in mid-change | 37 | 11 | 0 | 1 | 781 |
| **All 15** | | | **482** | **134** | **7** | **29** | **15,514** |

They had 75,866 heights, 2.3 million transactions, 3.4 million netted trades and 251,229 reads. The faults were kills,
pauses, cuts, loss, thin links, slow disks, wrong clocks, wipes, power cuts, suspensions, and killed clients with lost
journals. Decrees replaced, added and removed validators, gave venues new keys, admitted venues, replaced the council and set
parameters. In 98 changes the fault was aimed at the signing of the hand-over. After a key had been retired, 59 disks were wiped, 26 of
them an archive's. Of the give-ups, 23 came in the middle of a change.

Four more storms ended at a refused step of a recovery, and **were not judged.** In one, a newcomer could not `apply`, which
`4eb6914b` had mended already. One needed the `apply` above, and two needed the new `--waive`.

## The promises

| Promise | Verdict | Evidence |
| --- | --- | --- |
| One log, and the same state roots | Held | Every header that was read or streamed |
| Serial results | Held | The judge's replay of outcomes and balances, and `audit`. The judge computes no state root. |
| Receipts are final | Held | 19,715 receipts, through restarts of everyone, and give-ups with up to `f + 1` lost disks |
| Each nonce and id at most once, and sending again is safe | Held | 9,148 calls to settle, also across new keys |
| No quorum, no commit | Held | 113 calls that began in 10 stalls |
| Reads name their height, and never go back | Held | 230,523 reads of single validators |
| The present | Held | 20,706 reads |
| A batch or a net is whole, and signed with its epoch's key | Held | 231 nets in slices |
| Deadlines, cut-offs, withdrawals and bars | Held | 299 late drafts, 3,281 withdrawals and 25 bars |
| Money is conserved, and positions have no gaps | Held | Every height |
| Time never falls unannounced | Held | With up to `f` wrong clocks |
| Nobody debits a venue until it reopens | Held | Clients refused with `on_hold`. No batch was seen to reach the ledger's own check. |
| A venue on a private chain cannot read another's account | Held | 534 attempts. A candidate whose decree was replaced, and an unseated validator, got no more heights. |
| The gateway's events are complete | Held | 2.5 million events |
| The chain resumes, and validators catch up by themselves | Held | Everyone was in the new epoch within 11 s of a fault's end, and healthy within 27 s. |
| An archive is whole again, also in an epoch of a retired key | Held | The wipes above, with honest peers |
| Clients follow changes by themselves | **Broken** by `status`, and mended | Otherwise held, also with all four founders replaced, and after 60 epochs |
| What was stored opens whole | Held from protocol 11 | One storm, and 4,095 scattered ids that had been freed |
| Every parameter that a decree may set leaves a working chain | Held | The least and greatest accepted of 24 values, for each of eight |
| Repeats after a give-up that loses receipts | Not tried | Only the scripts below |
| Pledges, caps, issuers, ceilings, books, `verify` of forged files | Not tried | |
| `declined`, on a private chain | Not tried | The last private storm had no mandates or frozen payees. |
| Setbacks, forks, old images, full disks, floods and callers' shares | Not tried | |
| Waits, 150 validators, 20 million accounts, 40,000 a second | Not tried | The machine was overloaded by other work. |

The four faults of the last stress test, of `0f4186d4`, are gone on `4fb87772`, by its own scripts. Nine scripts of another
test's finds pass on `16c3d184`. One of those passes only because a low N is now accepted: a venue whose lost id was
above its ceiling still cannot reopen above all its ids.

## The tests that changed

This covers the changed tests of every crate, of `check/` and of Python, up to `b4810eab`. Deleted tests were compared by name, and
most were not read. No Rust test was run.

**Weakened**

| Test | Change | Since |
| --- | --- | --- |
| `only_the_lost_slice_of_a_net_is_uploaded_again`, itself new | After it failed, `13180ba9` cut its loss from 20 s to 12 s, and stopped counting the lost slice's bytes. Its limit for the rest fell from 2 to 1.5 times. The failure was partly the product's, which `a1b36532` mends. | Restored by `f92644ac`. |
| `test_a_thiefs_scattered_ids_stop_no_export` | It closed the gaps before its export, so nothing scattered was exported. | Mended: it exports first. |

**Thinner, for a stated reason**

- `a_folder_counts_the_absent_of_a_hand_over_that_others_have_enacted` now checks the refusal on a plan, and not on a folder.
- `bars_follow_the_rules_…` ran protocol 11 on seven seeds of eight, and now on one.
- Tests that used nonces from 2^63 up now stay below the ceiling. The widest gap takes 64 batches to close, where it took 256.
- 229 mutants, which CI did not run, became 42 that it does.

**Changed, and as strict**

- Tests that moved from the previewed core keep their limits. `heights_beyond_damage_in_one_log_…` turns checkpoints off to
  keep its damage in play, and `heights_that_a_start_orders_again_…` gives its restart a new salt.
- `after_restarts_no_line_is_paid_twice_…` keeps its seeds, and gains a scripted lost trade. So its random runs need no longer reach one.
- Tests of repeats now expect `before_restart`, and reopen first, as the changelog says.
- Expected failures that became limits kept their bodies.

At `0cd685dc`, 263 of 2,616 names of tests were gone, 147 of them with `ordering` and `parcels`. The rest were renamed, or went with the
previews, freed ids, `--split`, the old rules for repeats and read keys, or running old protocols. None was found to have gone without its mechanism.

## The promises that changed

- Old disk images moved from an open bug to what is not covered. The changelog says so.
- The row for `--free-from` went, and "never forgets an id" came with no exception, although freed ids above 1.7 × 10^13 may stay
  unused. The changelog named neither that limit nor the three of restarts. Both pages now do.
- A dishonest council can now replace the validators. The changelog gives that as a feature, and does not say that the council of an
  existing chain gains this power by the upgrade.
- No other promise was dropped or weakened.

## Two more storms, on `b4810eab`

The authors of the last changes ran the same scripts again, with four validators for 180 s. Neither had a change of epoch or a hand-over.

- An open chain, with a venue's uplink held to 10 Mbit/s, held through 26 faults.
- On a private chain, with 27 faults, the judge objected to two nets. Four trades credited another venue's frozen account, and failed as `declined`, where the judge knows only `restricted`. That is [the new rule](../../docs/reference/ledger.md#on-a-private-chain). Everything else held.
