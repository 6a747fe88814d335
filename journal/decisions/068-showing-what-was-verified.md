# Showing exactly what was verified

**State:** in force
**Area:** clients
**Decision:** `verify` passes a file only if all of it is verified, and prints all of that.
**Cost:** A file with an unknown or repeated key is refused.

## The problem
An [internal review](../README.md#reviews) of 68054f5 paid 1, and made a receipt file that showed 985,000 and that `tidewater verify` passed. It broke
no signature. The command accepted a receipt inside the API's wrapper, `{"committed": ...}`, and ignored the keys beside the wrapper.
It printed no transactions, so the payee read them from the file, where the forger had put its own.

So the fault was a gap between what the command checked and what a person would take it to have checked.

## The options
These were reasoned, and the last was built.

| Option | What it leaves |
| --- | --- |
| Stop accepting wrappers | That one forgery. An unknown key was ignored inside a receipt too. |
| Print the transactions, and accept any file | A script that checks the exit status and then reads the file with `jq` is still fooled. |
| Refuse unknown keys, and print nothing more | A true receipt that lacks its batch passes, beside whatever the payer says that it was for. |
| **Pass a file only if all of it is verified, and print all of that** | Chosen. A file without its batch passes, and says that it does not show what was paid. |

"All of it" was more than we first thought.
- **Repeated keys.** Some readers of JSON take the first of two equal keys, and others the last. The command parsed into a generic
  value first, which hides the repeat. It now parses straight into its own types.
- **`#[serde(flatten)]` ignores unknown keys** whatever the inner type says, so the file's type repeats the receipt's fields.
- **The batch's signatures** are outside its digest, so a false one passed. They are now checked. A cosignature may still be blank,
  as it is in the copy of a venue that signed earlier.

To stop guessing, one test makes a receipt with every kind of transaction, changes each value in it in turn, and demands a refusal
every time. Two more add an unknown key and a repeated key to each object.

## Amounts
A transaction names accounts and no assets, so one venue's books showed its own side of a trade as `-9850.00 USD`, and the other side
as `985000 (smallest units)`. The books now keep the asset of every account.

In the other commands our first mend took the asset from the genesis. That worked on local networks, and failed on a chain that has
several assets and its accounts in a file, since that genesis lists none. Those commands now share one table of assets, which takes only
what is proved: by the genesis, by the file that it names, by a draft's proofs, or by a verified read. Without any of those, as in
`nonce`, in `cosign settle` or for an account that was opened later, an amount says that it is in its asset's smallest unit.

## Three readers of one format
The review also found that Rust accepted spare bits in a Merkle path, and that Python refused them. A liar could give the command a
receipt that it stored in the journal, and that the Python package could then never read. Vectors of true values cannot find that.

Plain fuzzing finds little of it either, since nearly every edit breaks a hash or a signature, and all three readers refuse that. So our
generator holds every key, and edits a value *before* it is hashed and signed. It compares what each reader says that the bytes mean,
and not only whether it accepts them. [The fuzzing page](../../docs/testing.md) says how to run it.

We had taken the spare bits for one slip. These are the cases of `vectors/hostile.json`, of 143, that the readers of 56ff682 got wrong
when given the tests of bd8bf34. The tests call three helpers that those readers lack, for which we put in ones that check nothing,
and two cases that Go failed only for that reason are not counted. Each accepted what must be refused, but for one on which Python raised a `KeyError`.

| | One liar can make it | It needs `f + 1` liars |
| --- | ---: | ---: |
| Python | 10 | 14 |
| Go | 6 | 18 |

None made a false payment verify. In Python one liar could add spare bytes to a reply, or repeat a header. Go had the spare bits.
Rust was tightened as well: it took a repeated header in a stream of replies, and a height whose results were of none of its batches.
No promise covers the second column. We mended it anyway, because a comparison with exceptions hides the next difference.

After those mends, `.ci/differential 0 2` finds no difference in 30,000 random cases, of which about a fifth are accepted.

## How we know
`check/attacks/test_forged_receipt.py` has eight tests. Seven fail with the program of 68054f5. The other is the crude forgery, which
was refused then too.

```sh
.ci/attacks target/debug test_forged_receipt.py
```
