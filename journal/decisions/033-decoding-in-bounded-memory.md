# Decoding in bounded memory

**State:** in force
**Area:** memory
**Decision:** Transactions stay encoded and are decoded a stretch at a time, and the compiler refuses lists that could outgrow their bytes.
**Cost:** A transaction is parsed more than once.

## The problem
A `noop` is one byte. Decoded it was 24, and so was its outcome. The [internal review](../README.md#reviews) of 4b490fc had
15 MiB of them cost each validator 744 MiB; our own counting allocator saw 4.7 MB take 221. Every
budget counts bytes, so each was wrong by that factor. [An earlier fix](../measurements/where-the-memory-went.md)
dropped the decoded form in the places that we had thought of. Lists had the same fault in general:
16 kB of ordering state took 786.

## The options
| | Against it |
| --- | --- |
| Charge budgets for the decoded size | Every holder must remember to, and honest batches still take six times their bytes. |
| Give the decoder an allowance, and fail beyond it | What is valid would depend on the sizes of Rust types. An honest but dense value that cannot be read is a halt. |
| Run transactions straight from their bytes | The executor goes over each posting three or four times. |
| **Keep bytes, decode a stretch at a time, and let the compiler refuse dangerous lists** | Every batch is decoded twice. |

We built only the last. A `Batch` is its bytes and under 200 more, and its outcomes stay encoded.
Execution decodes 4 MiB at a time. Each type states the fewest bytes that it can take, and a list
with no bound does not compile if its items could take over four times that.

The tests cut every pinned vector at every byte, go on with a long list, and count what the
allocator gives out. So a new message is covered as soon as it has a vector.

## What it costs
Our own figures, in ns for each transaction on one thread, to parse it, execute it and record its
result. The example was run on the code before and after, side by side.
```
cargo run --release -p tidewater-executor --example batch_costs
```
| Transactions in a batch | 1,000 | 10 | 1 |
| --- | --- | --- | --- |
| *One run in a quiet moment* | | | |
| Before | 157 | 214 | 591 |
| Decoded twice | 185 | 250 | 652 |
| And integers read a word at a time | 176 | 240 | 644 |
| *The best of nine, with twice as many busy threads as cores* | | | |
| Before | 424 | 700 | 1,389 |
| Decoded twice | 441 | 731 | 2,049 |
| As kept: a word at a time, and inlined | 408 | 623 | 1,779 |

So it is about even for ordinary batches: at worst 20 ns more, of the 2,900 that a validator spends
on a transaction. Batches of one are worse, by 50 to 400 ns, beside a signature of 2,700 or more. We
had no quiet run of the final code, and none of a whole network.

`tidewater-lab exec` now times decoding too, on both sides, so its figures are some 40 ns above
those in [the page on execution](011-execution.md).

## A wrong guess
We expected that reading integers without a loop would pay for the second pass. It gave back a third.
