//! Getting the answers of a large cycle that another signing has paid, wholly or in part.
//!
//! A validator gives only a few other batches' receipts in reply to one submission. So once one batch
//! is superseded, the venue stops sending what its leaf shows to be paid, and looks that up.

use std::time::Instant;

use futures_util::{StreamExt, stream};
use tidewater_types::api::{Answer, Lookup};
use tidewater_types::{Batch, Height, Nonce};

use super::Venue;
use crate::sender::Course;
use crate::{Error, Remote, Settled};

/// One submission gets the answers of about this many superseded batches.
const ANSWERED_AT_ONCE: usize = 4;
const LOOKED_UP_TOGETHER: usize = 32;

impl Venue {
    /// Each batch's final answer, in order.
    pub(super) async fn answers(
        &self,
        mut unanswered: Vec<Batch>,
        course: &Course<'_>,
    ) -> Result<Vec<Settled>, Error> {
        let mut settled = Vec::with_capacity(unanswered.len());
        while !unanswered.is_empty() {
            tokio::select! {
                biased;
                rest = self.client().deliver_all(&unanswered, course) => {
                    settled.extend(rest?);
                    break;
                }
                () = course.news.superseded.notified(), if unanswered.len() > ANSWERED_AT_ONCE => {}
            }
            // This is no older than the receipt that superseded. If it fails, sending still works.
            let Ok(read) = self.client().nonce_read(self.id()).await else { continue };
            let used = &read.proof.leaf.used;
            let lookups = Vec::from_iter(unanswered.drain(..).map(|batch| {
                let (first, last) = batch.nonces().into_inner();
                let run = used.runs().find(|run| *run.end() >= first && *run.start() <= last);
                self.look_up(batch, run.map(|run| first.max(*run.start())))
            }));
            let mut found = stream::iter(lookups).buffered(LOOKED_UP_TOGETHER);
            while let Some(one) = found.next().await {
                match one? {
                    Found::Answer(answer) => settled.push(*answer),
                    Found::Nothing(batch) => unanswered.push(batch),
                }
            }
        }
        settled.sort_by_key(|one: &Settled| one.batch.terms().first_nonce);
        Ok(settled)
    }

    /// The answer of a batch, if one of its nonces is `used`.
    async fn look_up(&self, batch: Batch, used: Option<Nonce>) -> Result<Found, Error> {
        let Some(nonce) = used else { return Ok(Found::Nothing(batch)) };
        let venue = self.id();
        let ask =
            |remote: Remote| async move { Ok((remote.id(), remote.lookup(venue, nonce).await?)) };
        let (validator, receipt) = match self.client().ask(Height(0), ask).await {
            Ok((validator, Lookup::Committed(receipt))) => (Some(validator), receipt),
            Err(Error::NotHeld) => return Err(Error::NotHeld),
            _ => return Ok(Found::Nothing(batch)),
        };
        self.note_fetched(nonce.cycle());
        let answer = match receipt.result.batch == batch.digest() {
            true => Answer::Committed(receipt),
            false => Answer::Superseded(receipt),
        };
        Ok(Found::Answer(Settled { batch, answer, validator, verified_at: Instant::now() }.into()))
    }
}

enum Found {
    Answer(Box<Settled>),
    Nothing(Batch),
}
