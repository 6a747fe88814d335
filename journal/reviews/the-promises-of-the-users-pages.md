# The promises of the users' pages

This list numbers what the README, `SECURITY.md`, the promises, the known issues, the Python package's README and the pages for venues
and operators promised at `0df050ca`, before they were rewritten. A promise is a guarantee, limit or behaviour on which a user may rely.
A row may stand for a few that belong together, or for a whole table. Each heading below is an old page. A promise that several pages
made is listed once.

The last column names the one page and heading that now holds each, or the help text that already held it. Other pages only link to it,
or repeat it as a step. [The references](../../docs/reference/ledger.md) give some of the same rules as specifications. These things
changed beside the wording:

- "Where two pages differ, the stronger promise stands" is withdrawn. It left no page as the authority, and each promise now has one home.
- The README no longer quotes the check at `5d4b23dc`, which predates protocol 12.
- "`validator.key` cannot be replaced" is gone, because a decree replaces it.
- What the product lacks is now listed in the known issues, and not in the README.
- The examples' set-up, and the checks of the members' rehearsal, moved to `scripts/rehearsal-venues.sh` and `scripts/rehearsal-members.sh`.
  The pages source them, so CI still runs them.

The README and these pages under `docs/` went from about 32,000 words to 22,100, by `wc -w`, of which 4,400 are examples and markup. The aim
was 17,000. What is left is nearly all promises and steps, so the list was put before that figure.

## `README.md`

| Id | Promise | Now in |
| --- | --- | --- |
| U1 | Execution gives exactly the result of running transactions one at a time. | [promises.md#safety](../../docs/promises.md#safety) |
| U2 | It is built for 60 venues, 20 million accounts, 40,000 a second and 150 validators, of which 49 may crash or lie. | [README.md#tidewater](../../README.md#tidewater) |
| U3 | It is for evaluation and pilots, with no third-party audit, and has never held real money. | [README.md#limits](../../README.md#limits) |
| U4 | It needs Linux, a C compiler and rustup. The times and disk of the first build and the quick tests. | [README.md#tidewater](../../README.md#tidewater) |
| U5 | The demo shows verified receipts and a live page. | [README.md#tidewater](../../README.md#tidewater) |
| U6 | The demo runs until Ctrl-C, or for 10 s in a script. | `tidewater demo --help` |
| U7 | Every validator serves the status page. | [operators/running.md#monitoring](../../docs/operators/running.md#monitoring) |
| U8 | Delivery against payment, netting, co-signed trades, capped mandates, and books in SQL and ISO 20022 are built in. | [README.md#tidewater](../../README.md#tidewater) |
| U9 | `cargo install` installs the program, and `build_release.sh` builds it and a wheel. | [README.md#settle-a-trade](../../README.md#settle-a-trade) |
| U10 | A repeat, even with no journal, pays once and gets the same receipts while a validator holds them. | [promises.md#for-a-venue](../../docs/promises.md#for-a-venue) |
| U11 | A receipt verifies offline. | [promises.md#for-a-venue](../../docs/promises.md#for-a-venue) |
| U12 | The measured waits, their conditions, and that they miss their targets. | [README.md#figures](../../README.md#figures) |
| U13 | A test chain must hold no value, since anyone can derive its keys. | [README.md#settle-a-trade](../../README.md#settle-a-trade) |
| U14 | The council is trusted, and changes members while the chain runs. | [operators/council.md#the-council](../../docs/operators/council.md#the-council) |
| U15 | A chain with no council cannot change its members while it runs. | [operators/starting.md#starting-a-chain](../../docs/operators/starting.md#starting-a-chain) |
| U16 | Operators and auditors see every trade. A private chain still discloses some facts. | [promises.md#what-is-not-covered](../../docs/promises.md#what-is-not-covered) |
| U17 | Liars cost seconds, and the worst known attacks stall the chain for minutes. They are never fined, and only the council expels one. | [README.md#limits](../../README.md#limits) |
| U18 | More than `f` lost disks, or one beside `f` silent validators, need a manual restart. | [promises.md#what-counts-among-the-f](../../docs/promises.md#what-counts-among-the-f) |

## `docs/promises.md`

| Id | Promise | Now in |
| --- | --- | --- |
| U19 | `f = ⌊(n−1)/3⌋`, and the promises are about the other validators. A promise that is not kept is a bug. | [promises.md#what-is-promised](../../docs/promises.md#what-is-promised) |
| U20 | Where two pages differ, the stronger promise stands. | Withdrawn: see above |
| U21 | Safety holds with at most `f` liars, whatever the network, the clocks and crashes do. | [promises.md#safety](../../docs/promises.md#safety) |
| U22 | One log, with the same header and state root at each height. | [promises.md#safety](../../docs/promises.md#safety) |
| U23 | A receipt keeps its position and outcome for ever, even if all lose power. | [promises.md#safety](../../docs/promises.md#safety) |
| U24 | Each nonce commits at most once. | [promises.md#safety](../../docs/promises.md#safety) |
| U25 | With over `f` down or cut off, batches are delayed and none commits. | [promises.md#safety](../../docs/promises.md#safety) |
| U26 | Reads never go back on one validator, across a restart, backup or lost disk, and name their height. | [promises.md#safety](../../docs/promises.md#safety) |
| U27 | A cycle or co-signed trade is paid at most once for its id, whatever happens to journals, clocks, machines, signers or pruning. | [promises.md#for-a-venue](../../docs/promises.md#for-a-venue) |
| U28 | The ledger never forgets an id. A new key has 10^11 ids above all used ones, for 125 thefts. | [venues/settling.md#the-ceiling](../../docs/venues/settling.md#the-ceiling) |
| U29 | If freed ids may lie above 1.7 × 10^13, the upgrade holds the venue. | [venues/after-an-upgrade.md#freed-ids](../../docs/venues/after-an-upgrade.md#freed-ids) |
| U30 | Sending again is safe. A validator that lacks the height says `not_held`, and never "unused". | [promises.md#for-a-venue](../../docs/promises.md#for-a-venue) |
| U31 | Receipts, proofs, heights and hand-overs verify from the genesis alone. Clients save hand-overs with receipts. Other answers are one validator's word. | [promises.md#for-a-venue](../../docs/promises.md#for-a-venue) |
| U32 | A batch commits whole, in consecutive positions, with all its signatures for this chain, never past its deadline or before its `after`. | [promises.md#for-a-venue](../../docs/promises.md#for-a-venue) |
| U33 | No signer keeps a co-signed batch for longer than `review` said. | [venues/trading.md#a-signed-draft-is-an-option](../../docs/venues/trading.md#a-signed-draft-is-an-option) |
| U34 | A batch that is proved expired or superseded never commits. | [promises.md#for-a-venue](../../docs/promises.md#for-a-venue) |
| U35 | A pledge ends for good at the first header past its `until`. | [venues/trading.md#pledges](../../docs/venues/trading.md#pledges) |
| U36 | After a restart nothing old acts by itself, and nobody debits a venue until it reopens or its hold is lifted. | [venues/after-a-restart.md#after-a-restart](../../docs/venues/after-a-restart.md#after-a-restart) |
| U37 | If a venue reopens above all its ids, no repeat changes a right, and a lost payment is made again only if allowed, and at most once. | [venues/after-a-restart.md#ids-below-n](../../docs/venues/after-a-restart.md#ids-below-n) |
| U38 | Net debits never pass a meter's room. | [venues/trading.md#a-standing-limit](../../docs/venues/trading.md#a-standing-limit) |
| U39 | No balance is negative. Only the issuer changes a supply after the first. Positions have no gaps. | [promises.md#for-a-venue](../../docs/promises.md#for-a-venue) |
| U40 | Time falls only by a counted setback, which revives no deadline. It is right while a majority are honest with right clocks. | [promises.md#for-a-venue](../../docs/promises.md#for-a-venue) |
| U41 | `verify` passes only what it verified, refuses unknown or repeated keys, prints what it checked, says if the file hides what was paid, and names only proved assets. | [promises.md#for-a-venue](../../docs/promises.md#for-a-venue) |
| U42 | A present read is later than the call, no lower than `f + 1` validators' decided heights, and follows every earlier receipt. It takes about one commit. | [promises.md#the-present](../../docs/promises.md#the-present) |
| U43 | A library's reads never go back, and `at_least` skips the wait. | [promises.md#the-present](../../docs/promises.md#the-present) |
| U44 | On a stalled chain, commands fail with `not_current`, answer after 20 s with `"current": false`, or wait. | [promises.md#the-present](../../docs/promises.md#the-present) |
| U45 | With `n − f` honest validators in reach, the chain commits, and resumes after a partition or a restart of all. | [promises.md#progress](../../docs/promises.md#progress) |
| U46 | A batch that an honest validator accepts is ordered, and a venue that keeps trying gets a final answer. | [promises.md#progress](../../docs/promises.md#progress) |
| U47 | A cycle is final in under a second with all well, and in about 6 s at most beside `f` faults. | [promises.md#progress](../../docs/promises.md#progress) |
| U48 | A validator catches up from an old, damaged or empty disk. False data costs a retry. An archive becomes whole, and a damaged height is fetched again. | [promises.md#progress](../../docs/promises.md#progress) |
| U49 | A full queue answers `retry_later` at once. Bad input gets a stable code, and stops nothing. | [promises.md#progress](../../docs/promises.md#progress) |
| U50 | No caller takes another's share. A flooding venue is held to its limit, but for one 56 MiB burst after a quiet minute. Nobody passes for a member. | [promises.md#progress](../../docs/promises.md#progress) |
| U51 | Liars, floods and overload still break some promises of progress. | [promises.md#progress](../../docs/promises.md#progress) |
| U52 | Which validators count among the `f`, against safety and progress, and for how long (four cases). | [promises.md#what-counts-among-the-f](../../docs/promises.md#what-counts-among-the-f) |
| U53 | A validator stops if its disk is full or fails, or its result differs. | [promises.md#what-counts-among-the-f](../../docs/promises.md#what-counts-among-the-f) |
| U54 | A receipt that each old image is shown before it signs is never contradicted. One shown later halts the fork, unless pruned. | [operators/recovering.md#an-old-backup](../../docs/operators/recovering.md#an-old-backup) |
| U55 | `--give-up` undoes what no report leads to, or is on a fork's other side. That is a bug, and no exception. | [promises.md#what-is-not-covered](../../docs/promises.md#what-is-not-covered) |
| U56 | `--allow-absent` on an old test chain with `core` lets liars hide a payment. | [operators/upgrading.md#a-hand-over](../../docs/operators/upgrading.md#a-hand-over) |
| U57 | `f + 1` keys can sign any receipt. | [promises.md#what-is-not-covered](../../docs/promises.md#what-is-not-covered) |
| U58 | Over `f` old images fork, or make a hand-over that silently drops a receipt. | [promises.md#what-is-not-covered](../../docs/promises.md#what-is-not-covered) |
| U59 | What a dishonest council can do. | [operators/council.md#the-council](../../docs/operators/council.md#the-council) |
| U60 | An issuer can halt its asset, and freeze any holder. | [venues/issuing.md#issuing-an-asset](../../docs/venues/issuing.md#issuing-an-asset) |
| U61 | A validator may delay a batch, or put another first. | [promises.md#what-is-not-covered](../../docs/promises.md#what-is-not-covered) |
| U62 | There are no fees, and packet floods are a firewall's job. | [promises.md#what-is-not-covered](../../docs/promises.md#what-is-not-covered) |
| U63 | Only archives keep history beyond `retention_mb`. | [promises.md#what-is-not-covered](../../docs/promises.md#what-is-not-covered) |
| U64 | The same trades under a second id are paid twice. | [venues/settling.md#three-rules](../../docs/venues/settling.md#three-rules) |
| U65 | A co-signed trade is a free option, by default for 20 s at most. | [venues/trading.md#a-signed-draft-is-an-option](../../docs/venues/trading.md#a-signed-draft-is-an-option) |
| U66 | A mandate with no meter has no cap, and reaches the funder. | [venues/trading.md#a-standing-limit](../../docs/venues/trading.md#a-standing-limit) |

## `docs/known-issues.md`

| Id | Promise | Now in |
| --- | --- | --- |
| U67 | Among liars a cycle can wait over 6 s, with the sizes. | [known-issues.md#bugs](../../README.md#known-issues) |
| U68 | A transaction can cost far more CPU than its weight. | [known-issues.md#bugs](../../README.md#known-issues) |
| U69 | 49 liars can make a validator hold 1.5 GB. | [known-issues.md#bugs](../../README.md#known-issues) |
| U70 | Reads and payments wait beside hostile venues or floods. | [known-issues.md#bugs](../../README.md#known-issues) |
| U71 | Over `f` exact images can fork the chain, unless warned in their start's wait of ten minutes or 2 s. | [known-issues.md#limits](../../docs/known-issues.md#limits) |
| U72 | A co-signed trade stays undecided through a stall, and liars can choose. | [known-issues.md#limits](../../docs/known-issues.md#limits) |
| U73 | A pledge can act after its time among slow clocks. | [known-issues.md#limits](../../docs/known-issues.md#limits) |
| U74 | Lost councillors' keys prevent upgrades and restarts. | [known-issues.md#limits](../../docs/known-issues.md#limits) |
| U75 | Among four, one fast clock beside one down keeps out deadlines. | [known-issues.md#limits](../../docs/known-issues.md#limits) |
| U76 | Clocks that jumped ahead make a start wait ten minutes. | [known-issues.md#limits](../../docs/known-issues.md#limits) |
| U77 | One lost disk beside `f` equivocators can halt the chain. | [known-issues.md#limits](../../docs/known-issues.md#limits) |
| U78 | A flood from many addresses blocks new addresses. | [known-issues.md#limits](../../docs/known-issues.md#limits) |
| U79 | After a restart, people decide what to repeat and who gets a pledge, and that money waits. | [known-issues.md#limits](../../docs/known-issues.md#limits) |
| U80 | A receipt on no remaining disk cannot be rebuilt. `f + 1` lost disks and liars can cause that. | [known-issues.md#limits](../../docs/known-issues.md#limits) |
| U81 | A receipt that was given up, or forged with retired keys, verifies for whoever has not learnt of the hand-over. | [known-issues.md#limits](../../docs/known-issues.md#limits) |
| U82 | The last signers of a hand-over can split between two plans. | [operators/upgrading.md#beginning-again](../../docs/operators/upgrading.md#beginning-again) |
| U83 | A liar can show a rival of a restart during a change of epoch. Clients then need `--trust`, as after `sign --split`. | [known-issues.md#limits](../../docs/known-issues.md#limits) |
| U84 | Books that never had some dropped heights cannot give an earlier release's camt id. | [venues/books.md#iso-20022](../../docs/venues/books.md#iso-20022) |
| U85 | If most validators lie or have slow clocks, a batch can settle late. | [known-issues.md#limits](../../docs/known-issues.md#limits) |
| U86 | Only the venue can say which ended ranges were a thief's. | [venues/hsm.md#a-stolen-key](../../docs/venues/hsm.md#a-stolen-key) |
| U87 | Books of version 2 that were restored in part can look whole to a query. | [venues/books.md#running-the-indexer](../../docs/venues/books.md#running-the-indexer) |
| U88 | Without an archive or a receipt, a venue learns only that an old id was used. | [promises.md#what-is-not-covered](../../docs/promises.md#what-is-not-covered) |
| U89 | More validators, 320 at most, add no capacity. | [known-issues.md#what-the-product-lacks](../../docs/known-issues.md#what-the-product-lacks) |

## `SECURITY.md`

| Id | Promise | Now in |
| --- | --- | --- |
| U90 | All reviews were made inside the project. Only the latest commit gets fixes. How to report. | [SECURITY.md#security](../../SECURITY.md#security) |
| U91 | Safety and authority are never traded for progress or privacy. | [SECURITY.md#what-is-protected](../../SECURITY.md#what-is-protected) |
| U92 | Nothing leaves an account without an authorised signature. | [SECURITY.md#what-is-protected](../../SECURITY.md#what-is-protected) |
| U93 | The seven assumptions, and what follows if each fails. | [SECURITY.md#what-is-assumed](../../SECURITY.md#what-is-assumed) |
| U94 | What up to `f` validators cannot and can do. | [SECURITY.md#the-threat-model](../../SECURITY.md#the-threat-model) |
| U95 | What the network cannot and can do. | [SECURITY.md#the-threat-model](../../SECURITY.md#the-threat-model) |
| U96 | What a venue cannot and can do. | [SECURITY.md#the-threat-model](../../SECURITY.md#the-threat-model) |
| U97 | What a trade's other signer cannot and can do. | [SECURITY.md#the-threat-model](../../SECURITY.md#the-threat-model) |
| U98 | What a stranger cannot and can do. | [SECURITY.md#the-threat-model](../../SECURITY.md#the-threat-model) |
| U99 | What the genesis's assembler cannot and can do. | [SECURITY.md#the-threat-model](../../SECURITY.md#the-threat-model) |
| U100 | Key files and data are not encrypted on disk. | [SECURITY.md#stolen-keys](../../SECURITY.md#stolen-keys) |
| U101 | What the thief of a venue's key can do and read, with and without a council. | [SECURITY.md#stolen-keys](../../SECURITY.md#stolen-keys) |
| U102 | What the thief of a validator's key can do, before and after it is unseated. | [SECURITY.md#stolen-keys](../../SECURITY.md#stolen-keys) |
| U103 | What the thief of councillors' keys can do. | [SECURITY.md#stolen-keys](../../SECURITY.md#stolen-keys) |
| U104 | What a read key, an auditor's key, a client certificate, a proxy's URL or a data folder gives a thief. | [SECURITY.md#stolen-keys](../../SECURITY.md#stolen-keys) |
| U105 | Running a key twice, or restoring an image, can make a validator equivocate. | [operators/running.md#the-process](../../docs/operators/running.md#the-process) |
| U106 | Which ports to firewall. `operator_listen` serves everything without a key. | [operators/running.md#who-may-call](../../docs/operators/running.md#who-may-call) |
| U107 | Which cryptographic code is used, where `unsafe` is, and what is fuzzed and model-checked. | [SECURITY.md#for-auditors](../../SECURITY.md#for-auditors) |

## `docs/venues/settling.md`

| Id | Promise | Now in |
| --- | --- | --- |
| U108 | The id determines the nonces. A batch has up to 1,024 transactions, and a verified receipt. | [venues/settling.md#settling-once](../../docs/venues/settling.md#settling-once) |
| U109 | `TIDEWATER_CLIENT` names a file of flags, with paths relative to it. | [venues/settling.md#settling-once](../../docs/venues/settling.md#settling-once) |
| U110 | Any id below 5 × 10^12 will do. Ids are public, and shared by cycles and trades. | [venues/settling.md#three-rules](../../docs/venues/settling.md#three-rules) |
| U111 | A repeat may come from any machine, and `run` says `new`, `resumed` or `repeated`. | [venues/settling.md#three-rules](../../docs/venues/settling.md#three-rules) |
| U112 | A batch signed outside a `Venue` uses some id's nonces. | [venues/settling.md#three-rules](../../docs/venues/settling.md#three-rules) |
| U113 | A cycle has up to 2^20 lines, in UTF-8 or UTF-16. When two files are the same cycle. | [venues/settling.md#the-cycles-file](../../docs/venues/settling.md#the-cycles-file) |
| U114 | A cycle runs in order, with others between its batches. `--unordered` lifts that, and a repeat may use either mode. | [venues/settling.md#the-cycles-file](../../docs/venues/settling.md#the-cycles-file) |
| U115 | After a quiet minute a million go at once, and more at the steady rate. | [venues/settling.md#the-cycles-file](../../docs/venues/settling.md#the-cycles-file) |
| U116 | `submit` exits with 0 only if every batch committed. A committed transaction can fail, and a repeat gives the same outcome. | [venues/settling.md#reading-the-answer](../../docs/venues/settling.md#reading-the-answer) |
| U117 | `failures` has each line, reference, nonce and outcome. `cycle_line` counts no blank line. | [venues/settling.md#reading-the-answer](../../docs/venues/settling.md#reading-the-answer) |
| U118 | Each error has a code and one of three classes. No class means unpaid. | [venues/settling.md#reading-the-answer](../../docs/venues/settling.md#reading-the-answer) |
| U119 | `id_reused`, `superseded` and `too_late` end the id. | [venues/settling.md#reading-the-answer](../../docs/venues/settling.md#reading-the-answer) |
| U120 | `used_before` ends the id, and proves neither paid nor unpaid. Any missing part was sent, or withdrawn if late. | [venues/settling.md#reading-the-answer](../../docs/venues/settling.md#reading-the-answer) |
| U121 | After any other error but `before_restart` and `stranded`, the id may be repeated. | [venues/settling.md#reading-the-answer](../../docs/venues/settling.md#reading-the-answer) |
| U122 | After `unanswered` or `not_held`, the cycle may still commit. | [venues/settling.md#reading-the-answer](../../docs/venues/settling.md#reading-the-answer) |
| U123 | Invalid input sends nothing, and the id is unused unless the chain could not be read in 5 s. | [venues/settling.md#reading-the-answer](../../docs/venues/settling.md#reading-the-answer) |
| U124 | An empty file is `empty_cycle`. The libraries send `noop` for an empty list. | [venues/settling.md#reading-the-answer](../../docs/venues/settling.md#reading-the-answer) |
| U125 | `expired`: a repeat signs again. `id_in_use`: nothing was sent, but an earlier try may be paid. | [venues/settling.md#reading-the-answer](../../docs/venues/settling.md#reading-the-answer) |
| U126 | `suspended`, `too_many_runs` (4,095 gaps or 256 partly paid), `stranded`, `bad_credential`, `not_permitted`, `migration_needed` and `forked`. | [venues/settling.md#reading-the-answer](../../docs/venues/settling.md#reading-the-answer) |
| U127 | A sent cycle stays payable until withdrawn. `withdraw` exits with 0 only if nothing was or will be paid. | [venues/settling.md#ending-an-id](../../docs/venues/settling.md#ending-an-id) |
| U128 | A suspended venue's `withdraw` bars the id, even after `resume`. What lifts a bar, its room of 4,096, and its speed. | [venues/hsm.md#while-you-are-suspended](../../docs/venues/hsm.md#while-you-are-suspended) |
| U129 | A lifetime also ends at a setback, and leaves the id open. An id that began with no deadline cannot get one. | [venues/settling.md#deadlines](../../docs/venues/settling.md#deadlines) |
| U130 | `withdraw --through` closes up to 2^32 ids for good. | [venues/settling.md#ending-an-id](../../docs/venues/settling.md#ending-an-id) |
| U131 | The ceiling, how a new key raises it, and `bad_id` above it. `ids` shows it, and the accounts that may be opened. | [venues/settling.md#the-ceiling](../../docs/venues/settling.md#the-ceiling) |
| U132 | The journal may be lost, copied or rolled back. It only grows, is read whole, and should be copied with `cp`. | [venues/settling.md#the-journal](../../docs/venues/settling.md#the-journal) |
| U133 | Nothing is resent unasked, and interrupted ids are listed. | [venues/settling.md#the-journal](../../docs/venues/settling.md#the-journal) |
| U134 | The five errors of a journal. | [venues/settling.md#the-journal](../../docs/venues/settling.md#the-journal) |
| U135 | The copy of a damaged journal has all that survived, with one byte put right. What a lost batch or cut-off needs. | [venues/settling.md#the-journal](../../docs/venues/settling.md#the-journal) |
| U136 | Failover needs no settings: one validator and four standbys, after about 130 ms. A cycle over 1 MiB is uploaded once. | [venues/settling.md#networks-and-proxies](../../docs/venues/settling.md#networks-and-proxies) |
| U137 | Slow start after idle costs about 170 ms. | [venues/settling.md#networks-and-proxies](../../docs/venues/settling.md#networks-and-proxies) |
| U138 | A slow uplink only delays: 0.5 Mbit/s, round trips of 2 s, uploads again after 1 to 4 s, and small cycles overtake. | [venues/settling.md#networks-and-proxies](../../docs/venues/settling.md#networks-and-proxies) |
| U139 | `--timeout` starts again with each receipt. | `tidewater submit --help` |
| U140 | A venue has up to 1,024 cycles under way. | [venues/settling.md#networks-and-proxies](../../docs/venues/settling.md#networks-and-proxies) |
| U141 | `HTTPS_PROXY`, `ALL_PROXY` and `NO_PROXY` work, with `CONNECT`. | [venues/settling.md#networks-and-proxies](../../docs/venues/settling.md#networks-and-proxies) |
| U142 | Clients verify and follow hand-overs, with the same genesis. A migration drops only empty heights. | [venues/after-an-upgrade.md#after-an-upgrade](../../docs/venues/after-an-upgrade.md#after-an-upgrade) |
| U143 | What a migration does to a journal, receipt, read key, draft, books, export and cursor. | [venues/after-an-upgrade.md#after-an-upgrade](../../docs/venues/after-an-upgrade.md#after-an-upgrade) |
| U144 | A cursor fails with `forked` after a silent loss. A bare height fails with `bad_cursor` where it could skip a transaction. | [venues/after-an-upgrade.md#after-an-upgrade](../../docs/venues/after-an-upgrade.md#after-an-upgrade) |
| U145 | The migration uses up freed ids again, or all up to 1.7 × 10^13. Only a receipt of the same cycle answers for one. | [venues/after-an-upgrade.md#freed-ids](../../docs/venues/after-an-upgrade.md#freed-ids) |
| U146 | Offline checks know only the hand-overs that they are given. | [venues/after-an-upgrade.md#what-to-trust](../../docs/venues/after-an-upgrade.md#what-to-trust) |
| U147 | What `anchored: false` means, and how each command and library reports it. | [venues/after-an-upgrade.md#what-to-trust](../../docs/venues/after-an-upgrade.md#what-to-trust) |
| U148 | Retired, stale and lying validators could confirm an ended epoch. `--trust` guards against that, and chooses between rivals. | [venues/after-an-upgrade.md#what-to-trust](../../docs/venues/after-an-upgrade.md#what-to-trust) |
| U149 | With `--epochs`, checks fail with `forked` on an unnoticed fork's losing side, given the height's digest. | [venues/after-an-upgrade.md#what-to-trust](../../docs/venues/after-an-upgrade.md#what-to-trust) |
| U150 | `epochs --json` keeps its digests, and proves the last 32,768, or those from `--ancestry-from`. | `tidewater epochs --help` |

## `docs/venues/netting.md`

| Id | Promise | Now in |
| --- | --- | --- |
| U151 | A member funds only its net position. A short member's trades are removed, last first, and the rest settle in the same commit. | [venues/netting.md#netting](../../docs/venues/netting.md#netting) |
| U152 | `trades` and `failures` give each trade's outcome. | [venues/netting.md#netting](../../docs/venues/netting.md#netting) |
| U153 | A failed trade moves nothing and is not queued. It names the shortfall, unless `declined`. | [venues/netting.md#a-short-member](../../docs/venues/netting.md#a-short-member) |
| U154 | A funder covers only the net shortfall, and the member who needs most loses a trade first. | [venues/netting.md#a-short-member](../../docs/venues/netting.md#a-short-member) |
| U155 | An issuer issues and redeems, cannot debit without consent, and its amount outstanding is proved. | [venues/issuing.md#cash-in-and-out](../../docs/venues/issuing.md#cash-in-and-out) |
| U156 | Only the pledgee debits or releases a pledged account. A pledge cannot be undone, and a past time is `pledge_lapsed`. | [venues/trading.md#pledges](../../docs/venues/trading.md#pledges) |
| U157 | A directory's columns. `asset` is checked against the chain, by name or ISIN. | [venues/netting.md#your-own-names](../../docs/venues/netting.md#your-own-names) |
| U158 | An amount beside a name is a decimal, and nothing is rounded. A sweep from a number to a name keeps only zero. | [venues/netting.md#your-own-names](../../docs/venues/netting.md#your-own-names) |
| U159 | Which commands take `--directory`. A repeat's names must map to the same accounts. A bad row fails only the cycles that use it. | [venues/netting.md#your-own-names](../../docs/venues/netting.md#your-own-names) |
| U160 | A closed account fails only its own payment of a coupon. | [venues/issuing.md#holders-and-coupons](../../docs/venues/issuing.md#holders-and-coupons) |
| U161 | Nothing commits after a cut-off, and a late cycle is withdrawn. What was signed without it stays payable. A cycle may be partly paid, or commit after a stall. | [venues/settling.md#deadlines](../../docs/venues/settling.md#deadlines) |
| U162 | Each netted trade keeps its reference, the books keep failed ones, and a `balance` is after the whole net. | [venues/netting.md#netting](../../docs/venues/netting.md#netting) |
| U163 | `accounts` proves 1,024 balances, or 65,536 on an open chain. `books verify` fails if any differs. | [venues/books.md#a-first-day](../../docs/venues/books.md#a-first-day) |
| U164 | A payer proves a payment by its receipt, and on an open chain so can the payee. | [venues/books.md#proving-a-payment](../../docs/venues/books.md#proving-a-payment) |
| U165 | On a private chain a payee proves it by its exported history, which shows its other movements. | [venues/books.md#proving-a-payment](../../docs/venues/books.md#proving-a-payment) |
| U166 | A standby instance needs only the key. A different file is `id_reused`, and `paid --cycle` lists the rest by whole transactions, once the id has ended. | [venues/settling.md#two-instances](../../docs/venues/settling.md#two-instances) |
| U167 | One net holds 100,000 trades, or 20 MiB in 64 slices, which commit together. | [venues/netting.md#limits-of-netting](../../docs/venues/netting.md#limits-of-netting) |
| U168 | A larger cycle is refused before signing, unless netted in parts, with what that costs. A repeat needs no flag. | [venues/netting.md#limits-of-netting](../../docs/venues/netting.md#limits-of-netting) |
| U169 | Validators keep 40 MiB of slices, while one comes every 512 heights. A slow net waits for at most one of each other venue's, up to 96. | [venues/netting.md#limits-of-netting](../../docs/venues/netting.md#limits-of-netting), [protocol.md#batches-that-wait](../../docs/design/protocol.md#batches-that-wait) |
| U170 | A saved receipt reveals its whole slice. | [venues/books.md#proving-a-payment](../../docs/venues/books.md#proving-a-payment) |
| U171 | In a co-signed net you can pay more than your net position. | [venues/trading.md#before-you-co-sign](../../docs/venues/trading.md#before-you-co-sign) |
| U172 | A capped mandate limits only the net debit. | [venues/trading.md#a-standing-limit](../../docs/venues/trading.md#a-standing-limit) |

## `docs/venues/trading.md`

| Id | Promise | Now in |
| --- | --- | --- |
| U173 | A co-signed batch uses up each signer's id. Both legs in one `settle` are delivery against payment. | [venues/trading.md#one-trade-two-signatures](../../docs/venues/trading.md#one-trade-two-signatures) |
| U174 | A draft lives 10 s by default, is reviewed offline, and proves the drafter's assets, or all on an open chain. | [venues/trading.md#one-trade-two-signatures](../../docs/venues/trading.md#one-trade-two-signatures) |
| U175 | `sign` signs only the reviewed digest, and only a draft that names your id. Any signer may submit, and all get the same receipt. | [venues/trading.md#one-trade-two-signatures](../../docs/venues/trading.md#one-trade-two-signatures) |
| U176 | A signature lends your rights to debit, authorises no change of rights, and releases no collateral that you hold. | [venues/trading.md#before-you-co-sign](../../docs/venues/trading.md#before-you-co-sign) |
| U177 | Each transaction stands alone, a receipt does not mean success, and a draft under a second id is another trade. | [venues/trading.md#before-you-co-sign](../../docs/venues/trading.md#before-you-co-sign) |
| U178 | Another signer has an option even if you sign last. Only the deadline or a withdrawal ends it. | [venues/trading.md#a-signed-draft-is-an-option](../../docs/venues/trading.md#a-signed-draft-is-an-option) |
| U179 | The six drafts that `sign` refuses, and their overrides. With an id in use the error is `id_in_use`. | [venues/trading.md#a-signed-draft-is-an-option](../../docs/venues/trading.md#a-signed-draft-is-an-option) |
| U180 | No signer can make the lifetime look shorter. | [venues/trading.md#a-signed-draft-is-an-option](../../docs/venues/trading.md#a-signed-draft-is-an-option) |
| U181 | A stall does not end a draft. One that arrives over 2 s late never settles. A hand-over or a setback ends all. | [venues/trading.md#a-signed-draft-is-an-option](../../docs/venues/trading.md#a-signed-draft-is-an-option) |
| U182 | `superseded` ends a trade, `expired` does not, and `unanswered` is repeated with any draft. | [venues/trading.md#if-it-does-not-commit](../../docs/venues/trading.md#if-it-does-not-commit) |
| U183 | After a renewal the receipt is for either draft. Any signer can withdraw, unless it commits first. A waiting command locks its journal. | [venues/trading.md#if-it-does-not-commit](../../docs/venues/trading.md#if-it-does-not-commit) |
| U184 | A capped mandate takes two ids. Paying in regains room, except in a co-signed batch. Draws share the room. | [venues/trading.md#a-standing-limit](../../docs/venues/trading.md#a-standing-limit) |
| U185 | The keeper can change the room or block all debits at any time. `set` overwrites what was taken. | [venues/trading.md#a-standing-limit](../../docs/venues/trading.md#a-standing-limit) |

## `docs/venues/issuing.md`

| Id | Promise | Now in |
| --- | --- | --- |
| U186 | An issuer's acts are lines of an ordinary cycle. A freeze acts at once, and the others from the next height. | [venues/issuing.md#issuing-an-asset](../../docs/venues/issuing.md#issuing-an-asset) |
| U187 | A decree lets a venue list assets under a prefix. Listing opens an account, which counts against the quota. | [venues/issuing.md#listing](../../docs/venues/issuing.md#listing) |
| U188 | Nobody debits, draws on or pledges a frozen account. Its keeper cannot end that, credits are frozen too, and it covers one account. | [venues/issuing.md#freezing-and-halting](../../docs/venues/issuing.md#freezing-and-halting) |
| U189 | A halt fails whatever moves the asset, but not `issue` or `redeem`. Every member can see it. | [venues/issuing.md#freezing-and-halting](../../docs/venues/issuing.md#freezing-and-halting) |
| U190 | No pledge lapses under a halt or a freeze, and how long it lasts afterwards. | [venues/issuing.md#freezing-and-halting](../../docs/venues/issuing.md#freezing-and-halting) |
| U191 | `books holders` lists holders at any moment. On a private chain an issuer sees none, and a `freeze` reveals nothing. | [venues/issuing.md#holders-and-coupons](../../docs/venues/issuing.md#holders-and-coupons) |
| U192 | After a restart an issuer's assets stand still until it reopens, and `reopen --show` lists its halts and freezes. | [venues/after-a-restart.md#after-a-restart](../../docs/venues/after-a-restart.md#after-a-restart) |
| U193 | A new issuer can resume and unfreeze. An asset with no issuer keeps its halt and freezes. | [venues/hsm.md#a-stolen-key](../../docs/venues/hsm.md#a-stolen-key) |

## `docs/venues/books.md`

| Id | Promise | Now in |
| --- | --- | --- |
| U194 | No validator can add, change or omit a row. A crash loses and duplicates nothing. Answers are final, or `books_behind` or `books_damaged`. | [venues/books.md#books-and-reconciliation](../../docs/venues/books.md#books-and-reconciliation) |
| U195 | Payees, operators and auditors can read a `ref`. | [venues/going-live.md#settle](../../docs/venues/going-live.md#settle) |
| U196 | The indexer needs only a read key. | [venues/books.md#a-first-day](../../docs/venues/books.md#a-first-day) |
| U197 | A reference lists every sender's match, may still commit if not found, and a net's lists all its trades. No statement has a failure. | [venues/books.md#a-first-day](../../docs/venues/books.md#a-first-day) |
| U198 | `VACUUM INTO` backs up a running indexer, and a restored copy catches up. | [venues/books.md#running-the-indexer](../../docs/venues/books.md#running-the-indexer) |
| U199 | A saved proof proves its line's assets, and shows 1,024 neighbours on an open chain. On a private one only the payer or an auditor can fetch it. | [venues/books.md#proving-a-payment](../../docs/venues/books.md#proving-a-payment) |
| U200 | `index` stops on any error, needs an auditor's key for a whole private chain, and a second one is `books_locked`. | [venues/books.md#running-the-indexer](../../docs/venues/books.md#running-the-indexer) |
| U201 | Books start at the genesis, and need its accounts, and an archive or an export. A partial restore is `books_damaged`. | [venues/books.md#running-the-indexer](../../docs/venues/books.md#running-the-indexer) |
| U202 | After `forked`, queries fail too. An unconfirmed run ends with `"anchored": false`. | [venues/books.md#running-the-indexer](../../docs/venues/books.md#running-the-indexer) |
| U203 | Books are never pruned, and take 210 or 660 bytes a transaction. | [venues/books.md#running-the-indexer](../../docs/venues/books.md#running-the-indexer) |
| U204 | PostgreSQL's connection strings, settings, unsupported features and schema. | [venues/books.md#postgresql](../../docs/venues/books.md#postgresql) |
| U205 | A remote server needs TLS, which is always verified in full. | [venues/books.md#postgresql](../../docs/venues/books.md#postgresql) |
| U206 | The timeouts of 60 s and 45 s, failover, poolers, and `pg_dump`. | [venues/books.md#postgresql](../../docs/venues/books.md#postgresql) |
| U207 | The five forms of a moment. Statements join exactly, and an empty span is `bad_span`. | [venues/books.md#moments-and-output](../../docs/venues/books.md#moments-and-output) |
| U208 | What `now` waits for, and when it is `"current": false` or fails. | [venues/books.md#moments-and-output](../../docs/venues/books.md#moments-and-output) |
| U209 | A query ends by default where the books end, and a statement uses the zone of `--from` or `--to`. | `tidewater books statement --help` |
| U210 | A closing balance is dated at the last millisecond, which heights can share. | [venues/books.md#moments-and-output](../../docs/venues/books.md#moments-and-output) |
| U211 | After a hand-over, books refuse an ambiguous bare height. | [venues/after-an-upgrade.md#after-an-upgrade](../../docs/venues/after-an-upgrade.md#after-an-upgrade) |
| U212 | The formats of times and amounts. CSV escapes formulas. Output is streamed. | [venues/books.md#moments-and-output](../../docs/venues/books.md#moments-and-output) |
| U213 | Booking time never decreases or changes. What setbacks and leaps do, and when `books_ahead` follows. | [venues/books.md#booking-time](../../docs/venues/books.md#booking-time) |
| U214 | What each element of camt.053 holds. | [venues/books.md#iso-20022](../../docs/venues/books.md#iso-20022) |
| U215 | Amounts of 19 digits are split, others are `unfit_for_camt`, and `--smallest-unit` avoids that. | [venues/books.md#iso-20022](../../docs/venues/books.md#iso-20022) |
| U216 | `books.version` is 4, and changes with any column's meaning. Versions 2 and 3 are read and upgraded. | [venues/books.md#the-tables](../../docs/venues/books.md#the-tables) |
| U217 | What the tables hold, how to query by period, and that you may add your own. Rights are not tracked. | [venues/books.md#the-tables](../../docs/venues/books.md#the-tables) |

## `docs/venues/gateway.md`

| Id | Promise | Now in |
| --- | --- | --- |
| U218 | The gateway verifies all that it returns. | [venues/gateway.md#the-gateway](../../docs/venues/gateway.md#the-gateway) |
| U219 | The Java and Go examples need only standard libraries, and generated clients are tested. | [venues/gateway.md#the-gateway](../../docs/venues/gateway.md#the-gateway) |
| U220 | Each route and its parameters. | The gateway's `/openapi.json` |
| U221 | Amounts, nonces and ids are strings. A cycle's four states. A null account. Any gateway gives a paid trade's receipt. | [venues/gateway.md#routes](../../docs/venues/gateway.md#routes) |
| U222 | A body is whole, uncompressed UTF-8 of up to 512 MiB. Contrary headers and conditions are refused. | [venues/gateway.md#routes](../../docs/venues/gateway.md#routes) |
| U223 | The gateway reloads its directory, and logs bad rows. | [venues/gateway.md#routes](../../docs/venues/gateway.md#routes) |
| U224 | Every request is safe to repeat, and hanging up cancels nothing. `retry` is always 5xx, and `final` never. | [venues/gateway.md#errors-and-retries](../../docs/venues/gateway.md#errors-and-retries) |
| U225 | What each status means. An invalid cycle gets a 400 only if its id is unused. | [venues/gateway.md#errors-and-retries](../../docs/venues/gateway.md#errors-and-retries) |
| U226 | Events are all movements on your accounts and your own failures, in order, with `more` and `current`. | [venues/gateway.md#events](../../docs/venues/gateway.md#events) |
| U227 | A stored cursor gives each event exactly once. The limits of pages and cursors, and the three errors. | [venues/gateway.md#events](../../docs/venues/gateway.md#events) |
| U228 | With a read key the gateway is read-only, and its token moves nothing. | [venues/gateway.md#lookups](../../docs/venues/gateway.md#lookups) |
| U229 | What the four lookups give. All the pages end at one height. | [venues/gateway.md#lookups](../../docs/venues/gateway.md#lookups) |
| U230 | A lookup's `limit` is 1,000 by default, and 10,000 at most. | The gateway's `/openapi.json` |
| U231 | When a lookup is `current`, and what past and future moments do. | [venues/gateway.md#lookups](../../docs/venues/gateway.md#lookups) |
| U232 | `amount`, `decimal`, `id` and `cycle_line`, and what a private chain hides. | [venues/gateway.md#lookups](../../docs/venues/gateway.md#lookups) |
| U233 | `/health` tries all that a payment needs, how often, what is logged, and that it recovers by itself. Its 503 can take 20 s. | [venues/gateway.md#health](../../docs/venues/gateway.md#health) |
| U234 | The causes of a 503, and the 200 of a held venue. | [venues/gateway.md#health](../../docs/venues/gateway.md#health) |
| U235 | The token's file, its modes and its rotation. Only two routes need none, and web pages are refused. | [venues/gateway.md#running-it](../../docs/venues/gateway.md#running-it) |
| U236 | It listens on loopback without encryption, and keeps 16,384 connections. | [venues/gateway.md#running-it](../../docs/venues/gateway.md#running-it) |
| U237 | Ids and cursors are valid at two gateways. One may be killed, and resends nothing. | [venues/gateway.md#running-it](../../docs/venues/gateway.md#running-it) |

## `docs/venues/going-live.md`

| Id | Promise | Now in |
| --- | --- | --- |
| U238 | A name has up to 34 characters and no `/`, and the chain never sees it. Another venue's account goes by number. | [venues/netting.md#your-own-names](../../docs/venues/netting.md#your-own-names) |
| U239 | An account holds one asset, and the chain chooses its number. | [venues/going-live.md#open](../../docs/venues/going-live.md#open) |
| U240 | Each line moves all its amounts or none. A `ref` has 1 to 64 printable ASCII characters. | [venues/going-live.md#settle](../../docs/venues/going-live.md#settle) |
| U241 | What to do after no answer, a 5xx, a failure and a 4xx. | [venues/going-live.md#retry](../../docs/venues/going-live.md#retry) |
| U242 | A proof convinces anyone with the genesis, and shows its whole batch. | [venues/books.md#proving-a-payment](../../docs/venues/books.md#proving-a-payment) |

## `docs/venues/hsm.md`

| Id | Promise | Now in |
| --- | --- | --- |
| U243 | A venue's or councillor's key can be in a PKCS #11 HSM, and works everywhere. It cannot be exported, and its file is no backup. | [venues/hsm.md#an-hsm](../../docs/venues/hsm.md#an-hsm) |
| U244 | A validator's key cannot be in an HSM. | [known-issues.md#what-the-product-lacks](../../docs/known-issues.md#what-the-product-lacks) |
| U245 | `--existing-key` and `--pin-file`. | `tidewater keygen venue --help` |
| U246 | How often the token signs. The connection's key lasts a day and cannot pay, and the clock must be right within 12 hours. | [venues/hsm.md#an-hsm](../../docs/venues/hsm.md#an-hsm) |
| U247 | An HSM does not prevent misuse. The key file names a library that is loaded. | [venues/hsm.md#an-hsm](../../docs/venues/hsm.md#an-hsm) |
| U248 | When `signing_failed` comes, and what needs a restart. `client-certificate` needs a read key. | [venues/hsm.md#an-hsm](../../docs/venues/hsm.md#an-hsm) |

## `docs/venues/after-a-restart.md`

| Id | Promise | Now in |
| --- | --- | --- |
| U249 | A restart or a successor ends every batch and read key, and holds every venue. So does the upgrade of a chain that ever gave heights up. | [venues/after-a-restart.md#after-a-restart](../../docs/venues/after-a-restart.md#after-a-restart) |
| U250 | What `reopen --show` lists, with each journal. Every listed pledge is in force or disputed. | [venues/after-a-restart.md#what-to-do](../../docs/venues/after-a-restart.md#what-to-do) |
| U251 | Corrections run first, and if one fails the hold stays. | [venues/after-a-restart.md#what-to-do](../../docs/venues/after-a-restart.md#what-to-do) |
| U252 | A lost id pays nothing until `--repeat-lost`, and then only what its receipts show. How long that permission lasts. | [venues/after-a-restart.md#what-to-do](../../docs/venues/after-a-restart.md#what-to-do) |
| U253 | What a repeat of an id below N gives, in four cases. | [venues/after-a-restart.md#ids-below-n](../../docs/venues/after-a-restart.md#ids-below-n) |
| U254 | Which lines are struck out, and how they fail. | [venues/after-a-restart.md#ids-below-n](../../docs/venues/after-a-restart.md#ids-below-n) |
| U255 | A lost co-signed trade is `expired`, and can be drafted again. | [venues/after-a-restart.md#ids-below-n](../../docs/venues/after-a-restart.md#ids-below-n) |
| U256 | `reopen` refuses too low an N. A lost id above N counts as new. One above the ceiling is `bad_id`. | [venues/after-a-restart.md#ids-below-n](../../docs/venues/after-a-restart.md#ids-below-n) |
| U257 | A batch that touches a held account is dropped whole, uses no nonce, and commits later. | [venues/after-a-restart.md#while-another-venue-is-on-hold](../../docs/venues/after-a-restart.md#while-another-venue-is-on-hold) |
| U258 | No pledge lapses while its keeper or pledgee is held, and it lasts as long again, up to a day. | [venues/after-a-restart.md#while-another-venue-is-on-hold](../../docs/venues/after-a-restart.md#while-another-venue-is-on-hold) |
| U259 | After `lift_hold`, all rights on the venue's accounts work, but it must reopen to pay. | [operators/council.md#lifting-a-hold](../../docs/operators/council.md#lifting-a-hold) |
| U260 | A disputed pledge pays neither side until one gives way or the council decides. | [venues/after-a-restart.md#disputed-pledges](../../docs/venues/after-a-restart.md#disputed-pledges) |
| U261 | What a restart does to a receipt, books, a cursor, an export and a journal. | [venues/after-a-restart.md#what-else-you-keep](../../docs/venues/after-a-restart.md#what-else-you-keep) |

## `docs/operators/starting.md`

| Id | Promise | Now in |
| --- | --- | --- |
| U262 | A real chain is private, and needs an auditor and a council, unless `--no-council` or `--open`. An open past cannot be hidden. | [operators/starting.md#starting-a-chain](../../docs/operators/starting.md#starting-a-chain) |
| U263 | What memory, disk, file system, network, ports and clock a validator needs. | [operators/starting.md#machines](../../docs/operators/starting.md#machines) |
| U264 | A contribution is signed. A name has up to 64 ASCII characters, and changes only with the key. | [operators/starting.md#the-ceremony](../../docs/operators/starting.md#the-ceremony) |
| U265 | Everything is numbered from 0. Balances go in `openings`, and not in the genesis. | [operators/starting.md#the-ceremony](../../docs/operators/starting.md#the-ceremony) |
| U266 | What `confirm` refuses, and the three checks that remove trust in the assembler. | [operators/starting.md#the-ceremony](../../docs/operators/starting.md#the-ceremony) |
| U267 | The chain begins when a quorum is up. A key is set up as new only once. | [operators/starting.md#the-ceremony](../../docs/operators/starting.md#the-ceremony) |
| U268 | Only `keygen`'s folder shows that a key is new. It vouches for another folder once. | [operators/starting.md#a-key-that-is-delivered-as-a-secret](../../docs/operators/starting.md#a-key-that-is-delivered-as-a-secret) |
| U269 | The first `f + 1` validators, at most three, are archives. | [operators/starting.md#archives](../../docs/operators/starting.md#archives) |
| U270 | The CSV of balances, who needs it, and its columns. | [operators/starting.md#real-balances](../../docs/operators/starting.md#real-balances) |
| U271 | A successor keeps used, barred and freed ids, with room under the ceiling, but no receipts or spent quotas. Every venue is held. | [operators/restarting.md#a-successor-chain](../../docs/operators/restarting.md#a-successor-chain) |
| U272 | `decided` carries assets, keys, holds, suspensions and administrators, and no removed key comes back. | [operators/restarting.md#a-successor-chain](../../docs/operators/restarting.md#a-successor-chain) |
| U273 | An export can fail as `unanchored`, and at a base has that hand-over's changes. Nothing stops the old chain. | [operators/restarting.md#a-successor-chain](../../docs/operators/restarting.md#a-successor-chain) |

## `docs/operators/running.md`

| Id | Promise | Now in |
| --- | --- | --- |
| U274 | `node --check` tests a config. SIGTERM exits with 0, SIGKILL and power loss are safe, and a failure exits with 1 or 3. | [operators/running.md#the-process](../../docs/operators/running.md#the-process) |
| U275 | A folder can be moved within a file system. What to back up. | [operators/running.md#the-process](../../docs/operators/running.md#the-process) |
| U276 | DNS names are looked up within 10 s. A signed move keeps the chain id, and moves are ordered by time. | [operators/running.md#changing-an-address](../../docs/operators/running.md#changing-an-address) |
| U277 | The API is mutual TLS with no authority, and a real chain refuses strangers. | [operators/running.md#who-may-call](../../docs/operators/running.md#who-may-call) |
| U278 | A read key moves nothing, and works until it expires, is revoked, its venue's key is replaced, or the chain is restarted. | [venues/hsm.md#read-keys](../../docs/venues/hsm.md#read-keys) |
| U279 | What the five settings of access do. | [operators/running.md#who-may-call](../../docs/operators/running.md#who-may-call) |
| U280 | A proxy must pass TCP through, with the PROXY header. | [operators/running.md#who-may-call](../../docs/operators/running.md#who-may-call) |
| U281 | What `/health`, `/metrics` and the log give. The log shows no key, and drops lines 1 MiB behind. | [operators/running.md#monitoring](../../docs/operators/running.md#monitoring) |
| U282 | When `status` calls a validator healthy. Liars cannot smear one. | [operators/running.md#monitoring](../../docs/operators/running.md#monitoring) |
| U283 | What each field of a peer's standing means. Accusations lapse. | [operators/running.md#peers](../../docs/operators/running.md#peers) |
| U284 | A wrong clock cannot fork or stop the chain. What wrong clocks do, and their alerts. | [operators/running.md#clocks](../../docs/operators/running.md#clocks) |
| U285 | An export resumes, takes 60 GB a day, never changes a file, and needs no trusted storage. | [operators/running.md#history](../../docs/operators/running.md#history) |
| U286 | What `audit` checks, and what it does not. Its errors. | [operators/running.md#an-audit](../../docs/operators/running.md#an-audit) |
| U287 | How to upgrade for each kind of difference in versions. A program changes no folder that it cannot run. | [operators/upgrading.md#versions](../../docs/operators/upgrading.md#versions) |

## `docs/operators/deploying.md`

| Id | Promise | Now in |
| --- | --- | --- |
| U288 | All four services end cleanly on SIGTERM, and survive SIGKILL. Their keys and ports. | [operators/deploying.md#deploying](../../docs/operators/deploying.md#deploying) |
| U289 | The image's user and folder. A mounted key may have mode 0440. | [operators/deploying.md#in-a-container](../../docs/operators/deploying.md#in-a-container) |
| U290 | The manifests' volumes, secrets and label, and what CI checks of them. | [operators/deploying.md#on-kubernetes](../../docs/operators/deploying.md#on-kubernetes) |
| U291 | The indexer and the export serve metrics, with three alerts. | [operators/deploying.md#alerts](../../docs/operators/deploying.md#alerts) |

## `docs/operators/council.md`

| Id | Promise | Now in |
| --- | --- | --- |
| U292 | A majority signs a decree, and any venue submits it. Which orders act from the next height. | [operators/council.md#the-council](../../docs/operators/council.md#the-council) |
| U293 | A chain with a council needs it for every hand-over. | [operators/upgrading.md#a-hand-over](../../docs/operators/upgrading.md#a-hand-over) |
| U294 | A draft proves the state that it changes. Councillors sign offline what they reviewed, and `sign` notes it beside the key. | [operators/council.md#passing-a-decree](../../docs/operators/council.md#passing-a-decree) |
| U295 | A decree expires in a week, and any other voids it. An empty one cancels all. | [operators/council.md#passing-a-decree](../../docs/operators/council.md#passing-a-decree) |
| U296 | A decree that only suspends survives routine ones. What ends it. | [operators/council.md#passing-a-decree](../../docs/operators/council.md#passing-a-decree) |
| U297 | A suspended venue commits nothing, no mandate debits it, and credits arrive. `keep` and `block`. With a new key it cannot pledge. | [operators/council.md#suspending-a-venue](../../docs/operators/council.md#suspending-a-venue) |
| U298 | An administrator controls the accounts, and pledgees then have their rights, unless voided. A voided pledge returns after `resume`. | [operators/council.md#suspending-a-venue](../../docs/operators/council.md#suspending-a-venue) |
| U299 | `resume` gives the venue to whoever holds its key, and batches that were not withdrawn can then commit. | [operators/council.md#suspending-a-venue](../../docs/operators/council.md#suspending-a-venue) |
| U300 | One venue must stay unsuspended. An account pledged to a suspended venue is frozen. | [operators/council.md#suspending-a-venue](../../docs/operators/council.md#suspending-a-venue) |
| U301 | A suspended key reads only its own ids, so its books stop. | [venues/hsm.md#while-you-are-suspended](../../docs/venues/hsm.md#while-you-are-suspended) |
| U302 | Any venue carries `lift_hold`, which starts the clocks of pledges to that venue. How the council decides a disputed pledge. | [operators/council.md#lifting-a-hold](../../docs/operators/council.md#lifting-a-hold) |
| U303 | Offline commands show a listed asset without its name. | [venues/issuing.md#listing](../../docs/venues/issuing.md#listing) |
| U304 | A thief's accounts stay open, and a new key brings a new quota. | [operators/members.md#a-stolen-venue-key](../../docs/operators/members.md#a-stolen-venue-key) |

## `docs/operators/members.md`

| Id | Promise | Now in |
| --- | --- | --- |
| U305 | Members change after the notice, while the chain runs. Clients follow, and everything carries on. | [operators/members.md#changing-members](../../docs/operators/members.md#changing-members) |
| U306 | What each order does, with its limits. A retired key never comes back. A later decree replaces a pending one. | [operators/members.md#changing-members](../../docs/operators/members.md#changing-members) |
| U307 | A suspension needs no notice. A pledge that is not lifted before `resume` is in force again. | [operators/members.md#a-stolen-venue-key](../../docs/operators/members.md#a-stolen-venue-key) |
| U308 | A key that is not in the genesis must reach a validator, or be given `--epochs`. | [venues/hsm.md#a-stolen-key](../../docs/venues/hsm.md#a-stolen-key) |
| U309 | The venue keeps its journal, a sent cycle keeps its id, and a thief's ids stay used. | [venues/hsm.md#a-stolen-key](../../docs/venues/hsm.md#a-stolen-key) |
| U310 | One decree replaces a validator, which need not run. The new epoch waits for the newcomer. | [operators/members.md#replacing-a-validator-or-its-key](../../docs/operators/members.md#replacing-a-validator-or-its-key) |
| U311 | Retired keys are refused, old receipts verify, and audits and books follow from the genesis. | [operators/members.md#replacing-a-validator-or-its-key](../../docs/operators/members.md#replacing-a-validator-or-its-key) |
| U312 | A seated validator cannot move. A client must know one validator that still runs. | [operators/members.md#replacing-a-validator-or-its-key](../../docs/operators/members.md#replacing-a-validator-or-its-key) |
| U313 | Proof of equivocation is kept, verified offline, and shows no trade. The liar cannot hold its removal back. Silence leaves no proof. | [operators/members.md#a-validator-that-has-lied](../../docs/operators/members.md#a-validator-that-has-lied) |
| U314 | Which orders an offline hand-over takes. Every signer checks them, and cycles are still paid once. | [operators/members.md#while-the-chain-is-stopped](../../docs/operators/members.md#while-the-chain-is-stopped) |
| U315 | A new program keeps the old rules until a decree, and can go back until then. What old validators, clients and audits do. | [operators/members.md#raising-the-version](../../docs/operators/members.md#raising-the-version) |

## `docs/operators/recovering.md`

| Id | Promise | Now in |
| --- | --- | --- |
| U316 | A killed, paused or cut-off validator catches up by itself. | [operators/recovering.md#recovering](../../docs/operators/recovering.md#recovering) |
| U317 | After a lost disk a validator signs only in rounds that it cannot have signed. `setup` refuses a contradictory flag. | [operators/recovering.md#a-lost-disk](../../docs/operators/recovering.md#a-lost-disk) |
| U318 | An archive with gaps fails `/health` but votes. What `history restore` does and refuses. | [operators/recovering.md#an-archives-history](../../docs/operators/recovering.md#an-archives-history) |
| U319 | Copies and Btrfs snapshots are noticed, and exact images are not. Validators sign nothing until they hold a receipt that they were shown. | [operators/recovering.md#an-old-backup](../../docs/operators/recovering.md#an-old-backup), [storage-and-links.md#noticing-an-old-copy](../../docs/design/storage-and-links.md#noticing-an-old-copy) |
| U320 | After a long outage a start waits ten minutes, or until `f + 1` operators send SIGUSR1. | [operators/recovering.md#after-an-outage](../../docs/operators/recovering.md#after-an-outage) |
| U321 | A full disk stops a validator safely. Which files may be deleted, and what is always kept. | [operators/recovering.md#a-full-disk](../../docs/operators/recovering.md#a-full-disk), [storage-and-links.md#retention](../../docs/design/storage-and-links.md#retention) |
| U322 | A frozen disk is named, counts among the `f`, and the validator goes on by itself. | [operators/recovering.md#a-frozen-disk](../../docs/operators/recovering.md#a-frozen-disk) |
| U323 | A stall loses nothing. Its six causes, and the two settings that end one. | [operators/recovering.md#a-stalled-chain](../../docs/operators/recovering.md#a-stalled-chain) |
| U324 | `/health` fails after batches wait 10 s. Venues route around that. Paths must carry 390 bytes of UDP. | [operators/troubleshooting.md#batches-that-do-not-commit](../../docs/operators/troubleshooting.md#batches-that-do-not-commit) |
| U325 | A divergence stops the validator, and has no automatic repair. | [operators/recovering.md#a-divergence](../../docs/operators/recovering.md#a-divergence) |
| U326 | A contradicting header, or a receipt that a hand-over left out, halts a validator, which tells its peers. | [operators/recovering.md#a-fork](../../docs/operators/recovering.md#a-fork) |
| U327 | A councillor refuses a second migration of images. With no council a rival halts validators. | [operators/recovering.md#a-fork](../../docs/operators/recovering.md#a-fork) |
| U328 | A hand-over keeps the chain id, balances and ids, and drops a pending decree but for `rekey` and `remove`. | [operators/upgrading.md#a-hand-over](../../docs/operators/upgrading.md#a-hand-over) |
| U329 | A refused step changes nothing, and an interrupted one can be repeated. A call binds nobody, and signing seals a folder. | [operators/upgrading.md#a-hand-over](../../docs/operators/upgrading.md#a-hand-over) |
| U330 | `--epochs` is needed after any hand-over. `--receipt` refuses a base that lacks it. Reports contain trades. | [operators/upgrading.md#a-hand-over](../../docs/operators/upgrading.md#a-hand-over) |
| U331 | Any quorum may sign. | [operators/upgrading.md#a-hand-over](../../docs/operators/upgrading.md#a-hand-over) |
| U332 | The eight refusals of a hand-over. No validator signs a plan that its folder has outrun. | [operators/upgrading.md#if-a-step-is-refused](../../docs/operators/upgrading.md#if-a-step-is-refused) |
| U333 | With a council, a hand-over can begin again, and no two plans can be completed. With none, a validator signs one. | [operators/upgrading.md#beginning-again](../../docs/operators/upgrading.md#beginning-again) |
| U334 | A folder must be drained. Empty heights are made again, and a validator that loses them serves no read for a time. | [operators/upgrading.md#if-a-step-is-refused](../../docs/operators/upgrading.md#if-a-step-is-refused) |
| U335 | Where the epochs file and its notes go. | [operators/running.md#the-epochs-file](../../docs/operators/running.md#the-epochs-file) |
| U336 | An absent validator stops with `epoch_ended`, and how it rejoins. | [operators/upgrading.md#a-validator-that-was-absent](../../docs/operators/upgrading.md#a-validator-that-was-absent) |
| U337 | A restart needs a quorum of keys, keeps every receipt if at most `f + 1` are lost, and may pay batches in flight. | [operators/restarting.md#restarting-a-chain](../../docs/operators/restarting.md#restarting-a-chain) |
| U338 | Other heights are discarded, saved as `given-up-*`, and refused as `given_up`. | [operators/restarting.md#restarting-a-chain](../../docs/operators/restarting.md#restarting-a-chain) |
| U339 | An attempt's name is used once. The plan takes the highest height, or a fork's chosen side. | [operators/restarting.md#the-steps](../../docs/operators/restarting.md#the-steps) |
| U340 | A drafter cannot omit, alter or replace a report, or hide a fork. `sign` waits 11 s. | [operators/restarting.md#the-steps](../../docs/operators/restarting.md#the-steps) |
| U341 | What counts as a report without `--reports` or `--attempt`. | `tidewater migrate sign --help` |
| U342 | Decrees above the base must pass again, and members that a hand-over changed stay changed. | [operators/restarting.md#the-steps](../../docs/operators/restarting.md#the-steps) |
| U343 | The size of reports and plans. | [operators/restarting.md#the-steps](../../docs/operators/restarting.md#the-steps) |
| U344 | The seven refusals of a restart, and what an archive on the lost side keeps. | [operators/restarting.md#if-a-step-is-refused](../../docs/operators/restarting.md#if-a-step-is-refused) |
| U345 | `delegate` with no quorum in reach needs `--epochs`. | [venues/hsm.md#read-keys](../../docs/venues/hsm.md#read-keys) |
| U346 | The plan repeats suspensions, and suspends replaced issuers and administrators. | [operators/restarting.md#what-the-plan-does](../../docs/operators/restarting.md#what-the-plan-does) |
| U347 | The plan retires account numbers, what that costs, and its limits. | [operators/restarting.md#what-the-plan-does](../../docs/operators/restarting.md#what-the-plan-does) |
| U348 | A restart in the middle of a change of epoch first finishes the decree. | [operators/restarting.md#in-the-middle-of-a-change-of-epoch](../../docs/operators/restarting.md#in-the-middle-of-a-change-of-epoch) |

## `sdk/python/README.md`

| Id | Promise | Now in |
| --- | --- | --- |
| U349 | The package needs Linux and Python 3.11, and verifies every answer. | [sdk/python/README.md#tidewater-for-python](../../sdk/python/README.md#tidewater-for-python) |
| U350 | The calls that settle, and the classes of transactions and outcomes. | [sdk/python/README.md#settling](../../sdk/python/README.md#settling) |
| U351 | The calls that read, their limits, `min_height`, and what they do after a hand-over. | [sdk/python/README.md#reading](../../sdk/python/README.md#reading) |
| U352 | Every error is a `TidewaterError` with the commands' code. Which class stands for which code. | [sdk/python/README.md#errors](../../sdk/python/README.md#errors) |
| U353 | `Sender` does not prevent a second payment. | [sdk/python/README.md#managing-nonces-yourself](../../sdk/python/README.md#managing-nonces-yourself) |
| U354 | Threads, cancellation, closing, forks and blocking calls. | [sdk/python/README.md#threads-cancellation-and-forks](../../sdk/python/README.md#threads-cancellation-and-forks) |
