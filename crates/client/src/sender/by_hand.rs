//! Signing and sending as separate steps, for one who keeps batches in a database of their own.
//!
//! Nothing here remembers a batch, or signs one again unless it is asked to.

use std::time::Duration;

use tidewater_types::{Batch, Nonce, Timestamp};

use super::{Course, Sender, course};
use crate::{Client, Cycle, Error, Settled};

impl Sender {
    /// The same sender, whose batches stay valid for this long, whatever its client's options say.
    pub fn valid_for(self, life: Duration) -> Self {
        Self(self.0, life)
    }

    /// Cuts a cycle into batches from `first_nonce` on, and signs them. It sends nothing, and leaves
    /// the counter alone.
    pub fn sign_cycle(&self, cycle: Cycle, first_nonce: Nonce) -> Result<Vec<Batch>, Error> {
        let cycle = Cycle { first_nonce: Some(first_nonce), ..cycle };
        let terms = self.terms(self.take_nonces(&cycle)?, self.valid_until(Timestamp(0)));
        cycle.cut()?.into_iter().map(|cut| self.sign(&cycle, terms, None, cut)).collect()
    }

    /// The same batch with a new life, from `chain_time` or from this machine's clock if that is later.
    /// Its nonces stay, so at most one of the two commits.
    pub fn renew(&self, expired: &Batch, chain_time: Timestamp) -> Result<Batch, Error> {
        self.sign_anew(expired, self.valid_until(chain_time))
    }
}

impl Client {
    /// The final answer for each batch, as it was signed. It is always safe to submit a batch again.
    pub async fn submit(&self, batches: &[Batch]) -> Result<Vec<Settled>, Error> {
        // A validator's refusal proves nothing, so a bad batch would be sent for ever.
        Batch::verify_all(batches, self.chain()).map_err(|(_, why)| why)?;
        course::deliver_all(self, None, batches, &Course::default()).await
    }
}
