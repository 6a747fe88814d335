# A1: An id was paid twice after a rollback, with a standby, with a slow clock and on a new chain

**State:** mended
**Cost:** formats and protocol: an id is a number and no longer text; batches, results, a venue's leaf, the journal and drafts have changed; nonces in JSON are strings

## How it showed

An independent check of `34ef07c` had one id paid twice in six ways, each on four real validators:

| What happened to the venue | Paid | Right |
| --- | --- | --- |
| Its machine was restored with its memory, 30 s after everything had committed | 211 | 111 or 1,111 |
| Its disk was rolled back, and a validator had kept a batch | 201 | 101 |
| Its journal was lost in its first cycles | 200 | 100 |
| A standby took over from a machine that was not dead | 201 | 101 |
| It recovered its journal by a slow clock | 200 | 100 |
| It repeated an id on a chain that started from the old one's accounts | 200 | 100 |

Two journals also co-signed one draft under two ids and both got its receipt. And with its journal lost and the log pruned, a key could never settle again.

## The cause

The promise was about ids, and the chain knew only nonces. The journal alone tied one to the other, by a counter. Whatever made a program
forget, or made two programs count, gave an id new nonces. Each earlier fix made the journal more suspicious, and each new attacker found another way.

## The fix

**The id is a number, and its nonces follow from it.** [The ledger's rules](../../../docs/reference/ledger.md) do the rest:

- A cycle's last batch uses up the rest of its number, so consecutive ids make one run.
- A venue's leaf keeps the digest of each cycle that is partly paid, so two versions of a cycle never mix.
- A trade uses up one number of each signer, or of none.
- `export-accounts` writes the used nonces and open cycles into the file of accounts. The genesis already covers that file by its digest.
  In a file or a table of their own they could have been left behind.

The journal is now a cache that can be lost. The guard, the recovery, labels, notes and `GET /v1/clock` are gone.

| Not chosen | Why |
| --- | --- |
| A fence at each start | A machine that is restored with its memory does not start. |
| Each cycle chained to the last | With the journal lost and the log pruned, the key is dead. |
| A set of ids in the state, or text hashed to nonces | The state grows for ever, or is full after 4,096 ids. |
| A trade under the drafter's number alone | A drafter that offers a second number is paid twice. |

**What hostile input can cost.** A `spare` is one run, whatever its size. A leaf has at most 4,096 runs and 256 open cycles, about 92 KB, and is hashed at most
once a height. A batch changes a cosigner's leaf only with that cosigner's signature. The API matches waiting batches with a height's results by bisection,
since one large `spare` would have made its earlier search take their product.

## What it costs

- Ids are below 2^44 and public, and a venue's cycles and trades share them. Words go in `ref`. A cycle has at most 2^20 transactions.
- A part adds 37 to 148 bytes to a batch, where a label added up to 388. A result grows by at least 2 bytes.
- Each stretch of skipped ids is a run until the venue closes it. At one a day, a venue must close a gap after 11 years.
- Nonces pass 2^53, so JSON has them as strings. A spreadsheet rounds them in a statement's CSV unless it reads that column as text.
- Any signer can now cancel a trade until it commits.
- The waits of a cycle and of a trade are [measured apart](../../decisions/080-paying-once-by-number.md).

## What is left

- Books that give the same trades a second id pay twice.
- A receipt whose height is pruned is gone unless the journal or an archive has it. The id is then `used_before`: neither paid nor unpaid. The key goes on working.
- Nothing stops an old chain. What it commits above the export's height counts for nothing on the new one.

## The test

| Test | Shows |
| --- | --- |
| `crates/ledger/tests/numbers.rs` | Each rule, and each limit: 4,096 runs as far apart as they can be, 256 open cycles, 16 signers, the fullest snapshot |
| `crates/ledger/tests/model` | The ledger against a model, on random contests for a few numbers, through snapshots |
| `crates/node/tests/api/answers.rs` | Every nonce of every signer leads to the trade's receipt, also from the disk, and JSON rounds none |
| `numbered_ids_are_used_once_through_every_kind_of_fault` in `crates/sim` | Contests for ids among liars, lost disks and checkpoints |
| `check/drive/numbers.go` | Contests for ids while validators fail, judged by the ledger in Go |
| `check/attacks/test_old_chain.py`, `crates/cli/tests/accounts_file.rs` | The new chain, through the command and the package |
| `check/attacks/test_paying_twice.py` | The other cases above |

`test_liar.py`, `test_forged_receipt.py` and `test_spreadsheet.py` changed only in their ids.

`check/attacks/test_many_machines.py` has two venues with three machines each settle the same 30 cycles and 30 trades, through the command and the package.
Their clocks are true, an hour fast and an hour slow, their journals are lost, copied and rolled back under them, and validators are killed, paused and cut off.
The log must have each id once, and bear out every final answer. `sdk/python/tests/test_ids.py` has pruned heights, half-paid cycles and full leaves.

The older attacks asked for a refusal and a recovery. They now ask for the payment itself, once:

| At `34ef07c` | Now |
| --- | --- |
| `test_standby.py`: `journal_behind`, and the same balance | The same moves and balances. The repeated id succeeds, or is `id_reused` or `used_before` where that is the truth. |
| There, a fast and a drifting clock, and a backup with a fast stamp | `test_a_batch_that_was_signed_by_a_fast_clock_outlives_its_journal`, `test_a_backup_is_restored_while_what_it_has_forgotten_is_on_its_way` |
| There, a draft for two deals, an old draft for a new deal, and twins with other labels | `test_one_draft_is_not_booked_for_two_equal_deals`, `test_a_trade_that_was_paid_by_another_draft_is_not_called_superseded` |
| `test_hard_recoveries.py`: a copy waits, and a recovery outlives every draft | The test of a backup above, and `test_a_venue_with_no_journal_can_end_every_trade_that_it_signed` in `test_lost_journal.py` |
| There, an id that was paid twice is named, and a foreign label is refused | Neither can be set up any more. |
| `test_lost_journal.py`: a second signature is refused | Both are given, and the chain takes one. The old draft, which now outlives the journal, wins. |
| `test_many_lost_journals.py`, `check/recover.py` | The same losses and judgement, with no recovery between a loss and the repeats |
| `test_slow_clock.py`, and its like in the package's `test_liars.py`: a recovery finds the id | The repeated id gets its first receipt. A lag of 45 s is added. |
| The package's `test_journal.py`: stamps, labels, old reads and pruned heights | The first two are gone. An old read hides no payment, and `test_ids.py` has the pruning. |
| `test_free_option.py`: a cosigner sees its draft expire | It passes `--allow-renewal`, since it would otherwise withdraw. |
