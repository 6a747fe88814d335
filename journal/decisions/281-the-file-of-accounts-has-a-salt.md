# A private chain's file of accounts has a salt

**State:** in force
**Area:** operations
**Decision:** `assemble --private` copies the accounts, and adds a line with 32 random bytes. The openings' salts and the first seed follow from it.
**Cost:** A founder's own file is no longer the one that the genesis names, and `assemble` cannot be repeated to the same chain id.

## The problem
A venue could [test a guess at all the opening balances](../bugs/operations/genesis-shows-balances.md) against three digests: the file's, its own opening's salt, and any root made while it knew the seed. Salting only the first would have left the other two.

## The options
| Option | Verdict |
| --- | --- |
| A salt in the genesis | Every venue reads that. |
| A salt in a file of its own | One more file for each validator and auditor to keep, and to lose. |
| Write a given file again from the state | It could drop something that the founders checked. |
| **A last line in a byte-for-byte copy** | Chosen. `b3sum` still gives the digest, and `diff` shows that nothing else changed. |

No released program reads such a line, so no older chain has one, and those keep their seed of zeros without a rule. So does a chain that a decree makes private, whose balances were open until then.
