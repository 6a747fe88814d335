# Seeing the tests fail

Some tests of mended bugs could not be run on the old code, because the interfaces that they use came with the fix. So each fix was taken out of `ee13e74` by hand.

| Bug | What was taken out | What then failed |
| --- | --- | --- |
| [A1](../bugs/clients/A1-paid-twice.md) | The digest of an open cycle; the check of a cosigner's id; using that id up. These are now the planted faults `cycles-mix`, `cosigner-pays-again` and `cosigner-keeps-id`. | For each, one or two tests of `crates/ledger/tests/numbers.rs` |
| | The first and third of those, and the check of used nonces, in the real programs | 5 of the 21 cases of `test_paying_twice.py` and `test_standby.py`. Why the rest passed was not looked into: the libraries and the API also check for used nonces. |
| | Carrying used ids over to a new chain | Both tests of `test_old_chain.py` (200 paid for 100), and two of `accounts_file.rs` |
| [A5](../bugs/clients/A5-late-journal-deleted.md) | Following the journal's path, in Python | `test_a_journal_that_arrives_late…`, both ways |
| [A6](../bugs/disks/A6-hidden-conflict.md) | The message, for the old advice | `a_damaged_journal_is_refused…` |
| [A busy journal](../bugs/clients/closed-journal-stays-busy.md) | Unlocking, in Python | `test_a_closed_journal_is_free…` |
| [The example seller](../bugs/clients/example-seller-denies-a-payment.md) | Asking the journal and the chain when there is no draft | `test_two_example_venues…` |
| [An id for a nonce](../bugs/clients/an-id-taken-for-a-nonce.md) | The warning | `a_cycle_is_settled_read_back…` |
| [D6](../bugs/mempool/D6-overload-memory.md) | Small pages | `the_heap_grows_by_small_pages…` |
| [D10](../bugs/clients/D10-camt-spoiled.md) | The effect of `--smallest-unit` | `dust_does_not_stop…` |
| [The lab's disk](../bugs/tools/lab-outgrows-its-disk.md) | The new forecast and its slack | `a_run_that_was_fitted_still_fits…` |

Later, [the override's wait for a peer's claimed round](../bugs/disks/the-override-stalls.md) was taken out too, and `vertices_that_are_slow_to_come_are_not_given_up` failed.

Three more were taken out of `6daeed9`.

| Bug | What was taken out | What then failed |
| --- | --- | --- |
| [The lab's `NaN`](../bugs/tools/lab-misses-a-share-of-nothing.md) | Leaving out a share that is not finite | `a_duplicate_share_of_no_transactions…` |
| [A NUL in a name](../bugs/operations/a-nul-in-an-assets-name.md) | The check, in Python | `test_an_asset_has_no_nul_in_its_name` |
| [An unknown venue](../bugs/clients/books-of-an-unknown-venue.md) | Counting a later venue's account | `a_venue_with_no_account_holds_nothing…`, on both databases |
| | The error itself, from the later code that counts the venues | `a_venue_that_the_books_do_not_know…`, on both databases |

B14's test has not been seen to fail. Its fix deleted the whole recovery, which cannot be put back by hand. The fixes of E4 and E5's second half are to tests, so there is nothing to take out.
