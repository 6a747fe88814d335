# Attacking privacy and the change of epoch

An independent test acted as one venue of a real private chain, tried to fork or wedge a change of epoch, and reviewed the tests of
[disputed pledges](../decisions/360-a-pledge-that-ends-in-a-restart-is-disputed.md) and [allowed repeats](../decisions/361-a-venue-allows-each-repeat.md).
It ran from **06:10 to 07:05 UTC on 10 January 2027**, on four to seven real validators on loopback, on three busy cores. Its release programs were
built at 06:15, and it tried each mend on a later debug build. Its scripts are not in the repository.

**It found no fork, no lost or repeated payment and no false final answer. It read what it should not in four ways, and halted the chain in two.**

## What broke

| | Finding | State |
| --- | --- | --- |
| 1 | **A replaced key read the new key's trades.** Of 25 long polls for views that it opened before a `rekey`, 22 gave later heights, as did its read key's. A suspended thief got old and new receipts, by sending a request's body late. | [Mended](../bugs/api/a-request-outlasts-its-key.md) |
| 2 | **After that mend, a replaced key or a revoked read key still read later balances,** with `min_height`. | Mended with it, by the tester |
| 3 | **One decree with `version`, `seat` and `unseat` halted a chain on which nothing was down.** Only the old committee says which programs it runs. | [Mended](../bugs/operations/an-upgrade-with-new-validators-halts.md) |
| 4 | **A mandate's holder found a third venue's exact balance** with 20 nets that paid their draws back. That venue's views had no line. | [Mended](../bugs/ledger/a-repaid-draw-hides-a-probe.md): it now sees each draw. The balance can still be found, up to the cap. |
| 5 | After a restart, a mandate's holder learns which venue keeps the hidden funder, since its debits wait until that one reopens. | Not mended. It is now listed as disclosed. |
| 6 | With one of four validators down, seating a newcomer that has no record of its key halts the chain. That is `f + 1` faults, but a newcomer that is down only delays the decree. | Not mended, and the manual warns. A newcomer would have to tell its peers whether it can vote. |

A `submit` that is under way as its key is replaced can still wait out its timeout, and say `unanswered`. The new key then finishes it.

## What held

| Tried | Result |
| --- | --- |
| 16 transactions and a net, aimed at each of 11 accounts that differed in a balance, a freeze, a restriction, a pledge, a mandate, a meter or a funder. A venue and the issuer sent them, with and without a halt. | The answers were equal. |
| 65 paths in JSON and binary, as a venue, its read key and the issuer | None had another's reference, amount or freeze, and the auditor's did. One run matched a marker in the callers' own views. That was probably six digits of a digest: a rerun that printed each match had none. |
| `books holders`, `accounts`, `reopen --show` and `ids`, as the issuer or a rival | They showed only the caller's own. |
| 69 requests that were open as a decree made the chain private, and 12 afterwards | None had a later trade. |
| **105 changes of epoch** under two venues' cycles and nets. They changed validators, addresses, keys, councils, auditors, quotas, the version, and parameters to the ends of their ranges. At most of them, validators were killed, paused or wiped as the hand-over was signed, or near that. | All were healthy within 5.6 s. 1.1 million payments matched the balances and the books. One of the three runs was audited whole. The others' audits stop at version 13, as they should. |
| A replay of each of those decrees, and 21 suspensions that were signed before one and sent after it | No replay passed, and each suspension passed once. One stood for 16 epochs, and none for 17. |
| 15 other scenes, most with a validator that stayed down: leavers that stopped at once, seven to four, a number given again while its retired key ran, and two keys for one seat | Each paid within 4 s. |
| **13 restarts with `--give-up` in mid-change,** after all died and two disks were lost | The balances matched every receipt, no suspension was lost, and the audits passed. If the decree replaces the council, `migrate all` must be run once with each council's keys, as its error says. |
| A validator that missed 21 epochs, with 2,004 venues | It was healthy in 2.2 s. |

## The changed tests

Each is as strict as the one it replaced, for the promise that remains.

- **Pledges.** Two expected failures, which wanted opposite answers of one state, became tests that neither side is paid. The defaulter's test
  lost its second restart, which `disputed` now has. That narrows a promise: the pledgee then needs the keeper or the council. The promises say so.
- **The property of restarts** uses the ledger's own `has_lapsed` to judge the base, and has no setback, halt or freeze. The vectors cover setbacks.
- **Repeats.** `settle_or_repeat` allows a repeat by itself, so the tests that use it cannot notice one that needs no consent. Two tests in `repeats.rs`, the property in `restarts.rs` and the migration's tests do demand it.
- **Freed ids.** The expected failure became a hold that is tested at its boundary, and on real processes with and without `--give-up`.

**Of 17 faults put into the rules of holds, the ledger's tests noticed 13.** The other four ignored the keeper's hold, ignored the pledgee's, disputed with no hold,
or disputed a pledge in its last millisecond. `a_hold_on_one_venue_disputes_only_the_pledges_that_it_gave_or_took_and_that_have_ended` now notices each.

No money was lost or doubled on a private chain that gave up a seizure, the keeper's later payment, an `issue`, and 411,440 of a cycle's 990,000 lines. Four plain repeats of the cycle
and one from another journal paid nothing, and two allowed ones paid the rest once. The client's tests and the migration's were read, and not run.

## Not tried

Lying validators, forgery with retired keys, partitions, cuts of power, timing across a network, and Python. Drafts, the gateway, proofs' sizes and salts were only read.
No run had evidence against a validator, and metrics and the page were on the operator's port, so none of those was tested.
