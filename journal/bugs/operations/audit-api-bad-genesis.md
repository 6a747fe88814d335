# `audit --api` called every real genesis altered

**State:** mended
**Cost:** none

## How it showed

An independent test of the ledger ran the manual's command on a real chain, and got `bad_genesis`.

## The cause

The command wrote the URL into a copy of the genesis, which broke that validator's signature. No test had a signed genesis.

## The fix

The client takes the URL as an option, and the genesis is left alone.

## The test

`test_an_operator_audits_with_no_key_before_and_after_a_hand_over` in `check/guards`.
