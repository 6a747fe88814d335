//! Sees a cycle through the client's window, part by part, until every batch has its final answer.
//!
//! Invariant: chained batches go one part at a time, in their order. But a net's slices go
//! all at once, since none is answered until all have come.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidewater_types::{Batch, ValidatorId};

use super::is_chained;
use super::obstacle::lasts;
use crate::delivery::{News, deliver, request_sizes};
use crate::routing::{Part, Route};
use crate::slices::Slices;
use crate::window::Offer;
use crate::{Client, Error, Settled};

/// How one cycle's batches are to be delivered.
#[derive(Default)]
pub(crate) struct Course<'a> {
    /// See [`Cycle::via`](crate::Cycle::via).
    pub via: &'a [ValidatorId],
    pub news: Arc<News>,
}

/// Batches that travel together, by their places in the cycle.
struct Load {
    places: Range<usize>,
    part: Part,
}

impl Client {
    /// Like [`Client::deliver_all`], but it fails rather than wait for batches that the ledger goes
    /// on dropping, and that never expire.
    pub(crate) async fn deliver_unless_blocked(
        &self,
        batches: &[Batch],
        course: &Course<'_>,
    ) -> Result<Vec<Settled>, Error> {
        let any_lasts = batches.iter().any(lasts);
        tokio::select! {
            settled = self.in_one_history(|| self.deliver_all(batches, course)) => settled,
            obstacle = self.obstacle(batches, &course.news.dropped), if any_lasts => Err(obstacle),
        }
    }

    /// Gets the final answer of every batch of one cycle, in order.
    pub(crate) async fn deliver_all(
        &self,
        batches: &[Batch],
        course: &Course<'_>,
    ) -> Result<Vec<Settled>, Error> {
        self.require_migrated().await?;
        let sizes = Vec::from_iter(request_sizes(batches));
        let slices = batches.iter().filter(|batch| batch.slice().is_some()).count();
        let is_spread = slices == batches.len();
        let (is_chained, cycle_bytes) = (is_chained(batches) && !is_spread, sizes.iter().sum());
        let route = Route { order: &self.order(), via: course.via, chained: is_chained };
        let load = |part: Part| Load { places: part.batches.clone(), part };
        // The window cuts a chain as it goes, and one carrier takes all of it.
        let mut waiting = match is_chained {
            true => {
                let part = route.parts(&sizes[..1]).swap_remove(0);
                VecDeque::from([Load { places: 0..sizes.len(), part }])
            }
            false => route.parts(&sizes).into_iter().map(load).collect(),
        };
        let uploads = &Arc::new(Slices::new(slices));
        let copies = course.via.len().max(1) + self.options().escape.standbys;
        let (mut under_way, mut answers) = (FuturesUnordered::new(), vec![None; batches.len()]);
        // No part that is out is answered before every batch below this place has gone.
        let mut awaited_below = 0;
        while !(waiting.is_empty() && under_way.is_empty()) {
            let is_awaited = !under_way.is_empty()
                && waiting.front().is_some_and(|next| next.places.start < awaited_below);
            let next =
                waiting.front().filter(|_| !is_chained || is_awaited || under_way.is_empty());
            let next = next.map(|load| {
                let sizes = &sizes[load.places.clone()];
                if is_chained { &sizes[..route.parts(sizes)[0].batches.len()] } else { sizes }
            });
            let offer = Offer { sizes: next.unwrap_or_default(), cycle_bytes, copies, is_awaited };
            tokio::select! {
                biased;
                Some((load, settled)) = under_way.next() => match settled? {
                    Some(settled) => {
                        self.0.answered_parts.fetch_add(1, Relaxed);
                        take_in(&mut answers, load, settled, &course.news);
                    }
                    None => waiting.push_front(load),
                },
                pass = self.window().admit(offer), if next.is_some() => {
                    let load = take_first(&mut waiting, pass.count);
                    awaited_below = awaited_below.max(end_of_nets(batches, &load.places));
                    let (batches, part) = (batches[load.places.clone()].to_vec(), load.part.clone());
                    under_way.push(async move {
                        (load, deliver(self, batches, part, pass, &course.news, uploads).await)
                    });
                }
            }
        }
        Ok(answers.into_iter().map(|one| one.expect("a batch with no answer is waiting")).collect())
    }
}

/// The place after the last slice of any net that has a slice at these `places`, or 0.
fn end_of_nets(batches: &[Batch], places: &Range<usize>) -> usize {
    let is_later_slice = |batch: &&Batch| batch.slice().is_some_and(|slice| slice.index > 0);
    let last_slice = places.clone().rfind(|&place| batches[place].slice().is_some());
    last_slice.map_or(0, |at| at + 1 + batches[at + 1..].iter().take_while(is_later_slice).count())
}

/// The first `count` batches that are waiting.
fn take_first(waiting: &mut VecDeque<Load>, count: usize) -> Load {
    let Load { places, part } = waiting.pop_front().expect("it was offered");
    let end = places.start + count;
    if end < places.end {
        waiting.push_front(Load { places: end..places.end, part: part.clone() });
    }
    Load { places: places.start..end, part }
}

fn take_in(answers: &mut [Option<Settled>], load: Load, settled: Vec<Settled>, news: &News) {
    if settled.iter().any(|one| one.receipt().is_some()) {
        news.note_receipt();
    }
    for (place, one) in load.places.zip(settled) {
        news.answered.fetch_add(one.batch.item_count() as u64, Relaxed);
        answers[place] = Some(one);
    }
}
