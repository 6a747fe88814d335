# The override gave up an honest holder whose rounds were still coming, and contradicted receipts

**State:** mended
**Cost:** [a liar can again delay the override](dripped-rounds.md) by five minutes for each lost round that it holds

## How it showed
In memory, in [an attack on 58d678c](../../reviews/attacking-convicts-waits-and-drips.md). Nobody lied. Four validators had lost their last heights, with the certificates, and only one held the 24 rounds that had decided them. Its link brought a round a minute.
The other three gave it up, signed those rounds again, and certified other headers at heights that had been certified before.

## The cause
That commit let a round earn only 19 s of waiting. It relied on a certified height being waited for without limit, but that needs someone to show the certificate. A holder of the rounds may have none, if it was behind in executing them.

## The fix
It is undone. Each round begins the five minutes anew, and the same heights are then found again.

A holder that shows no certificate and brings nothing for five minutes is still given up, as before. That is part of [P13](P13-more-than-f-lost-disks.md).

## The test
`a_holder_whose_link_brings_a_round_a_minute_is_not_contradicted` in `crates/validator/tests/validator/overriding.rs` fails without the fix.
