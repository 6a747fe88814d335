# The last check of protocol 12

An independent test read the changes of code since `0df050ca`, and ran the programs of **`7f0c6161`** and of **`d239de83`**, both with assertions on. The second adds assertions in the safety core, and one mend.
**It found no new loss, wrong answer or halt.** It found one regression in a wait, which is mended, and two older bugs, which are open.
All ran on one shared machine, at load averages of 70 to 165. The scripts are not in the repository.

## What was found

| Finding | State |
|-|-|
| [Decision 511](../decisions/511-standbys-allow-for-the-dead.md) let liars that sign late hold a standby's batch with a new parcel in each round: 6.8 s to over 8 s at 31 validators, against 0.9 to 1.1 s. The first mend left 2.3 s. | Mended, with a test. `7f0c6161` has only the first mend. |
| [One batch can wait beyond the simulator's bound](../bugs/mempool/one-batch-waits-while-heights-go-on.md). | Open, with an expected failure. Also at `0df050ca`. |
| A running `index` with a read key exits with `not_permitted` when a decree makes the chain private: three tries of three, and as often at `0df050ca`. An earlier test saw it go on. Started again, it catches up and lacks nothing. | [Mended afterwards](../bugs/clients/the-log-stops-when-the-chain-goes-private.md). |
| A call to an HSM now joins its thread with no time limit. If a module's thread destructor hung, so would the call, forks and the exit. | By reading only. Left as it is. |

## What was read

| Change | Verdict |
|-|-|
| A start as one enum | Each old pair of flags is one state. No peer or disk can cause an event that panics: forbidding drops the vertex that awaits its sync, and the pacemaker's floor is above the round that is accounted for. |
| A hand-over's stages | It refuses the same plans, in the same order. Its new assertions follow from the checks before them. |
| `round_trip_ms` | No timer changes unless it is set above 300. |
| Renames, and broken circles | No changed wire name was seen. One name in the API's schema had changed, and was put back. |
| Errors in JSON | A program that takes any `error` for "no report" breaks, as one of this test's scripts did on `already_committed`. The changelog has that row. |
| Fresh convicts | A liar gains two rounds of being rested on, as if the proof were late. The limit on history is still applied. |
| Fewer copies under lag | Liars alone cannot make the lag heavy. |

## What ran

| Run | Result |
|-|-|
| Five storms, of real private chains of four and of open chains of seven with a liar. Three were on `7f0c6161`. They had kills, pauses, cuts, power cuts, wipes, bursts, changes of epoch and two hand-overs. | [The judge](the-promises-of-the-chain-in-protocol-12.md#how-it-was-tried) agreed with every answer, and 6,082 receipts. It caught the errors that were planted in four records. |
| 31 starts under load, from whole, empty, copied, rolled-back, cut and corrupted folders, many killed again in mid-start, and five beside a change of epoch | Each was healthy within 9 s. Nobody was convicted, and 336 payments were each made once. |
| A first payment after 45 idle seconds | 227 and 252 ms |
| Validators with `round_trip_ms` of 300, 600 and 3,000 in one chain, and one down | It pays. |
| The directed tries of disks, and most of [the venues' checks](the-promises-to-venues-in-protocol-12.md), on `7f0c6161`. They open folders of protocols 9, 10 and 11. | As before, but for the indexer and the two paragraphs below |
| 3,053 fresh seeds of the simulator with changes of epoch, 2,146 of them on `d239de83` | 8,187 changes of epoch and 3,350 harmed disks. No safety promise or assertion failed. Three seeds broke the bound on waits. |

**The venues' storm first reported five wrong answers.** All were `already_committed` for ids that the log shows paid, a code that its judge did not know. The judge now demands that code just when the log has a payment, and the same seed then passed.

**Of the small faults that earlier checks found,** a withdrawn cycle now has its error, a suspended key gets 403, and a dead draft is not signed. Three of the gateway's fields still have no description, but list their words. Half a statement is still not one JSON object, as its page now says.
The known limits of old images, of clocks, and of a lost disk beside one down all still show.

**The seeds are mostly of four validators,** at the rigour `full`, since those are the cheapest. The rest have 4 to 13, and the rigours `stalls`, `cargo` and `returns`. Not every seed draws a liar or a lost disk.

**Waits over 15 s.** The longest calls of four storms took 19 to 25 s, and each spanned a stop that the storm had made: a hand-over, a stall, or a restart of all.
In one restart of all, that was 8 s down, 4 s for the processes to start, 2 s of waiting for a silent liar, and 3 s more. Once a wiped validator took 16 s to be healthy. Its log was not kept, so that wait is not traced.

**Not run again:** the directed tries of the API, epochs and links, the Python package of these commits, and anything above 31 validators.

## The changed tests

No Rust test was deleted.

| Test | Change | Verdict |
|-|-|-|
| `the_slow_path_makes_citable_what_the_honest_signed_before_a_conviction` | Chains of three twins, where it had one twin | As strict. The old scene needs no slow path now, and is kept as a second test that the rounds go on. |
| `it_goes_on_if_only_the_one_that_has_forgotten…` | Ten moments of losing the disk, with the old one first | As strict, but an expected failure at a later moment would hide one at the old. |
| `a_liar_that_follows_a_failed_leader…` | An expected failure must now pass, with the same draws and bound | Stricter |
| `a_validator_that_stops_unbidden…` | The lab is held until the validator has died | As strict: it demands the same violation. |
| `a_network_that_misses_its_start…` | It also waits for the ports | As strict |
| The attacks' `desk.py`, `machine.py` and `test_many_lost_journals.py` | An error beside a report is read as the report | As strict: they see what they saw. |
| `trade.py`, `cosigning_kills.rs`, and the test of withdrawals | They demand an error just when the command fails | Stricter |
| The gateway's health in a stall | One code within 5 s, where it took either of two | Stricter |
| `once.py`, `recover.py`, the lab's `generate.rs`, `ceremony.rs`, and the test of `deploy/config.toml` | Shared set-up, or one more check | As strict |
| The model of history | It has no fresh convicts and no lag | As before, so it does not cover those two rules. |
