# Liars' false draws kept Python from a receipt, at every new start

**State:** mended
**Cost:** Python reads each true result twice, first without its draws

## How it showed

An independent check had a hostile venue put 1.4 MB into the height of another's cycle. Of 150 addresses in front of four real validators, the 49 nearest sent that height with false results, made of nearly two million draws.
Python, repeating the id with no journal, ended in `UnansweredError` after 60 s, and so did a second new client. The true height takes under 0.1 s to verify.

One such record for a height of 2.1 MB took 6.7 s to refute, and 300 MB. So by arithmetic one liar and a full height would take about a minute, and over 2 GB.
False receipts need no hostile venue. They made a `withdraw` take 22 s, with the program's event loop blocked for nearly all of it.

## The cause

Python made an object of every draw before it compared the results with the header. A draw can be three bytes, and false results may be four times as long as a height's batches.

## The fix

Results are first skimmed, which passes over their draws in a few steps and stops at more outcomes than the header has transactions. Only results that match the header are then read.

The repeat above now takes 2 to 5 s, and the `withdraw` 1.5 s. By arithmetic a liar can still cost about 2 s for a full height. That was not run.
A later check [got round the skimming](false-meters-hold-up-python.md), which is mended too.

## The test

Python now uses Rust's decoder, whose test is `false_draws_take_few_steps_to_refuse_whatever_their_integers` in `crates/types`.
