# Storms on giant cycles and issuers, and the tests that changed

An independent test recorded what clients sent and got back on chains of 4 and 7 validators, under faults, and judged that
record by a serial replay that shares no code with the product. It also read the fault tests that changed since `cac8b751`.
Its scripts are not in the repository. They are those of [the last storms](storms-on-protocol-12.md), with giants, issuers and pledges added.

**No receipt was lost, nothing was paid twice or out of order, and no chain halted with at most `f` faults.** Seven other faults
were found or confirmed, and are mended. Each has a test.

## Finds

| What happened | Cause | Mended by |
| --- | --- | --- |
| After a restart, an issuer could not halt its asset again before its hold was lifted, as [the manual](../../docs/venues/issuing.md) tells it to. | `reopen` refused a `halt` as a correction. Only the ledger's rule had a test. | `0a0151fd` |
| A councillor called for a restart that dropped a suspension which it had signed in an earlier epoch. | If the plan had no proof of its base, the suspension counted as ended. | `263697bb` |
| A suspended venue on a private chain repeated a paid id, and was told `used_before`, which ends the id. | It may not read another signing's receipt, which looked like pruning. It is now told `suspended`. | `92d72992` |
| One venue sent three cycles of 48 MB in 1, 6 and 10 rounds of the limiter's model, where one burst is allowed. | What the allowance had paid was set against a past that was already capped, and so forgave the later cycles too. The third now takes over 100 rounds. | `f3b546cd` |
| Repeating a paid cycle of a million with a new journal took 103 and 131 s. Of 600,000 it took 20 s, and `paid` 30 s, while the venue's new payments waited up to 2.5 s. | A giant now commits in a few heights, and one was read from the disk for each batch, at the venue's cost. The same three are now 2.6, 2.4 and 0.4 s. That is one run before, and two after, on a busy machine. | `26f28ea8` |
| A private chain could not be founded with two assets of the same supply, such as none. | The genesis file took `supplies` for a set. | `92d72992` |
| The end of any halt read every page of profiles, which an issuer could repeat. This was known. | There was no index of pledges. The gain was not timed. | `01d1a4e2` |

**Not explained:** after that mend, in one storm of seven validators, repeats of 300,000 lines still took up to 74 s, most of
it after the last fault. The machine was overloaded, and heights stood still for seconds. Three such repeats at once
on a quiet chain of seven took under 5 s, and no call of the last storm of seven took over 22 s.

## The storms

Three venues raced Python, the commands and the gateway on the same ids. A fourth halted, froze and listed, while the others
pledged and took collateral. Two giants were under way at once, and their clients were killed and repeated. The judge checked each line's
place in its cycle. From the third storm on, another program signed chains and nets by hand and sent them shuffled and late, with
deadlines and rival signings, so that some always waited. Checkpoints came every 64 to 256 heights. The Python package was a
build from before cycles were spread, so giants went only through the commands and the gateway.

| Programs | Validators | What is special | Faults | Epochs | Calls | Lines of giants and chains | Batches that waited over an epoch, a checkpoint | Verdict |
| --- | ---: | --- | ---: | ---: | ---: | ---: | ---: | --- |
| `2f68ba41` | 4 | | 34 | 7 | 2,066 | 630,000 | | The false `used_before` |
| A draft of `63e24a86` | 4 | | 23 | 4 | 758 | 560,000 | 0, 0 | Held |
| | 4 | The venues have 60 Mbit/s | 20 | 7 | 698 | 1,794,742 | 175, 617 | Held |
| | 7 | Open, with a cycle of a million | 25 | 2 | 756 | 2,119,968 | 432, 718 | The slow repeats outlasted the run |
| `a86a79e0` and `26f28ea8` | 7 | | 23 | 2 | 718 | 1,321,558 | 47, 580 | Held |
| `a86a79e0` | 4 | Open, with one liar | 16 | 1 | 925 | 1,665,496 | 21, 355 | Held |
| `f3b546cd` | 4 | Power cuts | 22 | 1 | 1,504 | 2,871,570 | 17, 746 | Held |
| `4ef1d46c` | 7 | | 23 | 6 | 580 | 2,843,670 | 303, 649 | Held |

The faults were kills of some and of all, pauses, cuts, loss, thin links, slow disks, wrong clocks, wipes, suspensions, and
killed clients with lost journals. Epochs changed online, and some replaced a validator. Three more storms **were not judged.**
Two ended at mistakes in the scripts. The third wiped a disk beside a liar among four, which is `f + 1` faults, and the chain waited.

These directed trials held:

- Early batches outlast an online change of epoch, but not their venue's key or a restart.
- A restart kept 37% of a giant of 300,000. Nothing more was paid until the repeat was allowed. It was then paid once and in order, through a killed client and a killed validator.
- A restart lost a listing, a halt, a resume, a freeze and an unfreeze. `reopen --show` listed each, no repeat made any again, and no lost
  line reached the asset that took the lost one's number. No keeper got its pledged collateral back.

**Not tried:** waits and fairness in overload, since the machine was too busy to time anything, more than seven validators,
pruning, and meters.

## The tests that changed

Those on disputed pledges, allowed repeats and freed ids were left to another review.

**Weakened, and restored**

| Test | Change |
| --- | --- |
| `a_cycle_of_a_million_leaves_…`, itself new | `a86a79e0` dropped four validators, allowed 12 rounds for 5, and asked only twice as many of the second cycle, where it had asked 30. **That hid the allowance's fault.** Among four it is now the third cycle that must wait, since the model's parcels are never full. |
| `a_trickle_gets_no_more_parcels_…` | It ran only with no allowance. It now runs with the default too. |
| `a_flood_of_dear_batches_…` | It went with its mechanism. Its successor asked for half the bytes where the price is about eight times, and now asks for a quarter. It still covers only a first burst. |

**Weaker, and not restored.** Each passed earlier, and the system was not mended.

| Test | Change |
| --- | --- |
| `a_vote_that_is_too_heavy_to_cite_…` and `other_twins_for_every_honest_validator_…` | Their draws now wait 5.6 s where 5 is allowed, and 4.1 s where 3 is. Each keeps its seed, its limit and its other assertions, as an expected failure of C5. Two other draws must pass, but were known to. The failing waits must stay within twice their limits. |
| `small_venues_do_not_wait_behind_an_overload_…`, itself new | That every cycle is answered, and that execution stays busy, became [an expected failure](../bugs/mempool/ordered-overload-drains-slowly.md), whose bar also rose from 90 to 95%. So no lower rate is guarded. The partial fix made this run worse: 134,000 a second and a cycle unanswered after 24 s, where it had 155,000 and all answered. |

**Thinner, for a reason**

- The simulator's judge counts a slice as settled once any nonce of its net is used. Such a slice can never commit.
- `a_settle_is_charged_…` has 2,000 members for 200, since up to 4,096 unusual profiles are now free.
- `liars_hold_back_no_carriers_heaviest_batch`, an expected failure, and `a_validator_whose_execution_is_far_behind_…` turn the allowance off.
  `a_venue_that_is_over_its_limit_…` first uses it up.
- The transcript pins early batches that wait and commit, but no longer one that is dropped as `AfterUnused`.

**Replaced, and as strict**

- Two tests of the standbys' rests, and one of throttling afterwards, went with those mechanisms. The standbys' clock and the tariff have their own.
- Two tests that a change of epoch lets a slice go became tests that it waits on, and that a venue is told of an early batch that is let go.
- `the_parts_of_an_ordered_cycle_…` asked that parts leave one at a time. It now asks that none is dropped, and that they commit in order.
- Two tests of a flood among liars keep their bounds, on the new rule of sure parcels.
- `a_decree_is_signed_only_as_it_was_read_…` has another rival decree, since a suspension now stands.
- `test_a_net_whose_second_part_was_paid_first_…` waits longer for its own signing, before any validator runs.
- One mutant follows its expression, and many tests add `--open`.

**Stricter:** seven expected failures became plain tests with the same bounds. They are two of C5, and those of D6, H13, the same batches at
every carrier, a net that showed a freeze, and a private venue's review. A full chain's backlog must be 12 rounds, where it was 25.
