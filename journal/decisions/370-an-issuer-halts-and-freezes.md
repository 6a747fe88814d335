# An issuer halts and freezes

**State:** in force
**Area:** ledger
**Decision:** A halt is public, and acts from the next height. A freeze is a flag in the profile, and stops only debits. Both stop pledges' clocks, and after a restart an asset waits for its issuer. The council can let an issuer list assets under a prefix.
**Cost:** Five kinds of transaction, one order and five failures. A height that ends a halt looks at the pages that have a pledge of its asset. At first it looked at every page, which any issuer could have repeated. After a restart, one slow issuer holds back every holder of its asset.

## The problem
An independent test ran a real chain as a bond's issuer. It could not halt the bond, end it at maturity or freeze a holder: its
`restrict` gave `not_authorised`. Each listing took six commands and the offline council.

## What a freeze stops
| Option | Why not |
| --- | --- |
| The issuer may `restrict` | The keeper owns that field, and would clear it. It also holds the pledge, which a freeze would overwrite. |
| A list of frozen accounts in the council's state | Every member reads that state, so a private chain would publish who is frozen. |
| A flag that refuses credits too | A payer could probe it, so it would need the rules for `declined` in settles and nets. Coupons would fail whole. |
| **A flag that refuses debits** | Chosen. Only a signer that may debit the account meets it, and that signer can read the account anyway. |

The flag is one byte before the restriction, and is absent when clear, so older profiles keep their bytes. The outcome of a
`freeze` depends only on the account's asset, which any failing transaction shows already. So the issuer learns nothing of the holder.

## When a halt acts
Executors rely on one standing for a whole height. A halt that acted at once would have to be a versioned read in every transfer.
So `halt`, `resume` and `list` run with the decrees. They need not be alone in a batch, since an issuer sends them among its
corrections after a restart. Their batch runs serially, as one with an `issue` does.

A matured bond stays halted for ever. So a halt must not turn off the fast path of `settle`, as any suspension does.
Each debit instead reads its asset's entry in a small table. Credits need no test, since a balanced transfer debits every asset that it credits.

## Pledges
| Option | Why not |
| --- | --- |
| The pledgee is exempt | A holder pledges its accounts to itself or a friend for ever, and no freeze touches it. |
| The clock runs on | The issuer, perhaps the debtor itself, outwaits the pledge. |
| A window for each asset, in which any pledge counts as in force | It needs no search. But a pledge of ten seconds that is made in the window lasts a day, and `until` no longer tells the truth. |
| **The rule of holds** | Chosen. One function gives a pledge's time under holds and halts, and one pass at the height's end extends what has been set going. |

A profile has no room for the time of its freeze, so a pledge gets a whole day after one. No new pledge can be made on a stopped
account, since it could never lapse.

## A halt that was given up
A restart may undo a halt or a freeze, and only the issuer knows. Two holders that reopened first could then trade the asset.
Halting every asset at a restart would make their repeats fail for good. So the issuer's hold covers its assets, and those
batches wait instead. `lift_hold` ends that, as it does for a keeper.

## Listing
The leave has a prefix, so that no issuer can take a name such as `EUR`, and a count, since a chain has 65,536 numbers for assets.
The first account comes out of the issuer's quota. To claim a new number, as a decree does, could leave a pending decree
without room. A view shows a `list` as an unsigned decree, so books learn of the asset with no new code.

## Wrong guesses
- `sweep` checked all of its source before its target, which was right while `restricted` was the last check. The model found
  it at once: a halted source hid a restricted target.
- The hold of an issuer seemed only to stop clocks. But the council can name an issuer that is already held, which moved
  a pledge's time back and revived it. The same pass now clears such a pledge.
- A decree could list an asset and then name it by the number that it expected. Once issuers can list, that number may be another's,
  so an `asset` order now needs an asset that exists beforehand.
