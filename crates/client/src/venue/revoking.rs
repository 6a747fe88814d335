//! Revoking a read key, by having the ledger bar its revoking id.
//!
//! The batch that asks for that never commits, so it uses no id, and a suspended key can send it.
//! The venue's leaf is the only answer.

use std::slice;
use std::time::Duration;

use tidewater_types::{Batch, BatchTerms, Digest, Nonce, Part, Transaction, UsedNonces};
use tokio::time::sleep;

use super::{Paid, Venue};
use crate::Error;
use crate::sender::Course;

const WATCH_EVERY: Duration = Duration::from_millis(250);

impl Venue {
    pub(super) async fn revoke(&self, id: u64) -> Result<Paid, Error> {
        loop {
            let leaf = self.latest_leaf().await?.proof.leaf;
            if leaf.barred.covers(id..=id) {
                return self.revocation_status(true).await;
            } else if !leaf.barred.would_grow(id..=id) {
                return Err(Error::TooManyBars);
            }
            let (batch, course) = (self.revocation(id, &leaf.used).await?, Course::default());
            tokio::select! {
                ended = self.client().deliver_all(slice::from_ref(&batch), &course) => match ended {
                    Ok(_) | Err(Error::NotHeld | Error::Suspended(_)) => {}
                    Err(error) => return Err(error),
                },
                decided = self.until_decided(id) => decided?,
            }
        }
    }

    /// What [`Venue::paid`] says of a revoking id.
    pub(super) async fn look_up_revocation(&self, id: u64) -> Result<Paid, Error> {
        let read = self.client().now().await?.nonce_read(self.id()).await?;
        self.revocation_status(read.proof.leaf.barred.covers(id..=id)).await
    }

    async fn revocation_status(&self, is_final: bool) -> Result<Paid, Error> {
        self.client().ask_for_hand_overs().await?;
        let is_anchored = self.client().knows_newest_epoch();
        Ok(Paid {
            batches: Vec::new(),
            is_final,
            is_withdrawn: is_final,
            is_barred: false,
            is_anchored,
        })
    }

    /// Waits until `id` is barred, or there is no room for that.
    async fn until_decided(&self, id: u64) -> Result<(), Error> {
        while self.latest_leaf().await?.proof.leaf.barred.would_grow(id..=id) {
            sleep(WATCH_EVERY).await;
        }
        Ok(())
    }

    async fn revocation(&self, id: u64, used: &UsedNonces) -> Result<Batch, Error> {
        // No validator carries a batch whose nonce is used.
        let top = used.runs().next_back().filter(|run| run.contains(&Nonce(u64::MAX)));
        let nonce = top.map_or(Some(u64::MAX), |run| run.start().0.checked_sub(1));
        let nonce = Nonce(nonce.ok_or(Error::BadIds("every id is used, so replace the key"))?);
        let mut cycle = Digest::default();
        cycle.0[..6].copy_from_slice(&id.to_be_bytes()[2..]);
        let terms = BatchTerms { after: Some(nonce), ..self.0.sender.terms(nonce, None) };
        let part = Some(Part { cycle, spare: 0, numbers: Vec::new() });
        let noop = [Transaction::Noop {}.into()];
        self.0.sender.in_turn(move |it| it.sign_batch(terms, part, &[], &noop)).await
    }
}
