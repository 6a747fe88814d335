# A venue with over 256 cycles under way jammed itself, and valid ones were refused

**State:** mended
**Cost:** speed: a client sends at most 64 small and 64 large cycles of several batches at a time, so a 65th large one waits for one of those to end

## How it showed
In an independent test of the limits, one venue handed its gateway 800 cycles of 8,000 lines at once, on a healthy chain of four. Almost nothing committed for 40 s, and 294 were refused as `too_many_runs`. Sent 200 at a time, all were paid in 13 s. Nothing was paid twice.

## The cause
A venue may have 1,024 cycles under way, but the ledger remembers only 256 as partly paid. Cycles take turns at the client's window, so 256 were soon partly paid. The others' parts were dropped and sent again, and kept their places in the window. The 256 could then not send their last parts.

## The fix
- A client begins only 128 cycles of several batches, and the rest wait unsent. Two gateways then never meet the ledger's limit.
- With more gateways, or abandoned cycles, a cycle can still find no room. Once the venue's leaf proves that, the cycle gives up its places and sends nothing until there is room. A validator's word is not enough, or a liar could hold any cycle back.
- `too_many_runs` now needs 5 s in which no partly paid cycle got further. A stall of the chain counts for 2 s of that at most.
- Each dropped cycle read the leaf twice a second from `f + 1` validators. A client's cycles now share those reads.

At first other cycles' progress put off every refusal. An independent test of the fix found that a busy venue was then never told `stranded`. It now puts off only the limit that it can end, which `other_cycles_progress_puts_off_only_a_refusal_that_it_can_mend` holds.

## The test
Both tests in `crates/node/tests/node/api/many_cycles.rs`.
In the first case all 800 are now paid in 17 s, and in 14 s when sent 200 at a time.
