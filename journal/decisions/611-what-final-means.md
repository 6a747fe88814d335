# An error is final only by its request's own content

**State:** in force
**Area:** clients
**Decision:** A code gives the usual class, and an error may say that it is not final. No code is renamed.
**Cost:** one code can have two classes, so a program must read `class`, and not work it out

## The problem

`final` promises that the same request never succeeds. Independent tests found five that later did. The class followed from the code, and one code often has several causes.

## The options

- **A new code for each passing cause.** Programs that match on `bad_draft` or `malformed_transaction` would break.
- **No mixed code is ever final.** A malformed line would then call for a person, like an outage of the books.
- **The class belongs to the error.** This was chosen.

## Each code that was final

| Code | Now |
| --- | --- |
| `unknown_venue`, `unknown_account`, `unknown_asset`, `unknown_name` | Never final. A decree, an `open`, a listing or the directory can bring any of them in. |
| `bad_draft` | Not final if a clock, the journal, a signer's key or the known hand-overs are why. |
| `bad_cycle` | Not final for a cosigner or a validator that is not known, or a reopening with no hold. |
| `bad_id` | Not final above the ceiling, which a new key raises. |
| `malformed_transaction` | Not final for a name that the directory lacks, or whose account is not open. |
| `bad_cursor`, `bad_span` | Not final for a height or an epoch that is still to come. |
| `bad_request` | Not final for a body that was cut short. One that paused is `incomplete_body`. |
| `false_receipt`, `bad_evidence`, `bad_receipt` | Not final where more hand-overs, or an archive, could prove it. |
| `superseded`, `too_late`, `already_committed` | Final. The id has ended, and only a restart undoes that. |
| The rest | Final. They judge the request's own bytes, or the route. |

Such errors are `person` and not `retry`, since nothing says that the decree will ever be passed.

## A check

Gateways, Python and the commands paid and traded for 120 s on a private chain, through 10 epochs, 3 new keys, 4 suspensions, kills and stalls. Each of the 105 requests that was called final was repeated once all was well, and failed again. All were `too_late` or `superseded`, since that load sends nothing invalid.
