# Convicts cut what a returning validator gained from each round trip to a third

**State:** mended
**Cost:** speed: such an answer is searched for once more, and twins that are only guessed at go in smaller parts

## How it showed
The scene is that of [the convicts that filled every answer](convicts-fill-every-answer.md), in memory at 64 validators. Long answers to the returning validator are delayed, and the chain needs it.

| The chain stood still for | With no convicts | Before | After |
| --- | ---: | ---: | ---: |
| Each answer takes 2 s | 7 s | 21 s | 10 s |
| They come together every 5 s | 16 s | 36 s | 21 s |
| They come together every 40 s | 121 s | 121 s | 121 s |

The first script saw 140 to 280 s, with answers that took up to 80 s. That is two to four such delays, like the three of the last row. So most of that stall was the network's own, and no validator can shorten it.
That script itself could not be rebuilt: a network that holds answers until a peer's last part never delivered any, which is no bounded delay.

## The cause
Whole rounds are asked of each peer in turn, so nearly every answer is some peer's first part. Of that, 1.5 MiB went to convicts' vertices that the asker held, and 448 KiB to what it lacked: 3 rounds, where 10 fit.

## The fix
If the guesses leave less than 448 KiB of an answer about whole rounds to what is lacking, the two parts swap their sizes. An answer about parents is as before.

To attack it, the liars also sent another twin for each round that the validator came to. With answers every 2 s the chain stood still for 17 s before the fix and 9 s after, and with no delays for 1 s.
An independent check then ran 22 such scenes with and without the fix. One liar or all 21 put twins where the validator stood, or in up to 16 rounds ahead of it, and answers came every 0.05 to 5 s.
None was slower with the fix, and the chain went on in each. With prompt answers, twins in the next 16 rounds held it for 7 s, with or without the fix.
None of this was run at 150 validators or on real processes. A stall still lasts for as many round trips as the missing rounds take answers. [Twins that come only in later parts](twins-outgrow-the-sure-part.md#the-last-fix) were another bug.

## The test
`resending::delayed_answers_cost_hardly_more_round_trips_for_being_about_convicts`, in `crates/validator/tests`, is the second row. It fails without the fix.
