# Checking the late fixes

Those who attacked [lockstep](attacking-lockstep.md), [the API and the store](attacking-the-fixes-for-the-api-and-the-store.md) and [numbered ids](attacking-numbered-ids.md#a-second-check) mended what they found.
Someone who wrote none of it then attacked those mends for 25 minutes, and checked the tests that they had changed. Nothing was run on more than four real validators.

## What broke
Both are mended, and their tests failed before.

| Kind | Fault |
| --- | --- |
| Lost data | [A start or a compaction threw away sound heights](../bugs/catching-up/unread-heights-are-thrown-away.md), in three ways. One needs only a damaged index. |
| A missed receipt | [`used_before` was said while an archive's receipt was on its way](../bugs/clients/archive-answers-too-late.md), in Rust |

## What held
**Played,** with validators in memory.

| Attack | Result |
| --- | --- |
| The liars [who boast](../bugs/mempool/boasts-stop-the-parcels.md) release one height in every 300 or 550 ms, so that nobody stalls, and keep their parcels from `f + 1` of 16 | From a lead of 20 heights the chain had its pace back in 1 s, and from one of 45 in 4 s. Lockstep makes a round longer than a stall, so the lead drains. |
| The 49 first sources of [an archive](../bugs/catching-up/liars-keep-an-archive-behind.md) among 150 answer after 0.9 to 3 s, in full or with just over half a slice | In 17 variants it gained 57 heights a second or more. Each ended at 700 heights, which is too soon to show a steady state. |

**By reading only.**
- *Being behind for ever.* In a stall that needs the next height in hand, or a claim by one honest peer to have certified it. A signature gives that claim only for 64 heights earlier, which is as far as
  anyone orders ahead, and a claim goes with its link. Signing stops only for a claim of a *round*, which an honest peer makes once it has a quorum there.
- *The Rust client's limits.* A header with 64 descendants and 256 signatures, and a leaf with 4,096 runs and 256 open cycles, come to under 150 kB of the 256 KiB. A receipt is at most five times a batch of 256 KiB,
  against 4 MiB. A height's batches never pass `height_weight`, since a parcel that does not fit ends the height.
- *The API's new charges.* A venue's debt for its connections' time only delays it, and only a stranger is closed for flooding. It may use half a core before that. A JSON read over 16 KiB can now get
  `retry_later`, but only if its party already holds its whole share of responses.
- *The search for `not_held` at 150* reaches everyone after 75 such answers, and 101 honest ones can give them.

**Not settled.** Once liars have filled an archive's memory with distant heights, by arithmetic they can hold it to half a slice, 1 MiB, in a second. A chain that grows faster than that might outrun it.

## The fault tests that changed
| Test | Verdict |
| --- | --- |
| `long_stalls::the_slow_path_runs…`, where `outlast` strikes after 50 rounds | Stricter, and new since `34ef07c`. The plan, seed and limits are unchanged. It passed, and with the planted fault `silent-lockstep` it failed, with nothing committed. |
| `a_crash_in_the_middle_of_fetching_a_checkpoint…` | As strict. The three old cases have their old seeds and demands. The 128 runs that demanded a crash at the fourth and fifth job in only one run each have become 96 that all must crash, 24 of them at those jobs. It passed. |
| `an_archive_finds_and_mends…` | As strict. The old plan and seeds are judged as before. That some seed lacks a height is no longer demanded of it, but of every seed in two cases whose damage is certain. It passed. |
| The executor's tests of memory | As strict, and new since `34ef07c`. Only the lock moved, and each of the three tests holds it throughout. |
| `a_peer_is_not_asked_again…` | Stricter: the test of `34ef07c`, with one more assertion. |
| `machines::receipts_hold…` | As strict on receipts: the fault, its time and the judgement are the same, and nothing is tried again after the venues play. **Weaker in one way:** a first start that takes over 10 s, or hangs, no longer fails it, unless three do. |

One more test was changed by this check, and somebody else should look at it. `a_search_for_nonces_pays_for_every_index…` timed out once, at a load of 360.
It has a venue owe 3.5 s, and asked through the library, which waits 5 s for a response to begin. It now sends the same request by hand. The workload and the least time that it demands are as before.

## Two more changed tests
Someone who wrote neither change read both afterwards.

| Test | Verdict |
| --- | --- |
| `a_search_for_nonces_pays_for_every_index…` | As strict. It demands that the answer take *at least* what is owed, and has the same workload. Only the library's own timeout is out of its way. |
| `one_address_cannot_keep_the_other_strangers_waiting…` | As strict. It waits for `admission`, which includes the `turn` that it waited for before, within the same second. |
