# An online upgrade to a real second version would have failed

**State:** mended
**Cost:** `council submit` asks every validator before it raises the version, and waits up to 10 s for a silent one

## How it showed
A review of the code found it. The only rehearsal was the same program with a higher number, which hid all four faults.

## The cause
1. Validators linked only if their newest protocols were equal, so restarting them one at a time would have stalled the chain.
2. Any hand-over wrote the program's own version, and signers did not compare that with the orders. So a restart would have raised the chain with no decree.
3. A client refused an offline hand-over to a version that it did not know, though it followed a decree to one.
4. Liars' `ready` notes count, so a decree could stop `f` honest validators, and nothing told the council.

An epoch's first height also gathered its batches under the ended epoch's rules, so a new rule of gathering would have begun a height late.

## The fix
1. Validators greet as 12 for as long as the links are the same.
2. A hand-over keeps the version unless it has the order `version`, or the chain is too old to run.
3. Clients follow a later version. Only those who sign or apply the plan refuse it. Clients of `1e0b66df` still cannot follow.
4. `council submit` names the validators that lack the version, and needs `--without` for each.

From protocol 13 the first height enters its epoch before it gathers.

## The test
`check/migration/test_online.py` founds a private chain with the release of 12. It upgrades that one validator at a time, under that release's payments and with crashes, and raises it.
`a_hand_over_raises_the_version_only_when_it_is_ordered_to`, `a_client_follows_a_hand_over_to_a_later_version…` and `from_protocol_13_an_epochs_first_height…` have the rest.
