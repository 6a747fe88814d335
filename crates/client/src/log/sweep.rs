//! Finds the archive among validators that have pruned a height, beside liars that stall.
//!
//! Asked one at a time, each liar costs a timeout. Asked together they cost one between them.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use tidewater_types::{Seen, ValidatorId, VenueId};
use tokio::time::sleep;

use super::FOLLOW_FOR;
use crate::{Client, Heights, LogStart};

/// Twice as many have been asked after each of these, so that few copies travel if many hold the height.
const STEP: Duration = Duration::from_millis(250);

/// A validator, the height that it has served, and the rest of its response.
pub(super) type Found = (ValidatorId, Seen, Heights);

/// The first of `candidates` to serve the height. They are drawn by lot, so being near wins nothing.
pub(super) async fn sweep(
    client: Client,
    mut candidates: Vec<ValidatorId>,
    venue: Option<VenueId>,
    start: LogStart,
) -> Option<Found> {
    candidates.shuffle(&mut rand::rng());
    let ask = |(id, rank): (ValidatorId, u32)| {
        let remote = client.validator(id);
        async move {
            sleep(STEP * rank.ilog2()).await;
            let mut heights = remote.heights(venue, start, None, FOLLOW_FOR).await.ok()?;
            Some((id, heights.next_seen().await.ok()??, heights))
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

#[cfg(test)]
mod tests {
    use tidewater_types::{Chain, Genesis, Height, SecretKey, ValidatorEntry};
    use tokio::net::TcpListener;

    use super::*;
    use crate::Options;

    /// Whether a sweep of two validators dials the one that is ranked first before the other.
    async fn begins_with_the_nearest() -> bool {
        let listen = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (near, far) = (listen().await, listen().await);
        let key = |seed| SecretKey::from_seed([seed; 32]).public();
        let entry = |seed, listener: &TcpListener| {
            let address = listener.local_addr().unwrap().to_string();
            ValidatorEntry { key: key(seed), api: format!("http://{address}"), address }
        };
        let genesis = Genesis {
            name: "sweep".into(),
            test: true,
            assets: vec!["USD".into()],
            venues: vec![key(0)],
            validators: vec![entry(1, &near), entry(2, &far)],
            ..Genesis::default()
        };
        let client = Client::unsurveyed(Chain::new(genesis).unwrap().into(), Options::default());
        let candidates = vec![ValidatorId(0), ValidatorId(1)];
        tokio::select! {
            biased;
            _ = near.accept() => true,
            _ = far.accept() => false,
            _ = sweep(client.unwrap(), candidates, None, LogStart::Height(Height(1))) => {
                panic!("nobody was asked")
            }
        }
    }

    /// A near liar would serve one height each time. A fair lot fails this once in 2^63 runs.
    #[tokio::test]
    async fn the_nearest_does_not_begin_every_sweep() {
        let mut begun = 0;
        for _ in 0..64 {
            begun += u32::from(begins_with_the_nearest().await);
        }
        assert!((1..64).contains(&begun), "it began {begun} of 64");
    }
}
