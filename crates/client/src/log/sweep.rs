//! Finds the archive among validators that have pruned a height, beside liars that stall.
//!
//! Asked one at a time, each liar costs a timeout. Asked together they cost one between them.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use tidewater_types::{HeightRecord, ValidatorId};
use tokio::time::sleep;

use super::FOLLOW_FOR;
use crate::{Client, Heights, LogStart};

/// Twice as many have been asked after each of these, so that few copies travel if many hold the height.
const STEP: Duration = Duration::from_millis(250);

/// A validator, the height that it has served, and the rest of its response.
pub(super) type Found = (ValidatorId, HeightRecord, Heights);

/// The first of `candidates` to serve the height. They are drawn by lot, so being near wins nothing.
pub(super) async fn sweep(
    client: Client,
    mut candidates: Vec<ValidatorId>,
    start: LogStart,
) -> Option<Found> {
    candidates.shuffle(&mut rand::rng());
    let ask = |(id, rank): (ValidatorId, u32)| {
        let remote = client.validator(id);
        async move {
            sleep(STEP * rank.ilog2()).await;
            let mut heights = remote.log(start, FOLLOW_FOR).await.ok()?;
            Some((id, heights.next().await.ok()??, heights))
        }
    };
    let mut asked = FuturesUnordered::from_iter(candidates.into_iter().zip(1..).map(ask));
    while let Some(answer) = asked.next().await {
        if answer.is_some() {
            return answer;
        }
    }
    None
}
