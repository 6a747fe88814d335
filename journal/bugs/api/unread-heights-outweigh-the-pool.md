# Sixty venues took 2.5 GB by leaving large heights unread

**State:** mended
**Cost:** speed: while the memory for unread responses is short, a height of over 2 MiB is read again for each piece, so 10.6 MB of JSON took 0.8 s for 0.2; the sum of memory counts 800 MB more

## How it showed
Venues made a height of 5.5 MB, which is 20.6 MB in JSON. Sixty venues and their readers each asked one real validator for it, and read nothing. It went from 133 MB to 2,619.
That is 41 MB for each hostile venue, where the guide counted 410 for the whole API. A height can be larger than that one. An honest venue's cycles were no slower.

## The cause
Since [D7](../mempool/D7-full-pool.md) every venue, and its readers, may always hold one response, however large. Each is a whole copy.

## The fix
A ceiling on all such responses would bring D7 back, and one shared copy would not help against venues that ask for different heights.
So a height is [written in pieces](../../../crates/api/src/pieces.rs) of a quarter of what is left of the pool, and at least 2 MiB. Above the default `height_weight` that least size grows, to 8 MiB.
The next piece is made once its reader has taken the last, from a new reading of the height. Nothing else is kept, and a height that has begun is never refused.

| Sixty venues, without readers, leave a height of 10.6 MB in JSON unread. One run each, on a busy machine. | Before | After |
| --- | ---: | ---: |
| One real validator, which began at 140 MB | 721 | 235 |
| An honest reader gets that height in binary, s | 0.06 | 0.03 |
| In JSON, s | 0.19 | 0.82 |

The bytes were the same by HTTP/1.1 and HTTP/2, also at 300 kB/s. The Python package and `audit` verified them.

The first case was then repeated on one of ten real validators, with a height of 5.4 MB, which was 25 MB in JSON. Sixty venues and their readers each asked twice, and read nothing.
In JSON it went from 53 MB to 385, and binary afterwards added nothing to that. An honest reader got the same bytes, in 1.6 s for 0.6 in JSON and no later in binary, and a payment was no slower. That is one run, at a load of 110, with rounds slowed to 0.7 s.

## The test
`large_heights_that_nobody_reads_stay_within_the_memory_that_is_counted_for_the_api` and `pieces_of_any_size_add_up_to_the_height` in `crates/api/src/pieces.rs`,
and `a_large_height_comes_in_pieces_that_add_up_to_it` in `crates/node/tests/api/bounds.rs`.

## What is left
A receipt is still written whole. One of 128,000 draws was 5 MB in JSON, and sixty venues took 224 MB with it. A batch's size bounds that, and [the guide](../../../docs/operators/running.md) now counts it.
