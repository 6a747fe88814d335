# A real chain is private by default

**State:** in force
**Area:** operations
**Decision:** `genesis assemble` founds a private chain, which needs an auditor and a council. `--open` and `--no-council` opt out. Test chains stay open.
**Cost:** A script that gave no flag now stops with an error. Each proved read by a venue takes a commit.

## The problem
An open past can never be hidden, and a chain with no council cannot stop a stolen key. Both were what founders got by saying nothing.

## The options
| Option | Verdict |
| --- | --- |
| Go private in silence | An old script would succeed, and then fail at `setup` for lack of `--accounts`. Demanding an auditor stops it at once, with the flag that it needs. |
| No auditor needed | No key could then audit the chain, export its history, or export its accounts for a successor. Founders who want none can lock the key away. |
| `--no-council` for open chains too | `--open` is for trials, and the summary states the cost either way. |
| Private test chains | Their keys are public. |

## What the manual showed
Every page that founds a real chain now founds a private one. Only three commands had to change more than a flag: exporting history and accounts need the auditor's key, and a payee cannot fetch its payer's receipt.
