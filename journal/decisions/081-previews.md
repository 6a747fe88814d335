# New formats run on test chains until their migration exists

**State:** superseded by [230](230-one-core.md)
**Area:** operations
**Decision:** A test chain's genesis may turn on parts of the next protocol by name, and a real chain refuses them.
**Cost:** Until the migration lands, the program holds both forms of each part, and a preview chain's files may not open in a later program.

## The problem
Whatever `a7e4c72` stored must open in every later release. Netting, the council, the new ordering core and the new header each change a format, and they are built side by side. One migration should carry them all, since a program must run every older version from then on. So each part needs a place where it can be tested and measured before that migration exists.

## The options
We weighed these on paper, and built only the last.

| Option | Why not, or why |
| --- | --- |
| A branch for each part | CI would not run the parts together, and every branch changes the same enums. |
| A Cargo feature | CI would build everything twice, and the two cores could not run on the same seeds in one program. |
| A setting in each validator's config | Validators that disagreed would compute different headers. |
| `protocol_version = 10` on test chains | The number would name different bytes from one commit to the next, and the parts could not be measured one at a time. |
| **Named switches in the genesis** | The chain id covers them, so validators cannot disagree, and no signature passes from a preview to a released chain. |

A chain with no preview keeps its id and its genesis file byte for byte, which the vectors show. `a7e4c72` refuses a genesis that names one, since it ignores no key.
