# Attacking the fixes for the API and the store

An independent check read the fixes for B1, B2, B9 to B13, A8 to A10, D1 to D3, D7, D9, D10, E1, E2, E4 and E5, and played what looked weak. The machine was overloaded
throughout, so times are rough. *Processes* are real validators on loopback.

## What broke
Each is mended, and has a test that failed before.

| Attack | Before | After | Page |
| --- | --- | --- | --- |
| An archive's disk refuses reads for a while (simulated disk) | The index is "rebuilt" empty, and sound heights are gone | None is lost | [A9](../bugs/disks/A9-damaged-index.md), whose fix caused it |
| One venue sends HTTP/2 frames that ask nothing (processes) | Another's read takes 2.3 s | 2 ms | [D9](../bugs/api/D9-api-thread-and-workers.md) |
| One venue floods its connections with requests that have no credential (processes) | 217 ms | 1 ms | D9 |
| Four venues leave bodies unfinished (processes) | A fifth gets 429 for 1.9 MB | Served, beside seven | [D7](../bugs/mempool/D7-full-pool.md) |
| 2,000 reads of 4,000 runs of nonces, in JSON (processes) | 336 MB | 96 MB | [B2](../bugs/clients/B2-receipt-copies.md) |
| A liar answers the Rust client at length | 64 MiB for each, and 1 GiB for a height | 256 KiB to 4 MiB, and 84 MiB | [Its own](../bugs/clients/liar-bloats-the-client.md) |

## What held
**On processes.**
- **B1.** A relayed dial ended no link: 398 heights in 20 s, against 400.
- **D2.** A batch of 1,024 amendments in 1,024 pages, which weighs a whole parcel, committed in 0.2 s through each of four validators, with `queue_mb` and `venue_window_mb` at 1.
- **`scrubbed`** empty, full of garbage, or a folder: the validator starts and is healthy.
- **A9.** With every index scratched and no peer up, a receipt was served again after a second.
- **D9.** A stranger's new connections full of pings, settings or malformed streams left a venue's median at 1 ms. The last took 36% of the thread and 120 MB.

**By reading only.**
- **B1.** The dialler's second flight cannot leave before the check, however the first is cut up, and no session is resumed.
- **B2.** A caller that reads its responses gets at least one final answer for each request, however large, so sending the `pending` ones again always ends. A caller with no credential has 4 MiB, or about 150 receipts in JSON at 150 validators.
- **B10, E2.** IPv6 in brackets, underscores and a final dot pass the ceremony. The operator's port refuses `.lan`, `.home.arpa` and `localhost.`, and says what to use.
- **B11, B13, D1, B9, A8:** no way round was found. Nor was a race of a rebuilt index with pruning, compaction or the writing of indexes.
- **HTTP/2 against the client.** The library bounds empty and tiny frames, and our time limits cover a stream that is never granted. Playing it later found [five holes](../bugs/clients/liar-in-http2.md).

A10, B12, D3, D10 and E1 were not attacked, and no proxy or IPv6 network was tried. All but D3 [were later](attacking-the-remaining-fixes.md).

## What was noticed and left
- Three venues that each spend their whole rate on tiny frames fill one validator's API thread. A read there took 0.13 s, and was served. That has [since been mended](../bugs/api/venues-fill-the-api-thread.md).
- An account's proof is charged to nobody while its height awaits a certificate, which is 3 s at most. By arithmetic that is up to 60 kB for each open request, and 75 kB for nonces.
- A start that rebuilds an index left out blocks that the disk refused just then. That has [since been mended](../bugs/catching-up/unread-heights-are-thrown-away.md).

## The fault tests that changed

| Test | Verdict |
| --- | --- |
| `a_crash_in_the_middle_of_fetching_a_checkpoint…` | It crashes in all 96 runs, where few did. But it no longer demanded that any crash came while the validator was catching up. **The three old cases that did are back**, on their seeds. The 128 runs for the fourth and fifth job, most of which never crashed, stay replaced. |
| `an_archive_finds_and_mends…` | The old plans and seeds remain. But the certain case lost a whole segment, which shows as a gap with nothing read, so no run had to find damage within one. **A case that blanks half a segment is added**, and must lack and mend heights on all 8 seeds. |
| `machines::receipts_hold…` | The fault, its time and all that is judged are as before, and nothing is tried again once the venues play. It no longer fails if a start takes over 10 s, or hangs in one try of three. The first was a timed test, which we do not allow. The second is a small loss, and left: the lab's tests on one machine allow no second start. |
| The lab's strangers under TLS | As strict. Without TLS nothing changed, and with it they now reach the routes from another machine too. |
| `call`, in the server's tests | As strict. It now ends an evicted connection as the server does, and that fails a test that asks on it. |
| `a_flood_of_connections_leaves_descriptors…` | New with B11. It was changed from 500 callers that hang up to 300 that stay, which is still over twice what it lets be open. |

No other existing test changed in those commits, but for imports and a helper's parameter.
