# The independent check judges across hand-overs

**State:** in force
**Area:** tools
**Decision:** The judge follows hand-overs from the genesis, and files a given-up header apart from the log. It excuses a lost receipt only if the operators asked to give up and the hand-over says so.
**Cost:** A reply that names no height is not judged between an epoch's base and its end. The driver makes no fork, and the check reads no anchor.

## The problem
The judge demanded one header for each height, and every receipt in the log. A hand-over drops heights, so it breaks both even when all is well.

| Option | Verdict |
| --- | --- |
| Refuse a given-up header as false | An honest validator showed it in good faith before the hand-over. |
| Ignore given-up headers | A migration that undid a receipt would pass, which is the fault that [the design](../designs/epochs.md) met six times in six. |
| Verify them, and hold them to promises of their own | Chosen. After a drained hand-over they must be empty, and reads at them must equal the base's state. No honest validator may show one afterwards. |

Six doctored records show that these can fail. A header below the base is still held against the log, so a fork there is reported even if the hand-over gives up.

The documents lacked two rules, which we had to take from the product: what a plan may change, and how the council's state enters an epoch. So in those the check is not independent. [The formats](../../docs/reference/formats.md) now state both.

## Runs
`.ci/hand-overs` begins under `a7e4c72` with four validators at 500 transactions a second, migrates, and then kills all under load and gives up. It takes about a minute on a busy machine.
Both runs of those settings kept every promise. In each the second base was one height below the highest receipt, and 8 and 6 receipts were given up in the open. The migration lost none.

A run at seven validators without `-nets` broke promises 9 and 19, and no other. The driver still sent a net as bad input, which protocol 10 accepts.
