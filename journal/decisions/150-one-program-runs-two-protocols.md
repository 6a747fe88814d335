# One program runs protocols 10 and 11

**State:** in force
**Area:** ordering
**Decision:** Every rule that changed asks for its epoch's version. A validator runs either, and any hand-over raises a chain to 11.
**Cost:** Five tests of the version stay in the rules. A chain that is never handed over keeps protocol 10's bugs, with a warning at each start.

## The problem
Five fixes change headers: a majority of timely acknowledgements, the earlier of two middle stamps, overdue parcels, a net's repayments, and slices that commit together.
Protocol 10 is released, so its heights must audit and its folders must open.

## The options
| Option | Verdict |
| --- | --- |
| Refuse to run protocol 10, as protocol 9 is refused | The old rules must stay anyway: the ledger's for audits, and the ordering's for the closing rule. And a chain whose council cannot sign could then take no fix at all. |
| **Run both** | Chosen. The same program also drains a chain before its hand-over. |
| Also link to the released program, for a rolling upgrade | Not done. Much else changed between validators, and no mixed network was tested. |

Files keep the ending `.p10`. Renaming them would have needed a second reading of seals that the release wrote, and gains nothing: the log names its epoch, and the release refuses an epoch of protocol 11.

The vectors at the top of `vectors/` stay byte for byte as released, and the tests still compute them, from a genesis of protocol 10. So they prove that the old rules are kept, which a copy in a folder would not.

## The test
`check/migration/test_protocol_10.py` takes a real chain that the release founded, and one that it had migrated from protocol 9. Each runs on under this program with the old outcomes, is handed over, shows the new ones, and audits from height 1.
