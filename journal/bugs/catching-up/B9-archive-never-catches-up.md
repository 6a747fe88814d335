# B9: An archive that fell behind the others' retention never caught up

**State:** mended
**Cost:** none; other validators fetch as before

## How it showed
Among 150 validators, of which only one to four other archives held what it lacked, an archive fetched 0.1 to 0.4 heights a second. The chain
makes about 9. On 58 real processes it fetched 48 heights while the chain made 219.

## The cause
Once one peer lacked the next height, only that height was asked for, of each peer in turn. Who had supplied the last was not remembered,
so each height cost a walk round the committee.

## The fix
An archive first asks the peers whose last answer was [full of true heights](liars-keep-an-archive-behind.md), and asks for a whole range. A peer that lacks them, lies or times out
loses that place. The same cases now give 12 to 43 heights a second.

## The test
`an_archive_gains_on_the_chain_when_only_other_archives_hold_what_it_lacks`, in `crates/validator/src/finality/catch_up/tests/heights.rs`.

## What is left
One peer served about 1.3 MB/s, and at full load the chain grows by 0.9. So with one other archive, [a return took over twice as long as the absence](an-archive-returns-slowly.md). That was mended later.
