//! Reading the journal in the light of hand-overs.
//!
//! Invariant: a receipt in the journal counts until there is proof that it was given up.

use tidewater_types::api::Lookup;
use tidewater_types::{Epoch, Fate, Header, Nonce, ProofError, UsedNonces};
use tokio::time::timeout;

use super::Venue;
use super::paid::payments;
use crate::Error;
use crate::id::check_id;
use crate::journal::{CommittedBatch, Recorded};
use crate::remote::GRACE;
use crate::witness::place;

/// What is known of an epoch whose history is gone.
pub(super) struct Pruned {
    /// Neither this header nor any below it can be anchored.
    from: Header,
    /// The venue's used nonces, at that height or later.
    used: UsedNonces,
}

impl Venue {
    /// What the journal has of `id`. Its receipts are verified again, which also keeps the client's
    /// reads from going back behind them.
    ///
    /// Each is judged alone, and one that a hand-over has given up is left out. The chain then says
    /// what has become of its nonces.
    pub(super) async fn recall(&self, id: u64) -> Result<Recorded, Error> {
        check_id(id)?;
        let (mut recorded, is_closed) =
            self.on_disk(move |journal| Ok((journal.read(id)?, journal.is_closed(id)))).await?;
        let mut unjudged = std::mem::take(&mut recorded.committed_batches);
        let name = |it: &CommittedBatch| (it.receipt.certified.header.digest(), it.batch.digest());
        unjudged.sort_by_cached_key(|it| (place(&it.receipt.certified), name(it)));
        unjudged.dedup_by_key(|it| name(it));

        let (mut standing, mut lost, mut pruned) = (Vec::new(), Vec::new(), None);
        // From the highest down, since whatever lies below a pruned height is pruned too.
        while let Some(mut committed_batch) = unjudged.pop() {
            if Box::pin(self.stands(id, &mut committed_batch, &mut pruned)).await? {
                standing.push(committed_batch);
            } else {
                lost.push(committed_batch);
            }
        }
        standing.retain(|it| self.can_answer(id, it, recorded.signed.first()));
        recorded.committed_batches = self.in_order(standing);
        self.record_hand_overs().await?;
        if !self.have_all_of(id, &recorded.committed_batches) {
            Box::pin(self.refuse_fork(&lost)).await?;
            let earlier = self.in_order([&lost[..], &recorded.committed_batches].concat());
            recorded.was_withdrawn = payments(&earlier).len() < earlier.len()
                || is_closed && !self.have_all_of(id, &earlier);
            recorded.given_up = lost;
        }
        Ok(recorded)
    }

    /// Fails if no hand-over admits to having given up one of these receipts.
    async fn refuse_fork(&self, lost: &[CommittedBatch]) -> Result<(), Error> {
        if !lost.is_empty() {
            self.client().follow_epochs().await?;
        }
        let (client, mut headers) = (self.client(), lost.iter().map(|it| &it.receipt.certified));
        let chain = client.chain();
        let refuting = headers.find(|it| match chain.leads_on((&it.header).into()) {
            // Only this client's walk from the base has shown it to be lost.
            None => {
                chain.anchor_needed(&it.header).is_none()
                    && chain.fate_of_lost(it.header.epoch()) == Fate::Forked
            }
            Some(_) => it.refuse_fork(chain).is_err(),
        });
        let Some(refuting) = refuting else { return Ok(()) };
        // Any read shows it to the validators that are asked, so that they halt.
        client.witnesses().keep(refuting);
        _ = timeout(GRACE, client.header_of_an_honest_validator()).await;
        Err(Error::Refuted(refuting.header.height))
    }

    pub(super) async fn stands(
        &self,
        id: u64,
        committed_batch: &mut CommittedBatch,
        pruned: &mut Option<Pruned>,
    ) -> Result<bool, Error> {
        let (client, receipt) = (self.client(), &mut committed_batch.receipt);
        if !client.can_judge(&mut receipt.certified) {
            client.follow_epochs().await?;
        }
        match client.verify_certificate(&mut receipt.certified).and(receipt.verify_path()) {
            Ok(()) if receipt.result.took(self.id(), Nonce::all_of(id)) => {}
            Err(ProofError::GivenUp { .. }) => return Ok(false),
            Err(ProofError::RivalHandOver(epoch)) => return Err(Error::RivalHandOvers(epoch)),
            _ => {
                let why = format!("a receipt that it has for the id {id} is false; move it aside");
                return Err(self.failed(std::io::Error::other(why).into()));
            }
        }
        let header = receipt.certified.header;
        if client.chain().has_lost(&header) {
            return Ok(false);
        }
        if client.chain().anchor_needed(&header).is_none() {
            client.seek_anchor(&header).await;
            // A hand-over may have been followed meanwhile.
            if client.lacks_needed_anchor(&header) != Ok(true) {
                return Ok(client.verify(&mut receipt.certified).is_ok());
            }
        }
        if let Some(pruned) = pruned.as_ref().filter(|it| it.from.epoch() == header.epoch()) {
            return Ok(self.agrees_with(pruned, id, committed_batch));
        }
        match client.upholds(&header).await {
            Err(Error::NotHeld) => self.stands_unanchored(id, committed_batch, pruned).await,
            upheld => Ok(upheld? && client.verify(&mut receipt.certified).is_ok()),
        }
    }

    /// Judges a receipt that no validator can join to its epoch's base, by what the chain still
    /// shows of its nonces. If nothing refutes it, it counts, and is not
    /// [anchored](crate::Client::is_anchored).
    async fn stands_unanchored(
        &self,
        id: u64,
        committed_batch: &CommittedBatch,
        pruned: &mut Option<Pruned>,
    ) -> Result<bool, Error> {
        let (venue, from) = (self.id(), committed_batch.receipt.certified.header);
        let nonce = *committed_batch.nonces_of(venue).start().max(Nonce::all_of(id).start());
        let reads = self.client().at_least(from.height);
        if self.client().chain().check_series(&from, venue, nonce).is_ok() {
            match reads.lookup(venue, nonce).await {
                Ok(Lookup::Committed(found)) => return Ok(found.certified.header == from),
                Ok(Lookup::Unused(_)) => return Ok(false),
                Err(Error::NotHeld) => {}
                Err(error) => return Err(error),
            }
        }
        let used = reads.used_nonces(venue).await?.value;
        Ok(self.agrees_with(pruned.insert(Pruned { from, used }), id, committed_batch))
    }

    fn agrees_with(&self, pruned: &Pruned, id: u64, committed_batch: &CommittedBatch) -> bool {
        let (all, nonces) = (Nonce::all_of(id), committed_batch.nonces_of(self.id()));
        let within = *all.start().max(nonces.start())..=*all.end().min(nonces.end());
        pruned.used.contains_all(within)
    }

    /// The finished ids whose nonces are unused again, or `None` if no validator can say.
    pub(super) async fn lost_in_forks(&self) -> Option<Vec<u64>> {
        let (chain, venue) = (self.client().chain().latest(), self.id());
        let last = chain.hand_overs().into_iter().rfind(|it| it.plan.gives_up)?;
        let is_in_doubt = |&(id, epoch): &(u64, Epoch)| {
            epoch < last.plan.epoch() && chain.charter().honours(venue, id, epoch)
        };
        let ids = Vec::from_iter(self.0.journal.lock().await.finished().filter(is_in_doubt));
        ids.first()?;
        let read = self.client().at_least(last.plan.base.height).used_nonces(venue);
        let used = timeout(GRACE, read).await.ok()?.ok()?.value;
        Some(
            ids.iter().map(|it| it.0).filter(|&id| !used.contains_all(Nonce::all_of(id))).collect(),
        )
    }

    /// Adds the hand-overs that the journal lacks, so that it can verify its receipts offline, and
    /// no later run can be kept from knowing of them.
    pub(super) async fn record_hand_overs(&self) -> Result<(), Error> {
        let known = self.client().chain().hand_overs();
        let Some(newest) = known.last() else { return Ok(()) };
        if self.0.journal.lock().await.hand_overs().iter().any(|it| it.plan == newest.plan) {
            return Ok(());
        }
        self.on_disk(move |journal| journal.follow(&known)).await
    }
}
