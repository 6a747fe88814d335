# D9: A stranger locked out a venue or took the API's thread, and three venues took its workers

**State:** mended
**Cost:** a stranger that owes over 5 s of work has each connection closed after eight requests, and a stranger's first 16 KiB take 16 ms or so; a venue pays for each index that its old nonces search

## How it showed
1. With one stranger sending 500 kB a second, a venue whose clock was 250 ms fast waited 9 s to be told the time. The libraries give up sooner.
2. One stranger put 1,290 requests into each new connection. It took 88% of the API's thread, and a venue's read went from 1 ms to 68.
3. Three venues asked for 8,192 nonces at a time that lay within the range of every segment. With 13 segments, another's lookups took up to 0.9 s.

## The cause
1. That refusal waited for a stranger's turn, and one address could keep the ceiling of all strangers at its largest debt.
2. A new connection's first 16 KiB are read whatever its address owes, and nothing limited the requests in them. HTTP/2 parsed them all before it handed one over, and so those were not even charged.
3. A search was charged one seek, however many indexes it went through, and a whole request was one job.

## The fix
1. The refusal that names the time is sent at once. And requests from an address that owes over 5 s, which get no turn, no longer count against that ceiling.
2. Such an address has each connection closed after eight requests. Until a connection shows a credential, its first 16 KiB are parsed 1 KiB at a time, so that this happens early. Slowing its new connections would have been simpler, but would lock out a venue behind the same proxy.
3. A search pays for each index, and a job looks for 16 ranges at most.

The first cases then gave 0.01 s; a median of 1 ms, with 8% of the thread by HTTP/1.1 and 20% by HTTP/2; and lookups of at most 54 ms. The machine was overloaded, and single reads under the floods still took up to 250 ms.

## The test
In `crates/api/src/server/tests.rs`: `a_venue_with_a_fast_clock_is_told_the_time_while_strangers_wait_in_line`, `one_address_cannot_keep_the_other_strangers_waiting_with_requests_that_get_no_turn`,
`a_flood_of_http2_streams_is_cut_off_long_before_all_of_it_is_parsed` and `a_stranger_far_in_debt_cannot_pack_a_thousand_requests_into_a_new_connection`. In `crates/node/tests/api/fairness.rs`: `a_search_for_nonces_pays_for_every_index_that_it_goes_through`.
