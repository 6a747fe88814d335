# Attacking the last four changes

An independent check of [the wait at a start](../bugs/disks/liars-echo-a-lone-peer.md) (8de04f3), [reports of lost time](../bugs/time/liars-end-drafts-by-skipped-rounds.md) (82b574d and 6e04ac5), and a response of the log that ends inside a height (64c6c1f).
It was short, and all in memory. It found no fork, and no halt that these changes caused. [The tests that they changed](checking-the-changed-tests.md#the-tests-that-changed-with-the-last-fixes) were checked too.

## What broke
- [A liar and a fast clock still end drafts](../bugs/time/skewed-clocks-end-drafts.md), if the other clocks differ by 400 ms. Open.

## What held
**48 restarts of one validator of four,** with the lead measured from its own height and, as before, from what peers claim. It had been away for 1, 4 or 30 s. The cases had pruning, a lost disk, a far link, no history or no execution for 10 s, each with and without a dead peer.
In 46 the times were the same. The other two are the recorded cost: 4 s behind and unable to execute, it signed after 10 s where it had after 2, and beside a dead peer the chain waited as long.
Under both rules, an archive whose heights everyone had pruned did not sign within a minute, and nor did a lost disk whose peer died before it was cleared.

**180 random runs** at four and seven validators, each with 20 steps of restarts of one or all, cut links, withheld history and stuck execution. Then `f` were cut off for good. No logs differed, and every chain made 20 more heights within 12 s.

**A loss of 1 to 2 s is no longer recorded,** and after 64 heights it turns off the guard for a date that is certified only after a stall. In 24 tries, with losses from none to 3 s and then a stall of 100 s, no old draft committed.

**The log's response** was only read, and its unit test run. Its mark is set and cleared with no wait after the send, so a time limit cannot fall between the two.

## Left, by reading
- A liar that holds the true heights can serve all but the last 16 before a lone peer's certificate comes. That peer then gets [only the 2 s](../bugs/disks/liars-echo-a-lone-peer.md#what-is-left).
- A liar that alone holds heights far ahead can stretch a start by 30 s for each. The honest must have lost those heights and their vertices.
