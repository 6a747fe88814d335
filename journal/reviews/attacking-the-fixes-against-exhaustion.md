# Attacking the fixes against exhaustion

An independent check tried to get round the fixes for [the API's thread](../bugs/api/venues-fill-the-api-thread.md), [floods of connections](../bugs/api/S5-floods-from-many-addresses.md), [liars in HTTP](../bugs/clients/liar-in-http2.md),
[profiles](../bugs/api/D3-quota-memory.md) and [compaction](../bugs/disks/H18-junk-shortens-history.md), and measured what they cost honest users. "Before" is the program from before these fixes.
Most figures are from one run, on 32 cores at a load of 70 to 270, so differences under a third mean little.

## What broke
- [Eight venues could keep every new address out](../bugs/api/remembered-addresses-fill-every-place.md). The fix for S5 caused it.
- A page's vacant slot kept the old list of meters of the profile that had been there, which the sum of memory does not allow for. It is now dropped: `a_vacant_slot_keeps_no_list_of_meters`.
  How much a venue could have piled up so was not measured.

## What honest users pay

| At one validator, unless it says otherwise | Before | After | The API's thread, after |
| --- | ---: | ---: | ---: |
| `standard` by TLS at 40,000 tx/s: median cycle, ms | 178 | 183 | 7% |
| The same on four validators | 217 | 213 | 4% |
| The same on one, at 200,000 tx/s | 225 | 203 | 8% |
| `single-signed` at 20,000 tx/s | 246 | 244 | 13% |
| 60 venues follow the log at 200,000 tx/s: a payment by one of them, ms, in three runs | 175 to 176 | 177 to 204 | 15% to 18% |
| `audit` of 4.4 million transactions, s | 1.9 | 1.9 | |
| One venue, 64 reads at a time: a second | 3,980 | 4,150 | 16% |
| One venue, 250 requests of one payment at a time: responses a second | 800 | 810 | 15% |
| **Eight venues, 64 reads each** | **18,400** | **8,800** | 48% |
| **Sixteen venues, 250 such payments each** | **21,300** | **8,000** | 55% |
| Another venue's payment meanwhile, ms | 1,665 | 191 | |
| **Sixteen venues read the log from its start, MB/s** | **350** | **230** | 51% |

So the limit of 40% is felt only where several venues send small requests, or read old heights, as fast as they can to one validator. They then get 40% to 65% of what they did.
It is kept, since without it such honest work made another venue wait for seconds. Responses to payments were counted without looking for refusals.
Time is charged by the thread's own clock, so a busy machine costs a venue nothing.

Hashing a changed page takes 20 to 30 µs if all of its profiles differ, where it took 25 to 50. With a meter on each account it takes 55 µs for 32, and with 59 on each 1.1 ms for 0.2.
The default quota holds that to about 3 ms of each root for a venue.

## What held
- **Profiles.** 150 seeds of random amendments gave the same outcomes, roots, proofs, manifests and pieces as before. They had up to 200 venues and 140,000 accounts,
  snapshots that were written while pages changed or were given up, and 845 restores.
- **Compaction.** It never filled a simulated disk of exactly `retention_mb`: `compacting_needs_no_more_of_the_disk_than_the_folders_size`. That has no thread for maintenance.
- **Python's limit on framing** was never near, with 8,000 batches in a request, their receipts fetched again, and a log of 474 heights.
- **Venues' floods and handshakes together** filled 80% to 84% of the thread. Beside three such venues an honest payment took 133 ms for 125, and beside twelve 188. A read took 10 and 37 ms.

## What is left
- That last payment is at the aim of 1.5 times the usual wait, and the reads are far past it.
- A liar that sends body frames of 512 bytes on a cancelled stream had 1 GB/s read, which took 92% of the Rust client's thread. A timer on that thread was no later for it. With frames of 72 bytes the connection was closed.
- The 40% is of real time. A thread that gets less than that of a core is never held back, and can be filled as before.
- No proxy was tried, and nor were `index` and `history export`, which read the log as `audit` does.

## A second attack
Someone who wrote none of the above went for what no limit counted, on real validators in the dev profile, at a load of 60 to 180.

| Attack | Result |
| --- | --- |
| HTTP/2 streams that are refused and never read, or have hundreds of headers | [A gigabyte](../bugs/api/unread-refusals-fill-memory.md). Mended. |
| Many parties ask for a large height, within their rates | [Others' cycles waited](../bugs/api/venues-crowd-the-workers.md). Mended. |
| They leave it unread | [2.5 GB](../bugs/api/unread-heights-outweigh-the-pool.md). Mended since. |
| Silent dials from 6,000 addresses | [Open connections waited for seconds](../bugs/api/silent-dials-stall-open-connections.md). Mended. |
| `pests` on one core | [Past the bound on memory](../bugs/operations/the-heap-keeps-every-peak.md). Mended. |

No validator died, and no read on an open connection failed. These were **only read**, and no way round was found: the order in which an overasking party is served, the eviction of remembered addresses,
vacant slots, compaction, an archive's lead, and the Rust client's count of bytes beneath TLS.

## A third attack
Someone else attacked the four fixes of the second, on four real validators in the dev profile, at a load of about 100. Nobody has attacked the two fixes that came of this.

| Fix | Tried | Result |
| --- | --- | --- |
| Heavy users go last | An honest venue reads much, and then pays beside sixty hostile ones | [It waited 22 s](../bugs/api/small-users-starve-a-large-venue.md). Mended. |
| Streams are counted | Sixty venues open 256 on each of 480 connections and grant no window: refusals, `HEAD`s, or waits for the log | At most 56 MB more. None of an honest venue's 256 reads at once was reset, but it had only its assured 32 open requests, and the rest got 429. Its 30,000 payments took 0.3 to 0.4 s. |
| The heap gives back | Sixty venues take 600 MB and let go of it, three times | No payment took over 219 ms, for a usual 201. Twice the memory was still resident 5 s later, and was then used again. Not tried at 150. |
| Silent dials | Only read | Nothing found |

The heap's tests passed 120 times, and the API's unit tests 18 times, with three runs at once on two busy cores.
