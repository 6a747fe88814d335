# Attacking the next core while building it

These attacks are by the core's own author, so they do not count as an independent check. They were aimed at the timers and the fetcher, where [the design](../designs/core.md) expected faults.
Each was found by reading, and then shown by a script that failed before its fix.

| Attack | What happened | The fix |
| --- | --- | --- |
| One liar shows its vertices only to the liars and three honest validators. The liars cite them, are the leader's nearest parents, and serve nothing. | The leader owes a slot that it cannot find. Asking 2, 4 and then 8 holders, as the sketch does, it lost its seat in 6 of 6 seeds at 64 validators, with 9 to 17 heights in 3 s. | Retries share `n` requests, so a lone want goes to `f + 1` holders. It kept its seat in 6 of 6, with 23 heights. |
| `f` liars claim a high lock beside the one honest validator that has it. | A new leader needs that proof. Asking three claimants every `T/12` takes up to 3 s at 150, and it has `T/2`. | A leader with no anchor yet asks `f + 1`. |
| Liars enter a term with false locks, in a round that some of the honest signed in the old term. | The round has a quorum in the term, and never a quorum of parents. The leader waited `T/2` for it, most of its grace. | It stops waiting once a later round has enough. |
| Everyone restarts while one validator is far behind. | [A halt](../bugs/ordering/a-laggard-nobody-could-show-a-commit.md) | |
| A power cut just after rejoining. | [A lost lock](../bugs/ordering/rejoined-in-the-log-with-no-lock.md) | |

For the first we also thought of having the leader choose parents that leave it owing nothing that it lacks. That needs a new wait, and helps only leaders, so we did not build it.

The third fix was wrong at first. It also passed over a round that had enough parents but too few trusted ones. Doubted liars who hurry the rounds would have kept a later round always ready, and the leader would never have begun.

**The random seeds found none of these.** Over 3,000 passed before the first fix. They mix loss, partitions, power cuts, lost disks and four simple liars, and ask only for agreement and recovery.
They do catch the planted faults in syncing and restarting.

## Not tried, and worth trying
- Liars show their wishes to only half of the honest, so that the rest enter the term later than the `T/6` for which the first half gather tickets. By reading, that splits the vote whenever the lowest ticket is in the later half.
- Liars who serve just often enough to stay the cheapest peers, so that every first try goes to them.
- A lying leader's invented pins, each of which is asked for again and again until its term ends.
- Any attack with a limit on bandwidth. The crate's own tests have none.
