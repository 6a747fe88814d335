# Netting, issuing and default

Additions to `docs/ledger.md`, whose words and rules hold. They meet gaps 2, 5, 6, 7, 9 and 11 of [user.md](../reviews/findings/user.md). Nothing is built. Old heights keep their rules.

## State

An asset gains a `kind` (`currency`, `security` or null), which no rule reads, an `issuer` (a venue or null), and `outstanding`: the sum of its balances, below 2^63. **So a credit still needs no read.** An existing asset starts with nulls and its supply. The [council](epochs.md)'s `list` may give a kind and issuer, and `{"asset": {"asset": 1, "kind": "security", "issuer": 0}}` sets both.

These, and administrators, live in the council's state, beside the three trees. A pledge is restriction byte 3, followed by `venue: int, until: int`. So no existing hash changes.

## Transactions

`suspended` names an account, and comes right after `not_authorised`: the transaction debits, or sweeps from, an account that a suspended venue keeps. No draw is made from or for one.

### `insufficient_funds`

A `settle` no longer stops at an account that cannot draw. It notes the shortfall, draws nothing for that account, and goes on. The failure lists them all, in posting order:

`{"failed": {"insufficient_funds": {"short": [{"account": 7, "shortfall": "250"}]}}}`

### `{"net": [{"settle": [[1, -100], [2, 100]], "ref": "T-1"}, ...]}`

Settles **trades** together. Each is written as a `settle`, with an optional reference. It is malformed unless it is alone in its batch, and has 1 to 131,072 well-formed trades with at most 524,288 postings. **That batch may have 8 MiB.** A `net` has one nonce and one position, and never fails.

1. A trade that as a `settle` would fail before `over_limit` has that failure, and no further part.
2. The others are applied tentatively, and move meters as a `settle` does.
3. While any account is short, take out the last remaining trade with a negative posting on the lowest such account. Undo its postings and meters.
4. The remaining trades are `ok`. Each account draws its need, in rising order. A room above 2^63 − 1 becomes that.
5. Each trade taken out then runs once, in the list's order, as an ordinary `settle`, and has that outcome.

An account's **need** is how far its tentative balance is below zero. It **can draw** if it has a funder whose restriction is `none`, and which its keeper may debit. It is **short** if its actor's tentative room on it is negative, or if it has a need and

- it cannot draw, or
- the needs of all accounts that can draw on its funder exceed that funder's tentative balance, or
- its keeper has a meter on that funder, and the needs of that keeper's accounts among them exceed its tentative room.

So three members who each owe the next 100 all settle, and everything ends in one height.

*Effects:* each trade's outcome, and step 4's draws: `{"netted": {"trades": ["ok", {"failed": "unbalanced"}], "draws": [{"account": 1, "funder": 0, "amount": "5"}]}}`. Statements show each settled trade with its reference.

**Work.** A trade is taken out at most once. With a running sum of needs for each funder and meter, `p` postings take `O(p log p)`. A `net` weighs its bytes, 512 for each signature, and 16 for each trade and posting: up to 18 MiB, or by estimate 0.3 s. The parallel executor ends its window there, and runs it once, on one thread, against true balances. [flow.md](flow.md) carries the large batch.

**Larger cycles.** `tidewater submit --net` reads one trade a line, and reports each by line and reference. It fills consecutive `net`s to their limits. Each such **slice** must be covered when it runs, which loses most of the saving.

`net_model.py` gives the percentage settled, over three seeds, with no funders or meters. Of 5,000 Zipf-skewed members, 2% have no cash, and the rest hold exactly their net.

|Trades|Gross|Without step 5|**One `net`**|Step 5 repeated to the end|Slices|
|-|-|-|-|-|-|
|5,000|62–65|89–93|**92–95**|93–96||
|100,000|70|92|**95**|96|72–73, of 7,000 (256 KiB)|
|400,000|78|95–96|97, if it fitted|98|**85**, of 131,072|

With a tenth of gross debits to spare, one `net` settles about 99% or more, and those slices 86% and 95%.

The lab's workload is `netting`. Its report's `settled_share` is trades settled over trades submitted, from 0 to 1.

### `{"issue": {"account": a, "amount": n}}`, or `{"redeem": {"account": a, "amount": n}}`

Adds `n` to both `a` and its asset's `outstanding`, or takes it from both. It is malformed unless `0 < n < 2^63`. Neither draws. An `issue` moves no meter, and a `redeem` moves its actor's.

1. `unknown_account`.
2. `not_authorised`: the batch's venue is not the issuer, or in a `redeem`, `a` has no actor.
3. `suspended`, and then `restricted`: as for that credit or debit in a `settle`.
4. `over_limit`: `outstanding` would reach 2^63, or the actor's room would fall below zero.
5. `insufficient_funds`: in a `redeem`, `a` holds less than `n`.

Each names `a`. The parallel executor runs both as transfers, with `outstanding` as one more balance. `GET /v1/assets/{asset}` proves it.

### `{"restrict": {"account": a, "to": {"pledged": {"venue": v, "until": t}}}}`

A pledge is **in force** while the height's `ms` is at most `t`, whatever its `setbacks`. Otherwise it counts as `none`. While it is in force:

- only `v` can be the actor of `a`, with no mandate needed and no meter moved;
- `a` takes credits, but neither draws nor is drawn on;
- only `v` may `restrict` it, and only to `none`.

1. `unknown_account`.
2. `unknown_venue`.
3. `not_authorised`: it breaks that last rule or, with no pledge in force, the signer does not keep `a`.

To reserve an amount, pay it into a pledged account.

## A suspended venue

The order `{"administer": {"venue": 3, "by": 5, "void_pledges": false}}` names an **administrator**, until `resume` or another such order. The decree fails unless `venue` is suspended and `by` exists.

- The administrator takes that keeper's place in choosing an actor, and in `restrict`.
- Its debits, and those of a pledge's venue, are no longer `suspended`. Other debits still are, and there are no draws.
- With `void_pledges`, no pledge on those accounts is in force, so it can clear a thief's.

Keepers never change: the administrator sweeps each account to one at another venue.

## `submit --not-after TIME`

Gives each batch the [deadline](time.md) `{"deadline": [setbacks, ms]}`, from the newest verified header's `setbacks` and the RFC 3339 `TIME`. It is not in the cycle's digest. After a setback the client signs again, if its clock is before `TIME`. Otherwise, on a proof of expiry, it withdraws the rest of the id, reports what was paid, and fails with `too_late`.

Nothing commits at a height whose time is past `TIME`. A batch that validators held in time can still commit when a stall ends.

## Proofs

These need no rule of the ledger. `nonce --save` also saves the payee's [view](privacy.md), which proves a trade's amount and reference without the payer. It shows the payee's other movements in that height too. `books verify` compares the books with proved pages, each at its own height.

## Not proved

Only `net` without funders or meters has been run, in Python. It is greedy, and may settle less than the best choice of trades. The largest `net` holds up every venue while it runs, and its weight is an estimate.
