# The promises to venues in protocol 12

An independent test judged 131 promises on the programs of `0df050ca`: **86 held, 6 were broken, 39 have changed, and none was left untried.**
It did not get a line paid twice, revive a right, or get a false final answer from a program. One recipe of the manual did give a false answer.

They are areas L, C, K, F and V of [the list](the-promises-at-402024df.md), its weakenings and contradictions in those areas, and 15 that the manual has added.
The column "By" says what a verdict rests on: this test's own **try** on real processes (122), an existing **test** that it read and saw pass (2),
or, for a row about wording, only the **manual** at `c0a888f9` (7). A verdict of held means that these tries found no fault, and a row names any large part that was left.
"Changelog" is that of `0df050ca`. The scripts are not in the repository.

## What is broken

None of these moves money.

| Id | What happens |
|-|-|
| N1 | A withdrawn or expired cycle's `submit --json` has no `error`, and has `"failures": []`. It exits with 1, but the manual's `jq -e '.failures == []'` called it paid. `c0a888f9` mended that recipe. The report is unchanged. |
| C20 | `cosign sign` signs a draft from before a hand-over, which can never commit. |
| C25 | The gateway answers a suspended key's cycle with 409, not 403. |
| C26 | 29 fields of the gateway's OpenAPI document have no description. |
| C34 | With `--json`, a bad flag prints no JSON, and a damaged statement prints invalid JSON. |
| Z20 | The help of `localnet --no-strangers` is false of a private chain. |

**All six have since been mended,** each but Z20 with a test. [N1 has its own page](../bugs/clients/an-unpaid-cycle-had-no-failures.md). In C26, a field that lists its words, such as `answer`, still has no text. In C34, a statement that fails midway stays unclosed on purpose, and the error now has the last line to itself.

## How it was tried

Chains were real ones of four validators on one busy machine, open and private. The example venue, Z20 and the Python tests used test chains, and the proxy one validator.

- **The model** is the ledger's page written again in Python, with a client written from the formats. Three runs, two of them private, compared 22,799 outcomes of 724 random batches, and then every balance. None differed.
- **The storms** had two gateways, two commands and Python race for the same ids. One try in eight sent another cycle, and some withdrew. Clients were killed, and their journals deleted and rolled back.
  Co-signed trades, an event reader and an indexer ran beside them. Three storms had 4,117 calls, 653 paid ids and 82 faults: kills of one, two or all validators, pauses, wipes, suspensions, changes of epoch, and kills and pauses of gateways.
  Every answer agreed with the log. Two more were not judged whole, because of a mistake in the judge. No storm left a cycle half paid, so half-paid ids were made by hand.
- **Losses:** all disks were put back to old copies and the chain restarted, also twice running. One chain was forked by old images, one pruned by wiping each disk in turn, and one given a successor.
- **Input files:** 191 variants of a cycle, a directory, orders, opening accounts and a client's file, as people and spreadsheets save them. None was misread in silence. Opening accounts are refused with their columns in another order.

No validator lied in these runs, and no disk lost power. C15 rests on the existing tests of false answers.

## What the earlier releases stored

Each of `a7e4c72`, `402024df` and `0f4186d4` ran a real chain with its own program, which today's then migrated. **Everything opened whole:** data folders, journals with an unfinished cycle,
saved receipts, settled and open drafts, SQLite books, cursors, exports and read keys. The last two releases' gateway journals and cursors went on too, and so did their half-paid ids.
Old ids gave their receipts with and without their journals, and history audited from height 1. Chains of those two that had freed ids or given up heights paid nothing again.

| CI's step | Does |
|-|-|
| `.ci/migration` | The same for each release, on a real chain: `test_all_that_users_stored_goes_on` passed here for all three. It opens no old books in PostgreSQL, and no old gateway's cursor. |
| `.ci/hand-overs` | Migrates from each release, but on a test chain. It was read, and not run. |
| `.ci/books` | Only holds pinned camt files against ISO's schema. It opens no old books. |

No old release's books in PostgreSQL were tried here either. The books' own tests imitate them.

## The ledger

| Id | Verdict | By | Evidence |
|-|-|-|-|
| L1 | held | try | Whole batches took consecutive positions, and a failed line used its nonce. Another chain, an altered line and a missing cosignature were refused. |
| L2 | held | try | A late batch was `expired`. One with an `after` waited, and committed once that nonce was used. |
| L3 | held | try | 1,024 transactions and 15 cosigners committed. 0, 1,025, 16, over 256 KiB, nonces past 64 bits and cosigners that fall or lack a deadline were refused. |
| L4 | changed | try | It gains `on_hold` and `above_ceiling`, as the ledger's page says. Each reason was seen, and the limits of 4,096 and 256 were exact. The order was tried for two pairs only. |
| L5 | changed | try | Ids end at a ceiling, not at 2^44 (changelog). An open id kept another cycle out, and a cosigner cancelled with one nonce. |
| L6 | held | try | Balances equalled the model's. `outstanding` followed an issue and a redemption, and stopped at exactly 2^63 − 1. |
| L7 | changed | try | On a private chain `declined` names no account (changelog). Every outcome equalled the model's, with amounts up to 2^63 − 1. |
| L8 | held | try | The model, with cosigners, pledges, suspensions and administrators. `frozen` and `halted` follow the three checks. |
| L9 | held | try | The model. 16,384 postings were taken, and 1, 16,385, a zero and a repeated account were refused. |
| L10 | changed | try | A hidden funder's shortfall is `declined` (changelog). Draws and shortfalls equalled the model's. |
| L11 | held | try | Every meter's room equalled the model's, also after co-signed batches. |
| L12 | held | try | The model, on nets of up to 25 trades. 8,192 trades were taken, and 8,193 or 33,000 postings refused. |
| L13 | held | try | The model, with shared funders and repayments. |
| L14 | held | try | Two chained nets joined, and two unchained ones failed apart. A net in eight slices, raced by a withdrawal, was paid whole four times and not at all once. |
| L15 | held | try | The model. |
| L16 | held | try | The model. |
| L17 | held | try | The 100,001st `open` failed. In the model meters counted against a quota of 9. |
| L18 | held | try | The model, which sends these lines in co-signed batches too. |
| L19 | held | try | The model. |
| L20 | held | try | The model. |
| L21 | changed | try | A lapse is now final, and a halt, freeze or hold stops a pledge's clock (changelog). The keeper could undo nothing in force, and a setback of an hour revived nothing. |
| L22 | held | try | 64 characters were taken. 0, 65, a tab and unknown keys were refused. |
| L23 | held | try | Thirteen decrees signed by hand gave the expected outcomes, among them a repeated, an unordered and a false councillor. |
| L24 | changed | try | The order says whether pledgees keep their rights, and the key reads only its own ids (changelog). Mandates and draws failed, and credits arrived. |
| L25 | held | try | A voided pledge returned at `resume`, the administrator lost its rights, and a refused id was then paid once. |
| L26 | held | try | A listing used no quota, a second of its name was refused, and `asset` gave it an issuer. |
| L27 | changed | try | Such orders now act on a real chain (changelog). Suspending every venue, an empty council and a minority threshold were refused. |
| L28 | changed | try | A decree that only suspends outlives others (the council's page). It passed once, and an empty decree cancelled one. Other decrees were voided, or expired. |

## Clients

| Id | Verdict | By | Evidence |
|-|-|-|-|
| C1 | held | try | No line was paid twice in the storms, or after pruning, a restart, a fork or a succession. The exception for freed ids is gone. |
| C2 | held | try | The same receipts came back with and without the journal. All three values of `run` were seen. |
| C3 | held | try | 2^20 lines were paid, and one more refused. UTF-16, another order of keys, `--unordered` and Python gave the same cycle. |
| C4 | held | try | 20,002 lines that each need the last one's money all settled. |
| C5 | held | try | The status and `failures` were right in the storms. But see N1. |
| C6 | held | try | Each of the four ended its id. After `used_before` the missing 1,476 lines of 2,500 were paid. |
| C7 | changed | try | An invalid try at a used id is `id_in_use` (changelog). At an unused id each refusal left it new. |
| C8 | held | try | Every withdrawal in the storms listed exactly what the log shows. A half-paid id listed its batch, and paid no more. |
| C9 | held | try | 2^32 ids were closed, and one more refused. Both limits gave `too_many_runs`, and closing cured it. |
| C10 | held | try | A cycle expired on a thin link, and its repeat paid it once. A later `--valid-for` did not end one that began without. |
| C11 | held | try | No timestamp in the storms passed its cut-off. The journal kept one, and a late half-paid cycle was withdrawn. |
| C12 | held | try | `paid` agreed with the log in the storms, and left an unused id payable. |
| C13 | held | try | Under `strace` the journal was synced before the batch was sent. An interrupted id was listed, and not resent. |
| C14 | held | try | Each of the five codes. An altered receipt with a good checksum was refused. |
| C15 | held | test | `sdk/python/tests/test_liars.py` passed, with false receipts, expiries and reads. My own altered receipts, drafts and history were refused. |
| C16 | held | try | Both variables led through my proxy with its login. `NO_PROXY` and loopback bypassed it. |
| C17 | held | try | Names and numbers mixed rightly. `0.001`, `1e2`, `1,50`, a bare number and a wrong asset were refused. |
| C18 | held | try | No trade was paid twice in the storms. A second trade under a used id moved nothing, and an altered draft was refused. |
| C19 | held | try | It worked with no network. A forged distant deadline was not signed. On a private chain it needs the venue's opening, as the manual says. |
| C20 | broken | try | `sign` signs a draft from before a migration unless it is of protocol 9, even with `--epochs`. That draft can never commit. Every other refusal held. |
| C21 | held | try | 10 s by default. A late withdrawal failed with the receipt, and `--out` spared another file. |
| C22 | held | try | Both signers and a lost journal got one receipt. No `superseded` trade in the storms moved anything. |
| C23 | held | try | The room was exact, and a repeat did not refill it, even after a migration or restart. A refused cap left no mandate. |
| C24 | held | try | Gateways were killed, paused and hung up on in the storms. A restarted one listed its unfinished id, and sent nothing. |
| C25 | broken | try | A suspended key's cycle gets 409, where the manual and the changelog say 403. The other statuses held, and a cut upload paid nothing. |
| C26 | broken | try | 29 fields of `/openapi.json` have no description, such as `Standing.state`. 512 MiB, `/health` and the directory's reload held. |
| C27 | held | try | Every route but the two gave 401. A page's request, an old token and a readable token file were refused. |
| C28 | held | try | The storms used two gateways' ids and cursors at random. |
| C29 | held | try | Python raced the others in the storms, and eight classes of error were raised as listed. The default patience was not timed. |
| C30 | held | try | Eight threads, a cancellation, `close` and a fork. The exit and the lock rest on `test_interpreter.py`, which passed but was not read. |
| C31 | held | try | The cursor resumed, `min_height` refused a lower height, no flipped byte verified, and two renewals paid once. |
| C32 | held | try | With SoftHSM: the commands, Python, the gateway and a councillor. A validator was refused. Exporting the key was not tried. |
| C33 | changed | try | It signs once at a start, not twice a connection (the HSM's page): four signatures for three batches. The id was paid after `signing_failed`. A PIN refused in mid-run was not tried. |
| C34 | broken | try | A bad flag prints no JSON. A damaged statement prints half an object and then the error, though the manual says that it is streamed. Both fail by their status. |

## Books

| Id | Verdict | By | Evidence |
|-|-|-|-|
| K1 | held | try | Each venue's books equalled the model's balances. An export with one altered reference was refused as `bad_history`. |
| K2 | held | try | The indexer was killed throughout the storms, and six times on PostgreSQL. The rows matched, and an old copy caught up. |
| K3 | held | try | A later height and time were `books_behind`, and a deleted row `books_damaged`. Queries ran with no network. |
| K4 | held | try | A read key sufficed, another's line was absent, and a second indexer was locked out of both databases. A first run on pruned history failed. |
| K5 | held | try | Two venues' matches, one of them failed. Netted trades had their own references, and the balance after the net. |
| K6 | held | try | It named an altered balance, and passed true books. |
| K7 | held | try | Two spans joined. Tokyo's day, an empty span, a height like a date and the last millisecond were as stated. |
| K8 | held | try | Current beside an indexer, not current without, and `books_behind` two minutes later. |
| K9 | held | try | Formulas were defused at the start, and after `;`, `,` and a bar. |
| K10 | held | try | Through a setback and a leap of two hours no time fell, and rebuilt books agreed. A leap of three days gave `books_ahead`. |
| K11 | held | try | The statements were valid by ISO's schema. `MsgId` was the same in rebuilt books, and after each release's migration. |
| K12 | held | try | 2 × 10^18 was split in three. A 19-digit balance and dust were `unfit_for_camt`, and `--smallest-unit` served the dust. |
| K13 | held | try | Unverified TLS was refused, and `PG` variables and both kinds of PgBouncer worked. A paused server failed after 60 s. Three other strings made no file. |
| K14 | held | try | Old books were upgraded. A user's table and view did no harm, and a user who could only read opened the books. |
| K15 | held | try | Statements summed to the model's balances, and cursors resumed. A bare height after a restart was `bad_cursor`. |
| K16 | held | try | In the storms the events equalled the statement, once and in order. Pages ended at the height that passed 100,000. A restart gave `given_up`. The 20 s were not tried. |

## Formats

| Id | Verdict | By | Evidence |
|-|-|-|-|
| F1 | held | try | A client written from the two pages paid, and verified receipts on open and private chains. Its cycles' digests were recognised. The Go and Python tests of the vectors passed. |
| F2 | held | try | Trailing bytes, a long integer, and unknown and repeated keys were refused. Numbers and strings were both read. |
| F3 | held | try | A point of order 2 and a non-canonical one were accepted, and `s` plus the order refused. So were another kind, scope and epoch. |
| F4 | held | try | Nine altered genesis files were all refused. |
| F5 | held | try | 64 true descendants verified, and 65 did not. Nor did too few, repeated or falling seats. No false hand-over was tried. |
| F6 | held | try | I parsed a journal, a draft and an export from the page, and found a certificate's URI. The journal was of version 3, and 5 after a cut-off. |
| F7 | held | try | Protocol 9's history audited from height 1, its ordered cycle was recognised, and its draft expired. |
| F8 | held | test | Go's `TestHostileBytes` passed on the pinned cases. 1,000 damaged batches and 300 drafts of mine crashed nothing. The random comparison and the fuzzers were not run. |
| F9 | changed | try | The protocol is 12, and `freed_range` is gone (changelog). Of the released vectors, `pieces.json` went with the previews and `messages.json` has the links' version 7. |

## The previews

| Id | Verdict | By | Evidence |
|-|-|-|-|
| V1 | changed | try | Deleted (changelog). `--preview` and a genesis with `preview` are refused. |
| V2 | changed | try | The same. |
| V3 | changed | try | The same. |
| V4 | changed | try | Now on real chains (changelog). Decrees changed keys, a validator, venues, the council and parameters. Gateways, books and audits followed, and ids were paid once. |
| V5 | changed | try | The same. The epoch waited 12 s for its newcomer. Across three changes on four local validators no cycle of 104 waited over 0.5 s. |
| V6 | changed | try | The same, with the lab's stand-in for version 13. A validator went back, and an old one later stopped with `upgrade_needed`. |
| V7 | changed | try | Deleted (changelog), as V1. |
| V8 | changed | try | The same. Slices do that job: see L14. |
| V9 | changed | try | The same. |
| V10 | changed | try | Now a real chain's default (changelog). Others' accounts were null, and their receipts, views, the log, pages and checkpoints refused. Beside `operator_listen`, status, evidence and metrics are 404. |
| V11 | changed | try | The same. Receipts had salts, and verified. Private books equalled the model. No guess at a digest was tried. |
| V12 | changed | try | The same. Read keys, an administrator, a suspended key and an auditor read what is stated. Privacy could be turned on by decree, and not off. |

## Weaker than before, and contradictions

| Id | Verdict | By | Evidence |
|-|-|-|-|
| W2 | changed | try | Restored in `SECURITY.md`, with the stall as its exception. Late drafts expired. |
| W4 | changed | try | Restored: ids are no longer freed. Those that protocols 10 and 11 freed were not paid again. |
| W12 | changed | manual | `SECURITY.md` has its section again, and says that the council may reassign rights. |
| W16 | changed | try | Restored in the promises. The example venue, killed 13 times, ended with the balances of a clean run. |
| W20 | changed | try | Still the weaker form (changelog). A cycle sent in a stall was paid after it, with no repeat. |
| W21 | changed | manual | Still the weaker form, as the package's page says. |
| W22 | changed | manual | Still "most decoders", in `SECURITY.md` and the testing page. |
| Z2 | changed | try | Freed ids are gone. A restart still undoes withdrawals, as the promises admit, but such an id was then `before_restart`. |
| Z5 | changed | manual | The trading page now agrees with the page on time. My draft, held by only two validators of four, expired in a stall. |
| Z6 | changed | manual | `SECURITY.md` admits the stall. `cosign review` still says "for at most N s", by the chain's clock. |
| Z10 | changed | try | A read key can be revoked, and then got `bad_credential`. |
| Z17 | changed | try | The API's description no longer says so. |
| Z18 | changed | try | `admit` and `rekey` acted on a real chain. |
| Z19 | changed | try | Python paid with a key that the genesis lacks, and no `epochs=`. |
| Z20 | broken | try | Now the other way round: `localnet --private` refuses a caller with no key, and its help says that one "reads everything". |
| Z22 | changed | manual | The settling page excepts `stranded`, and says what `used_before` proves. |
| Z23 | changed | manual | The promises say that a listing sets a first supply. |

## What today's manual adds

| Id | Verdict | By | Evidence |
|-|-|-|-|
| N1 | broken | try | **Each error has a code and a class.** For `superseded` and `expired`, `submit --json` and `cosign settle --json` print neither. See below. |
| N2 | held | try | **The gateway's `retry` is always 5xx, and `final` never.** So it was in every answer about a cycle in the storms. |
| N3 | held | try | **Ceilings.** 5 × 10^12 was refused for a cycle, a spare nonce and a cosigner. A new key raised it by 10^11, and the thief's id stayed used. |
| N4 | held | try | **A barred id is never paid.** Not after `resume` from another journal, nor after a new key from its own. |
| N5 | held | try | **A restart or a succession holds every venue.** Cycles were `on_hold`, a debit of a held account waited, and so did a held issuer's asset. A restart ended old batches and read keys. |
| N6 | held | try | **`reopen --show` lists what was undone, and corrections run first.** A lost revocation, release, freeze and sweep were listed. A failed correction and a low id left the hold. |
| N7 | held | try | **Only a lost receipt repeats a payment, and only when allowed.** Three journals paid it once. Lines that had failed, sweeps and grants were struck out, and `paid` gave no `unpaid`. |
| N8 | held | try | **After a fork, the lost side's ids pay nothing.** They were `before_restart`, even with `--repeat-lost`. |
| N9 | held | try | **A hold costs a pledgee nothing, and a pledge that ended meanwhile is disputed.** Neither side could debit that, until one gave way. |
| N10 | held | try | **A lapsed pledge stays lapsed.** Through a setback, a halt, a freeze, a voiding, a restart and an export. One in seconds was `pledge_lapsed`. |
| N11 | held | try | **An issuer halts, freezes and lists.** The model, a prefix and a count. A pledge outlasted both a halt and a freeze. |
| N12 | held | try | **A read-only gateway moves nothing, and a current answer is whole.** Six routes gave 403, and each of 25 payments was in the next current answer. Pages had every item once. |
| N13 | held | try | **A gateway's `/health` fails if it cannot pay.** For a stall, its HSM and a suspension. A full disk was not tried. |
| N14 | held | try | **A private failure tells nothing hidden.** The model, with `declined` and the second netting. A reference reached its payee's export, and not a third venue's. |
| N15 | held | try | **`paid --cycle` lists exactly what is left.** For equal lines, nets, trades and a half-paid id. |
