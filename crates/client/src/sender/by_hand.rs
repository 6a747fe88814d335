//! Signing and sending as separate steps, for one who keeps batches in a database of their own.
//!
//! Nothing here remembers a batch, or signs one again unless it is asked to. Signing waits for
//! the key's device, if it has one, on the caller's own thread.

use std::time::Duration;

use tidewater_types::{Batch, Nonce, Time, Timestamp};

use super::{Course, Sender, Signatory};
use crate::{Client, Cycle, Error, Settled};

impl Sender {
    /// The same sender, whose batches stay valid for this long, whatever its client's options say.
    pub fn valid_for(self, life: impl Into<Option<Duration>>) -> Self {
        Self { valid_for: life.into(), ..self }
    }

    /// The same sender with its own [`Options::trust_chain_time`](crate::Options::trust_chain_time).
    pub fn trust_chain_time(self, trusts_chain_time: bool) -> Self {
        Self { trusts_chain_time, ..self }
    }

    /// Cuts a cycle into batches from `first_nonce` on, and signs them. It sends nothing, and leaves
    /// the counter alone.
    ///
    /// It asks nobody, so a deadline counts from this machine's clock, and from the last setback
    /// that the client has seen. Call [`Client::latest_header`] once before you ask for one. On a
    /// chain that has given heights up, call it in any case, or the batches are answered as expired.
    pub fn sign_cycle(&self, cycle: Cycle, first_nonce: Nonce) -> Result<Vec<Batch>, Error> {
        let cycle = cycle.whole_if_it_fits();
        cycle.check_whole()?;
        let cycle = Cycle { first_nonce: Some(first_nonce), ..cycle };
        let terms =
            self.terms(self.take_nonces(&cycle)?, self.deadline_by_own_clock(cycle.not_after));
        let signatory = Signatory(self.clone());
        cycle.cut()?.into_iter().map(|cut| signatory.sign(&cycle, terms, None, cut)).collect()
    }

    /// The same batch as [`Sender::sign_cycle`] would sign it now, for one that has expired or is
    /// of protocol 9. Its nonces stay, so at most one of the two commits.
    ///
    /// One from before a restart is [`Error::BeforeRestart`], since only your books can say whether
    /// it is still owed.
    pub fn renew(&self, expired: &Batch) -> Result<Batch, Error> {
        let chain = self.client().chain().latest();
        if chain.last_restart().is_some() && expired.terms().chain != chain.history() {
            return Err(Error::BeforeRestart(expired.terms().first_nonce.cycle()));
        }
        Signatory(self.clone()).with_deadline(expired, self.deadline_by_own_clock(None))
    }

    fn deadline_by_own_clock(&self, not_after: Option<Timestamp>) -> Option<Time> {
        let now = Time { setbacks: self.client().verified_setbacks(), ms: self.client().clock() };
        self.deadline_at(now, not_after)
    }
}

impl Client {
    /// The final answer for each batch, as it was signed. It is always safe to submit a batch again.
    ///
    /// A batch with no deadline waits for its `after` for ever, unless another of these batches was
    /// to use that nonce and no longer can. That is [`Error::Stranded`].
    pub async fn submit(&self, batches: &[Batch]) -> Result<Vec<Settled>, Error> {
        if !batches.iter().all(|batch| self.chain().has_had(batch.terms().chain)) {
            // It may name a hand-over that this client has yet to learn of.
            self.ask_for_hand_overs().await?;
        }
        // A validator's refusal proves nothing, so a bad batch would be sent for ever.
        Batch::verify_in_any_history(batches, &self.chain().latest()).map_err(|(_, why)| why)?;
        self.deliver_unless_blocked(batches, &Course::default()).await
    }
}
