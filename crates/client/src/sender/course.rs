//! Sees a cycle through the client's window, part by part, until every batch has its final answer.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::StreamExt;
use futures_util::future::OptionFuture;
use futures_util::stream::FuturesUnordered;
use tidewater_types::{Batch, ValidatorId};

use super::obstacle::lasts;
use crate::delivery::{News, deliver, request_sizes};
use crate::pacing::{Load, Schedule};
use crate::slices::Slices;
use crate::{Client, Error, Settled};
use tokio::time::Instant;

/// How one cycle's batches are to be delivered.
#[derive(Default)]
pub(crate) struct Course<'a> {
    /// See [`Cycle::via`](crate::Cycle::via).
    pub via: &'a [ValidatorId],
    pub news: Arc<News>,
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
            obstacle = self.obstacle(batches, &course.news), if any_lasts => Err(obstacle),
        }
    }

    /// Gets the final answer of every batch of one cycle, in order.
    ///
    /// While the ledger has no room for the cycle, it sends nothing and holds no place in the window.
    /// Only the cycles that are partly paid can make room, and they need those places.
    pub(crate) async fn deliver_all(
        &self,
        batches: &[Batch],
        course: &Course<'_>,
    ) -> Result<Vec<Settled>, Error> {
        let mut lacks_room = course.news.lacks_room.subscribe();
        loop {
            _ = lacks_room.wait_for(|&lacks| !lacks).await;
            tokio::select! {
                biased;
                settled = self.send_through_window(batches, course) => return settled,
                _ = lacks_room.wait_for(|&lacks| lacks) => {}
            }
        }
    }

    async fn send_through_window(
        &self,
        batches: &[Batch],
        course: &Course<'_>,
    ) -> Result<Vec<Settled>, Error> {
        self.require_migrated().await?;
        let standbys = self.options().escape.standbys;
        let is_own = |batch: &Batch| Some(batch.terms().venue) == self.venue();
        let may_name = !self.chain().latest().is_private() || batches.iter().all(is_own);
        self.ranking().health.make_room_for(request_sizes(batches).sum(), Instant::now());
        self.0.wakes_survey.notify_one();
        let mut schedule = Schedule::new(batches, &self.order(), course.via, standbys, may_name);
        let open = schedule.lane_while_open().map(|lane| self.window().open(lane));
        let _open = OptionFuture::from(open).await;
        let slices = batches.iter().filter(|batch| batch.slice().is_some()).count();
        let uploads = &Arc::new(Slices::new(slices));
        let (mut under_way, mut answers) = (FuturesUnordered::new(), vec![None; batches.len()]);
        while !schedule.is_done() {
            let admit = OptionFuture::from(schedule.offer().map(|it| self.window().admit(it)));
            tokio::select! {
                biased;
                Some((load, settled)) = under_way.next() => match settled? {
                    Some(settled) => {
                        self.0.answered_parts.fetch_add(1, Relaxed);
                        schedule.answered();
                        take_in(&mut answers, load, settled, &course.news);
                    }
                    None => schedule.put_back(load),
                },
                Some(pass) = admit => {
                    let (load, batches) = schedule.take(pass.count);
                    let part = load.part.clone();
                    under_way.push(async move {
                        (load, deliver(self, batches, part, pass, &course.news, uploads).await)
                    });
                }
            }
        }
        Ok(answers.into_iter().map(|one| one.expect("a batch with no answer is waiting")).collect())
    }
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
