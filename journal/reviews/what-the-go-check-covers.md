# What the Go check covers, promise by promise

[Its own page](../../check/PROMISES.md) says how to run it. This one has the method for each promise, and the gaps.

With `-next-core` the chain runs the next ordering core under the same judge, and the schedule `plots` has that core's liars. With `-private` too it is [private](../../docs/design/privacy.md): the check reads as an auditor, and its ledger makes every venue's view again.

With `-nets` venues also send [nets](../../docs/reference/ledger.md). With `-council` there are also decrees, which fail in each way, list assets, and suspend the busiest venue for a moment. With `-next-core` too, they [begin an epoch](../../docs/design/epochs.md) every few seconds, so the schedule must make no offline hand-over.

The schedule `hand-overs` has two [offline hand-overs](../../docs/reference/formats.md): a drained one, and one that gives up after all are killed under load. With `-released FOLDER` the chain begins under that
release's program, and the first is its migration. The judge follows them from the genesis. It checks each link, quorum and council, and replays each height under its own epoch's rules.
A drained hand-over may drop only empty heights. A receipt may be lost only if the operators asked to give up and the hand-over says so, and no honest validator may show such a height afterwards.

The seed decides the transactions, the liars and the victims. Which validator a request goes to, and
all timing, differ from run to run. The driver waits for conditions and not for times, so a slow
machine only takes longer; a promise of progress is broken after three minutes without it.

## Judged on every run

An answer that verifies is judged even if a liar gave it. Otherwise a validator is held to nothing
once it has been told to lie. A run fails too if some promise, outcome or final answer never came up, or if its liars told no lie.
Promises 1 to 6 are the five of the requirements, numbered as in [promises.md](../../docs/promises.md).

| | Promise | Made in | How it is checked |
| --- | --- | --- | --- |
| 1 | Logs are prefixes of one another, with one header and state root at each height. | promises | Every certified header in any answer from any validator equals every other of its height, and is in one unbroken chain from the chain id. At the end each validator's own log is read again. |
| 2 | Outcomes and state roots are those of a serial run. | promises, ledger, state-tree | The whole log is replayed on `ledger`, and the results and state roots are compared at every height. Validators execute on one, two or three threads. |
| 3 | A receipt keeps its position and outcomes for ever. | promises | Every receipt is in the log as it says, and later heights descend from it. At the end, after everyone has been killed, each validator is asked about old batches. |
| 4 | Each nonce commits at most once. | promises | The log's results never share a nonce, under replays, rivals, cancellations and copies sent to several validators. That includes spare nonces and cosigners' numbers: two versions of a cycle, or two drafts of a trade and a withdrawal, contest each of some ids. |
| 5 | Without a quorum, batches are delayed and none commits. | promises | Of a batch first sent while no `n − f` were up and joined, neither its height nor a later one is shown to anyone before the fault ends. That it is only delayed is 17. |
| 6 | Reads name a height and never go back, across restarts, old backups and lost disks. | promises, api | Each read is compared with all that had ended on its validator when it began, and with its `min_height`. |
| 7 | A read is true at the height that it names. | api, formats | Each account, absence and set of nonces, proved or not, is compared with the replay at that height. So a used nonce is never called unused. |
| 8 | Receipts, proofs, headers and the log verify with the genesis alone. | promises, formats | Every answer of an honest validator decodes strictly, verifies, and answers what was asked. Each batch gets one reply, after its header. |
| 9 | A batch commits whole, and only if its venue and each cosigner signed it for this chain. | promises, ledger | Every ordered batch, even a dropped one, is well-formed, well-signed and one that a client submitted. Its result covers all its nonces. |
| 10 | It never commits past its deadline, or before its `after`. | promises, ledger | Read off the log. Some batches expire about when they are ordered, chains are sent last first, and some wait for a nonce that never comes. |
| 11 | A batch proved superseded or expired never commits. | promises | It is not in the log, though it may be sent again. |
| 12 | Sending again gives the same result anywhere. | promises, api | All final answers for a batch agree. One that never commits may be both superseded and expired. |
| 13 | Positions have no gaps, and the pair of setbacks and timestamp never falls. | promises | Read off the log. |
| 14 | No balance is negative, and each asset's supply is kept. | promises | No read shows a balance outside its asset's supply. The replay, whose root is the chain's, ends with the supply that the genesis, the council and the issuers have made. |
| 15 | Timestamps are as right as honest clocks. | promises | Each lies between the start of the run and the first sight of its header, give or take a second. None is later than that first sight, even by a millisecond, which is what lets a client find [the present](../../docs/promises.md). |
| 16 | The chain commits with `n − f` honest validators, and resumes by itself. | promises | A new batch gets its receipt during each episode that leaves such a quorum, and after every episode. |
| 17 | A venue that keeps trying gets a final answer. | promises | Every batch has one that verifies. |
| 18 | A validator catches up from a current, old, damaged or empty disk, whatever liars serve it. | promises, operations | After each episode every honest validator serves a read of a height with a batch that was sent since. |
| 19 | Bad input gets its stable code, and nothing else in its request is taken. | promises, api | 33 kinds are sent all through the run, most beside a good batch that must not commit. |
| 20 | Nothing here stops an honest validator, and SIGTERM ends it with 0. | promises, operations | Every exit is recorded. |
| 21 | An honest validator signs no twins, even after a crash or a lost disk. | protocol | After each episode and at the end, `/v1/evidence` accuses only liars and those that were rolled back. Evidence that is found and lost within one episode is not seen. |
| 22 | Other replies mean what they say. | api | A `dropped` is in the log with that reason, a `not_held` batch has a used nonce, and a good request is refused only with `not_held`, `retry_later` or `not_ready`. |
| 23 | Waits do not spiral while at most `f` fail. | README | Only with `-longest-wait`, since a busy machine can break it. No batch is sent for longer than that before it, or a later one, has a receipt. |
| 24 | An honest validator stays within its bound on memory. | README, lab | Only with `-bound-memory`. The peak of every process is held to [the lab's bound](../../docs/reference/lab.md). |

## Exercised, with no verdict of their own

| | Promise | How |
| --- | --- | --- |
| 25 | 150 validators hold 20 million accounts at 40,000 tx/s, with 49 faulty and 30% of transactions on one account. | `-full` offers that load, and prints what was committed in each episode. Speed is for the benchmarks. |
| 26 | The documents are enough to write a client in any language. | This is one. |
| 27 | The API takes HTTP/1.1 and HTTP/2, binary and JSON. | Submissions use all four. Of JSON responses, only accounts, evidence and refusals are read. |
| 28 | The ceremony starts a chain. | Every run begins with it, and computes the chain id for itself. |
| 29 | A standby proposes a batch that another validator sits on. | Every batch goes to two validators, one with `hold_ms`, while some censor. The driver also retries, so 17 does not prove this. |

## Not checked on every run

| | Promise | Why not |
| --- | --- | --- |
| 30 | Receipts survive a loss of *power* everywhere. | Only with `-schedule power -disk-mb N`, which needs root. SIGKILL leaves the page cache whole. |
| 31 | Safety holds whatever the clocks say, and under any delay, loss or lie. | By default there is one clock, and partitions are clean. [Other schedules](../../check/drive/rough.go) move clocks, lose packets one way, and lose disks beside `f` liars. Liars have only the behaviours of `tidewater-lab liar`: eight by default, more with `-schedule plots` or `halts`, and [the rest](../../check/drive/process.go) one at a time with `-schedule leading -plot`. No pest is run. |
| 32 | Retries on a hot account are bounded, and so is the cost of the graph. | These are measurements. |
| 33 | A validator catches up after ten minutes away. | Only with `-schedule away -hold 10m`, or `away-among-liars`. |
| 34 | The order comes from the commit rule, and one request's batches are carried in their order. | The API does not give the graph's history. |
| 35 | A full queue says `retry_later` at once and is shared fairly; the limits on connections, bodies and peers hold. | The load does not aim to fill them. |
| 36 | A validator stops on a full or failed disk, or on a divergence. | Only `-schedule full-disk` fills a disk. `rest.py` causes the others. |
| 37 | History is pruned to `retention_mb`, and archives keep it all. | `-retention-mb 1` makes validators prune, and what they then answer is judged. A folder's size is not, nor whether it was compacted. |
| 38 | A hand-over restarts a chain that has lost more than `f` disks. | It can give receipts up. The tests of `crates/hand-over` check it apart. |
| 39 | The client library's reads do not go back; the Python package and statements are right; `tidewater audit` finds a difference; `/health`, `/metrics` and the page are right; logs show no key. | They are not answers that a venue verifies, and this check uses none of them. `recover.py`, `rest.py` and `surface.sh` try all but `/metrics` and the page. |
| 40 | A cycle is paid at most once for its id. | [`once.py`](../../check/once.py) checks it apart, with the project's own clients and verifier. |
| 41 | A damaged, foreign or busy journal is an error, and so is an id that is used for other transactions. | `rest.py` causes these. [The attacks](../../check/attacks/README.md) also check that an id is paid once when its journal is lost or rolled back. |
| 42 | A damaged height is fetched again. | Disks are damaged, but 18 asks only for a new read. |
| 43 | A co-signed trade is paid at most once for each signer's id. | [`trade.py`](../../check/trade.py) checks it apart, through the command, with two signers. |
| 44 | A cap holds. | It follows from 2, by its author's rules. `trade.py` counts a mandate's room for itself, but not a credit line's. |
| 45 | Strangers are kept out, and a client certificate with a false or foreign delegation is refused. | This check uses plain HTTP, as a stranger. `trade.py` tries these by TLS, on reads. |
| 46 | The books lose and double no row, and an export can be killed at any moment. | `trade.py` checks both, with SQLite. |
| 47 | One caller takes nothing from another's share, and each venue is held to its rate limit. | No caller floods here. One venue does in `rest.py`, and `all.sh` runs the lab's pests. |
| 48 | A false certificate, an expired read key and a batch that its caller did not sign are refused. | `rest.py` tries the first two, and `surface.sh` the third. |
| 49 | Books in PostgreSQL, statements and camt.053 are right; `history restore` mends an archive; opening accounts can come from a file. | `rest.py` checks statements, camt.053 and restoring. PostgreSQL and the file are not used. |
| 50 | An honest vertex cites a bounded history, a round under attack takes about 4 s at most, and each [defence](../../docs/design/protocol.md) keeps to its bound in bytes. | `-schedule halts` judges waits and memory only as 23 and 24 do. Traffic and the graph are not recorded. |
| 51 | Failed or slow leaders are replaced, by complaints and strikes. Every honest validator learns of a conviction, and it ends. | `rest.py` sees dead leaders replaced and an equivocator convicted. Of the rest, only their effect on 16 and 21 is seen. |
| 52 | The client libraries get past quiet validators and liars within a hold, and back off together. | The driver has its own routing. `once.py` needs the libraries to get an answer, but not soon. A paused validator is quiet to both, and one that is cut off still answers them. |
| 53 | The commands and libraries find the present, or say `not_current`. | Only the chain's part is judged, in 15. |
| 54 | `tidewater verify` passes only what it has verified, no signer keeps a draft for longer than `cosign review` said, and `genesis confirm` shows what an assembler altered. | `rest.py` and [the attacks](../../check/attacks/README.md) try these. [`recover.py`](../../check/recover.py) loses journals while validators fail. |
| 55 | Nobody can read or alter traffic, or link as a peer without a key. | `rest.py` reads, alters and replays packets, and dials without a key. It does not attack the ciphers. |
| 56 | Old images contradict no receipt that they were shown in time, a later one halts their fork, and nothing else halts a validator as `forked`. | This check shows no witness. `rest.py` does, in its parts `witnesses` and `images`. |
| 57 | What a release stored opens whole, and its ids give their old receipts. | [`migration/`](../../check/migration) checks it apart. |
