# The promises of the design pages

This list numbers what the design, reference and testing pages, `CONTRIBUTING.md` and `CHANGELOG.md` promised at `0df050ca`, before they
were rewritten. A promise is a guarantee, limit, rule or behaviour on which a user may rely. In the two specifications and the changelog,
one row stands for a whole rule or table. Each heading below is an old page.

The last column names the one page and heading that now holds each. These things changed beside the wording:

- The page on epochs said that waiting slices are let go at a change, and the protocol's page that they are kept. The code keeps them.
- The page on time said that only a hold moves a pledge's end. By the ledger's rules a halt and a freeze do too, and it now says so.
- The page on privacy said that `strangers_may_read = true` shows a stranger everything. An independent test found that it does so only on a test chain.
- The ledger's table of orders lacked `auditors`. The rules of a hand-over did not say which of them apply to an online one.
- Tuning and corner cases that no user relies on went to [the finer rules](../designs/the-finer-rules.md), the later liars to
  [their own page](../designs/how-each-liar-works.md#every-behaviour-in-a-line), and `measure`'s further keys to
  [the simulator's](../designs/the-simulators-world.md). The changelog's lists of features and fixes went to
  [a page of their own](../designs/what-each-release-added.md), and the list of vectors to [their folder](../../vectors/README.md).
- `tidewater-lab --help` lists the commands and the named workloads, and `/openapi.json` each route's parameters, so the pages no longer do.

## docs/design/protocol.md

| Id | Promise | Now in |
| --- | --- | --- |
| D1 | Up to `f = ⌊(n−1)/3⌋` validators may crash or lie. A quorum is `n − f`. The network is partially synchronous. | [protocol.md: The model](../../docs/design/protocol.md#the-model) |
| D2 | Each committed anchor makes one height, and `f + 1` signatures on its header make a receipt. | [protocol.md: How a batch commits](../../docs/design/protocol.md#how-a-batch-commits) |
| D3 | A vertex cites a quorum of the previous round, at most one parent by each author, and holds no transactions. | [protocol.md: The graph](../../docs/design/protocol.md#the-graph), [protocol.md#how-a-batch-commits](../../docs/design/protocol.md#how-a-batch-commits) |
| D4 | Two vertices for one slot may both enter the graph. | [protocol.md: The graph](../../docs/design/protocol.md#the-graph) |
| D5 | At most one parcel is ordered for each carrier and round. | [protocol.md: Data](../../docs/design/protocol.md#data) |
| D6 | A standby carries a batch if no parcel of it appears or too few acknowledge it. It waits up to eight times as long while the committee lags. | [protocol.md: Data](../../docs/design/protocol.md#data) |
| D7 | A large cycle's standby has only the batch's name, and asks the venue for the bytes. | [protocol.md: Data](../../docs/design/protocol.md#data) |
| D8 | A validator checks and stores a parcel before it acknowledges it, acknowledges one for each carrier and round, and serves it. | [protocol.md: Data](../../docs/design/protocol.md#data) |
| D9 | No vertex waits for the parcels that it acknowledges. | [protocol.md: Rounds](../../docs/design/protocol.md#rounds) |
| D10 | A round takes at least 50 ms. Its timeout is 340 ms, which backs off, and grows to 3 s while a slot is undecided. | [protocol.md: Rounds](../../docs/design/protocol.md#rounds) |
| D11 | A vertex, its history and its acknowledged parcels are synced before it is sent. | [protocol.md: Rounds](../../docs/design/protocol.md#rounds) |
| D12 | A validator jumps over a round only if the slots that it would vote on or certify are decided. | [protocol.md: Rounds](../../docs/design/protocol.md#rounds) |
| D13 | The direct rule: a quorum of certificates commits, and a quorum of non-votes skips. | [protocol.md: Committing](../../docs/design/protocol.md#committing) |
| D14 | The indirect rule: the first later leader slot, from `r + 3`, that is not skipped decides. | [protocol.md: Committing](../../docs/design/protocol.md#committing) |
| D15 | A round gives at most one height, and an undecided slot holds back later ones. | [protocol.md: Committing](../../docs/design/protocol.md#committing) |
| D16 | A height takes up to 16 MiB of ready parcels, in round robin over carriers. Those with deadlines run first. | [protocol.md: Committing](../../docs/design/protocol.md#committing) |
| D17 | A parcel that is unordered after 32 rounds is dropped, and its carrier packs the batches again. | [protocol.md: Committing](../../docs/design/protocol.md#committing) |
| D18 | The two thresholds at which a parcel is ready, and who counts as present. | [protocol.md: Committing](../../docs/design/protocol.md#committing) |
| D19 | A leader cannot pick parcels. | [protocol.md: Committing](../../docs/design/protocol.md#committing) |
| D20 | Rounds wait for a far holder that a parcel needs, for up to 21 s at first. | [protocol.md: Committing](../../docs/design/protocol.md#committing) |
| D21 | The schedule follows from the committed heights: eight leaders, of which two primaries alternate. | [protocol.md: Leaders](../../docs/design/protocol.md#leaders) |
| D22 | Validators complain of a slow leader, and refuse one that spoils a slot for 48 rounds. | [protocol.md: Leaders](../../docs/design/protocol.md#leaders) |
| D23 | A skipped, refused or complained-of primary is replaced. The first primaries retire at round 64. | [protocol.md: Leaders](../../docs/design/protocol.md#leaders) |
| D24 | Over 8 rounds past the last height leaders rotate, and over 12 they are drawn by lot, so a failed leader set cannot stop the chain. | [protocol.md: Leaders](../../docs/design/protocol.md#leaders) |
| D25 | Over 12 rounds past the last certified height, validators enter lockstep. | [protocol.md: Leaders](../../docs/design/protocol.md#leaders) |
| D26 | A vertex's non-public history is at most 12.5 kB and eight vertices for each author. Reliable broadcast makes more of it public. | [protocol.md: Bounding what liars can cost](../../docs/design/protocol.md#bounding-what-liars-can-cost) |
| D27 | An equivocator is proved to all, and for 1,024 to 2,048 rounds is not waited for. | [protocol.md: Bounding what liars can cost](../../docs/design/protocol.md#bounding-what-liars-can-cost) |
| D28 | Liars can leave at most 612 kB with one honest validator alone. Each peer has budgets. Safety needs none of this. | [protocol.md: Bounding what liars can cost](../../docs/design/protocol.md#bounding-what-liars-can-cost) |
| D29 | A duplicate batch is dropped. A header holds the roots, the time and the previous digest. | [protocol.md: Results](../../docs/design/protocol.md#results), [protocol.md#how-an-id-is-paid-once](../../docs/design/protocol.md#how-an-id-is-paid-once) |
| D30 | `f + 1` signatures certify a header and its ancestors. A validator whose own header differs halts. | [protocol.md: Results](../../docs/design/protocol.md#results) |
| D31 | At a start a validator signs nothing until a quorum has answered, and gives the rest 2 s, or ten minutes after a long outage. | [protocol.md: Recovery](../../docs/design/protocol.md#recovery) |
| D32 | With an empty, copied or damaged disk it hears from `n − f − 1` others, at least `2f + 1`, and resumes two rounds above them. | [protocol.md: Recovery](../../docs/design/protocol.md#recovery) |
| D33 | At 16 heights behind it fetches heights or a checkpoint from many peers, and verifies each chunk. | [protocol.md: Recovery](../../docs/design/protocol.md#recovery) |
| D34 | It signs no header that could contradict a certified one that it was shown, and halts as forked if it holds another. | [protocol.md: Recovery](../../docs/design/protocol.md#recovery) |
| D35 | After a start it refuses reads until a height is provably newer. | [protocol.md: Recovery](../../docs/design/protocol.md#recovery) |
| D36 | Slices wait for their net, in 40 MiB. Early batches wait for their `after`, in 64 MiB. Each counts as 4 KiB at least. | [protocol.md: Batches that wait](../../docs/design/protocol.md#batches-that-wait) |
| D37 | Waiting changes nothing in what may commit. A venue is told `after_unused` of a batch that is let go. | [protocol.md: Batches that wait](../../docs/design/protocol.md#batches-that-wait) |
| D38 | No early batch waits over 128 heights, or under a suspension or hold. One with a deadline waits only behind one that was shown to be in time. | [protocol.md: Batches that wait](../../docs/design/protocol.md#batches-that-wait) |
| D39 | In a full room the venue with most loses its last early batch. A venue's early nets weigh at most 20 MiB. | [protocol.md: Batches that wait](../../docs/design/protocol.md#batches-that-wait) |
| D40 | Nets take turns, first come, first served. One with no new slice in 512 heights is let go. | [protocol.md: Batches that wait](../../docs/design/protocol.md#batches-that-wait) |
| D41 | What waits follows from the heights, and outlasts a checkpoint and an online change of epoch, but not an offline hand-over. | [protocol.md: Batches that wait](../../docs/design/protocol.md#batches-that-wait) |
| D42 | In overload batches are queued fairly by venue, and then get `retry_later`. A carrier keeps at most 1 MiB unordered. | [protocol.md: Overload](../../docs/design/protocol.md#overload) |
| D43 | A venue may have about 8 MiB in flight, plus what others have had certified, and a burst of 56 MiB that refills in a minute. | [protocol.md: Overload](../../docs/design/protocol.md#overload) |
| D44 | A batch counts for its weight, and for the meters, funders and pages that it can reach. | [protocol.md: Overload](../../docs/design/protocol.md#overload) |
| D45 | Carriers admit only what execution clears in five rounds and 0.3 s, with a reserve that small venues lose last. | [protocol.md: Overload](../../docs/design/protocol.md#overload) |
| D46 | Standbys wait 8 or 16 rounds beside large bursts, and an ordered cycle is carried in its order. | [protocol.md: Overload](../../docs/design/protocol.md#overload) |
| D47 | With at most `f` liars, heights agree, whatever the timing. | [protocol.md: Why it is safe](../../docs/design/protocol.md#why-it-is-safe) |
| D48 | A receipt is final, and survives a power cut everywhere. | [protocol.md: Why it is safe](../../docs/design/protocol.md#why-it-is-safe) |
| D49 | An ordered parcel outlives `f` liars and one failed disk, though the chain may then wait for its operators. | [protocol.md: Why it is safe](../../docs/design/protocol.md#why-it-is-safe) |
| D50 | A validator that lost its disk does not equivocate. | [protocol.md: Why it is safe](../../docs/design/protocol.md#why-it-is-safe) |
| D51 | Once messages arrive within a bound, heights are made and an honest carrier's parcel is ordered. | [protocol.md: Why it is live](../../docs/design/protocol.md#why-it-is-live) |
| D52 | The argument for progress is not machine-checked, and has three gaps. | [protocol.md: Why it is live](../../docs/design/protocol.md#why-it-is-live) |
| D53 | A crashed primary is waited for at most once. One that equivocates costs about three rounds, and no wrong receipt. | [protocol.md: Leaders](../../docs/design/protocol.md#leaders) |

## docs/design/architecture.md

| Id | Promise | Now in |
| --- | --- | --- |
| D54 | The protocol touches no socket, file or clock, and the node and the simulator run the same code. | [architecture.md: The protocol does no I/O](../../docs/design/architecture.md#the-protocol-does-no-io) |
| D55 | What validators must agree on is in the genesis and `protocol.rs`. Each may choose its own `Tuning`. | [architecture.md: The protocol does no I/O](../../docs/design/architecture.md#the-protocol-does-no-io) |
| D56 | The program runs one protocol. Earlier ones are only verified, audited and migrated. | [architecture.md: The protocol does no I/O](../../docs/design/architecture.md#the-protocol-does-no-io) |
| D57 | `tidewater` holds no Byzantine code, and only the lab and the simulator link the fast signatures. | [architecture.md: The crates](../../docs/design/architecture.md#the-crates) |
| D58 | The layers: `consensus` holds only what decides a header, and nothing outside ordering reads the graph. | [architecture.md: Inside a validator](../../docs/design/architecture.md#inside-a-validator) |
| D59 | One self-verifying record of a height serves the disk, peers, venues and audits. | [architecture.md: The path of one batch](../../docs/design/architecture.md#the-path-of-one-batch) |
| D60 | Retries are bounded, and results never depend on threads or timing. | [architecture.md: Parallel execution](../../docs/design/architecture.md#parallel-execution) |
| D61 | Payments through a busy account conflict only if they change each other's outcome. A `net` runs on one thread. | [architecture.md: Parallel execution](../../docs/design/architecture.md#parallel-execution) |
| D62 | Execution uses one thread fewer than the cores, at most 8, unless `execution_threads` is set. | [architecture.md: Threads](../../docs/design/architecture.md#threads) |
| D63 | Busy venues take turns at the API, and light callers do not wait behind them. A slow reader of the log lines blocks nothing. | [architecture.md: Threads](../../docs/design/architecture.md#threads) |
| D64 | If any thread ends, the node stops. Every stage is bounded. | [architecture.md: Threads](../../docs/design/architecture.md#threads) |

## docs/design/epochs.md

| Id | Promise | Now in |
| --- | --- | --- |
| D65 | A decree that changes the charter is pending until its notice has passed. | [epochs.md: How an epoch ends](../../docs/design/epochs.md#how-an-epoch-ends) |
| D66 | A validator says `ready` only if it can run the charter, and a new quorum with every newcomer is within 64 heights. | [epochs.md: How an epoch ends](../../docs/design/epochs.md#how-an-epoch-ends) |
| D67 | The height that orders a quorum's notes is the last, and nothing is drained. The hand-over needs a quorum, with `f + 1` new validators. | [epochs.md: How an epoch ends](../../docs/design/epochs.md#how-an-epoch-ends) |
| D68 | A validator that hears of a later epoch catches up. One with no seat orders nothing, and is served once a decree would seat it. | [epochs.md: How an epoch ends](../../docs/design/epochs.md#how-an-epoch-ends) |
| D69 | A validator has a lasting number, and a seat in each epoch. | [epochs.md: How an epoch ends](../../docs/design/epochs.md#how-an-epoch-ends) |
| D70 | Links, log, ledger and time go on. Queued batches and questions are submitted again. | [epochs.md: What carries over](../../docs/design/epochs.md#what-carries-over) |
| D71 | What becomes of waiting slices at a change. (The old page said that they are let go, and the protocol's page that they are kept.) | [protocol.md: Batches that wait](../../docs/design/protocol.md#batches-that-wait) |
| D72 | The oldest leader that stays leads on, and strikes end. Evidence is kept, and its penalty ends. A validator that lost its disk stays so marked. | [epochs.md: What carries over](../../docs/design/epochs.md#what-carries-over) |
| D73 | Up to 64 KiB of the next epoch's messages are kept for each peer. | [epochs.md: What carries over](../../docs/design/epochs.md#what-carries-over) |
| D74 | There is one hand-over, nobody enters an epoch twice, and the last height is not lost. | [epochs.md: Why it is safe](../../docs/design/epochs.md#why-it-is-safe) |
| D75 | Retired keys rewrite nothing. | [epochs.md: Why it is safe](../../docs/design/epochs.md#why-it-is-safe) |
| D76 | Liars cannot stop a change. A newcomer that is down holds back the decree but not the chain, and the council can replace the decree. | [epochs.md: Why it ends](../../docs/design/epochs.md#why-it-ends) |
| D77 | A change costs about a second, and has cost up to 3.8 s beside `f` liars. | [epochs.md: Limits](../../docs/design/epochs.md#limits) |
| D78 | A newcomer that a peer does not answer counts among the `f` for `hear_all_within_ms`. | [epochs.md: Limits](../../docs/design/epochs.md#limits) |
| D79 | Only a running chain can change its validators. | [epochs.md: Limits](../../docs/design/epochs.md#limits) |

## docs/design/privacy.md

| Id | Promise | Now in |
| --- | --- | --- |
| D80 | A real chain is private unless founded with `--open`. A venue sees only its own batches and movements, and can verify them and their completeness. | [privacy.md: Private chains](../../docs/design/privacy.md#private-chains) |
| D81 | Operators and auditors see everything. | [privacy.md: Private chains](../../docs/design/privacy.md#private-chains) |
| D82 | A test chain is open unless `--private`. Without `--no-strangers`, a caller with no key reads as an auditor. | [privacy.md: Private chains](../../docs/design/privacy.md#private-chains) |
| D83 | The table of what a venue gets from each source. | [privacy.md: What a venue can read](../../docs/design/privacy.md#what-a-venue-can-read) |
| D84 | A read key and an administrator read as the venue. A suspended key reads only its used nonces and what is public. | [privacy.md: What a venue can read](../../docs/design/privacy.md#what-a-venue-can-read) |
| D85 | Every header commits to each venue's view, so no line can be omitted. Views have no body or nonce of another's transaction. | [privacy.md: What a venue can read](../../docs/design/privacy.md#what-a-venue-can-read) |
| D86 | A payee proves a payment by its exported history, which shows its other lines too. | [books.md#proving-a-payment](../../docs/venues/books.md#proving-a-payment) |
| D87 | A proved read takes one commit, and a stalled chain answers none. The sizes and rates of questions. | [privacy.md: What a venue can read](../../docs/design/privacy.md#what-a-venue-can-read) |
| D88 | A directory learns only your own accounts' decimals. A cosigner cannot see another's withdrawal. | [privacy.md: What a venue can read](../../docs/design/privacy.md#what-a-venue-can-read) |
| D89 | A payment fails first for what its signers could read, and otherwise as `declined`. Hidden facts leak only through a payment that could have succeeded. | [privacy.md: Failures](../../docs/design/privacy.md#failures) |
| D90 | A net that something hidden stops is netted again without hidden payees, then funders. A mandate with a cap of 0 keeps full netting. | [privacy.md: Failures](../../docs/design/privacy.md#failures) |
| D91 | Disclosed: each height's counts of transactions and batches, the number of accounts, any account's asset, and whether it is a meter. | [privacy.md: What is disclosed](../../docs/design/privacy.md#what-is-disclosed) |
| D92 | Disclosed to a mandate's holder: the balance, restriction, pledge and funder, the keeper's right to draw, and when the funder's keeper reopens. | [privacy.md: What is disclosed](../../docs/design/privacy.md#what-is-disclosed) |
| D93 | Disclosed to a declined payer, to cosigners, to a funder's keeper and to a payee: the four lists. One unit stays drawn. | [privacy.md: What is disclosed](../../docs/design/privacy.md#what-is-disclosed) |
| D94 | Disclosed to all: timing, members, decrees, supplies, halts, issuers, load, and all from before the chain was private. The assembler sees the opening balances. | [privacy.md: What is disclosed](../../docs/design/privacy.md#what-is-disclosed) |
| D95 | `setup` writes `strangers_may_read = false`. What a stranger reads without that line, or with `true`. | [privacy.md: Setting one up](../../docs/design/privacy.md#setting-one-up) |
| D96 | The genesis has only supplies and digests. Who gets each file of `openings`, and which commands take it. | [starting.md#the-ceremony](../../docs/operators/starting.md#the-ceremony) |
| D97 | `accounts.csv` has a salt and replaces your file, so each `assemble` gives another chain id. | [privacy.md: Setting one up](../../docs/design/privacy.md#setting-one-up) |
| D98 | An auditor reads all and moves nothing. A new private chain needs one. A decree or hand-over replaces up to 255, or makes a chain private for good. | [privacy.md: Setting one up](../../docs/design/privacy.md#setting-one-up) |
| D99 | Views cost about as much as execution, which `views_ns` reports. | [privacy.md: Setting one up](../../docs/design/privacy.md#setting-one-up) |

## docs/design/glossary.md

| Id | Promise | Now in |
| --- | --- | --- |
| D100 | A test chain must hold no value. | [glossary.md: Members](../../docs/design/glossary.md#members) |
| D101 | An id owns 2^20 nonces, and is paid at most once. A batch has up to 1,024 transactions, of which each succeeds or fails by itself. | [glossary.md: Settling](../../docs/design/glossary.md#settling) |

## docs/design/storage-and-links.md

| Id | Promise | Now in |
| --- | --- | --- |
| D102 | The table of files. Indexes are rebuilt, two checkpoints are kept or one, no validator starts on a sealed folder, and given-up heights are never pruned. | [storage-and-links.md: The data folder](../../docs/design/storage-and-links.md#the-data-folder) |
| D103 | Blocks are checksummed and written once, so a torn write cannot harm synced data. | [storage-and-links.md: The data folder](../../docs/design/storage-and-links.md#the-data-folder) |
| D104 | A certified height is durable with the next vertex, and is otherwise derived again. Ordering runs at most 64 heights or 64 MiB ahead of the disk. | [storage-and-links.md: What is durable when](../../docs/design/storage-and-links.md#what-is-durable-when) |
| D105 | A copied or restored folder is noticed, at the cost of a second sync in each round. | [storage-and-links.md: Noticing an old copy](../../docs/design/storage-and-links.md#noticing-an-old-copy) |
| D106 | A Btrfs snapshot and a clone of ext4, XFS or ZFS are noticed. An exact image or a rollback in place is not. | [storage-and-links.md: Noticing an old copy](../../docs/design/storage-and-links.md#noticing-an-old-copy) |
| D107 | A start loads the newest good checkpoint, and replays up to about twice its bytes. | [storage-and-links.md: Starting](../../docs/design/storage-and-links.md#starting) |
| D108 | What a start does about a torn tail, a copy, a damaged checkpoint and other damage. | [storage-and-links.md: Starting](../../docs/design/storage-and-links.md#starting) |
| D109 | A scrubber rereads 256 KiB a second, or 4 MiB on an archive. Every read checks its height. | [storage-and-links.md: Starting](../../docs/design/storage-and-links.md#starting) |
| D110 | An archive executes every height, takes a checkpoint after 4 s if it must, and fills its newest gap first, at up to 256 heights a second. | [storage-and-links.md: Starting](../../docs/design/storage-and-links.md#starting) |
| D111 | The table of the data folder's error codes. | [storage-and-links.md: Starting](../../docs/design/storage-and-links.md#starting) |
| D112 | The store compacts and then prunes to `retention_mb`. An archive only compacts. Nothing after the newest ripe checkpoint is removed. | [storage-and-links.md: Retention](../../docs/design/storage-and-links.md#retention) |
| D113 | A folder needs twice the state and at worst 6.5 GB more, which doubles with checkpoints over 410 MB. Growth in a stall is bounded. | [storage-and-links.md: Retention](../../docs/design/storage-and-links.md#retention) |
| D114 | Each pair has one link, which the lower number dials. `peer_listen` needs TCP and UDP. | [storage-and-links.md: Links](../../docs/design/storage-and-links.md#links) |
| D115 | Links use TLS 1.3 with genesis keys, and only between equal chains and versions. Keys change every 2^23 packets. Forged and replayed packets are ignored. | [storage-and-links.md: Security](../../docs/design/storage-and-links.md#security) |
| D116 | Peers learn at once when a process dies. A dialler may be behind a NAT. | [storage-and-links.md: Security](../../docs/design/storage-and-links.md#security) |
| D117 | The layout of a packet. | [storage-and-links.md: Security](../../docs/design/storage-and-links.md#security) |
| D118 | While a link is up, each message arrives exactly once. Four lanes keep urgent messages ahead. | [storage-and-links.md: Lanes](../../docs/design/storage-and-links.md#lanes) |
| D119 | Bulk leaves at 90% of `uplink_mbit`, and delays a vertex by 6 ms, or up to 48. The setting must be true. | [storage-and-links.md: Lanes](../../docs/design/storage-and-links.md#lanes) |
| D120 | A loss costs about a round trip. The window starts at 128 KiB. Links probe for payloads of 1,350 to 390 bytes. | [storage-and-links.md: Loss and packet size](../../docs/design/storage-and-links.md#loss-and-packet-size) |
| D121 | A link ends after 4 s of silence, 16 MiB unacknowledged, or a message much over 2 MiB. Which floods block new links. | [storage-and-links.md: Limits](../../docs/design/storage-and-links.md#limits) |
| D122 | A test chain's `[emulation]` settings, the two profiles, and what the emulation leaves out. | [lab.md: Emulating a wide-area network](../../docs/reference/lab.md#emulating-a-wide-area-network) |

## docs/design/time.md

| Id | Promise | Now in |
| --- | --- | --- |
| D123 | Only expiry depends on a clock. A plain batch has no deadline unless asked, and a draft always has one. | [time.md: The chain's time](../../docs/design/time.md#the-chains-time) |
| D124 | Whatever the clocks say, a batch with no deadline is not kept out. | [time.md: What is promised](../../docs/design/time.md#what-is-promised) |
| D125 | Whatever the clocks say, an expired batch never commits. | [time.md: What is promised](../../docs/design/time.md#what-is-promised) |
| D126 | A pledge never acts once a header has passed its end, but for holds and disputes. | [time.md: What is promised](../../docs/design/time.md#what-is-promised) |
| D127 | The time is right within a few heights of the clocks being right. | [time.md: What is promised](../../docs/design/time.md#what-is-promised) |
| D128 | With an honest, right majority, a batch commits only if an honest validator held it within 2 s of its deadline. | [time.md: What is promised](../../docs/design/time.md#what-is-promised) |
| D129 | With that majority heard, the time is right and never set back, and a batch commits only by a round begun by its deadline. | [time.md: What is promised](../../docs/design/time.md#what-is-promised) |
| D130 | How many liars and wrong clocks 150, seven and four validators bear. | [time.md: What is promised](../../docs/design/time.md#what-is-promised) |
| D131 | A validator with a wrong clock stamps correctly, to a round trip and a quarter of a second. | [time.md: How a validator stamps a vertex](../../docs/design/time.md#how-a-validator-stamps-a-vertex) |
| D132 | After a start or a step it waits up to 2 s for a majority. A leapt clock is doubted for 2 s, or 12 s. | [time.md: How a validator stamps a vertex](../../docs/design/time.md#how-a-validator-stamps-a-vertex) |
| D133 | A time is `(setbacks, ms)`, from the median of the anchor's parents, and never falls. A stall causes no setback. | [time.md: How a height gets its time](../../docs/design/time.md#how-a-height-gets-its-time) |
| D134 | A setback or a hand-over expires every open deadline. A pledge outlives a setback, and a lapsed one is cleared. | [time.md: How a height gets its time](../../docs/design/time.md#how-a-height-gets-its-time) |
| D135 | A batch or decree with a deadline needs a majority's timely acknowledgements, or later `f + 1` confirmations, and runs first in its height. | [time.md: Deadlines in a stall](../../docs/design/time.md#deadlines-in-a-stall) |
| D136 | Any other parcel needs half of all validators, or about three rounds more. | [time.md: Deadlines in a stall](../../docs/design/time.md#deadlines-in-a-stall) |
| D137 | A draft that came in time stays undecided in a stall, and liars may choose its outcome. | [known-issues.md#limits](../../docs/known-issues.md#limits) |
| D138 | A batch may expire waiting for a majority's clocks. Among four with one down, one fast clock can cause that. | [time.md: Limits](../../docs/design/time.md#limits) |
| D139 | With over `f` slow clocks or liars, a batch with no deadline can find an ended pledge in force. | [time.md: Limits](../../docs/design/time.md#limits) |
| D140 | If most clocks are slow, a batch can settle late. | [known-issues.md#limits](../../docs/known-issues.md#limits) |
| D141 | A full height can postpone a draft, which a withdrawal may then overtake. | [time.md: Limits](../../docs/design/time.md#limits) |

## docs/testing.md

| Id | Promise | Now in |
| --- | --- | --- |
| D142 | No third party has audited Tidewater. CI runs the tests and a small case of each tool, and only compiles the fuzz targets. | [testing.md: Testing](../../docs/testing.md#testing) |
| D143 | The commands for the quick, named and full tests, the profile `checked`, and what they do not cover. | [testing.md: The tests](../../docs/testing.md#the-tests) |
| D144 | Each known issue has a test that is expected to fail. | [CONTRIBUTING.md: The journal](../../CONTRIBUTING.md#the-journal) |
| D145 | The simulator runs the real code, checks safety, progress and bounds, and replays a violation exactly. What it does not cover. | [testing.md: The simulator](../../docs/testing.md#the-simulator) |
| D146 | In large sweeps a few seeds still exceed the bound on waits. | [testing.md: The simulator](../../docs/testing.md#the-simulator) |
| D147 | The lab checks every answer against a serial replay, and shares the ledger's code with the product. | [testing.md: The lab](../../docs/testing.md#the-lab) |
| D148 | What the Go check, `.ci/faults` and `.ci/differential` demand, and what is not covered or not independent. | [testing.md: The Go check](../../docs/testing.md#the-go-check) |
| D149 | What the attacks demand, and do not cover. | [testing.md: The attacks](../../docs/testing.md#the-attacks) |
| D150 | What each of the five models demands. They are no proof. | [testing.md: The model checks](../../docs/testing.md#the-model-checks) |
| D151 | Each listed mutant must be caught. What mutation does not cover. | [testing.md: Mutants](../../docs/testing.md#mutants) |
| D152 | What the fuzz targets demand, and do not cover. | [testing.md: Fuzzing](../../docs/testing.md#fuzzing) |

## docs/reference/api.md

| Id | Promise | Now in |
| --- | --- | --- |
| D153 | HTTP/1.1 and HTTP/2, `/openapi.json`, JSON unless binary is preferred, and refusal of headers that change a request's meaning. | [api.md: The HTTP API](../../docs/reference/api.md#the-http-api) |
| D154 | The table of routes, with their limits on pages and on lists of hand-overs. | [api.md: The HTTP API](../../docs/reference/api.md#the-http-api) |
| D155 | TLS 1.3, plain HTTP only locally, the server name and its certificate, and what other names get. A proxy must pass TCP through. | [api.md: TLS](../../docs/reference/api.md#tls) |
| D156 | What a venue, a reader and a stranger may do. | [api.md: Who is calling](../../docs/reference/api.md#who-is-calling) |
| D157 | A read key expires even on open connections, and a request may run 30 s more. | [api.md: Who is calling](../../docs/reference/api.md#who-is-calling) |
| D158 | A venue revokes a read key, even while suspended, up to 4,096 for a key. A restart or a new key ends read keys. | [api.md: Who is calling](../../docs/reference/api.md#who-is-calling) |
| D159 | What a suspended key may read. Revocation and suspension reach requests that are under way. | [api.md: Who is calling](../../docs/reference/api.md#who-is-calling) |
| D160 | `client-certificate` writes the private key. `proxy` verifies nothing. `Tidewater-Share` on test chains. | [api.md: Who is calling](../../docs/reference/api.md#who-is-calling) |
| D161 | If any batch is bad, none is accepted. Each other gets one of seven replies within `wait_ms`. | [api.md: Submitting](../../docs/reference/api.md#submitting) |
| D162 | Resending is always safe, and batches commit in any order unless they set `after`. | [api.md: Submitting](../../docs/reference/api.md#submitting) |
| D163 | A standby with `hold_ms` broadcasts only what nobody else has. A watcher answers `pending` when it would have. | [api.md: Submitting](../../docs/reference/api.md#submitting) |
| D164 | A read names a certified height, which never falls on one validator. What is served before it has rejoined. | [api.md: Reads](../../docs/reference/api.md#reads) |
| D165 | `min_height` waits 3 s, and `behind` marks a lagging validator. | [api.md: Reads](../../docs/reference/api.md#reads) |
| D166 | `fresh=true` waits 10 s, and the highest of `f + 1` follows every earlier receipt. A cut-off validator answers other reads after 1 s. | [api.md: Reads](../../docs/reference/api.md#reads) |
| D167 | A validator that is shown a header contradicts it in nothing. The five answers. It stops if posted hand-overs end its epoch. | [api.md: Witnesses](../../docs/reference/api.md#witnesses) |
| D168 | A refusal is JSON with a stable code. The table of statuses. `not_held` never means not committed. | [api.md: Errors](../../docs/reference/api.md#errors) |
| D169 | A request's limits on bytes, batches, `wait_ms` and `hold_ms`, and idle connections. | [api.md: Limits](../../docs/reference/api.md#limits) |
| D170 | The table of pools that parties share fairly. | [api.md: Limits](../../docs/reference/api.md#limits) |
| D171 | Work is a token bucket that delays. How connections are evicted, and what a venue is always allowed. | [api.md: Limits](../../docs/reference/api.md#limits) |

## docs/reference/lab.md

| Id | Promise | Now in |
| --- | --- | --- |
| D172 | The lab holds all Byzantine code. Its commands print a line of JSON, exit with 1 or 2, and leave no process or data. | [lab.md: The lab](../../docs/reference/lab.md#the-lab) |
| D173 | The keys of `ledger.toml`, `trace.jsonl` and `scenario.toml`. Unknown keys are refused. What cycle time counts. | [lab.md: Workloads](../../docs/reference/lab.md#workloads) |
| D174 | What `with_leader` and `without_leader` do, and the table of faults' actions. | [lab.md: `scenario.toml`](../../docs/reference/lab.md#scenariotoml) |
| D175 | The names of the behaviours and the pests, and what each does. | [lab.md: Liars and pests](../../docs/reference/lab.md#liars-and-pests) |
| D176 | The default size, the mix of `standard`, and the named workloads. | [lab.md: The named workloads](../../docs/reference/lab.md#the-named-workloads) |
| D177 | The table of promises that a run checks. | [lab.md: What is checked](../../docs/reference/lab.md#what-is-checked) |
| D178 | The bounds on memory and disk, and what `--disk-mb` does. | [lab.md: The bounds on memory and disk](../../docs/reference/lab.md#the-bounds-on-memory-and-disk) |
| D179 | The report's keys, and the files of `--export`. | [lab.md: The report](../../docs/reference/lab.md#the-report) |
| D180 | `timeline=trace` and `where_time_goes.py` show where the time goes. | [lab.md: The report](../../docs/reference/lab.md#the-report) |
| D181 | How to run on several machines, with real delays, cuts and power loss. | [lab.md: Several machines](../../docs/reference/lab.md#several-machines) |
| D182 | The simulator's checks with their bounds, and the keys of `sim` and `measure`. | [lab.md: The simulator](../../docs/reference/lab.md#the-simulator) |

## docs/reference/ledger.md

| Id | Promise | Now in |
| --- | --- | --- |
| D183 | Every implementation gives exactly these results. Times compare by `setbacks` first. | [ledger.md: The ledger](../../docs/reference/ledger.md#the-ledger) |
| D184 | The table of state: assets, venues, accounts and the council. | [ledger.md: State](../../docs/reference/ledger.md#state) |
| D185 | Mandates, funders, meters and restrictions. | [ledger.md: State](../../docs/reference/ledger.md#state) |
| D186 | When a pledge is in force, and that a lapse is final. | [ledger.md: State](../../docs/reference/ledger.md#state) |
| D187 | A batch's limits, nonces and cosigners, and what is refused before ordering. | [ledger.md: Batches](../../docs/reference/ledger.md#batches) |
| D188 | The table of reasons for dropping a batch, in order. | [ledger.md: Batches](../../docs/reference/ledger.md#batches) |
| D189 | A dropped batch uses nothing. Any other commits whole, in the next positions. | [ledger.md: Batches](../../docs/reference/ledger.md#batches) |
| D190 | When a slice is malformed, when slices form a net, and that it commits whole within 20 MiB. | [ledger.md: Slices](../../docs/reference/ledger.md#slices) |
| D191 | Slices and chained batches may be sent in any order, and the log lists a waiting one twice. | [ledger.md: Slices](../../docs/reference/ledger.md#slices) |
| D192 | A number owns 2^20 nonces. The table of a part's fields. A successor inherits used nonces. | [ledger.md: Numbers](../../docs/reference/ledger.md#numbers) |
| D193 | A used nonce stays used. How a ceiling is set and raised, for 125 thefts. | [ledger.md: Ceilings](../../docs/reference/ledger.md#ceilings) |
| D194 | The two kinds of batch that bar numbers, the 4,096 ranges, and that only a withdrawal uses a barred number. | [ledger.md: Bars](../../docs/reference/ledger.md#bars) |
| D195 | An account's controller and actor. | [ledger.md: Rights](../../docs/reference/ledger.md#rights) |
| D196 | The five checks of rights, and which postings move a meter. | [ledger.md: Rights](../../docs/reference/ledger.md#rights) |
| D197 | The first failure is the outcome, and changes nothing. Which account it names. JSON's amounts, and references. | [ledger.md: Transactions](../../docs/reference/ledger.md#transactions) |
| D198 | `settle`: its limits, its checks, and the table of draws. | [ledger.md: `settle`](../../docs/reference/ledger.md#settle-account-delta-) |
| D199 | `net`: its limits, its six steps, when an account is short, and that it is greedy. | [ledger.md: `net`](../../docs/reference/ledger.md#net-settle-1--100-2-100-ref-t-1-) |
| D200 | Adjacent nets join. | [ledger.md: `net`](../../docs/reference/ledger.md#net-settle-1--100-2-100-ref-t-1-) |
| D201 | `sweep`. | [ledger.md: `sweep`](../../docs/reference/ledger.md#sweep-from-a-to-b-keep-n) |
| D202 | `issue` and `redeem`. | [ledger.md: `issue`](../../docs/reference/ledger.md#issue-account-a-amount-n-redeem-account-a-amount-n) |
| D203 | `open`, and the quota. | [ledger.md: `open`](../../docs/reference/ledger.md#open-asset-s) |
| D204 | `mandate`, which also reaches the funder. | [ledger.md: `mandate`](../../docs/reference/ledger.md#mandate-account-a-venue-v-allow-true) |
| D205 | `funder`. | [ledger.md: `funder`](../../docs/reference/ledger.md#funder-account-a-from-b) |
| D206 | `cap`, which must precede the mandate. | [ledger.md: `cap`](../../docs/reference/ledger.md#cap-account-a-venue-v) |
| D207 | `room`. | [ledger.md: `room`](../../docs/reference/ledger.md#room-meter-m-set-n-room-meter-m-add-d) |
| D208 | `restrict`, and giving way on a disputed pledge. | [ledger.md: `restrict`](../../docs/reference/ledger.md#restrict-account-a-to-debits) |
| D209 | `noop`. | [ledger.md: `noop`](../../docs/reference/ledger.md#noop-) |
| D210 | `reopen`. | [ledger.md: `reopen`](../../docs/reference/ledger.md#reopen-) |
| D211 | `freeze`, `unfreeze`, `halt`, `resume` and `list`. | [ledger.md: Issuers](../../docs/reference/ledger.md#issuers) |
| D212 | Hidden accounts and funders, and the five rules of `declined`. | [ledger.md: On a private chain](../../docs/reference/ledger.md#on-a-private-chain) |
| D213 | What a restart holds, which pledges it disputes, and which batches are `on_hold`. | [ledger.md: Holds](../../docs/reference/ledger.md#holds) |
| D214 | Pledge time, and the grace after a hold or halt. | [ledger.md: Pledge time](../../docs/reference/ledger.md#pledge-time) |
| D215 | The council's state, and a working key. | [ledger.md: The council](../../docs/reference/ledger.md#the-council) |
| D216 | A decree's five checks, and standing suspensions. | [ledger.md: `decree`](../../docs/reference/ledger.md#decree-) |
| D217 | The table of orders that act at once. | [ledger.md: `decree`](../../docs/reference/ledger.md#decree-) |
| D218 | The table of orders that change the charter. | [ledger.md: `decree`](../../docs/reference/ledger.md#decree-) |
| D219 | When orders are bad. | [ledger.md: `decree`](../../docs/reference/ledger.md#decree-) |
| D220 | How protocol 11's rules differ, and how freed ids are used up again. | [old-formats.md: Protocol 11](../../docs/reference/old-formats.md#protocol-11) |
| D221 | How protocol 10's rules differ, including a cosigner as controller. | [old-formats.md: Protocol 10](../../docs/reference/old-formats.md#protocol-10) |
| D222 | How protocol 9's rules differ. | [old-formats.md: Protocol 9](../../docs/reference/old-formats.md#protocol-9) |
| D223 | A cycle is not atomic. There are no queues, matching, reversals or changes of keeper, and nothing is hidden from validators. | [ledger.md: What the ledger does not do](../../docs/reference/ledger.md#what-the-ledger-does-not-do) |

## docs/reference/formats.md

| Id | Promise | Now in |
| --- | --- | --- |
| D224 | A value has one encoding. The table of types, and JSON's strictness. | [formats.md: Encoding](../../docs/reference/formats.md#encoding) |
| D225 | The hash, the signed message, and the table of kinds. Verification is by ZIP-215. | [formats.md: Hashes and signatures](../../docs/reference/formats.md#hashes-and-signatures) |
| D226 | The chain id, which leaves out addresses, and the genesis file's fields. | [formats.md: The chain id](../../docs/reference/formats.md#the-chain-id) |
| D227 | A contribution, and the four rules of a genesis. | [formats.md: A contribution](../../docs/reference/formats.md#a-contribution) |
| D228 | A batch's bytes, history, digest and JSON. What a restart is. | [formats.md: A batch](../../docs/reference/formats.md#a-batch) |
| D229 | The table of weight. | [formats.md: A batch](../../docs/reference/formats.md#a-batch) |
| D230 | A decree's bytes and limits. | [formats.md: A decree](../../docs/reference/formats.md#a-decree) |
| D231 | A header's bytes and fields, and the five steps that verify it. | [formats.md: A header](../../docs/reference/formats.md#a-header) |
| D232 | A receipt's bytes, the nonces that it took, and its verification and limits. | [formats.md: A receipt](../../docs/reference/formats.md#a-receipt) |
| D233 | The three final answers. Signing again with the same nonces is always safe. | [formats.md: The final answer for a batch](../../docs/reference/formats.md#the-final-answer-for-a-batch) |
| D234 | The frames of a binary submission. | [formats.md: Submitting in binary](../../docs/reference/formats.md#submitting-in-binary) |
| D235 | The bytes of reads, and how to verify them. A proof is not fresh by itself. | [formats.md: Reads](../../docs/reference/formats.md#reads) |
| D236 | The state tree, and the bytes and bounds of its leaves and the council's state. | [formats.md: The state tree](../../docs/reference/formats.md#the-state-tree) |
| D237 | Proofs, and the table of their checks. | [formats.md: Proofs](../../docs/reference/formats.md#proofs) |
| D238 | When a checkpoint is due, its manifest and its canonical pieces. | [formats.md: Checkpoints](../../docs/reference/formats.md#checkpoints) |
| D239 | The log's records, exported files, their verification, and what moves a balance. | [formats.md: The log](../../docs/reference/formats.md#the-log) |
| D240 | A plan's bytes, and the five rules that verify a hand-over. | [formats.md: Epochs and hand-overs](../../docs/reference/formats.md#epochs-and-hand-overs) |
| D241 | What a hand-over does to the state: suspensions, quotas, ceilings, retired numbers and holds. | [formats.md: How an epoch begins](../../docs/reference/formats.md#how-an-epoch-begins) |
| D242 | When an ended epoch's header is given up, needs a proof, or is `anchored: false`. The bytes of those proofs. | [formats.md: Headers of an ended epoch](../../docs/reference/formats.md#headers-of-an-ended-epoch) |
| D243 | A quorum's confirmation holds for ten seconds. Clients go on after 5 s with `anchored: false`. | [formats.md: Detecting a hidden hand-over](../../docs/reference/formats.md#detecting-a-hidden-hand-over) |
| D244 | Notes, when a decree is due, an epoch's last height, and an online hand-over's rules. | [formats.md: The end of an epoch](../../docs/reference/formats.md#the-end-of-an-epoch) |
| D245 | What a private chain adds: salts, secrets, views, lines and questions. | [formats.md: A private chain](../../docs/reference/formats.md#a-private-chain) |
| D246 | How a cycle is cut, a withdrawal, and a struck-out transaction. | [formats.md: A cycle's batches](../../docs/reference/formats.md#a-cycles-batches) |
| D247 | The table by which an id's answer follows from the batches that used its nonces. | [formats.md: A cycle's batches](../../docs/reference/formats.md#a-cycles-batches) |
| D248 | The journal's bytes, its order of writes, and its events. No entry takes a receipt away. | [formats.md: The venue's journal](../../docs/reference/formats.md#the-venues-journal) |
| D249 | A draft's file, and when to refuse to sign it. | [formats.md: A draft](../../docs/reference/formats.md#a-draft) |
| D250 | A label. | [formats.md: A label](../../docs/reference/formats.md#a-label) |
| D251 | Client certificates, delegations and deputies. | [formats.md: A client certificate](../../docs/reference/formats.md#a-client-certificate) |
| D252 | Proof of equivocation. | [formats.md: Proof of equivocation](../../docs/reference/formats.md#proof-of-equivocation) |
| D253 | Old test chains with previews. | [old-formats.md: Old test chains](../../docs/reference/old-formats.md#old-test-chains) |
| D254 | How protocol 11's bytes differ, with series and `erased`. | [old-formats.md: Protocol 11](../../docs/reference/old-formats.md#protocol-11) |
| D255 | How protocol 10's bytes differ. | [old-formats.md: Protocol 10](../../docs/reference/old-formats.md#protocol-10) |
| D256 | How protocol 9's bytes differ. | [old-formats.md: Protocol 9](../../docs/reference/old-formats.md#protocol-9) |
| D257 | Invalid vectors must be refused, and a released protocol's never change. | [formats.md: Test vectors](../../docs/reference/formats.md#test-vectors) |

## CONTRIBUTING.md

| Id | Promise | Now in |
| --- | --- | --- |
| D258 | Contributions are under the Apache License 2.0. | [CONTRIBUTING.md: Contributing](../../CONTRIBUTING.md#contributing) |
| D259 | The table of checks, their times and needs. CI runs the marked blocks. | [CONTRIBUTING.md: Checks](../../CONTRIBUTING.md#checks) |
| D260 | A fix has a test. A fault test is never loosened. Nothing is weakened for speed, and tests pass on two cores. | [CONTRIBUTING.md: Changes](../../CONTRIBUTING.md#changes) |
| D261 | Formats, codes and metric names are kept, and a change needs a new version and a tested migration. | [CONTRIBUTING.md: Changes](../../CONTRIBUTING.md#changes) |
| D262 | What a decision, a bug and a limit need. | [CONTRIBUTING.md: The journal](../../CONTRIBUTING.md#the-journal) |
| D263 | The rules of style. | [CONTRIBUTING.md: Style](../../CONTRIBUTING.md#style) |

## CHANGELOG.md

| Id | Promise | Now in |
| --- | --- | --- |
| D264 | The present versions of the protocol, the data folder, the journal and the books. | [CHANGELOG.md: Changelog](../../CHANGELOG.md#changelog) |
| D265 | The nine steps of an upgrade from any release. The chain stops once, and there is no way back. | [CHANGELOG.md: How to upgrade](../../CHANGELOG.md#how-to-upgrade) |
| D266 | No receipt is lost, what carries over, and `migration_needed` changes nothing. | [CHANGELOG.md: How to upgrade](../../CHANGELOG.md#how-to-upgrade) |
| D267 | How to drain a chain on which a venue keeps paying. | [CHANGELOG.md: If a venue keeps paying](../../CHANGELOG.md#if-a-venue-keeps-paying) |
| D268 | Each break since `0f4186d4`, with its step: protocols, logs, privacy, council, previews, ceilings, freed ids, restarts, hand-overs, issuers, pledges, directories, generated clients, books, health, data folders, nets and builds. | [CHANGELOG.md: Since `0f4186d4`](../../CHANGELOG.md#since-0f4186d4) |
| D269 | Behaviours that only the changelog stated, such as signals in a container, large sectors, locks on NFS and stalled uploads. | [CHANGELOG.md: New](../../CHANGELOG.md#new) |
| D270 | The table of breaks from `402024df`. | [CHANGELOG.md: From `402024df` to `0f4186d4`](../../CHANGELOG.md#from-402024df-to-0f4186d4) |
| D271 | The three tables of breaks from `a7e4c72`. | [CHANGELOG.md: From `a7e4c72` to `402024df`](../../CHANGELOG.md#from-a7e4c72-to-402024df) |
| D272 | The table of promises about time that protocol 10 changed. | [CHANGELOG.md: Promises about time](../../CHANGELOG.md#promises-about-time) |
