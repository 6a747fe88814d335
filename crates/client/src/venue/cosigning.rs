//! Settling one batch together with other venues, at most once for each signer's own id.
//!
//! One venue drafts and signs first. Each cosigner then signs, and whoever has every signature may
//! send the batch, which uses up one id of each. Until its deadline it is an option in another's
//! hands: the last to sign can keep it unsent, and any signer can have it dropped and send it again
//! later. So drafts are short, and their lives are measured by the chain's certified time.
//!
//! Invariant: a signer's answer is the batch that took its own id, and never the fate of a draft. It
//! may have signed others, and forgotten them.

use std::slice;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, future, stream};
use tidewater_types::api::{Answer, Lookup, NonceRead};
use tidewater_types::{AccountId, Batch, Height, Instruction, Nonce, Part, Signers, Time, VenueId};
use tokio::time::sleep;

use super::Venue;
use super::committed_batches::{NO_CYCLE, has, is_touched, settled};
use crate::draft::{MAX_DESCRIBED, named};
use crate::id::check_id;
use crate::journal::{CommittedBatch, Recorded, Stage};
use crate::present::WIDELY_ONE_IN;
use crate::sender::{Course, later_by};
use crate::{Consent, Cycle, Draft, DraftError, Error, Settled};

/// How many accounts are read at a time, to describe them in a draft.
const READS_AT_ONCE: usize = 8;
/// How often a signer asks what has become of the batch.
const WATCH_EVERY: Duration = Duration::from_millis(250);
/// A signer that sends the batch has usually had its receipt by then.
const WATCH_AFTER_SENDING: Duration = Duration::from_secs(1);

/// What has become of one draft.
enum Fate {
    Committed(Settled),
    /// Some signer's nonces are used, perhaps by this very batch.
    Spent,
    /// With the drafter's leaf as proof.
    Expired(NonceRead),
}

impl Venue {
    /// Signs one batch that `cosigners` must sign too, and gives the draft to hand to them. Each comes
    /// with its own id for the trade, which it tells you with the price.
    ///
    /// The last cosigner can keep it as an option for `valid_for`, so keep that near
    /// [`Draft::USUAL_LIFE`].
    ///
    /// For the same id it gives the same batch again, until that has expired, and then signs anew.
    /// End every draft with [`Venue::conclude`] or [`Venue::withdraw`]: until then its id is a gap.
    pub async fn draft(
        &self,
        id: u64,
        transactions: Vec<Instruction>,
        cosigners: &[(VenueId, u64)],
        valid_for: Duration,
    ) -> Result<Draft, Error> {
        let answer = self.draft_now(id, transactions, cosigners, valid_for).await;
        self.checking_refusal(id, answer).await
    }

    async fn draft_now(
        &self,
        id: u64,
        transactions: Vec<Instruction>,
        cosigners: &[(VenueId, u64)],
        valid_for: Duration,
    ) -> Result<Draft, Error> {
        let (venues, numbers): (Vec<_>, Vec<_>) = cosigners.iter().copied().unzip();
        numbers.iter().copied().try_for_each(check_id)?;
        if venues.is_empty() || !Signers::are_well_formed(self.id(), &venues) {
            return Err(Error::BadCycle("cosigners must be 1 to 15 other venues, in rising order"));
        }
        for &venue in &venues {
            match self.client().require_venue(venue).await {
                Err(Error::UnknownVenue(_)) => {
                    Err(Error::NotYet("a cosigner is no venue of this chain"))
                }
                known => known,
            }?;
        }
        let is_empty = transactions.is_empty();
        let mut trade = Cycle { cosigners: venues, ..Cycle::new(transactions) };
        let (cuts, _) = trade.cut_for_id()?;
        if is_empty || cuts.len() != 1 {
            return Err(Error::BadCycle(
                "a draft is one batch: 1 to 1,024 transactions in 256 KiB",
            ));
        }
        check_id(id)?;
        // This comes before the draft's life starts, since a near liar can make it take longer than that.
        let accounts = self.describe_accounts(id, &trade.transactions).await?;
        Box::pin(self.check_pledges(id, &trade.transactions)).await?;
        let _turn = self.turn(id).await;
        let recorded = self.recall_trade(id).await?;
        let mut read = self.latest_leaf().await?;
        let earlier = recorded.draft().filter(|batch| has(batch, &trade.transactions));
        // A read from before the earlier draft would make its life look longer than it is.
        let is_longer = |it: &Batch| {
            later_by(read.certified.header.time(), valid_for) < it.terms().expires_after()
        };
        if earlier.is_some_and(is_longer) && !is_touched(&read, id) {
            self.client().latest_header().await?;
            read = self.latest_leaf().await?;
        }
        // A draft's life starts at a certified time. By this machine's clock, if that were an hour
        // fast, the last cosigner could keep it for an hour.
        let time = read.certified.header.time();
        let deadline = later_by(time, valid_for);
        // But the read may lag behind an expiry that the caller knows of, and signing anew is safe.
        let latest = Time { ms: time.ms.max(self.client().clock()), ..time };
        let still_serves = |batch: &&Batch| {
            batch.terms().venue == self.id()
                && batch.numbers() == cosigners
                && !batch.terms().has_expired_at(latest)
                && batch.terms().expires_after() <= deadline
                && self.is_signed_by_present_keys(batch)
        };
        let is_barred = read.proof.leaf.barred.covers(id..=id);
        let draft = if is_touched(&read, id) || is_barred || !recorded.committed_batches.is_empty()
        {
            let committed_batch = self.end(id, &trade.transactions, &recorded).await?;
            if committed_batch.is_withdrawal() {
                let is_old = self.outlived_a_restart(id, [committed_batch.header()]).await?;
                return Err(if is_old { Error::BeforeRestart(id) } else { Error::Superseded(id) });
            }
            let whose = self.client().confined_to().unwrap_or(committed_batch.batch.terms().venue);
            let read = self.client().nonce_read(whose).await?;
            Draft::dated(committed_batch.batch, read)
        } else if earlier.is_none() && !recorded.signed.is_empty() {
            return Err(Error::IdInUse(id));
        } else if let Some(batch) = earlier.filter(still_serves) {
            Draft::dated(batch.clone(), read)
        } else {
            let sender = &self.0.sender;
            sender.check_own_clock(deadline, valid_for)?;
            let terms = sender.terms(*Nonce::all_of(id).start(), Some(deadline));
            let part = Some(Part { numbers, ..trade.part(NO_CYCLE, &cuts[0]) });
            let (others, lines) = (trade.cosigners.clone(), trade.transactions.clone());
            let batch =
                sender.in_turn(move |it| it.sign_batch(terms, part, &others, &lines)).await?;
            Box::pin(self.check_repeat(id, &batch, &recorded)).await?;
            self.record_signed(id, vec![batch.clone()]).await?;
            Draft::dated(batch, read)
        };
        let chain = self.client().chain();
        let nonces =
            draft.nonces.map(|read| if chain.is_private() { read.withheld() } else { read });
        Ok(Draft { batch: draft.batch, nonces, accounts, hand_overs: chain.hand_overs() })
    }

    /// Signs another venue's draft, and gives it back with that signature. This asks nobody,
    /// unless the id is so high that the venue's ceiling must be read, the chain has been
    /// restarted, the draft is refused, or it has a pledge on protocol 12.
    ///
    /// **The signature lends the batch every right of this venue**, so first see that its
    /// transactions are what was agreed. The draft must use up `id`, so of all that you ever sign
    /// under it at most one commits. [`Consent`] bounds how long the drafter can keep the signature.
    pub async fn cosign(&self, id: u64, draft: &Draft, consent: Consent) -> Result<Draft, Error> {
        let answer = self.cosign_now(id, draft, consent).await;
        self.checking_refusal(id, answer).await
    }

    async fn cosign_now(&self, id: u64, draft: &Draft, consent: Consent) -> Result<Draft, Error> {
        check_id(id)?;
        let chain = self.client().chain();
        draft.verify(chain)?;
        let theirs = draft.batch().clone();
        let batch = self.0.sender.in_turn(move |it| it.cosign(&theirs)).await?;
        let batch = batch.ok_or(DraftError::NotAsked(self.id()))?;
        if draft.id_of(self.id()) != Some(id) {
            return Err(DraftError::OtherId(id).into());
        }
        let _turn = self.turn(id).await;
        let trade = Vec::from_iter(batch.instructions());
        let recorded = self.recall_trade(id).await?;
        let mut known =
            recorded.signed.iter().chain(recorded.committed_batches.iter().map(|it| &it.batch));
        if !known.any(|it| it.digest() == batch.digest()) {
            if let Some(committed_batch) = recorded.committed_batches.first() {
                self.check_committed_batch(id, &trade, committed_batch)?;
                return Err(DraftError::Ended(id).into());
            }
            match recorded.draft() {
                None if recorded.signed.is_empty() => {}
                Some(earlier) if has(earlier, &trade) && consent.renewal => {}
                Some(earlier) if has(earlier, &trade) => return Err(DraftError::Renewal.into()),
                _ => return Err(DraftError::AnotherBatch.into()),
            }
            consent.check(draft, chain)?;
            Box::pin(self.check_drafted_pledges(id, &batch, slice::from_ref(draft))).await?;
            Box::pin(self.check_repeat(id, &batch, &recorded)).await?;
            self.0.sender.check_own_clock(batch.terms().expires_after(), consent.longest)?;
            self.record_signed(id, vec![batch.clone()]).await?;
        } else if recorded.committed_batches.is_empty()
            && recorded.draft().is_some_and(|it| !self.is_signed_by_present_keys(it))
        {
            self.record_signed(id, vec![batch.clone()]).await?;
        }
        Ok(Draft { batch, ..draft.clone() })
    }

    /// A draft's digest outlasts a signer's key, and its signature does not.
    fn is_signed_by_present_keys(&self, batch: &Batch) -> bool {
        Draft::from(batch.clone()).verify_in(&self.client().chain().latest()).is_ok()
    }

    /// What became of the trade that was drafted or co-signed under `id`. If the journal has been
    /// lost, give any draft of it.
    ///
    /// If the journal and `drafts` have every signature between them, this sends the batch.
    /// Otherwise it waits for another signer to. `Committed` has the batch that paid the trade,
    /// which may be another draft of it. `Superseded` has the receipt of this venue's withdrawal, and
    /// means never: this withdraws when the draft cannot commit, and a cosigner's also when it expires.
    ///
    /// A drafter may get `Expired`, **which is not final**: draft it again, or withdraw. So may a
    /// cosigner whose receipt a restart has lost.
    pub async fn conclude(&self, id: u64, drafts: &[Draft]) -> Result<Settled, Error> {
        self.conclude_in_one_history(id, drafts, false).await
    }

    /// The same for a cosigner that would sign a renewal. It gets `Expired` as a drafter does, and
    /// must then sign again or withdraw.
    pub async fn conclude_allowing_renewal(
        &self,
        id: u64,
        drafts: &[Draft],
    ) -> Result<Settled, Error> {
        self.conclude_in_one_history(id, drafts, true).await
    }

    async fn conclude_in_one_history(
        &self,
        id: u64,
        drafts: &[Draft],
        allows_renewal: bool,
    ) -> Result<Settled, Error> {
        let conclude = || async {
            let answer = self.conclude_as(id, drafts, allows_renewal).await.map(|one| vec![one]);
            Ok(self.unless_before_restart(id, answer).await?.swap_remove(0))
        };
        let answer = self.client().in_one_history(conclude).await;
        self.checking_refusal(id, answer).await
    }

    async fn conclude_as(
        &self,
        id: u64,
        drafts: &[Draft],
        allows_renewal: bool,
    ) -> Result<Settled, Error> {
        let mut recorded = self.recall(id).await?;
        // That this journal has no draft says nothing: another machine may have signed one.
        if recorded.signed.is_empty() && drafts.is_empty() {
            Box::pin(self.learn_committed_batches(id, &mut recorded)).await?;
        }
        if let (None, [], [committed_batch, ..]) =
            (recorded.draft(), drafts, &recorded.committed_batches[..])
        {
            self.check_committed_batch(
                id,
                &Vec::from_iter(committed_batch.batch.instructions()),
                committed_batch,
            )?;
            let is_never = committed_batch.is_withdrawal();
            return Ok(if is_never {
                committed_batch.supersedes(&committed_batch.batch)
            } else {
                committed_batch.paid()
            });
        }
        let mut batch = match self.assemble(id, &recorded, drafts) {
            Ok(batch) => batch,
            Err(error) => return self.paid_by_earlier_keys(id, drafts).await?.ok_or(error),
        };
        let trade = Vec::from_iter(batch.instructions());
        recorded = self.recall_trade(id).await?;
        // The wait may be long, so it is out of turn: another call may bring the signatures.
        while recorded.committed_batches.is_empty() {
            if Draft::from(batch.clone()).unsigned().is_empty() {
                Box::pin(self.check_drafted_pledges(id, &batch, drafts)).await?;
            }
            let fate = self.fate(&batch).await?;
            if let Fate::Committed(paid) = fate {
                let receipt = paid.receipt().expect("it has committed").clone();
                self.record_committed_batches(id, vec![CommittedBatch { batch, receipt }]).await?;
                return Ok(paid);
            }
            recorded = self.recall(id).await?;
            let renews = |latest: &&Batch| {
                latest.terms().deadline > batch.terms().deadline && has(latest, &trade)
            };
            // A trade that was paid, and that a restart has lost, waits to be signed again.
            let may_renew = allows_renewal
                || batch.terms().venue == self.id()
                || recorded.has_lost_receipt_of(&batch, &self.client().chain().latest());
            match (recorded.draft().filter(renews), fate) {
                (Some(latest), _) => batch = latest.clone(),
                (None, Fate::Expired(proof))
                    if may_renew
                        && !is_touched(&self.client().nonce_read(self.id()).await?, id) =>
                {
                    return Ok(settled(batch, Answer::Expired(proof)));
                }
                (None, _) => break,
            }
        }
        let committed_batch = self.end(id, &trade, &recorded).await?;
        Ok(if committed_batch.is_withdrawal() {
            committed_batch.supersedes(&batch)
        } else {
            committed_batch.paid()
        })
    }

    /// What the journal has of `id`, which it stops listing as unfinished if that has ended.
    async fn recall_trade(&self, id: u64) -> Result<Recorded, Error> {
        let mut recorded = self.recall(id).await?;
        self.keep_withdrawn(id, &mut recorded).await?;
        if self.have_all_of(id, &recorded.committed_batches)
            && self.stage(id).await == Stage::Unfinished
        {
            self.record_committed_batches(id, recorded.committed_batches.clone()).await?;
        }
        Ok(recorded)
    }

    /// A draft stops verifying when a signer's key is replaced, but its trade may have been paid.
    async fn paid_by_earlier_keys(
        &self,
        id: u64,
        drafts: &[Draft],
    ) -> Result<Option<Settled>, Error> {
        let chain = self.client().chain();
        if chain.hand_overs().is_empty() || drafts.iter().all(|it| it.verify(chain).is_ok()) {
            return Ok(None);
        }
        let is_theirs = |paid: &Settled| {
            drafts.iter().map(Draft::batch).all(|given| {
                given.terms().venue == paid.batch.terms().venue
                    && given.numbers() == paid.batch.numbers()
                    && given.instructions().eq(paid.batch.instructions())
            })
        };
        Ok(self.paid(id).await?.batches.into_iter().find(is_theirs))
    }

    /// The draft to conclude, with every signature that is here.
    fn assemble(&self, id: u64, recorded: &Recorded, drafts: &[Draft]) -> Result<Batch, Error> {
        // A draft that has our signature counts even if an old journal does not know it.
        let is_ours = |given: &Draft, earlier: &Batch| {
            given.batch.digest() != earlier.digest()
                && !given.unsigned().contains(&self.id())
                && given.batch.instructions().eq(earlier.instructions())
        };
        let mut whole = match (recorded.draft(), drafts.first()) {
            (Some(earlier), Some(given)) if is_ours(given, earlier) => given.clone(),
            (Some(earlier), _) => earlier.clone().into(),
            (None, _) if !recorded.signed.is_empty() && recorded.committed_batches.is_empty() => {
                return Err(Error::IdInUse(id));
            }
            (None, Some(given)) => given.clone(),
            (None, None) => return Err(Error::UnknownId(id)),
        };
        drafts.iter().try_for_each(|draft| whole.merge(draft, self.client().chain()))?;
        if whole.batch.signature_count() == 1 || whole.id_of(self.id()) != Some(id) {
            return Err(DraftError::OtherId(id).into());
        }
        Ok(whole.batch)
    }

    /// Sends the batch if it has every signature, and waits until it has committed or cannot.
    async fn fate(&self, batch: &Batch) -> Result<Fate, Error> {
        if !Draft::from(batch.clone()).unsigned().is_empty() {
            return self.watch(batch).await;
        }
        // Validators say nothing final of a batch whose cosigner has withdrawn, until it expires.
        let watch = async {
            sleep(WATCH_AFTER_SENDING).await;
            self.watch(batch).await
        };
        let course = Course::default();
        let delivered = tokio::select! {
            delivered = self.client().deliver_all(slice::from_ref(batch), &course) => delivered,
            fate = watch => return fate,
        };
        match delivered.map(|mut all| all.swap_remove(0)) {
            Ok(Settled { answer: Answer::Expired(proof), .. }) => Ok(Fate::Expired(proof)),
            Ok(Settled { answer: Answer::Superseded(_), .. }) => Ok(Fate::Spent),
            Ok(paid) => Ok(Fate::Committed(paid)),
            // That is only the validators' word, and a leaf is proof.
            Err(Error::NotHeld) => self.watch(batch).await,
            Err(error) => Err(error),
        }
    }

    /// Reads the signers' leaves in turn. A private chain shows only this venue's own.
    async fn watch(&self, batch: &Batch) -> Result<Fate, Error> {
        let (client, terms) = (self.client(), batch.terms());
        let theirs = batch.numbers().into_iter().map(|(venue, id)| (venue, Nonce::all_of(id)));
        let signers = Vec::from_iter([(terms.venue, batch.nonces())].into_iter().chain(theirs));
        let is_shown = |venue| client.confined_to().is_none_or(|_| venue == self.id());
        for (asked, (venue, nonces)) in
            signers.iter().cycle().filter(|it| is_shown(it.0)).enumerate()
        {
            let read = match (asked + 1) % WIDELY_ONE_IN {
                0 => client.latest_nonce_read(*venue).await,
                _ => client.nonce_read(*venue).await,
            };
            let id = nonces.start().cycle();
            match read {
                Ok(read) if read.proof.leaf.used.overlaps(nonces.clone()) => break,
                Ok(read) if read.proof.leaf.barred.covers(id..=id) => break,
                Ok(read) if terms.has_expired_at(read.certified.header.time()) => {
                    if *venue == terms.venue || !is_shown(terms.venue) {
                        return Ok(Fate::Expired(read));
                    }
                }
                Ok(_) | Err(Error::Unanswered { .. }) => {
                    self.note_watched(client.verified_height());
                    sleep(WATCH_EVERY).await;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(Fate::Spent)
    }

    /// The batch that took `id`: the trade or a withdrawal, which this sends if the id is unused.
    async fn end(
        &self,
        id: u64,
        trade: &[Instruction],
        recorded: &Recorded,
    ) -> Result<CommittedBatch, Error> {
        if let Some(committed_batch) = recorded.committed_batches.first() {
            return self
                .check_committed_batch(id, trade, committed_batch)
                .map(|()| committed_batch.clone());
        }
        let is_recorded = recorded.draft().is_some_and(|draft| has(draft, trade));
        let mut found = self.committed_batch_or_withdrawal(id).await;
        if is_recorded {
            found = self.forget_if_over(id, found).await;
        }
        let committed_batch = found?;
        let verdict = self.check_committed_batch(id, trade, &committed_batch);
        // Another trade's receipt is kept beside our draft, so that it never passes for ours.
        if is_recorded || verdict.is_ok() {
            self.record_committed_batches(id, vec![committed_batch.clone()]).await?;
        }
        verdict.map(|()| committed_batch)
    }

    /// It fills no holes: an id that is partly used is some cycle's, which may yet be finished.
    async fn committed_batch_or_withdrawal(&self, id: u64) -> Result<CommittedBatch, Error> {
        let (all, mut signed) = (Nonce::all_of(id), Vec::new());
        let mut nonce = *all.start();
        loop {
            let lookup = self.client().at_least(Height(0)).lookup(self.id(), nonce).await;
            if let Lookup::Committed(receipt) = self.or_used_before(id, lookup).await? {
                let committed_batches = self.committed_batches(id, vec![receipt], &signed).await;
                return Ok(self.or_used_before(id, committed_batches).await?.swap_remove(0));
            }
            // A liar could give the same old lookup for ever.
            let read = self.latest_leaf().await?;
            let used = read.proof.leaf.used.runs().find(|run| run.end() >= all.start());
            match used.filter(|run| run.start() <= all.end()) {
                Some(run) => nonce = *run.start().max(all.start()),
                None => signed = self.fill(&read, vec![(all.clone(), NO_CYCLE)]).await?,
            }
        }
    }

    fn check_committed_batch(
        &self,
        id: u64,
        trade: &[Instruction],
        committed_batch: &CommittedBatch,
    ) -> Result<(), Error> {
        if self.is_of_freed_id(id, committed_batch) && !committed_batch.is_trade(trade) {
            return Err(Error::UsedBefore(id));
        }
        let is_never = committed_batch.is_withdrawal()
            && self.have_all_of(id, std::slice::from_ref(committed_batch));
        if committed_batch.is_trade(trade) || is_never { Ok(()) } else { Err(Error::IdReused(id)) }
    }

    async fn describe_accounts(
        &self,
        trade_id: u64,
        trade: &[Instruction],
    ) -> Result<Vec<(AccountId, Bytes)>, Error> {
        // No later read goes back behind this one, so no liar can show an account as not yet opened.
        self.latest_leaf().await?;
        let read = |id| async move { Ok(self.client().label(id).await?.map(|label| (id, label))) };
        let pledged = Box::pin(self.pledges_to_prove(trade)).await?;
        let others = &named(trade.to_vec()) - &pledged;
        let reads = stream::iter(pledged.into_iter().chain(others)).take(MAX_DESCRIBED).map(read);
        let reads = reads.buffered(READS_AT_ONCE).inspect_ok(|_| self.note_fetched(trade_id));
        reads.try_filter_map(future::ok).try_collect().await
    }
}
