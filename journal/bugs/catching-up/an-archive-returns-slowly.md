# An archive with one other to ask took longer to return than it was away

**State:** partly mended
**Cost:** a validator may serve 16 MiB of history a second beyond its 256

## How it showed

It is what [B9](B9-archive-never-catches-up.md) left. Once the others have pruned, an archive must fetch every height from another archive.

In a script at 150 validators it fetched 13 heights a second, while the chain makes nine.

## The cause

A validator divided what it serves among all its peers, whether or not they ask. Among 150, one peer got about 1.3 MB/s, and at full load the chain grows by 0.9.

## The fix

A validator has 16 MiB a second to spare for whoever asks first, and an archive counts on half of that. The script now gives 85 heights a second.

No message says what is spare, and an earlier release fines a peer that asks for more than its share. So once a request is lost, the archive keeps to its share with that peer for two minutes. It then gets 15 heights a second, as it does if liars take all that is spare. A newcomer with no seat is lent nothing.

## The test

`an_archive_with_one_other_to_ask_returns_in_less_time_than_it_was_away` and `an_archive_still_gains_on_the_chain_if_its_one_source_lends_nothing`, in `crates/validator/src/finality/catch_up/tests/heights.rs`. `an_archive_returns_in_less_time_than_it_was_away_if_its_one_source_lends_nothing` is expected to fail.
