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

## The test

Those of `crates/cli/tests/venue/freed_ids.rs`.
