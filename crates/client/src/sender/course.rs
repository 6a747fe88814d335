//! Sees a cycle through the client's window, part by part, until every batch has its final answer.
//!
//! Invariant: a batch is signed again only if this call has not sent it, or it is proved expired.
//! Chained batches go one part at a time, in their order.

use std::collections::VecDeque;
use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidewater_types::api::Answer;
use tidewater_types::{Batch, Timestamp, ValidatorId};
use tokio::time::Instant;

use super::{Sender, is_chained};
use crate::delivery::{Delivered, News, deliver};
use crate::routing::{Part, Route};
use crate::window::Offer;
use crate::{Client, Error, Settled};

/// How one cycle's batches are to be delivered.
#[derive(Default)]
pub(crate) struct Course<'a> {
    /// See [`Cycle::via`](crate::Cycle::via).
    pub via: &'a [ValidatorId],
    /// Whether the caller chose the nonces.
    pub forced: bool,
    pub news: Arc<News>,
}

/// How far one batch has got.
enum Stage {
    Unsent,
    /// It may have reached a validator.
    Sent,
    /// One that has expired may yet be signed again.
    Answered(Box<Settled>),
}

/// Batches that travel together, by their places in the cycle.
struct Load {
    places: Vec<usize>,
    part: Part,
}

struct Journey<'a> {
    course: &'a Course<'a>,
    /// Without one, each batch goes as it was signed.
    signer: Option<&'a Sender>,
    is_chained: bool,
    started: Instant,
    batches: Vec<Batch>,
    stages: Vec<Stage>,
    waiting: VecDeque<Load>,
}

/// Gets the final answer of every batch of one cycle, in order.
pub(super) async fn deliver_all(
    client: &Client,
    signer: Option<&Sender>,
    batches: &[Batch],
    course: &Course<'_>,
) -> Result<Vec<Settled>, Error> {
    let sizes = Vec::from_iter(batches.iter().map(|batch| batch.bytes().len()));
    let (is_chained, cycle_bytes) = (is_chained(batches), sizes.iter().sum());
    let route = Route { order: &client.order(), via: course.via, chained: is_chained };
    let load = |part: Part| Load { places: part.batches.clone().collect(), part };
    // The window cuts a chain as it goes, and one carrier takes all of it.
    let waiting = match is_chained {
        true => {
            let part = route.parts(&sizes[..1]).swap_remove(0);
            VecDeque::from([Load { places: (0..sizes.len()).collect(), part }])
        }
        false => route.parts(&sizes).into_iter().map(load).collect(),
    };
    let mut journey = Journey {
        course,
        signer,
        is_chained,
        started: Instant::now(),
        batches: batches.to_vec(),
        stages: batches.iter().map(|_| Stage::Unsent).collect(),
        waiting,
    };
    let copies = course.via.len().max(1) + client.options().escape.standbys;
    let mut under_way = FuturesUnordered::new();
    while !(journey.waiting.is_empty() && under_way.is_empty()) {
        let next = journey.waiting.front().filter(|_| !is_chained || under_way.is_empty());
        let next = next.map(|load| {
            let mut sizes = Vec::from_iter(load.places.iter().map(|&place| sizes[place]));
            sizes.truncate(if is_chained {
                route.parts(&sizes)[0].batches.len()
            } else {
                sizes.len()
            });
            sizes
        });
        let offer = Offer { sizes: next.as_deref().unwrap_or_default(), cycle_bytes, copies };
        tokio::select! {
            biased;
            Some((load, delivered)) = under_way.next() => journey.take_in(load, delivered?),
            pass = client.window().admit(offer), if next.is_some() => {
                let load = journey.next_load(pass.count);
                let (batches, part) = (journey.sign(&load.places).await?, load.part.clone());
                under_way.push(async move {
                    (load, deliver(client, batches, part, pass, &course.news).await)
                });
            }
        }
    }
    let answer = |stage| match stage {
        Stage::Answered(settled) => *settled,
        Stage::Unsent | Stage::Sent => unreachable!("a batch with no answer is waiting"),
    };
    Ok(journey.stages.into_iter().map(answer).collect())
}

impl Journey<'_> {
    /// The first `count` batches that are waiting.
    fn next_load(&mut self, count: usize) -> Load {
        let mut load = self.waiting.pop_front().expect("it was offered");
        let rest = load.places.split_off(count);
        if !rest.is_empty() {
            self.waiting.push_front(Load { places: rest, part: load.part.clone() });
        }
        load
    }

    /// The batches as they are to be sent now. Each has most of its life ahead, if it may be signed.
    async fn sign(&mut self, places: &[usize]) -> Result<Vec<Batch>, Error> {
        if let Some(signer) = self.signer {
            let has_aged = self.started.elapsed() > signer.1 / 4;
            let mut chain_time = Timestamp(0);
            let due = places.iter().copied().filter(|&place| match &self.stages[place] {
                Stage::Unsent => has_aged,
                Stage::Sent => false,
                Stage::Answered(expired) => {
                    chain_time = chain_time.max(expired.answer.certified().header.timestamp);
                    true
                }
            });
            let due = Vec::from_iter(due);
            if !due.is_empty() {
                let old = Vec::from_iter(due.iter().map(|&place| self.batches[place].clone()));
                for (place, new) in due.into_iter().zip(signer.sign_again(&old, chain_time).await?)
                {
                    self.batches[place] = new;
                }
            }
        }
        places.iter().for_each(|&place| self.stages[place] = Stage::Sent);
        Ok(places.iter().map(|&place| self.batches[place].clone()).collect())
    }

    /// Notes a load's answers, and puts what has to go again at the head of the line.
    fn take_in(&mut self, mut load: Load, delivered: Option<Delivered>) {
        let Some(Delivered { settled, too_many_runs }) = delivered else {
            return self.waiting.push_front(load);
        };
        if settled.iter().any(|one| one.receipt().is_some()) {
            self.course.news.note_receipt();
        }
        for (&place, one) in load.places.iter().zip(settled) {
            self.stages[place] = Stage::Answered(one.into());
        }
        let answer = |place: usize| match &self.stages[place] {
            Stage::Answered(settled) => Some(&settled.answer),
            Stage::Unsent | Stage::Sent => None,
        };
        let is_expired = |place| matches!(answer(place), Some(Answer::Expired(_)));
        if !load.places.iter().any(|&place| is_expired(place)) {
            return;
        }
        // A batch is stranded, and is not signed again, behind one that will never commit.
        let is_lost = |&place: &usize| match answer(place) {
            Some(Answer::Superseded(_)) => true,
            _ => place < load.places[0] && is_expired(place),
        };
        let lost = (0..self.stages.len()).find(is_lost).filter(|_| self.is_chained);
        load.places.retain(|&place| is_expired(place) && lost.is_none_or(|lost| place < lost));
        let is_hopeless = self.signer.is_none() || too_many_runs && self.course.forced;
        if !is_hopeless && !load.places.is_empty() {
            self.course.news.dropped.notify_one();
            self.waiting.push_front(load);
        }
    }
}
