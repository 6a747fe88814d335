# The promises of the users' pages

This list numbers what the README, `SECURITY.md`, the promises, the known issues, the Python package's README and the pages for venues
and operators promised at `0df050ca`, before they were rewritten. A promise is a guarantee, limit or behaviour on which a user may rely.
A row may stand for a few that belong together, or for a whole table. Each heading below is an old page. A promise that several pages
made is listed once.

## `README.md`

| Id | Promise |
| --- | --- |
| U1 | Execution gives exactly the result of running transactions one at a time. |
| U2 | It is built for 60 venues, 20 million accounts, 40,000 a second and 150 validators, of which 49 may crash or lie. |
| U3 | It is for evaluation and pilots, with no third-party audit, and has never held real money. |
| U4 | It needs Linux, a C compiler and rustup. The times and disk of the first build and the quick tests. |
| U5 | The demo shows verified receipts and a live page. |
| U6 | The demo runs until Ctrl-C, or for 10 s in a script. |
| U7 | Every validator serves the status page. |
| U8 | Delivery against payment, netting, co-signed trades, capped mandates, and books in SQL and ISO 20022 are built in. |
| U9 | `cargo install` installs the program, and `build_release.sh` builds it and a wheel. |
| U10 | A repeat, even with no journal, pays once and gets the same receipts while a validator holds them. |
| U11 | A receipt verifies offline. |
| U12 | The measured waits, their conditions, and that they miss their targets. |
| U13 | A test chain must hold no value, since anyone can derive its keys. |
| U14 | The council is trusted, and changes members while the chain runs. |
| U15 | A chain with no council cannot change its members while it runs. |
| U16 | Operators and auditors see every trade. A private chain still discloses some facts. |
| U17 | Liars cost seconds, and the worst known attacks stall the chain for minutes. They are never fined, and only the council expels one. |
| U18 | More than `f` lost disks, or one beside `f` silent validators, need a manual restart. |

## `docs/promises.md`

| Id | Promise |
| --- | --- |
| U19 | `f = ⌊(n−1)/3⌋`, and the promises are about the other validators. A promise that is not kept is a bug. |
| U20 | Where two pages differ, the stronger promise stands. |
| U21 | Safety holds with at most `f` liars, whatever the network, the clocks and crashes do. |
| U22 | One log, with the same header and state root at each height. |
| U23 | A receipt keeps its position and outcome for ever, even if all lose power. |
| U24 | Each nonce commits at most once. |
| U25 | With over `f` down or cut off, batches are delayed and none commits. |
| U26 | Reads never go back on one validator, across a restart, backup or lost disk, and name their height. |
| U27 | A cycle or co-signed trade is paid at most once for its id, whatever happens to journals, clocks, machines, signers or pruning. |
| U28 | The ledger never forgets an id. A new key has 10^11 ids above all used ones, for 125 thefts. |
| U29 | If freed ids may lie above 1.7 × 10^13, the upgrade holds the venue. |
| U30 | Sending again is safe. A validator that lacks the height says `not_held`, and never "unused". |
| U31 | Receipts, proofs, heights and hand-overs verify from the genesis alone. Clients save hand-overs with receipts. Other answers are one validator's word. |
| U32 | A batch commits whole, in consecutive positions, with all its signatures for this chain, never past its deadline or before its `after`. |
| U33 | No signer keeps a co-signed batch for longer than `review` said. |
| U34 | A batch that is proved expired or superseded never commits. |
| U35 | A pledge ends for good at the first header past its `until`. |
| U36 | After a restart nothing old acts by itself, and nobody debits a venue until it reopens or its hold is lifted. |
| U37 | If a venue reopens above all its ids, no repeat changes a right, and a lost payment is made again only if allowed, and at most once. |
| U38 | Net debits never pass a meter's room. |
| U39 | No balance is negative. Only the issuer changes a supply after the first. Positions have no gaps. |
| U40 | Time falls only by a counted setback, which revives no deadline. It is right while a majority are honest with right clocks. |
| U41 | `verify` passes only what it verified, refuses unknown or repeated keys, prints what it checked, says if the file hides what was paid, and names only proved assets. |
| U42 | A present read is later than the call, no lower than `f + 1` validators' decided heights, and follows every earlier receipt. It takes about one commit. |
| U43 | A library's reads never go back, and `at_least` skips the wait. |
| U44 | On a stalled chain, commands fail with `not_current`, answer after 20 s with `"current": false`, or wait. |
| U45 | With `n − f` honest validators in reach, the chain commits, and resumes after a partition or a restart of all. |
| U46 | A batch that an honest validator accepts is ordered, and a venue that keeps trying gets a final answer. |
| U47 | A cycle is final in under a second with all well, and in about 6 s at most beside `f` faults. |
| U48 | A validator catches up from an old, damaged or empty disk. False data costs a retry. An archive becomes whole, and a damaged height is fetched again. |
| U49 | A full queue answers `retry_later` at once. Bad input gets a stable code, and stops nothing. |
| U50 | No caller takes another's share. A flooding venue is held to its limit, but for one 56 MiB burst after a quiet minute. Nobody passes for a member. |
| U51 | Liars, floods and overload still break some promises of progress. |
| U52 | Which validators count among the `f`, against safety and progress, and for how long (four cases). |
| U53 | A validator stops if its disk is full or fails, or its result differs. |
| U54 | A receipt that each old image is shown before it signs is never contradicted. One shown later halts the fork, unless pruned. |
| U55 | `--give-up` undoes what no report leads to, or is on a fork's other side. That is a bug, and no exception. |
| U56 | `--allow-absent` on an old test chain with `core` lets liars hide a payment. |
| U57 | `f + 1` keys can sign any receipt. |
| U58 | Over `f` old images fork, or make a hand-over that silently drops a receipt. |
| U59 | What a dishonest council can do. |
| U60 | An issuer can halt its asset, and freeze any holder. |
| U61 | A validator may delay a batch, or put another first. |
| U62 | There are no fees, and packet floods are a firewall's job. |
| U63 | Only archives keep history beyond `retention_mb`. |
| U64 | The same trades under a second id are paid twice. |
| U65 | A co-signed trade is a free option, by default for 20 s at most. |
| U66 | A mandate with no meter has no cap, and reaches the funder. |

## `docs/known-issues.md`

| Id | Promise |
| --- | --- |
| U67 | Among liars a cycle can wait over 6 s, with the sizes. |
| U68 | A transaction can cost far more CPU than its weight. |
| U69 | 49 liars can make a validator hold 1.5 GB. |
| U70 | Reads and payments wait beside hostile venues or floods. |
| U71 | Over `f` exact images can fork the chain, unless warned in their start's wait of ten minutes or 2 s. |
| U72 | A co-signed trade stays undecided through a stall, and liars can choose. |
| U73 | A pledge can act after its time among slow clocks. |
| U74 | Lost councillors' keys prevent upgrades and restarts. |
| U75 | Among four, one fast clock beside one down keeps out deadlines. |
| U76 | Clocks that jumped ahead make a start wait ten minutes. |
| U77 | One lost disk beside `f` equivocators can halt the chain. |
| U78 | A flood from many addresses blocks new addresses. |
| U79 | After a restart, people decide what to repeat and who gets a pledge, and that money waits. |
| U80 | A receipt on no remaining disk cannot be rebuilt. `f + 1` lost disks and liars can cause that. |
| U81 | A receipt that was given up, or forged with retired keys, verifies for whoever has not learnt of the hand-over. |
| U82 | The last signers of a hand-over can split between two plans. |
| U83 | A liar can show a rival of a restart during a change of epoch. Clients then need `--trust`, as after `sign --split`. |
| U84 | Books that never had some dropped heights cannot give an earlier release's camt id. |
| U85 | If most validators lie or have slow clocks, a batch can settle late. |
| U86 | Only the venue can say which ended ranges were a thief's. |
| U87 | Books of version 2 that were restored in part can look whole to a query. |
| U88 | Without an archive or a receipt, a venue learns only that an old id was used. |
| U89 | More validators, 320 at most, add no capacity. |

## `SECURITY.md`

| Id | Promise |
| --- | --- |
| U90 | All reviews were made inside the project. Only the latest commit gets fixes. How to report. |
| U91 | Safety and authority are never traded for progress or privacy. |
| U92 | Nothing leaves an account without an authorised signature. |
| U93 | The seven assumptions, and what follows if each fails. |
| U94 | What up to `f` validators cannot and can do. |
| U95 | What the network cannot and can do. |
| U96 | What a venue cannot and can do. |
| U97 | What a trade's other signer cannot and can do. |
| U98 | What a stranger cannot and can do. |
| U99 | What the genesis's assembler cannot and can do. |
| U100 | Key files and data are not encrypted on disk. |
| U101 | What the thief of a venue's key can do and read, with and without a council. |
| U102 | What the thief of a validator's key can do, before and after it is unseated. |
| U103 | What the thief of councillors' keys can do. |
| U104 | What a read key, an auditor's key, a client certificate, a proxy's URL or a data folder gives a thief. |
| U105 | Running a key twice, or restoring an image, can make a validator equivocate. |
| U106 | Which ports to firewall. `operator_listen` serves everything without a key. |
| U107 | Which cryptographic code is used, where `unsafe` is, and what is fuzzed and model-checked. |

## `docs/venues/settling.md`

| Id | Promise |
| --- | --- |
| U108 | The id determines the nonces. A batch has up to 1,024 transactions, and a verified receipt. |
| U109 | `TIDEWATER_CLIENT` names a file of flags, with paths relative to it. |
| U110 | Any id below 5 × 10^12 will do. Ids are public, and shared by cycles and trades. |
| U111 | A repeat may come from any machine, and `run` says `new`, `resumed` or `repeated`. |
| U112 | A batch signed outside a `Venue` uses some id's nonces. |
| U113 | A cycle has up to 2^20 lines, in UTF-8 or UTF-16. When two files are the same cycle. |
| U114 | A cycle runs in order, with others between its batches. `--unordered` lifts that, and a repeat may use either mode. |
| U115 | After a quiet minute a million go at once, and more at the steady rate. |
| U116 | `submit` exits with 0 only if every batch committed. A committed transaction can fail, and a repeat gives the same outcome. |
| U117 | `failures` has each line, reference, nonce and outcome. `cycle_line` counts no blank line. |
| U118 | Each error has a code and one of three classes. No class means unpaid. |
| U119 | `id_reused`, `superseded` and `too_late` end the id. |
| U120 | `used_before` ends the id, and proves neither paid nor unpaid. Any missing part was sent, or withdrawn if late. |
| U121 | After any other error but `before_restart` and `stranded`, the id may be repeated. |
| U122 | After `unanswered` or `not_held`, the cycle may still commit. |
| U123 | Invalid input sends nothing, and the id is unused unless the chain could not be read in 5 s. |
| U124 | An empty file is `empty_cycle`. The libraries send `noop` for an empty list. |
| U125 | `expired`: a repeat signs again. `id_in_use`: nothing was sent, but an earlier try may be paid. |
| U126 | `suspended`, `too_many_runs` (4,095 gaps or 256 partly paid), `stranded`, `bad_credential`, `not_permitted`, `migration_needed` and `forked`. |
| U127 | A sent cycle stays payable until withdrawn. `withdraw` exits with 0 only if nothing was or will be paid. |
| U128 | A suspended venue's `withdraw` bars the id, even after `resume`. What lifts a bar, its room of 4,096, and its speed. |
| U129 | A lifetime also ends at a setback, and leaves the id open. An id that began with no deadline cannot get one. |
| U130 | `withdraw --through` closes up to 2^32 ids for good. |
| U131 | The ceiling, how a new key raises it, and `bad_id` above it. `ids` shows it, and the accounts that may be opened. |
| U132 | The journal may be lost, copied or rolled back. It only grows, is read whole, and should be copied with `cp`. |
| U133 | Nothing is resent unasked, and interrupted ids are listed. |
| U134 | The five errors of a journal. |
| U135 | The copy of a damaged journal has all that survived, with one byte put right. What a lost batch or cut-off needs. |
| U136 | Failover needs no settings: one validator and four standbys, after about 130 ms. A cycle over 1 MiB is uploaded once. |
| U137 | Slow start after idle costs about 170 ms. |
| U138 | A slow uplink only delays: 0.5 Mbit/s, round trips of 2 s, uploads again after 1 to 4 s, and small cycles overtake. |
| U139 | `--timeout` starts again with each receipt. |
| U140 | A venue has up to 1,024 cycles under way. |
| U141 | `HTTPS_PROXY`, `ALL_PROXY` and `NO_PROXY` work, with `CONNECT`. |
| U142 | Clients verify and follow hand-overs, with the same genesis. A migration drops only empty heights. |
| U143 | What a migration does to a journal, receipt, read key, draft, books, export and cursor. |
| U144 | A cursor fails with `forked` after a silent loss. A bare height fails with `bad_cursor` where it could skip a transaction. |
| U145 | The migration uses up freed ids again, or all up to 1.7 × 10^13. Only a receipt of the same cycle answers for one. |
| U146 | Offline checks know only the hand-overs that they are given. |
| U147 | What `anchored: false` means, and how each command and library reports it. |
| U148 | Retired, stale and lying validators could confirm an ended epoch. `--trust` guards against that, and chooses between rivals. |
| U149 | With `--epochs`, checks fail with `forked` on an unnoticed fork's losing side, given the height's digest. |
| U150 | `epochs --json` keeps its digests, and proves the last 32,768, or those from `--ancestry-from`. |

## `docs/venues/netting.md`

| Id | Promise |
| --- | --- |
| U151 | A member funds only its net position. A short member's trades are removed, last first, and the rest settle in the same commit. |
| U152 | `trades` and `failures` give each trade's outcome. |
| U153 | A failed trade moves nothing and is not queued. It names the shortfall, unless `declined`. |
| U154 | A funder covers only the net shortfall, and the member who needs most loses a trade first. |
| U155 | An issuer issues and redeems, cannot debit without consent, and its amount outstanding is proved. |
| U156 | Only the pledgee debits or releases a pledged account. A pledge cannot be undone, and a past time is `pledge_lapsed`. |
| U157 | A directory's columns. `asset` is checked against the chain, by name or ISIN. |
| U158 | An amount beside a name is a decimal, and nothing is rounded. A sweep from a number to a name keeps only zero. |
| U159 | Which commands take `--directory`. A repeat's names must map to the same accounts. A bad row fails only the cycles that use it. |
| U160 | A closed account fails only its own payment of a coupon. |
| U161 | Nothing commits after a cut-off, and a late cycle is withdrawn. What was signed without it stays payable. A cycle may be partly paid, or commit after a stall. |
| U162 | Each netted trade keeps its reference, the books keep failed ones, and a `balance` is after the whole net. |
| U163 | `accounts` proves 1,024 balances, or 65,536 on an open chain. `books verify` fails if any differs. |
| U164 | A payer proves a payment by its receipt, and on an open chain so can the payee. |
| U165 | On a private chain a payee proves it by its exported history, which shows its other movements. |
| U166 | A standby instance needs only the key. A different file is `id_reused`, and `paid --cycle` lists the rest by whole transactions, once the id has ended. |
| U167 | One net holds 100,000 trades, or 20 MiB in 64 slices, which commit together. |
| U168 | A larger cycle is refused before signing, unless netted in parts, with what that costs. A repeat needs no flag. |
| U169 | Validators keep 40 MiB of slices, while one comes every 512 heights. A slow net waits for at most one of each other venue's, up to 96. |
| U170 | A saved receipt reveals its whole slice. |
| U171 | In a co-signed net you can pay more than your net position. |
| U172 | A capped mandate limits only the net debit. |

## `docs/venues/trading.md`

| Id | Promise |
| --- | --- |
| U173 | A co-signed batch uses up each signer's id. Both legs in one `settle` are delivery against payment. |
| U174 | A draft lives 10 s by default, is reviewed offline, and proves the drafter's assets, or all on an open chain. |
| U175 | `sign` signs only the reviewed digest, and only a draft that names your id. Any signer may submit, and all get the same receipt. |
| U176 | A signature lends your rights to debit, authorises no change of rights, and releases no collateral that you hold. |
| U177 | Each transaction stands alone, a receipt does not mean success, and a draft under a second id is another trade. |
| U178 | Another signer has an option even if you sign last. Only the deadline or a withdrawal ends it. |
| U179 | The six drafts that `sign` refuses, and their overrides. With an id in use the error is `id_in_use`. |
| U180 | No signer can make the lifetime look shorter. |
| U181 | A stall does not end a draft. One that arrives over 2 s late never settles. A hand-over or a setback ends all. |
| U182 | `superseded` ends a trade, `expired` does not, and `unanswered` is repeated with any draft. |
| U183 | After a renewal the receipt is for either draft. Any signer can withdraw, unless it commits first. A waiting command locks its journal. |
| U184 | A capped mandate takes two ids. Paying in regains room, except in a co-signed batch. Draws share the room. |
| U185 | The keeper can change the room or block all debits at any time. `set` overwrites what was taken. |

## `docs/venues/issuing.md`

| Id | Promise |
| --- | --- |
| U186 | An issuer's acts are lines of an ordinary cycle. A freeze acts at once, and the others from the next height. |
| U187 | A decree lets a venue list assets under a prefix. Listing opens an account, which counts against the quota. |
| U188 | Nobody debits, draws on or pledges a frozen account. Its keeper cannot end that, credits are frozen too, and it covers one account. |
| U189 | A halt fails whatever moves the asset, but not `issue` or `redeem`. Every member can see it. |
| U190 | No pledge lapses under a halt or a freeze, and how long it lasts afterwards. |
| U191 | `books holders` lists holders at any moment. On a private chain an issuer sees none, and a `freeze` reveals nothing. |
| U192 | After a restart an issuer's assets stand still until it reopens, and `reopen --show` lists its halts and freezes. |
| U193 | A new issuer can resume and unfreeze. An asset with no issuer keeps its halt and freezes. |

## `docs/venues/books.md`

| Id | Promise |
| --- | --- |
| U194 | No validator can add, change or omit a row. A crash loses and duplicates nothing. Answers are final, or `books_behind` or `books_damaged`. |
| U195 | Payees, operators and auditors can read a `ref`. |
| U196 | The indexer needs only a read key. |
| U197 | A reference lists every sender's match, may still commit if not found, and a net's lists all its trades. No statement has a failure. |
| U198 | `VACUUM INTO` backs up a running indexer, and a restored copy catches up. |
| U199 | A saved proof proves its line's assets, and shows 1,024 neighbours on an open chain. On a private one only the payer or an auditor can fetch it. |
| U200 | `index` stops on any error, needs an auditor's key for a whole private chain, and a second one is `books_locked`. |
| U201 | Books start at the genesis, and need its accounts, and an archive or an export. A partial restore is `books_damaged`. |
| U202 | After `forked`, queries fail too. An unconfirmed run ends with `"anchored": false`. |
| U203 | Books are never pruned, and take 210 or 660 bytes a transaction. |
| U204 | PostgreSQL's connection strings, settings, unsupported features and schema. |
| U205 | A remote server needs TLS, which is always verified in full. |
| U206 | The timeouts of 60 s and 45 s, failover, poolers, and `pg_dump`. |
| U207 | The five forms of a moment. Statements join exactly, and an empty span is `bad_span`. |
| U208 | What `now` waits for, and when it is `"current": false` or fails. |
| U209 | A query ends by default where the books end, and a statement uses the zone of `--from` or `--to`. |
| U210 | A closing balance is dated at the last millisecond, which heights can share. |
| U211 | After a hand-over, books refuse an ambiguous bare height. |
| U212 | The formats of times and amounts. CSV escapes formulas. Output is streamed. |
| U213 | Booking time never decreases or changes. What setbacks and leaps do, and when `books_ahead` follows. |
| U214 | What each element of camt.053 holds. |
| U215 | Amounts of 19 digits are split, others are `unfit_for_camt`, and `--smallest-unit` avoids that. |
| U216 | `books.version` is 4, and changes with any column's meaning. Versions 2 and 3 are read and upgraded. |
| U217 | What the tables hold, how to query by period, and that you may add your own. Rights are not tracked. |

## `docs/venues/gateway.md`

| Id | Promise |
| --- | --- |
| U218 | The gateway verifies all that it returns. |
| U219 | The Java and Go examples need only standard libraries, and generated clients are tested. |
| U220 | Each route and its parameters. |
| U221 | Amounts, nonces and ids are strings. A cycle's four states. A null account. Any gateway gives a paid trade's receipt. |
| U222 | A body is whole, uncompressed UTF-8 of up to 512 MiB. Contrary headers and conditions are refused. |
| U223 | The gateway reloads its directory, and logs bad rows. |
| U224 | Every request is safe to repeat, and hanging up cancels nothing. `retry` is always 5xx, and `final` never. |
| U225 | What each status means. An invalid cycle gets a 400 only if its id is unused. |
| U226 | Events are all movements on your accounts and your own failures, in order, with `more` and `current`. |
| U227 | A stored cursor gives each event exactly once. The limits of pages and cursors, and the three errors. |
| U228 | With a read key the gateway is read-only, and its token moves nothing. |
| U229 | What the four lookups give. All the pages end at one height. |
| U230 | A lookup's `limit` is 1,000 by default, and 10,000 at most. |
| U231 | When a lookup is `current`, and what past and future moments do. |
| U232 | `amount`, `decimal`, `id` and `cycle_line`, and what a private chain hides. |
| U233 | `/health` tries all that a payment needs, how often, what is logged, and that it recovers by itself. Its 503 can take 20 s. |
| U234 | The causes of a 503, and the 200 of a held venue. |
| U235 | The token's file, its modes and its rotation. Only two routes need none, and web pages are refused. |
| U236 | It listens on loopback without encryption, and keeps 16,384 connections. |
| U237 | Ids and cursors are valid at two gateways. One may be killed, and resends nothing. |

## `docs/venues/going-live.md`

| Id | Promise |
| --- | --- |
| U238 | A name has up to 34 characters and no `/`, and the chain never sees it. Another venue's account goes by number. |
| U239 | An account holds one asset, and the chain chooses its number. |
| U240 | Each line moves all its amounts or none. A `ref` has 1 to 64 printable ASCII characters. |
| U241 | What to do after no answer, a 5xx, a failure and a 4xx. |
| U242 | A proof convinces anyone with the genesis, and shows its whole batch. |

## `docs/venues/hsm.md`

| Id | Promise |
| --- | --- |
| U243 | A venue's or councillor's key can be in a PKCS #11 HSM, and works everywhere. It cannot be exported, and its file is no backup. |
| U244 | A validator's key cannot be in an HSM. |
| U245 | `--existing-key` and `--pin-file`. |
| U246 | How often the token signs. The connection's key lasts a day and cannot pay, and the clock must be right within 12 hours. |
| U247 | An HSM does not prevent misuse. The key file names a library that is loaded. |
| U248 | When `signing_failed` comes, and what needs a restart. `client-certificate` needs a read key. |

## `docs/venues/after-a-restart.md`

| Id | Promise |
| --- | --- |
| U249 | A restart or a successor ends every batch and read key, and holds every venue. So does the upgrade of a chain that ever gave heights up. |
| U250 | What `reopen --show` lists, with each journal. Every listed pledge is in force or disputed. |
| U251 | Corrections run first, and if one fails the hold stays. |
| U252 | A lost id pays nothing until `--repeat-lost`, and then only what its receipts show. How long that permission lasts. |
| U253 | What a repeat of an id below N gives, in four cases. |
| U254 | Which lines are struck out, and how they fail. |
| U255 | A lost co-signed trade is `expired`, and can be drafted again. |
| U256 | `reopen` refuses too low an N. A lost id above N counts as new. One above the ceiling is `bad_id`. |
| U257 | A batch that touches a held account is dropped whole, uses no nonce, and commits later. |
| U258 | No pledge lapses while its keeper or pledgee is held, and it lasts as long again, up to a day. |
| U259 | After `lift_hold`, all rights on the venue's accounts work, but it must reopen to pay. |
| U260 | A disputed pledge pays neither side until one gives way or the council decides. |
| U261 | What a restart does to a receipt, books, a cursor, an export and a journal. |

## `docs/operators/starting.md`

| Id | Promise |
| --- | --- |
| U262 | A real chain is private, and needs an auditor and a council, unless `--no-council` or `--open`. An open past cannot be hidden. |
| U263 | What memory, disk, file system, network, ports and clock a validator needs. |
| U264 | A contribution is signed. A name has up to 64 ASCII characters, and changes only with the key. |
| U265 | Everything is numbered from 0. Balances go in `openings`, and not in the genesis. |
| U266 | What `confirm` refuses, and the three checks that remove trust in the assembler. |
| U267 | The chain begins when a quorum is up. A key is set up as new only once. |
| U268 | Only `keygen`'s folder shows that a key is new. It vouches for another folder once. |
| U269 | The first `f + 1` validators, at most three, are archives. |
| U270 | The CSV of balances, who needs it, and its columns. |
| U271 | A successor keeps used, barred and freed ids, with room under the ceiling, but no receipts or spent quotas. Every venue is held. |
| U272 | `decided` carries assets, keys, holds, suspensions and administrators, and no removed key comes back. |
| U273 | An export can fail as `unanchored`, and at a base has that hand-over's changes. Nothing stops the old chain. |

## `docs/operators/running.md`

| Id | Promise |
| --- | --- |
| U274 | `node --check` tests a config. SIGTERM exits with 0, SIGKILL and power loss are safe, and a failure exits with 1 or 3. |
| U275 | A folder can be moved within a file system. What to back up. |
| U276 | DNS names are looked up within 10 s. A signed move keeps the chain id, and moves are ordered by time. |
| U277 | The API is mutual TLS with no authority, and a real chain refuses strangers. |
| U278 | A read key moves nothing, and works until it expires, is revoked, its venue's key is replaced, or the chain is restarted. |
| U279 | What the five settings of access do. |
| U280 | A proxy must pass TCP through, with the PROXY header. |
| U281 | What `/health`, `/metrics` and the log give. The log shows no key, and drops lines 1 MiB behind. |
| U282 | When `status` calls a validator healthy. Liars cannot smear one. |
| U283 | What each field of a peer's standing means. Accusations lapse. |
| U284 | A wrong clock cannot fork or stop the chain. What wrong clocks do, and their alerts. |
| U285 | An export resumes, takes 60 GB a day, never changes a file, and needs no trusted storage. |
| U286 | What `audit` checks, and what it does not. Its errors. |
| U287 | How to upgrade for each kind of difference in versions. A program changes no folder that it cannot run. |

## `docs/operators/deploying.md`

| Id | Promise |
| --- | --- |
| U288 | All four services end cleanly on SIGTERM, and survive SIGKILL. Their keys and ports. |
| U289 | The image's user and folder. A mounted key may have mode 0440. |
| U290 | The manifests' volumes, secrets and label, and what CI checks of them. |
| U291 | The indexer and the export serve metrics, with three alerts. |

## `docs/operators/council.md`

| Id | Promise |
| --- | --- |
| U292 | A majority signs a decree, and any venue submits it. Which orders act from the next height. |
| U293 | A chain with a council needs it for every hand-over. |
| U294 | A draft proves the state that it changes. Councillors sign offline what they reviewed, and `sign` notes it beside the key. |
| U295 | A decree expires in a week, and any other voids it. An empty one cancels all. |
| U296 | A decree that only suspends survives routine ones. What ends it. |
| U297 | A suspended venue commits nothing, no mandate debits it, and credits arrive. `keep` and `block`. With a new key it cannot pledge. |
| U298 | An administrator controls the accounts, and pledgees then have their rights, unless voided. A voided pledge returns after `resume`. |
| U299 | `resume` gives the venue to whoever holds its key, and batches that were not withdrawn can then commit. |
| U300 | One venue must stay unsuspended. An account pledged to a suspended venue is frozen. |
| U301 | A suspended key reads only its own ids, so its books stop. |
| U302 | Any venue carries `lift_hold`, which starts the clocks of pledges to that venue. How the council decides a disputed pledge. |
| U303 | Offline commands show a listed asset without its name. |
| U304 | A thief's accounts stay open, and a new key brings a new quota. |

## `docs/operators/members.md`

| Id | Promise |
| --- | --- |
| U305 | Members change after the notice, while the chain runs. Clients follow, and everything carries on. |
| U306 | What each order does, with its limits. A retired key never comes back. A later decree replaces a pending one. |
| U307 | A suspension needs no notice. A pledge that is not lifted before `resume` is in force again. |
| U308 | A key that is not in the genesis must reach a validator, or be given `--epochs`. |
| U309 | The venue keeps its journal, a sent cycle keeps its id, and a thief's ids stay used. |
| U310 | One decree replaces a validator, which need not run. The new epoch waits for the newcomer. |
| U311 | Retired keys are refused, old receipts verify, and audits and books follow from the genesis. |
| U312 | A seated validator cannot move. A client must know one validator that still runs. |
| U313 | Proof of equivocation is kept, verified offline, and shows no trade. The liar cannot hold its removal back. Silence leaves no proof. |
| U314 | Which orders an offline hand-over takes. Every signer checks them, and cycles are still paid once. |
| U315 | A new program keeps the old rules until a decree, and can go back until then. What old validators, clients and audits do. |

## `docs/operators/recovering.md`

| Id | Promise |
| --- | --- |
| U316 | A killed, paused or cut-off validator catches up by itself. |
| U317 | After a lost disk a validator signs only in rounds that it cannot have signed. `setup` refuses a contradictory flag. |
| U318 | An archive with gaps fails `/health` but votes. What `history restore` does and refuses. |
| U319 | Copies and Btrfs snapshots are noticed, and exact images are not. Validators sign nothing until they hold a receipt that they were shown. |
| U320 | After a long outage a start waits ten minutes, or until `f + 1` operators send SIGUSR1. |
| U321 | A full disk stops a validator safely. Which files may be deleted, and what is always kept. |
| U322 | A frozen disk is named, counts among the `f`, and the validator goes on by itself. |
| U323 | A stall loses nothing. Its six causes, and the two settings that end one. |
| U324 | `/health` fails after batches wait 10 s. Venues route around that. Paths must carry 390 bytes of UDP. |
| U325 | A divergence stops the validator, and has no automatic repair. |
| U326 | A contradicting header, or a receipt that a hand-over left out, halts a validator, which tells its peers. |
| U327 | A councillor refuses a second migration of images. With no council a rival halts validators. |
| U328 | A hand-over keeps the chain id, balances and ids, and drops a pending decree but for `rekey` and `remove`. |
| U329 | A refused step changes nothing, and an interrupted one can be repeated. A call binds nobody, and signing seals a folder. |
| U330 | `--epochs` is needed after any hand-over. `--receipt` refuses a base that lacks it. Reports contain trades. |
| U331 | Any quorum may sign. |
| U332 | The eight refusals of a hand-over. No validator signs a plan that its folder has outrun. |
| U333 | With a council, a hand-over can begin again, and no two plans can be completed. With none, a validator signs one. |
| U334 | A folder must be drained. Empty heights are made again, and a validator that loses them serves no read for a time. |
| U335 | Where the epochs file and its notes go. |
| U336 | An absent validator stops with `epoch_ended`, and how it rejoins. |
| U337 | A restart needs a quorum of keys, keeps every receipt if at most `f + 1` are lost, and may pay batches in flight. |
| U338 | Other heights are discarded, saved as `given-up-*`, and refused as `given_up`. |
| U339 | An attempt's name is used once. The plan takes the highest height, or a fork's chosen side. |
| U340 | A drafter cannot omit, alter or replace a report, or hide a fork. `sign` waits 11 s. |
| U341 | What counts as a report without `--reports` or `--attempt`. |
| U342 | Decrees above the base must pass again, and members that a hand-over changed stay changed. |
| U343 | The size of reports and plans. |
| U344 | The seven refusals of a restart, and what an archive on the lost side keeps. |
| U345 | `delegate` with no quorum in reach needs `--epochs`. |
| U346 | The plan repeats suspensions, and suspends replaced issuers and administrators. |
| U347 | The plan retires account numbers, what that costs, and its limits. |
| U348 | A restart in the middle of a change of epoch first finishes the decree. |

## `sdk/python/README.md`

| Id | Promise |
| --- | --- |
| U349 | The package needs Linux and Python 3.11, and verifies every answer. |
| U350 | The calls that settle, and the classes of transactions and outcomes. |
| U351 | The calls that read, their limits, `min_height`, and what they do after a hand-over. |
| U352 | Every error is a `TidewaterError` with the commands' code. Which class stands for which code. |
| U353 | `Sender` does not prevent a second payment. |
| U354 | Threads, cancellation, closing, forks and blocking calls. |
