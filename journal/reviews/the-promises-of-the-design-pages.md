# The promises of the design pages

This list numbers what the design, reference and testing pages, `CONTRIBUTING.md` and `CHANGELOG.md` promised at `0df050ca`, before they
were rewritten. A promise is a guarantee, limit, rule or behaviour on which a user may rely. In the two specifications and the changelog,
one row stands for a whole rule or table. Each heading below is an old page.

## docs/design/protocol.md

| Id | Promise |
| --- | --- |
| D1 | Up to `f = ⌊(n−1)/3⌋` validators may crash or lie. A quorum is `n − f`. The network is partially synchronous. |
| D2 | Each committed anchor makes one height, and `f + 1` signatures on its header make a receipt. |
| D3 | A vertex cites a quorum of the previous round, at most one parent by each author, and holds no transactions. |
| D4 | Two vertices for one slot may both enter the graph. |
| D5 | At most one parcel is ordered for each carrier and round. |
| D6 | A standby carries a batch if no parcel of it appears or too few acknowledge it. It waits up to eight times as long while the committee lags. |
| D7 | A large cycle's standby has only the batch's name, and asks the venue for the bytes. |
| D8 | A validator checks and stores a parcel before it acknowledges it, acknowledges one for each carrier and round, and serves it. |
| D9 | No vertex waits for the parcels that it acknowledges. |
| D10 | A round takes at least 50 ms. Its timeout is 340 ms, which backs off, and grows to 3 s while a slot is undecided. |
| D11 | A vertex, its history and its acknowledged parcels are synced before it is sent. |
| D12 | A validator jumps over a round only if the slots that it would vote on or certify are decided. |
| D13 | The direct rule: a quorum of certificates commits, and a quorum of non-votes skips. |
| D14 | The indirect rule: the first later leader slot, from `r + 3`, that is not skipped decides. |
| D15 | A round gives at most one height, and an undecided slot holds back later ones. |
| D16 | A height takes up to 16 MiB of ready parcels, in round robin over carriers. Those with deadlines run first. |
| D17 | A parcel that is unordered after 32 rounds is dropped, and its carrier packs the batches again. |
| D18 | The two thresholds at which a parcel is ready, and who counts as present. |
| D19 | A leader cannot pick parcels. |
| D20 | Rounds wait for a far holder that a parcel needs, for up to 21 s at first. |
| D21 | The schedule follows from the committed heights: eight leaders, of which two primaries alternate. |
| D22 | Validators complain of a slow leader, and refuse one that spoils a slot for 48 rounds. |
| D23 | A skipped, refused or complained-of primary is replaced. The first primaries retire at round 64. |
| D24 | Over 8 rounds past the last height leaders rotate, and over 12 they are drawn by lot, so a failed leader set cannot stop the chain. |
| D25 | Over 12 rounds past the last certified height, validators enter lockstep. |
| D26 | A vertex's non-public history is at most 12.5 kB and eight vertices for each author. Reliable broadcast makes more of it public. |
| D27 | An equivocator is proved to all, and for 1,024 to 2,048 rounds is not waited for. |
| D28 | Liars can leave at most 612 kB with one honest validator alone. Each peer has budgets. Safety needs none of this. |
| D29 | A duplicate batch is dropped. A header holds the roots, the time and the previous digest. |
| D30 | `f + 1` signatures certify a header and its ancestors. A validator whose own header differs halts. |
| D31 | At a start a validator signs nothing until a quorum has answered, and gives the rest 2 s, or ten minutes after a long outage. |
| D32 | With an empty, copied or damaged disk it hears from `n − f − 1` others, at least `2f + 1`, and resumes two rounds above them. |
| D33 | At 16 heights behind it fetches heights or a checkpoint from many peers, and verifies each chunk. |
| D34 | It signs no header that could contradict a certified one that it was shown, and halts as forked if it holds another. |
| D35 | After a start it refuses reads until a height is provably newer. |
| D36 | Slices wait for their net, in 40 MiB. Early batches wait for their `after`, in 64 MiB. Each counts as 4 KiB at least. |
| D37 | Waiting changes nothing in what may commit. A venue is told `after_unused` of a batch that is let go. |
| D38 | No early batch waits over 128 heights, or under a suspension or hold. One with a deadline waits only behind one that was shown to be in time. |
| D39 | In a full room the venue with most loses its last early batch. A venue's early nets weigh at most 20 MiB. |
| D40 | Nets take turns, first come, first served. One with no new slice in 512 heights is let go. |
| D41 | What waits follows from the heights, and outlasts a checkpoint and an online change of epoch, but not an offline hand-over. |
| D42 | In overload batches are queued fairly by venue, and then get `retry_later`. A carrier keeps at most 1 MiB unordered. |
| D43 | A venue may have about 8 MiB in flight, plus what others have had certified, and a burst of 56 MiB that refills in a minute. |
| D44 | A batch counts for its weight, and for the meters, funders and pages that it can reach. |
| D45 | Carriers admit only what execution clears in five rounds and 0.3 s, with a reserve that small venues lose last. |
| D46 | Standbys wait 8 or 16 rounds beside large bursts, and an ordered cycle is carried in its order. |
| D47 | With at most `f` liars, heights agree, whatever the timing. |
| D48 | A receipt is final, and survives a power cut everywhere. |
| D49 | An ordered parcel outlives `f` liars and one failed disk, though the chain may then wait for its operators. |
| D50 | A validator that lost its disk does not equivocate. |
| D51 | Once messages arrive within a bound, heights are made and an honest carrier's parcel is ordered. |
| D52 | The argument for progress is not machine-checked, and has three gaps. |
| D53 | A crashed primary is waited for at most once. One that equivocates costs about three rounds, and no wrong receipt. |

## docs/design/architecture.md

| Id | Promise |
| --- | --- |
| D54 | The protocol touches no socket, file or clock, and the node and the simulator run the same code. |
| D55 | What validators must agree on is in the genesis and `protocol.rs`. Each may choose its own `Tuning`. |
| D56 | The program runs one protocol. Earlier ones are only verified, audited and migrated. |
| D57 | `tidewater` holds no Byzantine code, and only the lab and the simulator link the fast signatures. |
| D58 | The layers: `consensus` holds only what decides a header, and nothing outside ordering reads the graph. |
| D59 | One self-verifying record of a height serves the disk, peers, venues and audits. |
| D60 | Retries are bounded, and results never depend on threads or timing. |
| D61 | Payments through a busy account conflict only if they change each other's outcome. A `net` runs on one thread. |
| D62 | Execution uses one thread fewer than the cores, at most 8, unless `execution_threads` is set. |
| D63 | Busy venues take turns at the API, and light callers do not wait behind them. A slow reader of the log lines blocks nothing. |
| D64 | If any thread ends, the node stops. Every stage is bounded. |

## docs/design/epochs.md

| Id | Promise |
| --- | --- |
| D65 | A decree that changes the charter is pending until its notice has passed. |
| D66 | A validator says `ready` only if it can run the charter, and a new quorum with every newcomer is within 64 heights. |
| D67 | The height that orders a quorum's notes is the last, and nothing is drained. The hand-over needs a quorum, with `f + 1` new validators. |
| D68 | A validator that hears of a later epoch catches up. One with no seat orders nothing, and is served once a decree would seat it. |
| D69 | A validator has a lasting number, and a seat in each epoch. |
| D70 | Links, log, ledger and time go on. Queued batches and questions are submitted again. |
| D71 | What becomes of waiting slices at a change. (The old page said that they are let go, and the protocol's page that they are kept.) |
| D72 | The oldest leader that stays leads on, and strikes end. Evidence is kept, and its penalty ends. A validator that lost its disk stays so marked. |
| D73 | Up to 64 KiB of the next epoch's messages are kept for each peer. |
| D74 | There is one hand-over, nobody enters an epoch twice, and the last height is not lost. |
| D75 | Retired keys rewrite nothing. |
| D76 | Liars cannot stop a change. A newcomer that is down holds back the decree but not the chain, and the council can replace the decree. |
| D77 | A change costs about a second, and has cost up to 3.8 s beside `f` liars. |
| D78 | A newcomer that a peer does not answer counts among the `f` for `hear_all_within_ms`. |
| D79 | Only a running chain can change its validators. |

## docs/design/privacy.md

| Id | Promise |
| --- | --- |
| D80 | A real chain is private unless founded with `--open`. A venue sees only its own batches and movements, and can verify them and their completeness. |
| D81 | Operators and auditors see everything. |
| D82 | A test chain is open unless `--private`. Without `--no-strangers`, a caller with no key reads as an auditor. |
| D83 | The table of what a venue gets from each source. |
| D84 | A read key and an administrator read as the venue. A suspended key reads only its used nonces and what is public. |
| D85 | Every header commits to each venue's view, so no line can be omitted. Views have no body or nonce of another's transaction. |
| D86 | A payee proves a payment by its exported history, which shows its other lines too. |
| D87 | A proved read takes one commit, and a stalled chain answers none. The sizes and rates of questions. |
| D88 | A directory learns only your own accounts' decimals. A cosigner cannot see another's withdrawal. |
| D89 | A payment fails first for what its signers could read, and otherwise as `declined`. Hidden facts leak only through a payment that could have succeeded. |
| D90 | A net that something hidden stops is netted again without hidden payees, then funders. A mandate with a cap of 0 keeps full netting. |
| D91 | Disclosed: each height's counts of transactions and batches, the number of accounts, any account's asset, and whether it is a meter. |
| D92 | Disclosed to a mandate's holder: the balance, restriction, pledge and funder, the keeper's right to draw, and when the funder's keeper reopens. |
| D93 | Disclosed to a declined payer, to cosigners, to a funder's keeper and to a payee: the four lists. One unit stays drawn. |
| D94 | Disclosed to all: timing, members, decrees, supplies, halts, issuers, load, and all from before the chain was private. The assembler sees the opening balances. |
| D95 | `setup` writes `strangers_may_read = false`. What a stranger reads without that line, or with `true`. |
| D96 | The genesis has only supplies and digests. Who gets each file of `openings`, and which commands take it. |
| D97 | `accounts.csv` has a salt and replaces your file, so each `assemble` gives another chain id. |
| D98 | An auditor reads all and moves nothing. A new private chain needs one. A decree or hand-over replaces up to 255, or makes a chain private for good. |
| D99 | Views cost about as much as execution, which `views_ns` reports. |

## docs/design/glossary.md

| Id | Promise |
| --- | --- |
| D100 | A test chain must hold no value. |
| D101 | An id owns 2^20 nonces, and is paid at most once. A batch has up to 1,024 transactions, of which each succeeds or fails by itself. |

## docs/design/storage-and-links.md

| Id | Promise |
| --- | --- |
| D102 | The table of files. Indexes are rebuilt, two checkpoints are kept or one, no validator starts on a sealed folder, and given-up heights are never pruned. |
| D103 | Blocks are checksummed and written once, so a torn write cannot harm synced data. |
| D104 | A certified height is durable with the next vertex, and is otherwise derived again. Ordering runs at most 64 heights or 64 MiB ahead of the disk. |
| D105 | A copied or restored folder is noticed, at the cost of a second sync in each round. |
| D106 | A Btrfs snapshot and a clone of ext4, XFS or ZFS are noticed. An exact image or a rollback in place is not. |
| D107 | A start loads the newest good checkpoint, and replays up to about twice its bytes. |
| D108 | What a start does about a torn tail, a copy, a damaged checkpoint and other damage. |
| D109 | A scrubber rereads 256 KiB a second, or 4 MiB on an archive. Every read checks its height. |
| D110 | An archive executes every height, takes a checkpoint after 4 s if it must, and fills its newest gap first, at up to 256 heights a second. |
| D111 | The table of the data folder's error codes. |
| D112 | The store compacts and then prunes to `retention_mb`. An archive only compacts. Nothing after the newest ripe checkpoint is removed. |
| D113 | A folder needs twice the state and at worst 6.5 GB more, which doubles with checkpoints over 410 MB. Growth in a stall is bounded. |
| D114 | Each pair has one link, which the lower number dials. `peer_listen` needs TCP and UDP. |
| D115 | Links use TLS 1.3 with genesis keys, and only between equal chains and versions. Keys change every 2^23 packets. Forged and replayed packets are ignored. |
| D116 | Peers learn at once when a process dies. A dialler may be behind a NAT. |
| D117 | The layout of a packet. |
| D118 | While a link is up, each message arrives exactly once. Four lanes keep urgent messages ahead. |
| D119 | Bulk leaves at 90% of `uplink_mbit`, and delays a vertex by 6 ms, or up to 48. The setting must be true. |
| D120 | A loss costs about a round trip. The window starts at 128 KiB. Links probe for payloads of 1,350 to 390 bytes. |
| D121 | A link ends after 4 s of silence, 16 MiB unacknowledged, or a message much over 2 MiB. Which floods block new links. |
| D122 | A test chain's `[emulation]` settings, the two profiles, and what the emulation leaves out. |

## docs/design/time.md

| Id | Promise |
| --- | --- |
| D123 | Only expiry depends on a clock. A plain batch has no deadline unless asked, and a draft always has one. |
| D124 | Whatever the clocks say, a batch with no deadline is not kept out. |
| D125 | Whatever the clocks say, an expired batch never commits. |
| D126 | A pledge never acts once a header has passed its end, but for holds and disputes. |
| D127 | The time is right within a few heights of the clocks being right. |
| D128 | With an honest, right majority, a batch commits only if an honest validator held it within 2 s of its deadline. |
| D129 | With that majority heard, the time is right and never set back, and a batch commits only by a round begun by its deadline. |
| D130 | How many liars and wrong clocks 150, seven and four validators bear. |
| D131 | A validator with a wrong clock stamps correctly, to a round trip and a quarter of a second. |
| D132 | After a start or a step it waits up to 2 s for a majority. A leapt clock is doubted for 2 s, or 12 s. |
| D133 | A time is `(setbacks, ms)`, from the median of the anchor's parents, and never falls. A stall causes no setback. |
| D134 | A setback or a hand-over expires every open deadline. A pledge outlives a setback, and a lapsed one is cleared. |
| D135 | A batch or decree with a deadline needs a majority's timely acknowledgements, or later `f + 1` confirmations, and runs first in its height. |
| D136 | Any other parcel needs half of all validators, or about three rounds more. |
| D137 | A draft that came in time stays undecided in a stall, and liars may choose its outcome. |
| D138 | A batch may expire waiting for a majority's clocks. Among four with one down, one fast clock can cause that. |
| D139 | With over `f` slow clocks or liars, a batch with no deadline can find an ended pledge in force. |
| D140 | If most clocks are slow, a batch can settle late. |
| D141 | A full height can postpone a draft, which a withdrawal may then overtake. |

## docs/testing.md

| Id | Promise |
| --- | --- |
| D142 | No third party has audited Tidewater. CI runs the tests and a small case of each tool, and only compiles the fuzz targets. |
| D143 | The commands for the quick, named and full tests, the profile `checked`, and what they do not cover. |
| D144 | Each known issue has a test that is expected to fail. |
| D145 | The simulator runs the real code, checks safety, progress and bounds, and replays a violation exactly. What it does not cover. |
| D146 | In large sweeps a few seeds still exceed the bound on waits. |
| D147 | The lab checks every answer against a serial replay, and shares the ledger's code with the product. |
| D148 | What the Go check, `.ci/faults` and `.ci/differential` demand, and what is not covered or not independent. |
| D149 | What the attacks demand, and do not cover. |
| D150 | What each of the five models demands. They are no proof. |
| D151 | Each listed mutant must be caught. What mutation does not cover. |
| D152 | What the fuzz targets demand, and do not cover. |

## docs/reference/api.md

| Id | Promise |
| --- | --- |
| D153 | HTTP/1.1 and HTTP/2, `/openapi.json`, JSON unless binary is preferred, and refusal of headers that change a request's meaning. |
| D154 | The table of routes, with their limits on pages and on lists of hand-overs. |
| D155 | TLS 1.3, plain HTTP only locally, the server name and its certificate, and what other names get. A proxy must pass TCP through. |
| D156 | What a venue, a reader and a stranger may do. |
| D157 | A read key expires even on open connections, and a request may run 30 s more. |
| D158 | A venue revokes a read key, even while suspended, up to 4,096 for a key. A restart or a new key ends read keys. |
| D159 | What a suspended key may read. Revocation and suspension reach requests that are under way. |
| D160 | `client-certificate` writes the private key. `proxy` verifies nothing. `Tidewater-Share` on test chains. |
| D161 | If any batch is bad, none is accepted. Each other gets one of seven replies within `wait_ms`. |
| D162 | Resending is always safe, and batches commit in any order unless they set `after`. |
| D163 | A standby with `hold_ms` broadcasts only what nobody else has. A watcher answers `pending` when it would have. |
| D164 | A read names a certified height, which never falls on one validator. What is served before it has rejoined. |
| D165 | `min_height` waits 3 s, and `behind` marks a lagging validator. |
| D166 | `fresh=true` waits 10 s, and the highest of `f + 1` follows every earlier receipt. A cut-off validator answers other reads after 1 s. |
| D167 | A validator that is shown a header contradicts it in nothing. The five answers. It stops if posted hand-overs end its epoch. |
| D168 | A refusal is JSON with a stable code. The table of statuses. `not_held` never means not committed. |
| D169 | A request's limits on bytes, batches, `wait_ms` and `hold_ms`, and idle connections. |
| D170 | The table of pools that parties share fairly. |
| D171 | Work is a token bucket that delays. How connections are evicted, and what a venue is always allowed. |

## docs/reference/lab.md

| Id | Promise |
| --- | --- |
| D172 | The lab holds all Byzantine code. Its commands print a line of JSON, exit with 1 or 2, and leave no process or data. |
| D173 | The keys of `ledger.toml`, `trace.jsonl` and `scenario.toml`. Unknown keys are refused. What cycle time counts. |
| D174 | What `with_leader` and `without_leader` do, and the table of faults' actions. |
| D175 | The names of the behaviours and the pests, and what each does. |
| D176 | The default size, the mix of `standard`, and the named workloads. |
| D177 | The table of promises that a run checks. |
| D178 | The bounds on memory and disk, and what `--disk-mb` does. |
| D179 | The report's keys, and the files of `--export`. |
| D180 | `timeline=trace` and `where_time_goes.py` show where the time goes. |
| D181 | How to run on several machines, with real delays, cuts and power loss. |
| D182 | The simulator's checks with their bounds, and the keys of `sim` and `measure`. |

## docs/reference/ledger.md

| Id | Promise |
| --- | --- |
| D183 | Every implementation gives exactly these results. Times compare by `setbacks` first. |
| D184 | The table of state: assets, venues, accounts and the council. |
| D185 | Mandates, funders, meters and restrictions. |
| D186 | When a pledge is in force, and that a lapse is final. |
| D187 | A batch's limits, nonces and cosigners, and what is refused before ordering. |
| D188 | The table of reasons for dropping a batch, in order. |
| D189 | A dropped batch uses nothing. Any other commits whole, in the next positions. |
| D190 | When a slice is malformed, when slices form a net, and that it commits whole within 20 MiB. |
| D191 | Slices and chained batches may be sent in any order, and the log lists a waiting one twice. |
| D192 | A number owns 2^20 nonces. The table of a part's fields. A successor inherits used nonces. |
| D193 | A used nonce stays used. How a ceiling is set and raised, for 125 thefts. |
| D194 | The two kinds of batch that bar numbers, the 4,096 ranges, and that only a withdrawal uses a barred number. |
| D195 | An account's controller and actor. |
| D196 | The five checks of rights, and which postings move a meter. |
| D197 | The first failure is the outcome, and changes nothing. Which account it names. JSON's amounts, and references. |
| D198 | `settle`: its limits, its checks, and the table of draws. |
| D199 | `net`: its limits, its six steps, when an account is short, and that it is greedy. |
| D200 | Adjacent nets join. |
| D201 | `sweep`. |
| D202 | `issue` and `redeem`. |
| D203 | `open`, and the quota. |
| D204 | `mandate`, which also reaches the funder. |
| D205 | `funder`. |
| D206 | `cap`, which must precede the mandate. |
| D207 | `room`. |
| D208 | `restrict`, and giving way on a disputed pledge. |
| D209 | `noop`. |
| D210 | `reopen`. |
| D211 | `freeze`, `unfreeze`, `halt`, `resume` and `list`. |
| D212 | Hidden accounts and funders, and the five rules of `declined`. |
| D213 | What a restart holds, which pledges it disputes, and which batches are `on_hold`. |
| D214 | Pledge time, and the grace after a hold or halt. |
| D215 | The council's state, and a working key. |
| D216 | A decree's five checks, and standing suspensions. |
| D217 | The table of orders that act at once. |
| D218 | The table of orders that change the charter. |
| D219 | When orders are bad. |
| D220 | How protocol 11's rules differ, and how freed ids are used up again. |
| D221 | How protocol 10's rules differ, including a cosigner as controller. |
| D222 | How protocol 9's rules differ. |
| D223 | A cycle is not atomic. There are no queues, matching, reversals or changes of keeper, and nothing is hidden from validators. |

## docs/reference/formats.md

| Id | Promise |
| --- | --- |
| D224 | A value has one encoding. The table of types, and JSON's strictness. |
| D225 | The hash, the signed message, and the table of kinds. Verification is by ZIP-215. |
| D226 | The chain id, which leaves out addresses, and the genesis file's fields. |
| D227 | A contribution, and the four rules of a genesis. |
| D228 | A batch's bytes, history, digest and JSON. What a restart is. |
| D229 | The table of weight. |
| D230 | A decree's bytes and limits. |
| D231 | A header's bytes and fields, and the five steps that verify it. |
| D232 | A receipt's bytes, the nonces that it took, and its verification and limits. |
| D233 | The three final answers. Signing again with the same nonces is always safe. |
| D234 | The frames of a binary submission. |
| D235 | The bytes of reads, and how to verify them. A proof is not fresh by itself. |
| D236 | The state tree, and the bytes and bounds of its leaves and the council's state. |
| D237 | Proofs, and the table of their checks. |
| D238 | When a checkpoint is due, its manifest and its canonical pieces. |
| D239 | The log's records, exported files, their verification, and what moves a balance. |
| D240 | A plan's bytes, and the five rules that verify a hand-over. |
| D241 | What a hand-over does to the state: suspensions, quotas, ceilings, retired numbers and holds. |
| D242 | When an ended epoch's header is given up, needs a proof, or is `anchored: false`. The bytes of those proofs. |
| D243 | A quorum's confirmation holds for ten seconds. Clients go on after 5 s with `anchored: false`. |
| D244 | Notes, when a decree is due, an epoch's last height, and an online hand-over's rules. |
| D245 | What a private chain adds: salts, secrets, views, lines and questions. |
| D246 | How a cycle is cut, a withdrawal, and a struck-out transaction. |
| D247 | The table by which an id's answer follows from the batches that used its nonces. |
| D248 | The journal's bytes, its order of writes, and its events. No entry takes a receipt away. |
| D249 | A draft's file, and when to refuse to sign it. |
| D250 | A label. |
| D251 | Client certificates, delegations and deputies. |
| D252 | Proof of equivocation. |
| D253 | Old test chains with previews. |
| D254 | How protocol 11's bytes differ, with series and `erased`. |
| D255 | How protocol 10's bytes differ. |
| D256 | How protocol 9's bytes differ. |
| D257 | Invalid vectors must be refused, and a released protocol's never change. |

## CONTRIBUTING.md

| Id | Promise |
| --- | --- |
| D258 | Contributions are under the Apache License 2.0. |
| D259 | The table of checks, their times and needs. CI runs the marked blocks. |
| D260 | A fix has a test. A fault test is never loosened. Nothing is weakened for speed, and tests pass on two cores. |
| D261 | Formats, codes and metric names are kept, and a change needs a new version and a tested migration. |
| D262 | What a decision, a bug and a limit need. |
| D263 | The rules of style. |

## CHANGELOG.md

| Id | Promise |
| --- | --- |
| D264 | The present versions of the protocol, the data folder, the journal and the books. |
| D265 | The nine steps of an upgrade from any release. The chain stops once, and there is no way back. |
| D266 | No receipt is lost, what carries over, and `migration_needed` changes nothing. |
| D267 | How to drain a chain on which a venue keeps paying. |
| D268 | Each break since `0f4186d4`, with its step: protocols, logs, privacy, council, previews, ceilings, freed ids, restarts, hand-overs, issuers, pledges, directories, generated clients, books, health, data folders, nets and builds. |
| D269 | Behaviours that only the changelog stated, such as signals in a container, large sectors, locks on NFS and stalled uploads. |
| D270 | The table of breaks from `402024df`. |
| D271 | The three tables of breaks from `a7e4c72`. |
| D272 | The table of promises about time that protocol 10 changed. |
