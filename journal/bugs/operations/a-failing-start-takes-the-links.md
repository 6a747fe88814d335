# A start that was bound to fail took the links of the validator that had replaced it

**State:** mended
**Cost:** after a start that failed or was killed while it loaded, the next makes its links a second later

## How it showed

An independent test of returns found it, before any release. A validator moved to a new machine, and the old machine's supervisor kept restarting it on a disk that could not be read. In ten such starts the live validator lost 39 links, and in five slow ones 112. Nothing was lost or signed twice.

## The cause

[Links were made while the folder loaded](../../decisions/721-a-start-loads-and-links-side-by-side.md), and a peer's newest link wins. Before, a start that failed had never dialled.

## The fix

A start links early only once the survey has accepted the folder, and only if it can create the file `loading`. That file is removed when a load succeeds. So only the first failure in a row can take links, and that usually comes before there is a replacement.

In that test's two cases the replacement was already running at the first failure, and lost 3 and 24 links.

## The test

`after_a_load_that_failed_no_link_is_made_until_one_has_succeeded` in `crates/node/src/linking.rs`.
