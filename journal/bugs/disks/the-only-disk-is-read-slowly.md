# The override took three heights a second from the only disk

**State:** mended
**Cost:** none

## How it showed
On real processes, three wiped validators of four had 132 of the only disk's 175 heights after 40 s. By arithmetic a day's history would have taken days.

## The cause
One peer's claim was followed up only in a stall, by two heights, and those ended the stall for 600 ms.

## The fix
A height that is [shown to be certified](time-ends-the-wait-for-the-only-disk.md) is fetched without pauses, or by a checkpoint if it is far.

## The test
`the_heights_of_the_only_disk_are_taken_without_pauses`, in `crates/validator/tests/validator/overriding.rs`.
