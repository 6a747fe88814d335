# The refused draft that says its id is in use

A check, by someone who wrote neither, of `b4810eab`, which changed `test_a_trade_is_paid_once_for_the_cosigners_own_number` in
`check/attacks/test_numbered_trades.py`. **Verdict: the change was needed, and was less strict in one way. That is mended.**

The test has a venue co-sign a draft under the wrong id, `deal + 1`, which another play may be using at that moment. Since `cd1433ad` a
refused draft asks whether its id is used, and is then `IdInUseError`, with the first reason in its text. The edit accepted that class
beside `InvalidError`.

| What the test held | After the edit |
| --- | --- |
| The draft is refused, and no signature comes back | The same |
| The reason is "does not use up" | The same, since the pattern must match in both classes |
| The seeds, the load, the timing and every later assertion | Unchanged: the diff has no other line |
| The class is `InvalidError` | Either class, **whatever the id's state.** A client that called every id used would have passed. |

The test now notes which ids it has sent and withdrawn. `IdInUseError` passes only if something was sent under that id. `InvalidError`
passes only if its withdrawal had not returned before the call, which the old test never asked. In between, the answer depends on a race.
