# A check that shares no code

**State:** in force
**Area:** tools
**Decision:** A check in Go, which shares no code with the product, records the bytes that clients send and get, and judges them afterwards.
**Cost:** It is a second implementation of every format and of the ledger. A record at 150 validators takes 599 MB.

The lab's checker shares its types, ledger and verifier with the validators, so a mistake in those
would agree with itself. `check/` was written in Go from the documents alone. Its results are in
[the earlier checks](../reviews/earlier-checks.md), and all the figures here are its own.

## Choices

- **Record bytes, and judge afterwards.** The judge sees only the record, so it can be tested on
  doctored ones, and takes no CPU from the validators. At 150 the record is 599 MB, and judging it
  took 67 s and 232 s of CPU. Driving took about 0.7 of a core.
- **The ceremony, not `localnet`.** `localnet` has no flag for the genesis's settings or for
  partitions. With the ceremony the check sets `checkpoint_heights = 128` and a small `open_quota`,
  so that a run of 80 s meets checkpoints and `quota_exceeded`, and it sees each exit status.
- **Wait for conditions, not for times.** An episode ends when a new batch has committed and every
  honest validator serves reads. The schedule took 77 s on 32 cores and 87 s pinned to two.
- **Liars stay liars, and come last.** A convicted validator is shunned for a minute or more, which
  a short run cannot wait out.
- **Doctor a real record, with the validators' keys.** The forgeries are signed again, so each must
  be caught by its own promise and not by a bad signature.

## What it found

- The documents were enough: the first run agreed on every outcome and root of 1,270 heights.
- A cut-short list of batches changed its code from `400 bad_request` to `422 malformed_batch`
  between `2dce78e` and `54c9c48`. The vectors pin the codes of bad batches but not of a bad list,
  and `api.md` did not say which it gets. `033b979` restored the code, and the unchanged check passed.
- A hole in the judge itself. It excused headers from after the end of the recorded log, and a
  doctored fork in the very last read went unnoticed. Now the driver reads the log past every
  answer, and nothing is excused.
