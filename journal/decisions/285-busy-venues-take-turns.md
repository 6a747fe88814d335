# Busy venues take turns on the API's thread

**State:** in force
**Area:** api
**Decision:** Busy members together get half a millisecond between two looks at the sockets. Their other tasks wait in line, and the party that has had the least time goes first.
**Cost:** Forty venues that read as fast as they can get about a sixth fewer answers. Beside floods and busy readers, the median read takes about 0.1 ms longer.

## The problem
[A busy venue's read waited for a step of every other connection](../bugs/api/reads-wait-beside-hostile-venues.md). The runtime runs tasks in the order in which they woke, so a venue's part of the thread grew with its connections.

## The options
Only the last was built.

| Option | Verdict |
| --- | --- |
| A lock that busy tasks take for each step | One step for each pass of the runtime. Beside a flood of dials, whose tasks take no lock, a venue would get almost nothing. |
| One task for each party, which polls the party's own | A second executor, with its own handling of panics, and of connections that change their party. |
| Whoever owes least of the thread's 40% goes first | Debts are repaid by the wall's clock. On a starved machine all are zero, just when the order matters. |
| Strangers wait in the same line | It might help a new connection. But the bound on open sockets depends on when their tasks run, and I had no time to test that again. |
| **Start-time fair queueing, once a slice is used up** | Chosen. With no contention, most steps wait for nothing. |

## The figures
[The benchmark](../set-aside/turns-benchmark.patch) is the real server on its two threads, over loopback and without TLS, with a handler that takes 50 µs. A venue that is kept busy reads every 10 ms, and waits for each answer, which flatters
the slower program. Old and new ran side by side, three times for 4 s, in the dev profile, on 32 cores at a load of 150 to 340. Times are in milliseconds. No whole validator was measured.

| Beside | Median before | After | p99 before | After | Others' reads a second before | After |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Nobody | 0.29 | 0.30 | 0.7–0.9 | 0.8–1.0 | | |
| Three venues that send empty frames, on 64 connections each | 0.32–0.34 | 0.41–0.43 | 21–28 | **3.3–6.2** | | |
| Twelve, on 16 each | 0.33–0.48 | 0.45–0.62 | 72–94 | **4.9–8.0** | | |
| One that reads on 64 | 0.37–0.49 | 0.36–0.41 | 4.9–7.0 | **2.2–3.0** | 2,000–2,100 | 1,950–2,070 |
| Eight that do | 0.31–0.32 | 0.42–0.47 | 43–57 | **4.9–5.4** | 2,910–3,080 | 2,820–2,940 |
| Forty, on 24 each | 163–192 | **0.69–0.81** | 224–227 | 149–186 | 5,080–5,660 | 4,360–4,850 |
| Silent dials | 0.35–0.42 | 0.39–0.45 | 5.4–8.8 | 6.7–9.6 | | |
| Silent dials, and one that reads on 64 | 1.1–1.2 | 1.0–1.1 | 10–13 | **3.8–5.3** | 2,000–2,090 | 2,120–2,200 |

The p99 beside forty is about its third slowest read. I suspect the start, when all 960 connections are new, but did not look.

**The first try** had a slice of 250 µs, and woke 16 tasks for it. Most found it used up, and went back in line. Forty venues then got a third fewer answers, and one beside silent dials a quarter fewer.
That build also read a switch from the environment at each step, so not all of the loss need be the slice's.
