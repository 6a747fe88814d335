# What Tidewater promises at 34ef07c

This is a record, which was `check/FROZEN.md`. Only the manual says what is promised now. The list was judged by these rules: a broken
promise is a bug, even if a document admits it as a limit, and where documents differ, the stronger stands.
It predates nets, the council, hand-overs and the gateway, which [today's promises](../../docs/promises.md) and the manual cover. Two rows describe what has since changed:
time may now fall by a declared setback (P19), and mutual TLS has replaced credentials (P46).
Safety (P7 to P29) assumes only that at most `f` validators lie or have lost or old disks, and today's promises no longer count a lost one. Progress (P30 to P38) also needs `n − f` honest ones that reach each other.
**Kept** means only that these runs did not break it. Counts are comparisons, over 53 runs at 4 to 150 validators and 14 million transactions.

The column "Broken by other tests" names bugs of [the journal](../bugs) that other tests showed, whatever the verdict of these runs. A2 to A4 need a lost or old disk beside `f` liars, or two old disks among four. The documents except that, and the brief does not, so they count.

**Made in:** B is the brief, R the README, S is SECURITY.md, and a word is that page of `docs/`. **Checks:**

- `G n`: promise `n` of `cd check && go run . run -dir DIR`. `G:name` adds `-schedule name`, from `check/drive/rough.go`.
- `L name`: `tidewater-lab generate name w && tidewater-lab run w --out o`, at 150 validators on one machine.
- `once`, `trade`, `recover`: `python check/NAME.py target/release DIR SEED`. `attacks`: `.ci/attacks`.
- `surface`: `unshare -m -n check/surface.sh target/release`, with loopback up. `NAME.py`: `python3 NAME.py target/release`.
- `rough.go`, `recover` and `surface` were in `check/`. The scripts `NAME.py` are not kept: each became a test, which its bug's page names.

Each check [up to `a7e4c72`](the-check-at-a7e4c72.md) added a column, and changed nothing else. [The last check](the-last-check.md) has its verdicts on its own page.

| | Promise | Made in | Check | Verdict | Broken by other tests | After the fixes | After the second fixes | After the last fixes | After the fourth fixes | At the end |
|-|-|-|-|-|-|-|-|-|-|-|
|P1|150 validators sustain 40,000 tx/s on 20 million accounts, also while 49 crash or lie.|B, R|L standard, crash, spoil|kept: all that was offered committed, 38,300 to 39,100 tx/s||not checked|kept at `97d446f`|not rerun|kept at `095f1dd`|kept at `22717e7`|
|P2|With all well, a cycle is final across the world in under a second.|R|L standard|kept: p99 855 ms||not checked|kept at `97d446f`|not rerun|**BROKEN** at `095f1dd`; open: a-third-sync-slows-a-shared-disk|**BROKEN** at `22717e7`; open: a-third-sync-slows-a-shared-disk|
|P3|Latency does not spiral when 49 are silent or lie. A cycle waits about 6 s at most. (promises and S promise no time.)|B, R|silent-leaders.py, L spoil|**BROKEN**: 49 silent leaders make cycles wait 14.5 s, and `spoil` 7.9 s||**BROKEN** at `bbffea2`; open: B3, C5, H13|kept at `97d446f`; open: B3, C5, H13|**BROKEN** at `75a5e16`; open: B3, C5, H13, accusations-outlast-a-storm|kept at `095f1dd`; open: B3, C5, H13, liars-use-up-a-venues-limit|**BROKEN** at `61dfa5f`; open: B3, C5, H13, liars-use-up-a-venues-limit|
|P4|Retries are bounded when 30% of transactions touch one account.|B|`tidewater-lab exec w`|kept: at most 2 executions, in 1.2 million||kept at `8e627ef`|kept at `96ec005`|kept at `769981d`|kept at `095f1dd`|kept at `61dfa5f`|
|P5|A validator that was away ten minutes catches up while the chain moves.|B|G:away, L outage|kept at 13: 4 back in 5 s. Not shown at 150: see P34||kept at `8e627ef`|kept at `ef0bdb5`|kept at `769981d`|kept at `095f1dd`|kept at `61dfa5f`|
|P6|An honest validator stays within its bound on memory (800 MB at full size) and on disk, whatever liars, pests or outages do. (protocol says that this is not shown.)|B, R, lab, storage|L pause, pests|**BROKEN**: 902 MB under `pause`, 922 when overloaded; 169 of 166 MB under `pests` at 4|D1, D3 to D6|**BROKEN** at `bbffea2`; open: D3, D4, D6|**BROKEN** at `96ec005`; open: D4, D6|**BROKEN** at `75a5e16`; open: D4, D6|**BROKEN** at `095f1dd`; open: D4, D6|**BROKEN** at `095f1dd`; open: D4, D6|
|P7|All logs are prefixes of one another, with one header and state root at each height.|B, R, promises|G 1|kept: 1,372,002|A2, A3, A4|kept at `4fa6b62`; open: A3, P13|**BROKEN** at `97d446f`; open: A3, P13|**BROKEN** at `769981d`; open: A3, P13|**BROKEN** at `095f1dd`; open: A3, P13, restore-across-a-gap|**BROKEN** at `22717e7`; open: A3, P13, restore-across-a-gap|
|P8|Outcomes and state are those of one thread running the log by the ledger's rules.|B, R, ledger|G 2|kept: 167,910||kept at `4fa6b62`|kept at `97d446f`|kept at `75a5e16`|kept at `095f1dd`|kept at `22717e7`|
|P9|A receipt keeps its position and outcome for ever, even if all lose power at once.|B, R, promises|G 3, G:power|kept: 802,548; 775 cuts of power|A3|kept at `4fa6b62`; open: A3, P13|**BROKEN** at `97d446f`; open: A3, P13|**BROKEN** at `769981d`; open: A3, P13|**BROKEN** at `095f1dd`; open: A3, P13|**BROKEN** at `22717e7`; open: A3, P13|
|P10|A nonce commits at most once.|B, R, promises|G 4|kept: 493,802|A2, A3|kept at `4fa6b62`; open: A3, P13|**BROKEN** at `97d446f`; open: A3, P13|**BROKEN** at `769981d`; open: A3, P13|**BROKEN** at `095f1dd`; open: A3, P13|**BROKEN** at `22717e7`; open: A3, P13|
|P11|While more than `f` are down or cut off, new batches wait and none commits.|B, R, promises|G 5|kept: 17,199||kept at `4fa6b62`|kept at `97d446f`|kept at `75a5e16`|kept at `095f1dd`|kept at `22717e7`|
|P12|A read names a certified height and never goes back on one validator, across restarts, old backups and lost disks.|B, R, api|G 6|kept: 267,996||kept at `4fa6b62`|kept at `97d446f`|kept at `75a5e16`|kept at `095f1dd`|kept at `22717e7`|
|P13|A read is true at its height. A used nonce is never called unused.|promises, api|G 7|kept: 239,532||kept at `4fa6b62`|kept at `97d446f`|kept at `75a5e16`|kept at `095f1dd`|kept at `22717e7`|
|P14|Receipts, proofs and the log verify with the genesis alone.|R, promises|G 8|kept: 1,466,391||kept at `4fa6b62`|kept at `97d446f`|kept at `75a5e16`|kept at `095f1dd`|kept at `22717e7`|
|P15|A batch commits whole, signed by its venue and each cosigner for this chain. Nothing leaves an account without a right to debit it.|S, promises|G 9, 2|kept: 1,600,812||kept at `4fa6b62`|kept at `97d446f`|kept at `75a5e16`|kept at `095f1dd`|kept at `22717e7`|
|P16|A batch never commits past `valid_until`, or before its `after`.|promises|G 10|kept: 502,528||kept at `4fa6b62`|kept at `97d446f`|kept at `75a5e16`|kept at `095f1dd`|kept at `22717e7`|
|P17|A batch proved superseded or expired never commits.|promises|G 11|kept: 30,394||kept at `4fa6b62`|kept at `97d446f`|kept at `75a5e16`|kept at `095f1dd`|kept at `22717e7`|
|P18|Sending again is safe, and gives the same result anywhere.|promises, api|G 12|kept: 265,752||kept at `4fa6b62`|kept at `97d446f`|kept at `75a5e16`|kept at `095f1dd`|kept at `22717e7`|
|P19|Positions have no gaps, time never falls, no balance is negative, and supplies are kept.|promises|G 13, 14|kept: 745,667; 191,936||kept at `4fa6b62`|kept at `97d446f`|kept at `75a5e16`|kept at `095f1dd`|kept at `22717e7`|
|P20|P7 to P19 hold whatever the clocks say and the network does.|promises|G:clocks, G:storms|kept: 2,499 clock jumps, 2,773 network faults||kept at `4fa6b62`|kept at `96ec005`|kept at `75a5e16`|kept at `095f1dd`|kept at `61dfa5f`|
|P21|Timestamps are as right as honest clocks are.|promises|G 15, clock-jump.py|**BROKEN**: a year ahead, after all clocks are right again||kept at `4fa6b62`; open: A7|**BROKEN** at `97d446f`; open: A7|**BROKEN** at `769981d`; open: A7|**BROKEN** at `095f1dd`; open: A7|**BROKEN** at `22717e7`; open: A7|
|P22|An honest validator signs no twins, even after a crash, a full disk or a lost one.|protocol|G 21|kept: 7,715|A2|kept at `4fa6b62`|kept at `97d446f`|kept at `75a5e16`|kept at `095f1dd`|kept at `22717e7`|
|P23|A cap holds.|promises, trading|trade|kept: 1,026 debits||kept at `4fa6b62`|kept at `97d446f`|kept at `769981d`|kept at `095f1dd`|kept at `61dfa5f`|
|P24|A netting cycle is paid once for its id, however the venue crashes. Repeating it gives the same receipts.|R, promises, Python|once|kept: 840 cycles, 3,340 kills||kept at `4fa6b62`|kept at `97d446f`|kept at `769981d`|kept at `095f1dd`|kept at `61dfa5f`|
|P25|That holds too when the journal is lost or rolled back. (R and Python's README say "once" and "never"; S and venues except some cases.)|R, promises, Python|recover, standby-pays-twice.py|**BROKEN**: paid twice after a return from a standby. Kept in 79 other losses|A1|kept at `4fa6b62`|kept at `96ec005`|kept at `769981d`|kept at `095f1dd`|kept at `61dfa5f`|
|P26|A co-signed trade is paid once for each signer's id, whatever the others do.|promises, trading|trade|kept: 60 trades, 15 cheats|A1|kept at `4fa6b62`|kept at `97d446f`|kept at `769981d`|kept at `095f1dd`|kept at `61dfa5f`|
|P27|No signer keeps a draft longer than `cosign review` said, by default 20 s. (promises adds "by the heights' timestamps"; S does not.)|S, trading|attacks, clock-jump.py|**BROKEN**: "at most 10 s" settled after 40 s||kept at `7d5c751`; open: A7|kept at `97d446f`; open: A7|kept at `769981d`; open: A7|kept at `095f1dd`; open: A7|kept at `61dfa5f`; open: A7, an-image-hides-lost-time|
|P28|The libraries' reads never go behind a height that they have verified.|promises, Python|recover|kept in Python: 3,376. Rust not checked||kept at `4fa6b62`|kept at `96ec005`|kept at `769981d`|kept at `095f1dd`|kept at `61dfa5f`|
|P29|"The present" follows every receipt held at the call. On a stalled chain, commands say that they are not current.|promises|recover, surface, G 15|kept: 23 reads, 2 stalls||kept at `4fa6b62`|kept at `96ec005`|kept at `769981d`|kept at `095f1dd`|kept at `22717e7`|
|P30|The chain keeps committing while any `f` crash, pause, go quiet or lie. (R admits "perhaps halt".)|B, promises|G 16, `-schedule halts`|kept, with the known liars, at up to 150|B1, B3, B6|kept at `4fa6b62`; open: B3|kept at `97d446f`; open: B3|kept at `75a5e16`; open: B3|kept at `095f1dd`; open: B3|kept at `22717e7`; open: B3, H17, no-honest-validator-logs-a-height, liars-keep-the-next-height|
|P31|It resumes by itself after a partition, a long stall or a restart of everyone.|promises, operations|G 16, G:storms, G:stall|kept, also after a stall of 10 minutes|B4, B5|kept at `4fa6b62`; open: P13, stall-uses-up-the-graph|kept at `97d446f`; open: A7, B6, P13|kept at `75a5e16`; open: A7, B6, P13, convicts-beside-a-lost-disk, a-clock-put-right-is-on-trial|kept at `095f1dd`; open: A7, B6, P13, convicts-beside-a-lost-disk, a-clock-put-right-is-on-trial|kept at `22717e7`; open: A7, B6, P13, convicts-beside-a-lost-disk, a-clock-put-right-is-on-trial, stall-uses-up-the-graph|
|P32|A batch that an honest validator takes, as carrier or standby, is ordered.|promises, api|G 16|kept: 1,914 sent once||kept at `4fa6b62`|kept at `97d446f`; open: A7|**BROKEN** at `75a5e16`; open: A7, starts-end-good-drafts, skewed-clocks-end-drafts|kept at `095f1dd`; open: A7, starts-end-good-drafts, skewed-clocks-end-drafts, far-validator-keeps-drafts-out, undated-batches-seem-old|**BROKEN** at `61dfa5f`; open: A7, starts-end-good-drafts, a-boot-holds-drafts-back, skewed-clocks-end-drafts, far-validator-keeps-drafts-out, slow-parcels-lapse, undated-batches-seem-old|
|P33|A venue that keeps trying gets a final answer, whichever `f` sit on its batch.|S, promises|G 17|kept: 511,826|B10, B12|kept at `4fa6b62`; open: overasking-starves-the-asker|kept at `97d446f`|kept at `75a5e16`|kept at `095f1dd`|kept at `22717e7`|
|P34|A validator catches up by itself from a current, old, damaged or empty disk, whatever liars serve. An archive needs a peer that has each height.|promises, operations|G 18 with `-full`, G:wipes|**BROKEN** at 150: 5 validators not back in 90 s. Kept up to 31|B9|kept at `4fa6b62`; open: P13, R9, hidden-vertices-outrun-a-return|kept at `97d446f`; open: H17, P13|kept at `75a5e16`; open: H17, P13|kept at `095f1dd`; open: H17, P13, dripped-heights|kept at `22717e7`; open: H17, P13, dripped-heights, dripped-heights-put-off-a-checkpoint, no-honest-validator-logs-a-height, twins-outgrow-the-sure-part, liars-keep-the-next-height|
|P35|A damaged height is noticed, never served, and fetched again if a peer has it.|promises, storage|surface|kept: 1|A8, A9|kept at `4fa6b62`|kept at `97d446f`|kept at `769981d`|kept at `095f1dd`|kept at `22717e7`|
|P36|Nothing but its disk or a divergence stops an honest validator. SIGTERM ends it with 0.|promises, operations|G 20|kept: 787 stops, no crash|B2, B11|kept at `4fa6b62`|kept at `97d446f`|kept at `75a5e16`|kept at `095f1dd`|kept at `22717e7`|
|P37|A full disk stops it with `disk_full`, with nothing unsynced sent. It starts again with room, or with a lower `retention_mb`.|operations, storage|G:full-disk, surface|kept: 160 stops||kept at `4fa6b62`|kept at `97d446f`|kept at `769981d`|kept at `095f1dd`|kept at `61dfa5f`|
|P38|A lost or old journal is rebuilt in about 25 s, while validators fail, if someone has the log.|promises, venues|recover, clock-jump.py|**BROKEN**: never ends after P21. Kept in 69 others|A5, B14|kept at `bbffea2`|kept at `96ec005`|kept at `769981d`|kept at `095f1dd`|kept at `61dfa5f`|
|P39|Bad input gets a stable code, and nothing else in its request is taken.|promises, api|G 19|kept: 45,633|B2|kept at `4fa6b62`|kept at `97d446f`|kept at `75a5e16`|kept at `095f1dd`|kept at `22717e7`|
|P40|Replies that are not final mean what they say.|api|G 22|kept: 122,010||kept at `4fa6b62`|kept at `97d446f`|kept at `75a5e16`|kept at `095f1dd`|kept at `22717e7`|
|P41|A full queue says `retry_later` at once.|promises, api|L standard, overloaded|kept: 23,391 refusals, every line answered. Speed not checked||kept at `bbffea2`|kept at `96ec005`|kept at `75a5e16`|kept at `095f1dd`|kept at `095f1dd`|
|P42|One caller takes nothing from another's share, and a new connection gets in.|promises, api, S|L pests|kept at 4: 27 newcomers got in, p99 rose 1.32 times|D7, D9|kept at `8e627ef`; open: S5, venues-fill-the-api-thread|kept at `96ec005`; open: S5|kept at `75a5e16`; open: S5, reads-wait-beside-hostile-venues|kept at `095f1dd`; open: S5, reads-wait-beside-hostile-venues|kept at `22717e7`; open: S5, reads-wait-beside-hostile-venues, one-batch-indebts-every-carrier|
|P43|A flooding venue is held to its rate limit, and small venues go first.|promises, protocol|L pests|not checked|D2, D8|not checked|kept at `96ec005`|kept at `75a5e16`|kept at `095f1dd`|kept at `61dfa5f`; open: one-batch-indebts-every-carrier|
|P44|Strangers read no trades or volumes, and hand in no batch.|S, api|surface|kept: 9||kept at `4fa6b62`|kept at `97d446f`|kept at `769981d`|kept at `095f1dd`|kept at `22717e7`|
|P45|A false, replayed, foreign or expired credential is refused.|promises, api|trade|kept: 2,778. Expiry not checked||kept at `4fa6b62`; open: S4|kept at `96ec005`; open: S4|kept at `769981d`; open: S4|kept at `095f1dd`; open: S4|kept at `61dfa5f`; open: S4|
|P46|A good credential is taken. If its time will not do, the answer gives one that will.|api|clock-at-start.py|**BROKEN**: none will do, after a start with a fast clock||kept at `7d5c751`|kept at `97d446f`|kept at `769981d`|kept at `095f1dd`|kept at `22717e7`|
|P47|A read key or a token moves nothing. A token works at one validator, and buys no other.|S, api|surface|kept: 6||kept at `4fa6b62`|kept at `97d446f`|kept at `769981d`|kept at `095f1dd`|kept at `22717e7`|
|P48|Nobody can read or alter traffic, or link as a peer without a key.|S, links|capture packets|not checked||not checked; open: S2|kept at `97d446f`; open: S2|kept at `769981d`; open: S2|kept at `095f1dd`; open: S2|kept at `22717e7`; open: S2|
|P49|`/health` passes only while it certifies and serves reads. Restarted in a stall, it serves receipts and the log, and no reads.|api, promises|surface|kept: 5||kept at `4fa6b62`|kept at `97d446f`|kept at `769981d`|kept at `095f1dd`|kept at `22717e7`|
|P50|`verify` passes only what it has verified, and shows it.|promises|attacks|kept: 85 tests||not checked|kept at `96ec005`|kept at `769981d`|kept at `095f1dd`|kept at `61dfa5f`|
|P51|A damaged, foreign, busy or old journal is an error, and so is an id with other transactions.|venues, Python|attacks, recover|kept: 85 tests||not checked|kept at `96ec005`|kept at `769981d`|kept at `095f1dd`|kept at `61dfa5f`|
|P52|The ceremony need not trust its assembler: `confirm` shows any change.|S, operations|attacks|kept: 85 tests||not checked|kept at `96ec005`|kept at `769981d`|kept at `095f1dd`|kept at `61dfa5f`|
|P53|Rust, Python and Go accept the same bytes.|formats, fuzzing|`.ci/differential`|not checked||not checked|kept at `96ec005`|kept at `769981d`|kept at `095f1dd`|kept at `61dfa5f`|
|P54|The books hold only certified rows, and lose or double none when killed.|books|trade|kept: 151,781 rows, 133 kills||kept at `4fa6b62`|kept at `97d446f`|kept at `769981d`|kept at `095f1dd`|kept at `61dfa5f`|
|P55|Statements add up, answers are final, and camt.053 is valid and never rounded.|books|`.ci/books`|not checked|D10|not checked|kept at `96ec005`|kept at `769981d`|kept at `095f1dd`|kept at `61dfa5f`|
|P56|An export can be killed, be audited offline, and restore an archive.|operations|trade, `scripts/check_docs.py`|kept: 123 kills, 1 restore||kept at `4fa6b62`|kept at `97d446f`|kept at `769981d`|kept at `095f1dd`; open: restore-across-a-gap|kept at `22717e7`; open: restore-across-a-gap|
|P57|`audit` names the first difference, and a validator that differs from a certified header stops.|promises, operations|forge a history|not checked||not checked|kept at `97d446f`|kept at `769981d`|kept at `095f1dd`|kept at `22717e7`|
|P58|A folder is opened by one process, for its own chain, key and version. No log shows a key.|storage, operations|surface|kept: the lock and the logs||kept at `4fa6b62`|kept at `97d446f`|kept at `769981d`|kept at `095f1dd`|kept at `22717e7`|
|P59|Failed leaders are replaced, equivocators are convicted, and each defence keeps its bound in bytes.|protocol|`/v1/status`, `/v1/evidence`|not checked, but for P3 and P30||not checked|kept at `96ec005`|kept at `75a5e16`|kept at `095f1dd`|kept at `61dfa5f`|
|P60|No timer can fork the chain. A chain with more than `f` lost disks waits for its operators.|operations|`scripts/check_docs.py`|kept: the second, once||kept at `7d5c751`; open: P13|kept at `97d446f`; open: P13|kept at `769981d`; open: P13, dripped-rounds|kept at `095f1dd`; open: P13, dripped-rounds|kept at `61dfa5f`; open: P13, dripped-rounds|
|P61|The documents' commands work as written. The README's two need only Rust and a C compiler.|R, operations|`scripts/check_docs.py`|kept: operations, trading, back-office||not checked|kept at `ef0bdb5`|kept at `769981d`|kept at `095f1dd`|kept at `095f1dd`|
|P62|The independent check notices each broken promise, and its full size fits 32 cores and 100 GB.|checks|`go test ./judge`, `-full`|**BROKEN**: 18 passes a validator stuck after a stall; `-full` ran out of 125 GB||not checked|kept at `97d446f`|kept at `75a5e16`|kept at `095f1dd`; its size at `75a5e16`|kept at `61dfa5f`; its size at `75a5e16`|

`check/PROMISES.md` does not list P2, P46, P53 or P62. At 34ef07c its judge holds no record against P3, P5, P6, P20 or P32.
