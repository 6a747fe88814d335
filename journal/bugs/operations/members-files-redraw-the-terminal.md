# Another member's file could redraw the terminal

**State:** mended
**Cost:** none

## How it showed

An independent test of the guards put terminal codes in an unknown key of a genesis, a contribution and an epochs file. The error then showed only its author's text.

## The cause

`FileError` printed its parser's words as they were.

## The fix

One function, `printable`, replaces control characters and those that turn text round. Every `FileError` goes through it, and so does each line of any command's error.

## The test

`test_another_members_file_cannot_redraw_the_terminal` in `check/guards`.
