# An hour at changing the members

An independent check attacked [hand-overs that change venues and councillors](../../docs/operators/members.md) on a real chain, and then [the change of epoch while running](../../docs/design/epochs.md).
It ran from **22:58 to 23:57 UTC** on 8 January 2027. **Interruptions took about 30 of those minutes, and the running change had only the last 13.** So neither has had a full hour's attack.
It used four real validators on loopback, on a busy machine, and changed no code. Its programs were built at 22:56, from a draft of `bc874397`.

**It forged no receipt, paid no id twice that `--free-from` had not freed, and found no power left to a replaced key. But one drafter could hide changes from every signer, and halt the chain.**

## What broke

`00e8ccd7` is meant to mend the rows that name it. The check read that commit, and **ran no mend.** See [the known issues](../../docs/known-issues.md) for later changes. The scripts are not in the repository.

| Scene | What happened | At 23:57 |
| --- | --- | --- |
| The drafter edits the plan, to give a venue a name of 12 MB. | `migrate review` showed nothing of it. All signed and applied it, and the chain did not start. | `00e8ccd7` |
| The drafter deletes a parameter, or renames a venue. | The review showed nothing. Without `private`, a private test chain let one venue read another's balance. | `00e8ccd7` |
| An edited plan has 300 auditors. | It applied, and then no client could decode the hand-over. `review` also accepted one key in three council seats, any `notice_s`, and freeing ids from 2^44. | `00e8ccd7` |
| A migrated chain's council suspends a thief. | `council draft` and `show` said `no_council`, unless given `--epochs`. | `00e8ccd7` |
| `--free-from` is below an id that the venue has withdrawn. | A repeat paid it, and the page warned only of paid ids. A journal that holds a freed id's receipt pays that cycle again, in silence. | The page says so. |
| An honest cosigner repeats `cosign settle` for a committed trade, after the other signer is re-keyed. | `bad_draft`, even with the receipt in its journal. `paid` is right. | Open |
| `--give-up` discards a suspension, and re-keys that venue. | Its accounts were open at once, and the thief's mandate paid. A hand-over takes no `suspend`. | Open |
| An admitted venue runs `statement`, `nonce` or `cosign review` for itself. | `unknown_venue`, with advice to pass `--epochs`. | Open |
| A replaced key submits, by command or gateway. | It waits out the timeout, and hears that the cycle "may commit". | Open |
| A new key submits during an outage. | It fails at once with `unknown_venue`, though the page says that cycles wait. | Open |
| One file re-keys a venue, and admits its old key as a new one. | It is drafted. A decree refuses that key. | Open |
| A hand-over removes the last unsuspended venue. | Nobody can carry a decree. | Open |
| Separate operators make a second hand-over. | `migrate draft` says `bad_report` without `--epochs`, which their page does not mention. | Open |
| A validator is seated on a test chain that has had an offline hand-over. | It stops with `data_folder_epoch_ended`, and the `migrate apply` that it advises says `bad_key`. Emptying its data folder works. | Open |

By reading only: a client fetches all the hand-overs that it lacks in one answer of at most 4 MiB, and each holds a whole charter. At 150 validators that allows roughly 200.

## What held

- **38 offline hand-overs with random orders,** in three runs, while up to six venues paid cycles of 1,500 transactions. Some came three in a row, or with `--give-up`, or with absent, wiped and pruned validators. Every audit passed.
  Payments matched receipts exactly, but for one venue that ended one cycle short in a run whose books reported `given_up`. That run did not repeat discarded ids, which is the likely cause, but its data was not kept. A rerun of its seed discarded no payment, and matched.
- **61 changes while running,** under that load. They re-keyed and admitted venues, and replaced councils and validators. Within 0.35 s of most decrees, one or all validators were killed, or one was wiped. All were healthy again within 6.4 s, and payments, audits and books agreed.
- An id with 340,992 of 1,000,000 lines paid was finished exactly by the new key. Freed ids worked again after a thief had paid, half paid or closed them.
- Too few councillors, one councillor twice, a replaced council, too few validators and a decree of the ended epoch were all refused. So were test keys and altered contributions.
- Replaced and removed venues' keys, their read keys, and a replaced auditor's key could no longer read.
- Apart from the rows above, admitted and re-keyed venues could settle, net, withdraw, co-sign, grant mandates, delegate, keep books, export, audit and run a gateway. That was so on a chain migrated from `a7e4c72` too.

## The changed tests

These were read, and not run.

- `hand_overs.rs` and `epochs_test.go` are as strict for the promise that remains: nothing changes without the present council. Neither change shows a council being replaced, so the usurpers' plan could be refused for another reason and the test would pass.
- `check/drive` keeps the judge's demands, but its workload has moved. Every hand-over now has orders, so it runs no plain one. Its admitted venue sends nothing, and it re-keys none.
- The Go verifier accepts more plans than the Rust one. It lacks the rules on distinct keys, names and dropped parameters.

## Not tried

- Python. The only build predated the feature, and refuses such a hand-over. With it even an unchanged venue gets only `UnansweredError`.
- Lying validators, forgery with retired validators' keys, and replaying an old key's batches straight to the API.
- HSMs, PostgreSQL, `proxy`, `history restore`, cuts of power, partitions, more than four validators, a real change of version, and a base in an earlier epoch.
