# Going live, and storms on heads

This is about [heads](../heads.md), which are not in the product.

An independent test took a venue live from the manual's page. It then recorded what clients sent
and got back on private chains under faults, and judged that record against the promises.

**No receipt was lost or contradicted, nothing was paid twice, no read went back, every cycle was answered, and no chain stayed halted.**
One answer was false, and is mended. No validator lied in these runs, so they say nothing of the halts that liars can cause.

## Finds

| What happened | Cause | State |
| --- | --- | --- |
| A paid id was repeated with a new journal while the council resumed its venue, and was told `used_before`. A storm showed it once, and then 7 of 55 directed calls. | A private chain refuses a suspended key the receipt as if it were pruned. The client asked only afterwards whether it was suspended. It does not depend on the ordering rules. | Mended: it asks for the receipt again once it has seen the key unsuspended. Then 0 of 43, and a test that failed before passes. A pruned id is now looked for twice. Two resumptions within one call could still race. |
| With a blank line in a cycle, the answer's `line` was 10 and the lookups' was 8. `/proof` took the second kind. | The chain cannot count blank lines. | `8da4c19c`, not tried again |
| On a resting chain, `books statement --to now` was not current in 3 tries of 3, and blamed the indexer. | The log came 3.5 s late, and the books waited 3 s. | `ca07c476`, not tried again |
| One idle gateway kept a chain from resting: 20 heights a second, and 1 without it. | Its check of health, every 10 s, woke the chain for 30 s. | The same |
| Five seconds after a stall had ended, `status` failed with "2 of 4 are healthy, and the chain needs 3", while the chain committed. | The resumed validator had missed most of the last minute. | Reported |
| On a stalled chain, the gateway's `/health` took about 20 s to give its 503. | | Reported |
| The indexer exits with `not_permitted` when its venue is suspended, and must be started again after the resumption. The page on books does not say so. | | Reported |

## Going live

The page's commands ran as written. The second chain had four validators and two venues, with files that had a BOM and CRLF. Names had accents,
commas, quotes, Chinese and formulas, and references looked like SQL, HTML and formulas. All came back unchanged.

- Nets, failed trades, repeats and pages of up to 2,151 lines gave the right answers. All 20 balances agreed with the chain's.
- The reading gateway refused all seven routes that sign, and its token was refused at the paying gateway and at the other venue's. Neither venue saw the other's own payments, failures or balances.
- `/health`, `current` and `status` were right with the indexer paused, and with one and two validators down.

These refusals stopped the test, and the page had warned of none: a `/` in a name, an accent in a reference, an accent in a member's name, and a
quoted amount beside another venue's account. A body in Windows-1252 was told that its name "is not in the directory". `at=2027-01-10` is that day's
start, which only the page on books said.

## The storms

The scripts are those of [the last storms](../../reviews/storms-on-bursts-and-issuers.md), and are not in the repository. Three venues raced the commands, the gateway and Python on the same
ids, with small cycles, nets, trades, deadlines and ordered cycles of 120,000 to 300,000 lines. The judge replays the log serially, and shares no code with the product.
New here: quiet spells, and one venue's indexer and reading gateway, whose every balance is compared with the replay. Each storm ended with `tidewater audit`.

| Programs | Validators | What is special | Faults | Changes of epoch | Transactions | Receipts | Verdict |
| --- | ---: | --- | ---: | ---: | ---: | ---: | --- |
| A draft of `811267f4` | 7 | A trial of the scripts | 3 | 1 | 386,835 | 1,235 | Held |
| | 7 | An issuer, and early batches | 20 | 2 | 1,067,813 | 3,517 | The false `used_before` |
| | 10 | | 23 | 3 | 2,348,466 | 4,876 | Held |
| `d42a1d65` | 10 | Early batches. All were killed, and later paused, as they rested. | 38 | 7 | 3,064,292 | 9,293 | Held |
| `cabe1e90` and the mend | 7 | Power cuts, an issuer, and early batches | 28 | 2 | 1,648,282 | 5,431 | Flagged 11 times, only for the suspended venue's indexer, which exited and left its books behind |

The faults were kills, pauses and power cuts of some and of all, cuts, loss, thin links, slow disks, wrong clocks, wipes, replaced validators, suspensions and killed clients.
Only the fourth storm's quiet spells reached a full rest. In the last, the books said that they were not current while their indexer was down.

**Not explained:** calls on cycles of 300,000 lines took up to 50 s, and one was answered 34 s after its last batch had committed, with no fault under way. The machine's load was 100 to 400
on 32 cores. On a chain of ten with no other work, sending, repeating and `paid` each took 0.8 to 3.8 s, also after a change of epoch.

## Not tried

- Any commit after `cabe1e90`, and so the last rules on lone claims. Nor any program without heads.
- Liars, wide-area delays, pruning, `--give-up`, more than ten validators, and any bound on waits.
- A state that is large enough to space its checkpoints out. These had 3,000 accounts.
- Python's new uploads. Its package was an older build, so the large ordered cycles went only through the commands and the gateway.
