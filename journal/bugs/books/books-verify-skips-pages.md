# `books verify` passed books that lacked accounts

**State:** mended
**Cost:** It reads every page that can hold an account of the venue. On a private chain each takes one commit.

## How it showed

A review found it, and an independent test repeated it. With all of a venue's accounts in one page deleted, it said that every balance agrees.

## The cause

It asked only for the pages that the books named.

## The fix

It also asks for the venue's ranges in the genesis, the genesis's file, and every number that can have been opened since. A private chain proves no count of accounts, so that bound comes from the positions, the quotas and the most assets.

## The tests

`verify_finds_the_accounts_of_a_page_that_the_books_lack`, in `crates/cli/tests/books.rs`.
