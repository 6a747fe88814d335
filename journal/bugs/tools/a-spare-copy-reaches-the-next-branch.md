# A test's stand-in gave an old request to the next branch

**State:** mended
**Cost:** none

## How it showed

`a_receipt_that_refutes_a_plain_hand_over_is_a_fork_until_a_later_one_gives_it_up` failed once in CI, and then in 2 of 100 runs beside load: the new branch had grown by a height. The first guess was that `withdraw` sends something after a fork. It was wrong.

## The cause

The first payment goes to all four stand-ins, and three of them wait 40 ms. They chose their branch after that wait. A log of four failures showed the same in each: three copies arrived before the hand-over and were committed just after it. The client sent no batch after the fork.

## The fix

A stand-in chooses its branch when a request arrives. No assertion, wait or workload changed.

## The test

The same test. Forty at a time on two cores, it failed 4 of 600 runs before, and none of 1,500 after. The whole suite passed 16 times beside load.
