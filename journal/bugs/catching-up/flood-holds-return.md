# One venue's flood kept a restarted validator behind

**State:** mended
**Cost:** while a peer catches up, or pretends to, a lone venue's steady flood gets only the share that it would have on a busy chain, which is about a window in 2.6 s

## How it showed
It was a known issue, and an independent test reproduced it on real processes. Four validators emulated `internet`, and one venue sent failing settles of 16,384 postings. One validator was away for 10 s, and never caught up until the flood ended.

## The cause
Nothing kept the chain slower than catching up. A venue that is alone keeps its whole window, and this one sent about 10 MB/s. Each failure lists its shortfalls, so the records are larger still.

A build that logged each reply showed where the time went. Every peer had a request open nearly all the time. History came at 29 MB/s at first, and at 6 to 19 from the tenth second on. The nearest peer fell from 17 MB/s to under 3. The likely reason is that live parcels go first on the same links, but that was not measured. More open requests, which had been proposed, would have gained little.

## The fix
While a linked peer is over 16 heights behind and has asked for history within 4 s, the rate limiter counts all of a venue's recent weight against it. Other floods then do not raise its limit. A burst after a pause is not slowed.

| | Heights behind | Back after |
| --- | --- | --- |
| Before | 173, falling | 27 s |
| Before | 167, rising to 288 | Not within 48 s |
| After, three runs | 159 to 163, falling | 24, 13 and 12 s |

The machine was shared, so these are rough. A validator whose links are slower than the venues' steady shares together still cannot catch up.

## The test
`a_lone_venues_flood_slows_down_while_a_peer_catches_up_and_only_then`, in `crates/validator/tests/validator/flooding.rs`.
