# `keygen --pkcs11` said to back up a file that holds no key

**State:** mended
**Cost:** none

## How it showed

[A reader of the manual](../../reviews/an-outsider-follows-the-manual.md) noticed it. Whoever obeyed had no backup.

## The cause

The advice was the same wherever the key was.

## The fix

It says that the file holds no key, and to use the token's own backup.

## The test

`test_keygen_says_that_the_key_is_not_in_the_file` in `check/guards`.
