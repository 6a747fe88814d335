# D9: A stranger locked out a venue or took the API's thread, and three venues took its workers

**State:** mended
**Cost:** a stranger that owes over 5 s of work has each connection closed after eight requests, and a stranger's first 16 KiB take 16 ms or so; a venue pays for each index that its old nonces search, and for its connections' time, so one reader of the log got 30 to 40 MB/s where it got 52

## How it showed
1. With one stranger sending 500 kB a second, a venue whose clock was 250 ms fast waited 9 s to be told the time. The libraries give up sooner.
2. One stranger put 1,290 requests into each new connection. It took 88% of the API's thread, and a venue's read went from 1 ms to 68.
3. Three venues asked for 8,192 nonces at a time that lay within the range of every segment. With 13 segments, another's lookups took up to 0.9 s.
4. After the first fix, a venue showed its credential on 64 connections, and then flooded them with requests that had none. Another venue's read went from 1 ms to 217.
5. It then sent HTTP/2 frames of nine bytes that ask nothing. That read took 2.3 s.

## The cause
1. That refusal waited for a stranger's turn, and one address could keep the ceiling of all strangers at its largest debt.
2. A new connection's first 16 KiB are read whatever its address owes, and nothing limited the requests in them. HTTP/2 parsed them all before it handed one over, and so those were not even charged.
3. A search was charged one seek, however many indexes it went through, and a whole request was one job.
4. Those requests were a stranger's, whose debt stops neither the reading of a venue's connection nor closes it.
5. Such a frame costs several times what its bytes weigh, and a connection with more to read kept the thread for 2 MB of them.

## The fix
1. The refusal that names the time is sent at once. And requests from an address that owes over 5 s, which get no turn, no longer count against that ceiling.
2. Such an address has each connection closed after eight requests. Until a connection shows a credential, its first 16 KiB are parsed 1 KiB at a time, so that this happens early. Slowing its new connections would have been simpler, but would lock out a venue behind the same proxy.
3. A search pays for each index, and a job looks for 16 ranges at most.
4. Once that stranger owes over 5 s, the connection's venue pays for them. Behind a proxy that mixes callers on one connection, a stranger's flood can so slow a venue, as its bytes already could.
5. A venue's connection pays for the processor's time that it takes, and each piece of a body has a weight. Any connection gives way after 16 KiB.

The first cases then gave 0.01 s; a median of 1 ms, with 8% of the thread by HTTP/1.1 and 20% by HTTP/2; and lookups of at most 54 ms. The machine was overloaded, and single reads under the floods still took up to 250 ms.
The last two gave medians of 1 and 2 ms. A venue's rate is half of a core, so three that spend it all on frames still filled the thread, which has [its own page](venues-fill-the-api-thread.md).

## The test
In `crates/api/src/server/tests.rs`: `a_venue_with_a_fast_clock_is_told_the_time_while_strangers_wait_in_line`, `one_address_cannot_keep_the_other_strangers_waiting_with_requests_that_get_no_turn`,
`a_flood_of_http2_streams_is_cut_off_long_before_all_of_it_is_parsed`, `a_venue_pays_for_a_flood_of_requests_with_no_credential_on_its_connection`,
`a_venue_pays_for_the_time_that_its_connection_takes_with_frames_that_ask_nothing`, `a_connection_that_always_has_more_to_read_lets_the_others_run` and `a_stranger_far_in_debt_cannot_pack_a_thousand_requests_into_a_new_connection`. In `crates/node/tests/api/fairness.rs`: `a_search_for_nonces_pays_for_every_index_that_it_goes_through`.
