# Trying to starve a venue, fill a validator or hold back a return

An independent check began at 22:58 UTC on 8 January 2027, read the code at `e70a7c1c`, and wrote this page at 23:55. Its last attack ended at 23:46, and interruptions took about 20 minutes before that. **So it was less than the hour that was asked for.**

**It starved a venue and held back a return, both on the default chain with no liar. It did not fill a validator's memory. Not every new decoder has been fuzzed.**

Real networks had four validators on `internet`, with mutual TLS and assertions on. The machine was busy and each case ran once, so the times are rough. The scripts that played the venues are not in the repository.

## What broke
| Chain | Fault |
| --- | --- |
| Default | [Six venues fill every queue](../bugs/mempool/six-venues-fill-the-queue.md) |
| Default | One flooding venue keeps a returning validator behind. It has no test. |
| `parcels` | [Nine venues fill a carrier's queue](../bugs/mempool/stuck-pieces-fill-the-queue.md) |
| `parcels` | [False stripes cost their venue nothing](../bugs/mempool/false-stripes-cost-nothing.md) |
| `parcels` | [Unfinished stripes flush the rings](../bugs/mempool/unfinished-stripes-flush-the-rings.md) |

### A return beside a flood
One venue sent settles of 16,384 postings over 20 million accounts, four to a request, on an otherwise quiet chain. A real validator was killed, and started again.

| The flood | Away | Until it served reads |
| --- | --- | --- |
| Small amounts, 21 requests open | 60 s | About 120 s |
| Amounts of nine bytes, which fail, 9 open | 10 s | About 68 s |
| The same, 21 open | 10 s | Not while the flood lasted. It was 155 heights behind after 17 s, and 215 after 43. The flood stopped at 52 s, and it was current at 74. |

Its execution took under 40% of a core, and its ordering under 15%. So the likely limit is fetching, with one request of at most 4 MiB for each of three peers. That was not proved. By reading, other venues' traffic would narrow the flood, and more peers would widen the fetching.

## What held
These are from `tidewater-lab measure`, on seed 0. The simulator has no congestion control. In `away`, the absent validator is one of the `f`.

| Scenario | Validators | Transactions a second | Away, s | Current after, s |
| --- | ---: | ---: | ---: | ---: |
| `away`, and with each of `drip`, `stall`, `falsify` and `deny` | 7 | 4,000 | 600 | 13.2 to 13.4 |
| `away+drip` | 16 | 40,000 | 600 | **25.9**, where 30 is the target |
| All four vices, with `checkpoint_transactions=500000` | 16 | 4,000 | 600 | 13.2 |
| `away+drip`, with `--preview core,parcels` | 7 | 4,000 | 600 | 9.7 |
| `away+drip+pests` | 7 | 4,000 | 60 | 6.8 |

No simulated validator held over 53 MB beside its ledger. Real ones peaked at 420 MB with 20 million accounts, and at 133 MB under floods of pieces, with 100,000 accounts.

`outage` also ran beside `dribble`, `stuff-bytes` and `flood`, and each return was reported as about a second. With `f` of `dribble` or `flood`, cycles waited for about as long as the outage, which makes `f + 1` faults.

False stripes of 1,600 batches did no more harm than those of 110. By reading, a liar cannot alter a served height's signatures or results, nor overflow an awaited batch's nonces.

## Fuzzing
This is by reading `fuzz/` against the encodings added since `a7e4c72`. No fuzzer was run.

| New decoders | State |
| --- | --- |
| Those of `ordering`, `pieces`, `net`, `decree` and `hand_overs` | Each has a target, and [a recorded run](../measurements/how-far-the-fuzzers-have-run.md). Those runs came before relays, spares, issuers and changes of epoch while running. |
| The fetcher's requests and replies, and protocol 10's headers, batches and records | Older targets reach them. **The recorded runs of those 17 targets are from before `a7e4c72`.** |
| `HistoryPage`, `Confirmation`, `PagesProof` and `CouncilRead`, which a client takes from a validator | **No target.** The last one's proof has one. |
| `View`, `Answered` and `Awaited`, of the previews | **No target** |
| `Seal` and `Converting`, on the disk, and the gateway's requests | **No target** |

The target `api` has no seed for any new route.

## What was not tried
- More than 16 simulated validators, or more than four real ones.
- New kinds of liar, or any liar among real processes. Liars and hostile venues acted together only in `away+drip+pests`.
- Liars that ask for chunks of heavy heights, or attack the download of a large checkpoint.
- Floods of reads or connections, and a limit on a process's memory. Memory was only watched during other attacks.
