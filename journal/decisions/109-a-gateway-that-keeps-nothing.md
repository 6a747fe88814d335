# A gateway that keeps nothing, and calls the commands' code

**State:** in force
**Area:** clients
**Decision:** Each route of the gateway calls the matching command's function, and all that a caller must remember is its ids and one cursor.
**Cost:** Each page of events asks `f + 1` validators for their height, and reads every venue's transactions.

## The problem
A venue in Java or Go had to rewrite the client, or start `tidewater submit` for each cycle, which surveys the validators and reads the whole journal each time.

## The options
We weighed these on paper, and built those in bold.

| Question | Options | Why |
| --- | --- | --- |
| Where it lives | A crate of its own; **the program, beside the commands** | The reports, the reader of cycles' files and the review of drafts are the commands'. One JSON shape serves both. |
| `GET /cycles/{id}` | The journal's stage; **the chain, with the journal as its cache** | A standby has an empty journal, and would say that a paid id is unknown. |
| Events | Server-sent events; an endless response; **pages, by long polling** | Any HTTP library reads a page. The caller stores it with its cursor in one transaction, and the gateway buffers nothing for a slow reader. |
| The cursor | A position; a height; **an epoch and a height** | After a hand-over that gave heights up, the same height names other events. |
| A caller that hangs up | Drop the work; **finish it** | A large cycle goes out through a window, so dropping it would leave it partly paid whenever a caller's time limit passed. |
| Unfinished ids at a start | Send them; **list them** | A journal restored from a backup could otherwise pay a cycle that nobody asked for today. |
| Web pages | Send no CORS headers; check `Host`; **refuse `Origin` and `Sec-Fetch-Site`** | The token already stops a page. This also stops one that was given the token, and works behind any proxy's name. |
| An unknown parameter | Ignore it; **refuse it** | `?nett=true` would settle gross, and use the id up. |

## Times
Four validators on loopback, the test profile, on a machine whose load was about twice its cores, so these are rough. The two were run alternately, three times, in seconds.

| | Command | Gateway |
| --- | --- | --- |
| A cycle of 100 | 0.26, 0.25, 0.25 | 0.20, 0.20, 0.20 |
| A cycle of 100,000 | 0.39, 0.37, 0.55 | 0.45, 0.37, 0.39 |
| 1.2 million movements | 1.58, 2.08, 1.49 | 1.94, 2.32, 2.29 |

The gateway's peak was 189 MB.

## What we found
`Venue::withdraw` took any batch of one `noop` for a withdrawal. A cycle of 1,025 lines that ends with a `noop` has such a batch, so the gateway would have called it withdrawn.
The cycle's digest over all its batches tells the two apart.

The gateway's own schemas are written by hand, and not derived. Its tests hold every answer against them.
