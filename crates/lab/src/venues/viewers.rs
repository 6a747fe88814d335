//! On a private chain, a few venues follow their own views, as their indexers would.
//!
//! Like the venues that play, they are not told who lies.

use std::time::Duration;

use anyhow::{Context, Result};
use tidewater_cli::testnet::Testnet;
use tidewater_client::{Client, LogStart, Options, Outages};
use tidewater_types::{Height, Seen, VenueId};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::check::Sums;

/// The last height that is wanted, and how long to wait for each height until then.
type End = Option<(Height, Duration)>;

pub struct Viewers {
    following: JoinSet<Result<Sums>>,
    end: watch::Sender<End>,
}

impl Viewers {
    pub fn start(testnet: &Testnet, viewers: &[VenueId], outages: &[Outages]) -> Self {
        let (chain, end, mut following) =
            (testnet.chain(), watch::Sender::new(None), JoinSet::new());
        for &venue in viewers.iter().filter(|_| chain.is_private()) {
            let identity = Some(testnet.reader(venue));
            let options = Options { identity, outages: outages.to_vec(), ..Options::default() };
            let (client, end) = (Client::connect(chain.clone(), options), end.subscribe());
            following.spawn(async move { follow(client.await?, end).await });
        }
        Self { following, end }
    }

    /// What they saw up to `last`, and why any of them could not get that far.
    pub async fn finish(self, last: Height, patience: Duration) -> (Sums, Vec<String>) {
        self.end.send_replace(Some((last, patience)));
        let (mut all, mut failures) = (Sums::default(), Vec::new());
        for followed in self.following.join_all().await {
            match followed {
                Ok(sums) => all.absorb(sums),
                Err(why) => failures.push(format!("{why:#}")),
            }
        }
        (all, failures)
    }
}

async fn follow(client: Client, mut end: watch::Receiver<End>) -> Result<Sums> {
    let venue = client.venue().expect("it has a read key");
    let (mut sums, mut next) = (Sums::default(), Height(1));
    let mut views = client.views(venue, LogStart::Height(next));
    while end.borrow().is_none_or(|(last, _)| next <= last) {
        let overdue = async {
            let (last, patience) = (*end.wait_for(Option::is_some).await.ok()?)?;
            tokio::time::sleep(if next <= last { patience } else { Duration::ZERO }).await;
            (next > last).then_some(())
        };
        let lacking = || format!("venue {venue} got no view of height {next}");
        tokio::select! {
            seen = views.next() => match seen.with_context(lacking)? {
                Seen::Part(view) => sums.add_view(&view),
                Seen::Whole(_) => anyhow::bail!("venue {venue} was given all of height {next}"),
            },
            is_done = overdue => return is_done.map(|()| sums).with_context(lacking),
        }
        next = next + 1;
    }
    Ok(sums)
}
