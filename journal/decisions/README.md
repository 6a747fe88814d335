# Decisions

They are numbered in order of time. `scripts/check_journal.py --write` makes this page from theirs.

## Api

|  | Page | Decision | State |
| --- | --- | --- | --- |
| 013 | [Answers without a table of waiters](013-answers-without-a-table-of-waiters.md) | A validator finds the receipts that venues wait for without keeping a table of waiters. | in force |
| 059 | [Knowing who calls](059-knowing-who-calls.md) | A caller shows a signed credential that is taken on one connection only, and a read key is a party of its own. | partly superseded by [102](102-mutual-tls.md) |
| 060 | [Shares of the API](060-shares-of-the-api.md) | In each pool of the API a party holds no more than it leaves free, and work is charged by weight and waited for. | in force |
| 102 | [Callers are known by mutual TLS](102-mutual-tls.md) | A caller proves its key with a TLS client certificate, which for a read key carries the delegation. Browsers use a local proxy. | in force |

## Catching-up

|  | Page | Decision | State |
| --- | --- | --- | --- |
| 032 | [A certified size for every height](032-a-certified-size.md) | The ordering state certifies each height's load, which bounds an answer before it is read. | partly superseded by [103](103-one-fetcher.md) |
| 103 | [Catching up through one fetcher](103-one-fetcher.md) | Headers name the checkpoint to fetch, and commit to each 128 kB of their height. Each peer has one request open, and a late chunk is asked of up to `f + 1`. No request is given up, and no peer is ranked. | in force |
| 036 | [Which checkpoint to fetch](036-which-checkpoint-to-fetch.md) | A validator fetches the highest checkpoint that `f + 1` peers offer, and otherwise tries each peer's in turn. | superseded by [103](103-one-fetcher.md) |

## Clients

|  | Page | Decision | State |
| --- | --- | --- | --- |
| 039 | [Liars next door](039-liars-next-door.md) | Two of a batch's standbys are drawn by lot from beyond the `f` nearest validators. | partly superseded by [076](076-quiet-validators.md) |
| 048 | [Books that only grow](048-books-that-only-grow.md) | A venue keeps its own books in SQL from the verified log, and each entry carries its balance. | in force |
| 057 | [Co-signing without trust](057-co-signing.md) | The drafter signs first, and a cosigner reviews and records what it signs, with no network needed. | partly superseded by [062](062-a-signed-trade-is-an-option.md) and [080](080-paying-once-by-number.md) |
| 062 | [A signed trade is an option](062-a-signed-trade-is-an-option.md) | A co-signed batch has a bounded life, and the review says what option a signature gives away. | in force |
| 068 | [Showing exactly what was verified](068-showing-what-was-verified.md) | `verify` passes a file only if all of it is verified, and prints all of that. | in force |
| 069 | [What "now" means](069-what-now-means.md) | A read of the present takes the higher of `f + 1` validators' heights and a height stamped after the call. | in force |
| 073 | [A liar that serves the truth slowly](073-a-liar-that-serves-the-truth-slowly.md) | A reader of the log does not stay with a validator that keeps it behind the chain. | in force |
| 076 | [Quiet validators, and a cycle's first carrier](076-quiet-validators.md) | A venue stays connected to every validator, and checks them all when any is two round trips late. | in force |
| 080 | [Paying once, by number](080-paying-once-by-number.md) | An id is a number that fixes its nonces, and its answer is the batch that took them. | in force |
| 082 | [Cycles run in order](082-cycles-run-in-order.md) | A cycle's batches are chained by default, and order is no part of the cycle's digest. | in force |
| 086 | [A window for the venue](086-a-window-for-the-venue.md) | A client limits what it is uploading by its uplink's measured speed, and what is unanswered by how promptly answers come. Small cycles have a lane of their own. | in force |
| 087 | [Python is a binding](087-python-is-a-binding.md) | The Python package is the Rust client behind PyO3, and holds no codec, verification, journal or networking. | in force |
| 098 | [A plain batch has no deadline, and a draft's is checked by two clocks](098-batches-without-deadlines.md) | A batch's deadline is an optional pair `(setbacks, ms)`. A cycle has none unless its venue asks, and a call signs it once. A signer checks a draft's deadline against the draft's header and its own clock. | in force |
| 099 | [Books have a time that never falls](099-a-booking-time-that-never-falls.md) | A height is booked at the highest time so far. After a leap of over a minute the indexer waits until its own clock gets there, or until a setback undoes the leap, and then books those heights at the setback's time. | in force |
| 105 | [A client asks for hand-overs unless a header is fresh](105-a-hand-over-cannot-be-hidden.md) | A header of the newest known epoch counts only if, in the last ten seconds, the client has seen a fresh header or asked every validator for hand-overs. Books that hold a given-up transaction are closed, and never rewound. | partly superseded by [118](118-a-lease-on-the-newest-epoch.md) |
| 109 | [A gateway that keeps nothing, and calls the commands' code](109-a-gateway-that-keeps-nothing.md) | Each route of the gateway calls the matching command's function, and all that a caller must remember is its ids and one cursor. | in force |
| 118 | [A client holds a lease on the newest epoch](118-a-lease-on-the-newest-epoch.md) | A quorum's signatures on a random challenge confirm the newest epoch for ten seconds. Clients renew that in the background, and a hand-over that gives up waits it out. Archives give paths for ended epochs. | in force |
| 120 | [Ordinary networks, hosted databases, and keys in a token](120-ordinary-networks-and-keys-in-a-token.md) | The client dials with hyper's connectors, the books hold their PostgreSQL connection in a transaction, and a key file may name a key in a PKCS #11 token. | in force |
| 124 | [A venue's tools stay on its own side](124-a-venues-tools.md) | Cut-offs, names and the check of the books need no rule of the ledger. The one new thing that a validator serves is a proof of whole pages of accounts. | in force |
| 145 | [A freed id is looked up before it is used](145-a-freed-id-is-looked-up-first.md) | Before it uses an id that a new key has freed, a client searches the journal and history for its earlier uses. It pays nothing if nobody holds that history, unless the caller vouches for the freeing. | partly superseded by [169](169-the-leaf-keeps-what-was-freed.md) |
| 156 | [Reads use an undo log for the past, and a read index for the present](156-reads-of-the-past-and-the-present.md) | Execution can wind its state back to the last certified height for one read. A client takes a height for the present only if `f + 1` validators have each seen one decided after its request. | in force |
| 160 | [A reader keeps marks, and asks what became of them](160-a-reader-keeps-marks.md) | A cursor holds the digests of two headers, and `Chain::fate` checks a hand-over's claim against them. | in force |
| 161 | [The books notice a bad restore](161-books-that-notice-a-bad-restore.md) | Each commit notes each table's last key, and how far SQLite's main file had got. Opening checks both. | in force |
| 162 | [PostgreSQL as it is run](162-postgresql-as-it-is-run.md) | Connections hold no state between transactions, the lock is a lease on a second one, and one table covers every setting of `psql`. | in force |
| 169 | [A venue's leaf keeps the nonces that were freed](169-the-leaf-keeps-what-was-freed.md) | From protocol 11, freeing ids moves their used nonces to a list in the venue's leaf. A client demands a receipt for each such nonce of an id before it uses that id. Where the leaf has no list, it reads the verified log. | in force |
| 210 | [What a damaged journal keeps](210-what-a-damaged-journal-keeps.md) | Store each batch again with its receipt, put one changed byte right, and save every batch and receipt that still verifies. | in force |
| 014 | [Escaping a validator that sits on a batch](014-escaping-a-validator.md) | A venue sends each batch to a near validator and to three near standbys. | superseded by [076](076-quiet-validators.md) |
| 018 | [A client written from the documents](018-the-python-package.md) | The Python package is a second client, written from the documents alone. | superseded by [087](087-python-is-a-binding.md) |
| 026 | [Never paying twice](026-never-paying-twice.md) | A cycle has an id, which a journal ties to its signed batches and their answers. | superseded by [080](080-paying-once-by-number.md) |
| 065 | [Recovering a journal](065-recovering-a-journal.md) | A venue recovers a lost journal from encrypted labels on its batches. | superseded by [080](080-paying-once-by-number.md) |

## Disks

|  | Page | Decision | State |
| --- | --- | --- | --- |
| 010 | [Who may say "never signed"](010-saying-never-signed.md) | Only the first set-up of a newly made key may write that it has never signed. | in force |
| 016 | [Laying out the log](016-log-layout.md) | The log is checksummed blocks in segments, and a height points at the batches that the segment already holds. | in force |
| 017 | [How the log reaches the disk](017-log-writes.md) | The log is appended with `O_DIRECT`, which saves 0.65 of a core at 150 validators. | in force |
| 034 | [Mending old heights](034-mending-old-heights.md) | A validator finds damaged heights when asked for them and by a slow endless pass, and appends a peer's copy to its log. | in force |
| 045 | [What is logged and never ordered](045-what-is-never-ordered.md) | A segment is rewritten with its heights alone, so that what is never ordered cannot fill the disk. | in force |
| 066 | [Two faults of a restart](066-starting-again.md) | Reads open once the state reaches the height that a start must see, by either way, and pruning spares the last segment until the next is on disk. | in force |
| 067 | [Maintenance off the log's thread](067-maintenance-off-the-log.md) | Pruning and compaction run on a thread of their own. | in force |
| 085 | [Witnesses, and checkpoints that must ripen](085-witnesses-and-ripe-checkpoints.md) | A validator signs no header below a certified one that it is shown, halts if that contradicts its own, and orders at most 64 heights past its synced log. A checkpoint is taken or pruned to only once a header 64 heights above it is certified. | in force |
| 112 | [A sync blows a fuse](112-fuses.md) | Each sync of the log names an empty file that was made beforehand, and destroys the one before. A vertex waits for two syncs, where it waited for three and a new file. | in force |
| 127 | [A hand-over may go back into an earlier epoch](127-a-hand-over-may-go-back.md) | A plan that gives heights up may have its base in an earlier epoch. An ended epoch is cut at the lowest base of any later hand-over. | in force |
| 140 | [A hand-over reads the graphs, and certifies the heights that no log holds](140-a-hand-over-reads-the-graphs.md) | The drafter joins the reports' graphs, orders them by the closing rule, and executes the result on a reported state. Each signer does so again, and signs those headers with the plan. | partly superseded by [166](166-a-closing-height-is-signed-in-the-next-epoch.md) |
| 157 | [After a long outage a start waits ten minutes for the silent](157-waiting-after-an-outage.md) | If a validator's last vertex is over a minute old, and at most `f` peers answer that they are signing, it waits for every silent peer. It waits ten minutes. SIGUSR1 ends the wait. | in force |
| 166 | [A height that only the closing rule gives is signed in the next epoch](166-a-closing-height-is-signed-in-the-next-epoch.md) | A plan's signer signs such a header under the plan's digest and epoch. A verifier takes that signature only once it has followed that hand-over, and only on the heights that it counts. | in force |
| 167 | [A plan that gives heights up carries its signed reports](167-a-plan-carries-its-signed-reports.md) | A reporter signs its token with its last header, its vertices and parcels, and its state's height. Every signer holds the plan to those, for each token in it. | in force |
| 190 | [Every signer of a hand-over has the state at its base](190-every-signer-holds-the-base.md) | A validator signs only if its folder or the plan gives it the base's state. So every report carries a state by default. | in force |
| 191 | [Signers of a `--give-up` read the reports at first hand](191-signers-read-the-reports-at-first-hand.md) | `sign` holds the plan to the reports that its operator was sent. A folder that has lost data signs only with every validator's, or with its operator's word that one can give none. | in force |
| 220 | [A report is of one attempt](220-a-report-is-of-one-attempt.md) | `report` signs a name that the operators have given this attempt, and `sign` counts only reports with that name. With no name, it counts a report whose folder is on its own machine and still has that report's token. A folder that has lost data needs one from each validator that has not signed, and is not called absent. | in force |

## Ledger

|  | Page | Decision | State |
| --- | --- | --- | --- |
| 011 | [Parallel execution that beats a plain loop](011-execution.md) | Threads execute stretches of a block optimistically, and conflicts are repaired without coordinating for each transaction. | in force |
| 012 | [The shape of the state and its tree](012-state-layout.md) | Balances and profiles lie under separate trees, and profiles are kept in shared pages that are copied on write. | in force |
| 051 | [Opening accounts in a file](051-opening-accounts-in-a-file.md) | A genesis may name a CSV file of opening accounts by its BLAKE3 digest, so that no client reads them. | in force |
| 056 | [References, cosigners and caps in the ledger](056-caps-and-cosigners.md) | References, cosigners and caps are encoded so that a batch without them keeps its bytes and digest. | in force |
| 084 | [One list of epochs, which every verifier in a program shares](084-one-list-of-epochs.md) | A `Chain` is one epoch's view of a shared list of verified hand-overs, and each header names its epoch and the root of all earlier headers. | in force |
| 093 | [The council's ledger](093-the-councils-ledger.md) | A decree lists an asset or suspends a venue from the next height. A suspended key's batches are dropped. One decree at most waits for a new epoch, and the ledger says when the present one ends. | in force |
| 094 | [A cycle nets in one commit](094-netting-in-one-commit.md) | A `net` applies all its trades, takes out the last debit of the lowest short account until none is short, and then tries those trades one by one. Of the accounts that overdraw a shared funder, only the neediest is short. | in force |
| 095 | [What a net costs](095-what-a-net-costs.md) | A `net` is a stretch by itself, and runs once on one thread, on a copy of the accounts that it can reach. It weighs 16 for each trade and posting. | in force |
| 101 | [The protocol's version belongs to an epoch](101-the-version-belongs-to-an-epoch.md) | A genesis names the version of epoch 0, and a hand-over that of the next. Every verifier reads protocols 9 and 10, and a validator runs only 10. | in force |
| 111 | [Issuers, pledges and administrators](111-issuers-pledges-and-administrators.md) | Each account has one controller: its pledgee, else its keeper's administrator, else its keeper. A batch with an `issue` or a `redeem` runs serially, in the ledger's own crate. | in force |
| 116 | [Each venue gets a salted leaf at every height](116-privacy-between-venues.md) | A private height commits to one salted view for every venue, and blinds every venue's nonces afresh. A venue reads an account through a question that all validators answer. An open chain keeps every byte. | on test chains |
| 117 | [Guessing that a credit covers it](117-guessing-that-a-credit-covers-it.md) | Speculation guesses that an account which its window credits is not short, and a window runs in order unless guessing has lately paid. | in force |
| 123 | [A cycle's slices join in the ledger](123-slices-join-in-the-ledger.md) | No batch grows. The ledger nets as one all the chained nets that commit back to back, and coded parcels order such a cycle whole. | partly superseded by [151](151-slices-wait-beside-the-ledger.md) |
| 125 | [Towards three million a second, on four validators of two cores](125-three-million-a-second.md) | A checkpoint keeps an undo log, packets are sealed with AES-GCM, the API keeps the last second's heights, and the limits that bound the rate follow from `uplink_mbit`. | in force |
| 151 | [A net's slices wait beside the ledger](151-slices-wait-beside-the-ledger.md) | The ledger commits a net's slices only together. Execution keeps those that are ordered early, and adds them to the height that orders the last. | in force |
| 178 | [A checkpoint marks the nets that grow](178-a-checkpoint-marks-the-nets-that-grow.md) | Every checkpoint lists the slices that wait, and lists a net's last one twice if the net has lately gained a slice. A sweep drops only the unmarked. | in force |
| 179 | [The net that should end soonest has the room](179-the-net-that-ends-soonest-goes-first.md) | Waiting slices count by their bytes, and nothing is reserved. Over 24 MiB, the nets with the longest time left lose slices. | partly superseded by [201](201-nets-also-take-turns.md) |
| 200 | [A key can bar what it cannot commit](200-a-key-can-bar-what-it-cannot-commit.md) | A suspended key's withdrawal is still dropped, but bars its ids in the venue's leaf until the key is replaced. A read key is revoked by a bar too. | in force |
| 201 | [Nets also take turns](201-nets-also-take-turns.md) | Each venue has one waiting net in a line. The head of the line loses no slice, and the rest of the room goes to the nets that should end soonest. | in force |
| 202 | [Dear batches count for more, afterwards](202-dear-batches-count-for-more.md) | Weights stay. Execution estimates what one batch of each height really cost, and carriers multiply that venue's weight by the ratio. | in force |

## Links

|  | Page | Decision | State |
| --- | --- | --- | --- |
| 007 | [Each message as it comes, or in bulk](007-each-message-or-in-bulk.md) | A validator drains its sockets at an interval that follows its load. | in force |
| 009 | [Links between validators](009-links.md) | Links authenticate with the validators' raw keys, the lower number dials, and a full queue ends the link. | partly superseded by [041](041-packets-of-our-own.md) |
| 041 | [QUIC, TCP, or packets of our own](041-packets-of-our-own.md) | Links send their own UDP packets, with copies of urgent messages, and use neither TCP nor QUIC. | in force |
| 088 | [Finding a path's size, and noticing a stalled queue](088-finding-a-paths-size-and-noticing-a-stalled-queue.md) | A link chooses among four sizes of packet by sending one padded packet of each. A validator is unhealthy once a batch has waited 10 s with none of its queue, and none of that venue, ordered. | in force |

## Memory

|  | Page | Decision | State |
| --- | --- | --- | --- |
| 006 | [A warm heap](006-a-warm-heap.md) | A validator touches its heap at the start, so that growth under attack does not wait for fresh pages. | in force |
| 033 | [Decoding in bounded memory](033-decoding-in-bounded-memory.md) | Transactions stay encoded and are decoded a stretch at a time, and the compiler refuses lists that could outgrow their bytes. | in force |

## Mempool

|  | Page | Decision | State |
| --- | --- | --- | --- |
| 003 | [Copies after a stall](003-copies-after-a-stall.md) | A standby starts its hold again after a stall, and the client no longer forces a late batch to be proposed. | in force |
| 025 | [Overload](025-overload.md) | In an overload, what a validator carries follows the pace of the rounds. | partly superseded by [075](075-one-rate-limiter.md) |
| 042 | [Taking the batches out of the vertices](042-parcels.md) | Batches travel in parcels beside the vertices, which acknowledge them, and a parcel is ordered on enough acknowledgements. | in force |
| 046 | [Common and scarce parcels](046-common-and-scarce.md) | A parcel that few validators hold is ordered only within 2 MiB of room in each height. | in force |
| 061 | [Acknowledging by digest, or by bitmap](061-digest-or-bitmap.md) | Vertices acknowledge parcels by digest, since a bitmap would add 90 ms to the p99. | in force |
| 075 | [One rate limiter](075-one-rate-limiter.md) | One congestion window limits the weight that each venue has between being seen in a parcel and being certified. | in force |
| 100 | [Coded parcels run behind a preview, and their counts ride in the header](100-coded-parcels.md) | Venues erasure-code their cycles over carriers drawn by lot, in a crate of its own. Counts of acknowledgements carry over in each height's `resume`, and age by rounds, so that a validator knows how long to keep a stripe. | partly superseded by [119](119-coded-parcels-go-near-first.md) |
| 119 | [Coded parcels go to the nearest first, and whole batches have a relay](119-coded-parcels-go-near-first.md) | Coding is the data plane to keep. The pieces that a stripe needs go to the venue's nearest validators, and the lot holds spares. A stripe is ordered on 45% of the acknowledgements, within a budget. A validator relays whole batches. | on test chains |
| 058 | [A pace for each venue](058-a-pace-for-each-venue.md) | Carriers pace each venue, so that its flood cannot fill the heights. | superseded by [075](075-one-rate-limiter.md) |

## Operations

|  | Page | Decision | State |
| --- | --- | --- | --- |
| 031 | [Versions, and files that ignore nothing](031-versions.md) | The protocol, the links and the data folder each have a version, and no file that people write ignores a key. | in force |
| 049 | [History as files](049-history-as-files.md) | History is exported through the API as files of certified heights, and restored into a stopped validator's log. | in force |
| 063 | [A ceremony that trusts nobody](063-a-ceremony-that-trusts-nobody.md) | The genesis keeps each member's signature on its own entry, and every reader checks them all. | in force |
| 074 | [Timers in one table](074-timers-in-one-table.md) | Every timer is a key of one table in the config, under its field's name. | in force |
| 081 | [New formats run on test chains until their migration exists](081-previews.md) | A test chain's genesis may turn on parts of the next protocol by name, and a real chain refuses them. | in force |
| 083 | [Exports from a checkpoint, and archives by default](083-exports-from-a-checkpoint-and-archives-by-default.md) | An export starts from a validator's newest certified checkpoint, and the first `f + 1` validators of a real chain, at most three, are set up as archives. | in force |
| 104 | [The offline hand-over renames a folder, and replaces the override](104-the-offline-hand-over.md) | Stopped validators seal their folders and sign one base. `apply` renames the files, rewrites only the end of the log, and leaves a checkpoint at the base. The override for lost disks is deleted. | in force |
| 129 | [A real chain changes its venues in an offline hand-over](129-venues-change-in-a-hand-over.md) | An offline hand-over that the council signs may admit, re-key and remove venues, and replace the council. | in force |
| 141 | [A signer consents to a named height](141-consent-to-a-named-height.md) | Before it seals, a signer refuses any loss that another plan might avoid, until its operator names the height with `--discard-to`. | in force |
| 142 | [A plan carries its orders, and its signers check them as a decree](142-a-plan-carries-its-orders.md) | A proposal holds its orders and signed contributions. The drafter, `review` and every signer derive the charter from them, by the code that checks a decree. | in force |
| 165 | [Signers who have split move up to the higher plan](165-a-split-ends-at-the-higher-plan.md) | Plans are ranked by their base's position, then `gives_up`, height, number of suspensions, number of reports and digest. A signer may leave its plan for a higher one, once `n - quorum + 1` validators that have not signed its own have signed higher ones. | in force |
| 195 | [A give-up begins a history, and a repeat follows its lost receipts](195-a-give-up-begins-a-history.md) | A batch names the last `--give-up` in place of the chain id, so every earlier one lapses. A client that signs an id again strikes out each line that had failed, or whose numbers may have changed their meaning. | in force |
| 225 | [Mark whatever no path joins to its epoch's base](225-marking-what-no-path-joins.md) | After any hand-over, an older header is refuted, proved or marked as unanchored, by one rule. Clients fetch the proof unasked. | in force |

## Ordering

|  | Page | Decision | State |
| --- | --- | --- | --- |
| 001 | [Parents as layers](001-parents-as-layers.md) | A vertex names its parents by one bitmap and one digest for each round that it cites. | in force |
| 002 | [The job, the target and the choice of protocol](002-the-job-and-the-protocol.md) | Order on an uncertified DAG, and judge every design by the p99 of a venue's wait, with the onset of faults counted. | in force |
| 024 | [Getting header signatures out](024-header-signatures.md) | Signatures on headers travel on their own, and heights are not executed ahead of their commit. | in force |
| 038 | [Doubts in place of complaints](038-doubts.md) | Vertices carry accusations of peers that hide vertices, in place of evidence, fines and sentences. | partly superseded by [077](077-bounded-history.md) |
| 043 | [Splitting the validator by lifetime](043-rooms.md) | The validator is split by lifetime into ordering, parcels, finality and peers. | partly superseded by [072](072-the-fields-words.md) |
| 047 | [Two leaders, and backups behind them](047-lineups.md) | Two leaders take turns, each with its own backups in the same round. | partly superseded by [078](078-complaints.md) |
| 052 | [Forgiving: doubts that lapse, and waits that fall](052-forgiving.md) | Accusations lapse after a probation, and long waits fall again. | partly superseded by [079](079-pruning-the-defences.md) |
| 053 | [Meeting the simulator's bounds](053-meeting-the-bounds.md) | The simulator's failing seeds were mended by small rules for fetching, dating parcels and checkpoints, and its bounds were kept. | in force |
| 054 | [What liars may ask for, and what they may have copied](054-what-liars-may-ask-for.md) | A peer that is proved to have lied gets a sixteenth of the budgets for requests. | in force |
| 055 | [One deadline, which nothing puts off](055-one-deadline.md) | A round has one deadline, which no missing history puts off. | partly superseded by [077](077-bounded-history.md) |
| 071 | [A rival protocol, which we measured and did not take](071-a-rival-protocol.md) | Keep the DAG commit rule, and do not take a rival with one stable leader and late votes. | in force |
| 072 | [Rules apart from policy, in the field's words](072-the-fields-words.md) | `consensus` holds only what decides a header, policy lives in `validator`, and names are the field's own. | in force |
| 077 | [Bounded history](077-bounded-history.md) | Validators bound what any vertex can make them fetch, and take a slow path for the rest. | in force |
| 078 | [Complaints in place of three judgements](078-complaints.md) | A leader is replaced when its slot is skipped, or when a majority complain of it in their vertices. | in force |
| 079 | [Pruning the defences, and why 40 remain](079-pruning-the-defences.md) | A defence stays only if a test fails without it. | in force |
| 089 | [Building the next ordering core, and where it left its design](089-building-the-next-core.md) | The core of the design is one crate with no I/O, in which a vote may jump to a proved anchor and every anchor can be judged from a small state. | on test chains |
| 090 | [A leader is timed in rounds as well as in seconds](090-a-leader-is-timed-in-rounds-too.md) | The next core blames a leader for a late commit only once a lap of rounds has gone by too, and its beat backs off only while commits lag. | on test chains |
| 091 | [An idle chain rests, and any one validator wakes it](091-an-idle-chain-rests.md) | With nothing to order, the next core signs a round every 2 s, or as soon as anyone else has signed it. | on test chains |
| 092 | [A doubt begins short, and a late vertex earns none](092-doubts-that-grow.md) | The next core doubts an author only for a vertex that came in time or was fetched, for 64 rounds at first and four times longer for each repeat. | on test chains |
| 096 | [The next core runs behind one trait, and its counts of acknowledgements ride in the header](096-hosting-the-next-core.md) | A validator drives either core through one trait. Under the next core, counts of acknowledgements carry over in the header's `resume`, and a validator acknowledges a draft only if it knows its true age. | on test chains |
| 097 | [The chain's time can be set back, and each stamp is held to most validators' clocks](097-a-time-that-heals.md) | A time is a pair that never falls, though its reading can. A validator stamps its own clock unless a majority contradicts it. Only parcels with deadlines need timely acknowledgements. | in force |
| 106 | [The next core sends copies only where they can help](106-the-next-core-copies-less.md) | A vertex goes three times only in a narrow quorum, a standby waits for as long as the commits lag, and each peer is served from its share of one allowance. | on test chains |
| 107 | [A round of the next core waits briefly for its anchor](107-a-round-waits-briefly-for-its-anchor.md) | A validator gives the last round's anchor three beats from its own last vertex. The depth of rounds stays 1. | on test chains |
| 108 | [The next core ends a term when its proofs stop](108-ending-a-barren-term-sooner.md) | A validator wishes when its lock has not risen for `T/2` and half a lap. A new term is spared for `T/4`, `T` doubles at every brief term after the first two, and a chain of anchors goes on until a rival's is proved. | on test chains |
| 114 | [A term of the next core opens on a quorum, and its timeout is shared](114-a-term-opens-on-a-quorum.md) | The lot and every timer run from when a quorum is in the term. Vertices carry their author's `T`, which doubles quickly only while some validator looks slow. | on test chains |
| 115 | [Pipelined rounds are a preview, and receipts on locks are only reserved](115-pipelined-rounds.md) | The preview `pipeline` keeps two rounds in flight, and one while CPU is short. A stripe still needs `2f + 1` acknowledgements. Receipts on locks have room in the format, and are not built. | on test chains |
| 121 | [An epoch ends in the ledger, and only the core starts again](121-changing-the-epoch-while-the-chain-runs.md) | A quorum's `ready` notes end an epoch. Validators sign the hand-over, and start a new core in the same process, with the same links, log, time and queued batches. | in force |
| 128 | [Tickets travel alone, leaders always ping, laggards vote, and links are signed](128-mending-the-third-attack.md) | The next core sends a ticket outside the rounds, and signs a proof's links. It loses its exceptions for a resting leader, a validator that is left behind, and a padded proof. | on test chains |
| 130 | [The default core stays, and the next one is a preview](130-the-default-core-stays.md) | The next core did not pass its gate, so real chains keep the released core and its standbys. The next core, last mended at `1189ee40`, stays as a preview for test chains. | in force |
| 150 | [One program runs protocols 10 and 11](150-one-program-runs-two-protocols.md) | Every rule that changed asks for its epoch's version. A validator runs either, and any hand-over raises a chain to 11. | in force |
| 152 | [A minority of clocks decides nothing](152-a-minority-of-clocks-decides-nothing.md) | A batch with a deadline needs timely acknowledgements from a majority. A validator keeps its peers' clock readings until better ones come. | partly superseded by [174](174-confirmations.md) |
| 173 | [Rounds wait for a far holder, but only in a bare quorum](173-rounds-wait-for-a-far-holder.md) | A parcel always needs `f + 2` holders. If only an absent validator can be the last, five rounds wait for it, each twice as long as the one before. | in force |
| 174 | [A deadline needs a majority's clocks, and not their vertices](174-confirmations.md) | An old parcel with a deadline is also in time if `f + 1` validators confirm it. Each does so only if a majority's clocks, read after the batch came, had not passed its deadline. | in force |
| 175 | [In a stall, leaders are drawn by lot](175-leaders-by-lot-in-a-stall.md) | In a round that is more than 12 past the last anchor, slots rank by a verifiable random number that each vertex shows. The rotation ranks below them. | in force |
| 205 | [No minority holds the time back while the majority signs](205-no-minority-holds-the-time-back.md) | A height's time is at least what a majority have lately stamped. A decree is ordered like a batch with a deadline. A peer whose clock leaps is doubted, and stops nobody else's signing. | in force |
| 021 | [How many anchors, and which](021-anchor-schedule.md) | Each round has four anchors, drawn from the best placed third of the validators. | superseded by [047](047-lineups.md) |
| 023 | [The first second of a fault](023-the-first-second-of-a-fault.md) | Validators shun peers that make them fetch, to shorten the first second of a fault. | superseded by [038](038-doubts.md) |
| 044 | [A bench of anchors, and one deadline](044-the-bench.md) | A small bench of anchors keeps its seats until they fail, and a round has one deadline. | superseded by [047](047-lineups.md) |

## Signatures

|  | Page | Decision | State |
| --- | --- | --- | --- |
| 015 | [Signatures at the edges](015-signatures-at-the-edges.md) | A signature must get the same verdict alone and in any batch of checks. | partly superseded by [064](064-a-mature-library.md) |
| 022 | [Checking signatures as late as possible](022-checking-late.md) | A validator checks vertices' signatures as late as it can, so that it checks more of them together. | in force |
| 035 | [What a false signature may cost](035-what-a-false-signature-may-cost.md) | Signatures are checked in groups that stand or fall whole, so no pattern of false ones costs more than two passes. | in force |
| 050 | [Checking signatures from tables](050-tables-of-multiples.md) | Signatures are checked from precomputed tables, on Fiat Cryptography's field arithmetic. | partly superseded by [064](064-a-mature-library.md) |
| 064 | [A mature library for real chains](064-a-mature-library.md) | A real chain signs and checks with ed25519-zebra alone, and only a test chain may use the quicker, unreviewed ways. | in force |

## Storage

|  | Page | Decision | State |
| --- | --- | --- | --- |
| 155 | [One function says what a folder lacks](155-what-a-folder-lacks.md) | `StoreReader::lacking` gives the damaged heights, and on an archive the missing ones from `archive_from_height` on. Repair, health and the metrics read it. Catching up reads none of it, since missing history must not keep a validator from voting. | in force |

## Tools

|  | Page | Decision | State |
| --- | --- | --- | --- |
| 004 | [Generating workloads](004-generating-workloads.md) | The generator keeps each workload's stated shares of failures and of busy accounts at any length of run. | in force |
| 005 | [Measuring a run](005-measuring-a-run.md) | The lab times and checks a run from outside the validators, and averages their costs over the time for which each was up. | in force |
| 008 | [Liars that bite](008-liars-that-bite.md) | Each liar is written against the defence that it meets, and not in its crude form. | in force |
| 019 | [The simulator, and what it found](019-simulator.md) | A deterministic simulator runs the real code, and makes seeds cheap by remembering signatures' verdicts behind a feature. | in force |
| 020 | [A check that shares no code](020-independent-check.md) | A check in Go, which shares no code with the product, records the bytes that clients send and get, and judges them afterwards. | in force |
| 027 | [Liars that write their own vertices, and pests](027-liars-that-write-their-own-vertices.md) | Liars may choose their own parents and recipients, and pests misuse the API. | in force |
| 028 | [A simulator that charges for bytes, packets and signatures](028-a-simulator-that-charges.md) | The simulator charges a fixed price for counted work, and counts memory at the allocator. | in force |
| 029 | [Searching for attacks](029-searching-for-attacks.md) | A search breeds attacks from a few rules, each of which changes one choice for some liars in some rounds. | in force |
| 030 | [A lab that says what it knows](030-a-lab-that-says-what-it-knows.md) | The lab reports a violation only when two things that it saw disagree, and otherwise says that it could not check. | in force |
| 037 | [Aiming the liars again](037-aiming-the-liars-again.md) | Someone with no part in the defences aims each liar at them again after a change of design. | in force |
| 040 | [Model-checking the rules for parcels](040-model-checking-parcels.md) | Three small Stateright models check the rules for parcels, and call the real code. | in force |
| 070 | [Model-checking bounded history](070-model-checking-bounded-history.md) | A model checks bounded history on the real rules, rebuilt for each move. | in force |
| 110 | [The independent check judges across hand-overs](110-judging-a-hand-over.md) | The judge follows hand-overs from the genesis, and files a given-up header apart from the log. It excuses a lost receipt only if the operators asked to give up and the hand-over says so. | in force |
