# A stray batch on a middle slice let the later slices commit alone

**State:** mended
**Cost:** a rule of protocol 11; a net that was begun in parts and is repeated whole waits up to 3 s, and its rest is signed and sent again

## How it showed
The first test of [the client's fix](stray-batch-unties-a-begun-net.md) showed it. A review noted that the manual says that slices commit together or not at all.

## The cause
Once a cycle had begun, the ledger let a net's last slices commit without its first, in case a signing in parts had paid those. It keeps only which nonces are used, so it could not tell that signing from a batch that was signed by hand.

## The fix
The exception is gone: [all slices commit, or none](../../../docs/reference/ledger.md#slices). The client fetches the batches that took the other nonces. If they are parts of this cycle, it signs the rest as a net of its own. Otherwise the answer is `stranded`.
If those batches are pruned everywhere, it completes the cycle as it does any other, and answers `used_before`.

Asking only that every earlier nonce be used was weighed. A stray on the first slice would still have split the net.

## The test
`no_slice_commits_after_a_stray_batch_anywhere_in_its_net` and `the_rest_of_a_net_that_was_begun_in_parts_is_netted_as_one`, in `crates/node/tests/api/paying_once.rs`.
