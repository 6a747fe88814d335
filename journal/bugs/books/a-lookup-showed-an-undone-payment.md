# After a restart the reading gateway showed an undone payment as `ok`

**State:** mended
**Cost:** With no quorum in reach, a lookup waits up to 4 s more, and is marked.

## How it showed

An independent test of the clients had a restart undo a payment. `/payments` for a past moment still listed it, with no mark, even at a gateway that knew the hand-over.

## The cause

Only the indexer closes such books, and a restart ends its read key first. The gateway compared only the chain's id.

## The fix

Each answer comes with the end of the books that gave it, and the gateway's client judges that. It is `given_up` if a hand-over has undone it, and has `"anchored": false` unless it is upheld.

## The tests

`a_lookup_of_the_past_fails_once_a_restart_has_undone_the_books` in `crates/cli/tests/cli/following/lookups.rs`.
