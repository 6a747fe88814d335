# Odd workloads, and what a user touches

An independent check read the ledger, the executor, the state's proofs and snapshots, the books, exported history and most of the Python package, and tried what follows at `845f7fb`. It found four bugs:
[co-signed batches after a restart](../bugs/time/undated-batches-seem-old.md), [a dropped connection to the archive](../bugs/clients/one-dropped-connection-hides-a-receipt.md),
[an empty export](../bugs/operations/export-claims-what-it-lacks.md) and [a line that stopped `exec`](../bugs/tools/exec-stops-at-a-refused-line.md).

| Tried | Result |
| --- | --- |
| 41 hand-written workloads under `run --export`, on 1 to 7 validators. A separate model of the ledger's rules replayed each export. | Every outcome and balance agreed. |
| Among them: amounts and rooms near 2^63 in every kind of transaction; no accounts; no lines; 65,536 venues; a line of 1.2 million transactions; 20,000 chained batches; nets of 16,384 that all draw | Passed. |
| Among them: faults at time 0, on liars, on paused validators and after the trace; a wipe of each in turn; checkpoints every 16 heights with a wipe and kills | Passed, but for the waits of co-signed lines. |
| Among them: a lost or old disk among two or three validators; a new run of nonces for a venue that has 4,096 | Unanswered, as documented: `f` is 0, and the ledger drops the batch. |
| `exec` on eight of them, with `--threads` from 2 to 1,000 and blocks of 1 to 100,000 | Equal in all 33 runs. |
| 23,000 transactions with such amounts through `submit`, then `verify`, `account`, `statement` in both languages, the books in SQLite, export and `audit` | All agreed. |
| Twenty commands with extreme numbers and dates | The empty export. No crash. |

It did not try PostgreSQL, `history restore`, a loss of power, or a committee of over seven.

## A second look

Another independent check attacked those four fixes, and then the operator's commands. It broke two of the fixes, for the export and for the dropped connection, and their pages say how.
It also found [a restore of another history](../bugs/disks/restore-takes-another-history.md), [a panic of `audit`](../bugs/operations/audit-panics-at-a-name.md), [a move that `setup` undid](../bugs/operations/setup-undoes-a-move.md),
[an `--archive` that was ignored](../bugs/operations/setup-ignores-archive.md) and [an empty table for an unknown venue](../bugs/clients/books-of-an-unknown-venue.md).

| Tried | Result |
| --- | --- |
| The tests for the export and for `exec`, with their fixes undone | Both fail. |
| Co-signed, chained lines among four, which all restarted twice, or were cut off and then paused | All answered within 9 s. The second run signed nothing again and the first waited too little to, so neither reached that fix. |
| 260 changes to a genesis, and about 25 odd ledgers, names and paths for `keygen` and `genesis` | Clear errors, and no crash. |
| One validator, with a low and a high value that a genesis allows for each of its protocol's eight numbers | Each made ten heights that passed `audit`. |
| `index` on PostgreSQL, killed 25 times on an idle chain | Every height once. |
| PostgreSQL with other tables of the same names, no schema, no right to write, or in LATIN1 | `database_failed`, with the server's reason. |
| Reading the arithmetic, indexing and `expect`s that are new since `97d446f`, and the clients' reads | Nothing found that a peer or a caller can reach. |

It also saw [a NUL in an asset's name](../bugs/operations/a-nul-in-an-assets-name.md) and [a share of `NaN` in the lab](../bugs/tools/lab-misses-a-share-of-nothing.md), which were mended later.

## A third look

Someone else again attacked the second look's fixes. [A restore across a gap](../bugs/disks/restore-across-a-gap.md) still took another history, and the books refused [more real venues than they needed to](../bugs/clients/books-of-an-unknown-venue.md).

| Tried | Result |
| --- | --- |
| A restore that was killed six times, into a folder that had taken a checkpoint | The seventh ended well. |
| Python's search for an archive, with 150 random scripts of busy, dropping and stalling liars among 4 to 31 | It found each of the 100 archives, and gave up in the other 50. The slowest took 40 s. |
| 130 odd values in `config.toml`: zero, the bounds, beyond them, each timer at 1 ms and at ten minutes, and bad paths and addresses | 36 clear errors. The other 94 ran idle for 2.5 s and stopped with 0. No panic. Whether they made heights was not looked at. |

The fixes to `setup`, `audit` and the empty export were only read, and their tests run.
