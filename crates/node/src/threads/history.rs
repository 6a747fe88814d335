//! The thread that serves history to peers that are catching up, and looks for damage in it.
//!
//! The validator holds each peer to its share of requests. But one request can take a whole heavy height to be read, so
//! liars can keep this thread busy within their shares. Peers therefore take turns, and none has a backlog.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::time::{Duration, Instant};

use tidewater_store::{PageRoots, Scrubber, StoreReader};
use tidewater_types::{CertifiedHeader, Chain, Height, ValidatorId};
use tidewater_validator::{Request, Witness, serve};

use super::{Inbox, Input};

const QUEUED_REQUESTS: usize = 256;
const BETWEEN_SCRUBS: Duration = Duration::from_secs(1);

pub(crate) type Asked = (ValidatorId, Errand);

pub(crate) enum Errand {
    Serve(Request),
    /// Compare a header that the peer has shown with the one in the log.
    Compare(Arc<CertifiedHeader>),
    /// Read a height for this validator itself.
    Recall(Height),
}

/// An honest peer has no more than one errand of each kind under way.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    #[default]
    Request,
    Witness,
    Recall,
}

impl Errand {
    fn kind(&self) -> Kind {
        match self {
            Self::Serve(_) => Kind::Request,
            Self::Compare(_) => Kind::Witness,
            Self::Recall(_) => Kind::Recall,
        }
    }
}

pub(crate) fn queue() -> (SyncSender<Asked>, Receiver<Asked>) {
    mpsc::sync_channel(QUEUED_REQUESTS)
}

/// Each peer's latest errand of each kind.
#[derive(Default)]
struct Turns {
    waiting: BTreeMap<(ValidatorId, Kind), Errand>,
    last: (ValidatorId, Kind),
}

impl Turns {
    /// Takes in what has `come`, and gives the request that is to be served now.
    fn next(&mut self, come: impl Iterator<Item = Asked>) -> Option<Asked> {
        for (peer, errand) in come {
            // A probe's reply would tell the peer that its request was lost.
            let is_probe = matches!(&errand, Errand::Serve(request) if request.chunks.is_empty());
            if !(is_probe && self.waiting.contains_key(&(peer, Kind::Request))) {
                self.waiting.insert((peer, errand.kind()), errand);
            }
        }
        let places = || self.waiting.keys().copied();
        self.last = places().find(|place| *place > self.last).or_else(|| places().next())?;
        Some((self.last.0, self.waiting.remove(&self.last)?))
    }
}

/// Runs until the ordering thread has stopped.
pub(crate) fn run(
    store: &StoreReader,
    chain: &Chain,
    mut scrubber: Scrubber,
    mut page_roots: Option<PageRoots>,
    asked: &Receiver<Asked>,
    ordering: &Inbox,
) {
    super::lower_priority();
    let mut scrub_at = Instant::now() + BETWEEN_SCRUBS;
    let mut turns = Turns::default();
    loop {
        let until = if turns.waiting.is_empty() { scrub_at } else { Instant::now() };
        let first = match asked.recv_timeout(until.saturating_duration_since(Instant::now())) {
            Err(RecvTimeoutError::Disconnected) => return,
            first => first.ok(),
        };
        let come = first.into_iter().chain(asked.try_iter().take(QUEUED_REQUESTS));
        match turns.next(come) {
            Some((peer, Errand::Serve(request))) => {
                for reply in serve(request, store) {
                    ordering.send(Input::Served(peer, reply));
                }
            }
            Some((_, Errand::Compare(shown))) => {
                if let Some(witness) = Witness::compare(&shown, store, chain) {
                    ordering.send(Input::Witness(witness, None));
                }
            }
            Some((_, Errand::Recall(height))) => {
                if let Some(record) = store.height(height) {
                    ordering.send(Input::Recalled(record));
                }
            }
            None => {}
        }
        if Instant::now() >= scrub_at {
            if let Some(heights) = scrubber.step() {
                ordering.send(Input::Lacking(heights));
            }
            // A disk that is full or failing is for the log to report.
            _ = page_roots.as_mut().map(PageRoots::step);
            scrub_at = Instant::now() + BETWEEN_SCRUBS;
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_validator::Item;

    use super::*;

    /// Each of 49 liars asks for a heavy height as often as its share allows among 150, and each such request takes 31 ms.
    #[test]
    fn liars_that_keep_the_thread_busy_cost_another_peer_one_turn_each() {
        let (honest, (sender, asked), mut turns) = (ValidatorId(20), queue(), Turns::default());
        let (mut served, mut longest_ms) = (0, 0);
        for now_ms in 0..120_000 {
            for peer in (0..50).map(ValidatorId) {
                let ask = |request| _ = sender.try_send((peer, Errand::Serve(request)));
                let request = Request::of(now_ms, Item::Record(Height(1)));
                if peer == honest && now_ms % 2500 == 0 {
                    let probe = Request { id: 0, chunks: Vec::new(), ..request };
                    [request, probe].into_iter().for_each(ask);
                } else if peer != honest && now_ms % 1176 == 24 * u64::from(peer.0) % 1176 {
                    ask(request);
                }
            }
            if now_ms % 31 == 0
                && let Some((_, Errand::Serve(request))) =
                    turns.next(asked.try_iter()).filter(|it| it.0 == honest)
            {
                (served, longest_ms) = (served + 1, longest_ms.max(now_ms - request.id));
            }
        }
        assert!(served == 48 && longest_ms <= 52 * 31, "{served} of 48, within {longest_ms} ms");
    }
}
