//! Follows the committed log as it grows, and replays it on a thread of its own.
//!
//! Validators prune, and may lose their disks, so the log is not left to be fetched at the end.
//! Having it first also means that what they serve after a restart must chain on to it.

use std::io;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::select_ok;
use rand::seq::IndexedRandom;
use tidewater_client::Fault;
use tidewater_types::{AccountId, Chain, Height, HeightRecord, ValidatorId, VenueId};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use super::Outlook;
use crate::check::{Export, Replay};

/// How long each request follows the log. Changing source spreads the work over all validators.
const FOLLOW_FOR: Duration = Duration::from_secs(1);
const RACED_SOURCES: usize = 24;
/// A follower that is behind reads this many spans at once, each from its own source. With 0.1% of
/// packets lost, one TCP connection is slower than a busy chain even within a region.
const SPANS_AT_ONCE: u64 = 8;
const SPAN_HEIGHTS: u64 = 16;
const QUEUED_HEIGHTS: usize = 64;

/// The thread that replays, and the way to it.
pub struct Replayer {
    heights: mpsc::Sender<HeightRecord>,
    thread: JoinHandle<io::Result<Replay>>,
}

impl Replayer {
    /// Starts on the genesis state at once, so that it is built before anything is timed.
    pub fn start(
        chain: Arc<Chain>,
        watched: Vec<AccountId>,
        viewers: Vec<VenueId>,
        mut export: Option<Export>,
    ) -> Self {
        let (heights, mut queue) = mpsc::channel::<HeightRecord>(QUEUED_HEIGHTS);
        let thread = thread::spawn(move || {
            let mut replay = Replay::new(chain, &watched, viewers);
            while let Some(record) = queue.blocking_recv() {
                replay.add(&record);
                export.as_mut().map(|export| export.add(&record)).transpose()?;
            }
            export.map(|export| export.finish(replay.state())).transpose()?;
            Ok(replay)
        });
        Self { heights, thread }
    }

    /// Feeds the thread from the honest validators.
    pub fn follow(self, outlook: Arc<Outlook>) -> Follower {
        let (fetched, progress) = watch::channel(Height(0));
        let mut fetching = JoinSet::new();
        fetching.spawn(fetch(outlook, self.heights, fetched));
        Follower { fetching, progress, thread: self.thread }
    }
}

/// A replay that is keeping up with the chain.
pub struct Follower {
    fetching: JoinSet<()>,
    progress: watch::Receiver<Height>,
    thread: JoinHandle<io::Result<Replay>>,
}

impl Follower {
    /// Goes on to `target`, or until no height has come for `patience`.
    pub async fn finish(mut self, target: Height, patience: Duration) -> Result<Replay> {
        while *self.progress.borrow_and_update() < target {
            if !matches!(tokio::time::timeout(patience, self.progress.changed()).await, Ok(Ok(())))
            {
                break;
            }
        }
        self.fetching.shutdown().await;
        let replay = tokio::task::spawn_blocking(|| self.thread.join()).await?;
        replay.expect("the replay does not panic").context("writing the export")
    }
}

async fn fetch(
    outlook: Arc<Outlook>,
    heights: mpsc::Sender<HeightRecord>,
    fetched: watch::Sender<Height>,
) {
    while !heights.is_closed() {
        let before = *fetched.borrow();
        let spans = (outlook.tip().since(before) / SPAN_HEIGHTS).clamp(1, SPANS_AT_ONCE);
        let (mut fetching, mut arrivals) = (JoinSet::new(), Vec::new());
        for span in 0..spans {
            let (sender, receiver) = mpsc::channel(SPAN_HEIGHTS as usize);
            fetching.spawn(fetch_span(outlook.clone(), before + 1 + span * SPAN_HEIGHTS, sender));
            arrivals.push(receiver);
        }
        // What lies after a span that was cut short is fetched again.
        for mut span in arrivals {
            let next = || *fetched.borrow() + 1;
            while let Some(record) = span.recv().await.filter(|record| record.height() == next()) {
                let height = record.height();
                if heights.send(record).await.is_err() {
                    return;
                }
                fetched.send_replace(height);
            }
        }
        if *fetched.borrow() == before {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
}

/// Reads one span, or as much of it as one source gives.
async fn fetch_span(outlook: Arc<Outlook>, from: Height, span: mpsc::Sender<HeightRecord>) {
    let Some(id) = near_source(&outlook).await else { return };
    let read = async {
        let mut log = outlook.validator(id).span(from, SPAN_HEIGHTS, FOLLOW_FOR).await?;
        while let Some(record) = log.next().await? {
            outlook.saw(record.header());
            span.send(record).await.ok();
        }
        Ok::<_, Fault>(())
    };
    if let Err(fault) = read.await {
        outlook.note_fault(id, "the log", &fault);
    }
}

/// Whichever of some sources answers first. On real machines with 0.1% loss, a follower that
/// read from any continent got the log at half the pace at which it grew.
async fn near_source(outlook: &Outlook) -> Option<ValidatorId> {
    let sources: Vec<_> =
        outlook.best_sources().sample(&mut rand::rng(), RACED_SOURCES).copied().collect();
    let any = *sources.first()?;
    let ask = |id| Box::pin(async move { outlook.validator(id).health().await.map(|()| id) });
    match tokio::time::timeout(FOLLOW_FOR, select_ok(sources.into_iter().map(ask))).await {
        Ok(Ok((first, _))) => Some(first),
        _ => Some(any),
    }
}
