# A freed id was paid again

**State:** mended
**Cost:** a search of history before a freed id is used, which needs an archive or `--trust-free-from`

## How it showed

A review of changing the members found it, and an independent test repeated it. After too low a `--free-from`, a paid
id and a withdrawn one were both paid, from the journal that held their receipts.

## The cause

The ledger forgets a freed id, and the client treated its receipt as given up.

## The fix

The client [searches the earlier uses of a freed id first](../../decisions/145-a-freed-id-is-looked-up-first.md). [One
case is left](a-freed-range-forgets-its-withdrawal.md).

A later test found that a successor chain, which has no such history, paid them again. An export now replays from the
genesis if any id was freed, and carries those ids over as used.

A test of the fix found three more. With no draft, a thief's old trade was given as the venue's: now a draft is demanded.
`paid --cycle` ignored the earlier series once the id had been paid since: now it takes them all out. And a `mandate`
waited for ever behind a cap whose id was freed: now that id is used up first.

## The test

Those of `crates/cli/tests/venue/freed_ids.rs`.
