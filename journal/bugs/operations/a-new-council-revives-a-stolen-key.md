# A restart revived a stolen key, once the council had been replaced

**State:** mended
**Cost:** A validator has one more thread, which writes one small file after each decree and each change of epoch.

## How it showed
In an independent test of suspected losses, one decree suspended a stolen key, and the next replaced the council. A restart lost both heights, and `epochs.json` kept the new council. Its councillor signed with no warning, and the thief emptied an account.

## The cause
The only memory of a lost suspension was the notes beside the keys that had signed it.

## The fix
Every validator [keeps proof of the council's state](../../decisions/571-validators-remember-the-council.md) beside its own key, and its report carries that. If no report has it, a councillor refuses a plan that loses a former council's heights, until it has asked that council and says so.

## The test
`test_a_suspension_outlives_its_heights_and_the_council_that_passed_it` in `check/guards/test_rights.py`.
