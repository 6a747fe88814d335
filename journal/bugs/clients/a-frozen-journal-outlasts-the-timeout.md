# With its journal on a frozen disk, a call ignored its timeout, and the gateway its SIGTERM

**State:** mended
**Cost:** a call on such a disk fails after `--timeout`, and no sooner than 20 s

## How it showed

An independent test of the clients named it as a lead, by reading. With every sync frozen, no request for an id was ever answered.

## The cause

A job asked the journal for the id's stage before its deadline applied. And dropping a runtime waits for its blocking threads, so the gateway could not stop, and a command could not print its failure.

## The fix

Each wait that has no deadline now ends as `unanswered` once the journal has taken no new job for the timeout. On a signal the gateway exits at once, as it must survive a kill anyway. A command leaves a stuck thread behind after 2 s.

## The test

`test_a_journal_on_a_frozen_disk_ends_each_call_and_holds_up_no_stop` in `check/guards`.
