# After a true fork, a later unseat let the halted validator go on

**State:** unconfirmed by a test of ours, though an independent one repeated it
**Cost:** none yet

## How it showed

An independent test put three validators of four back on images. The fourth held a payment that they had lost, and halted as `forked`. They then replaced another validator, and pruned. The fourth fetched that hand-over, took a checkpoint, passed `/health`, and went on serving the lost side's heights. The last release stays halted.

## The cause

A validator goes on once a hand-over shows that retired keys could have forged the fork's proof. But a true header of that epoch is just as unproved, and nothing holds the validator's own against the hand-over's base.

## What is left to try

Go on only once its own header is joined to that base.
