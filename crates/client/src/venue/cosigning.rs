//! Settling one batch together with other venues, at most once for each signer's own id.
//!
//! One venue drafts and signs first. Each cosigner then signs, and whoever has every signature may
//! send the batch. Until its `valid_until` it is an option in another's hands: the last to sign can
//! keep it unsent, and the drafter can have it dropped and send it again later. So drafts are short,
//! and their lives are measured by the chain's certified time, which no signer's clock can stretch.
//!
//! Invariant: a signature is in the journal, and a note of it is on the chain, before it leaves.
//! Under one id there is never more than one batch that can still commit.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_types::api::{Answer, Lookup, NonceRead};
use tidewater_types::{
    Batch, BatchTerms, Height, Instruction, Label, Signers, Timestamp, VenueId, Wire,
};

use super::{Venue, check_id};
use crate::draft::MAX_DESCRIBED;
use crate::journal::{Journal, Outline, Recorded};
use crate::sender::now;
use crate::{Consent, Cycle, Draft, DraftError, Error, Settled};

/// How many accounts are read at a time, to describe them in a draft.
const READS_AT_ONCE: usize = 8;
/// How often a signer that cannot send the batch asks what has become of it.
const WATCH_EVERY: Duration = Duration::from_millis(250);
/// Once in this many times it asks `f + 1` validators, so that a near liar cannot keep it waiting
/// with an old read.
const WIDELY_ONE_IN: u32 = 16;

impl Venue {
    /// Signs one batch that `cosigners` must sign too, and gives the draft to hand to them.
    ///
    /// The last cosigner can keep it as an option for `valid_for`, so keep that near
    /// [`Draft::USUAL_LIFE`].
    ///
    /// For the same id it gives the same batch again, until that is proved to have expired. It is
    /// then signed anew, on the same nonces, and the draft carries the proof. That is also the way on if a
    /// cosigner has recovered its journal, and so ended the generation that is named. End every draft with
    /// [`Venue::conclude`] or [`Venue::withdraw`]: until then its nonces are a gap.
    pub async fn draft(
        &self,
        id: &str,
        transactions: Vec<Instruction>,
        cosigners: &[VenueId],
        valid_for: Duration,
    ) -> Result<Draft, Error> {
        check_id(id)?;
        if !cosigners.iter().all(|&one| self.client().chain().venue_key(one).is_some()) {
            // It may have been admitted in an epoch that is not known here.
            self.client().confirm_epoch().await?;
        }
        let known = cosigners.iter().all(|&one| self.client().chain().venue_key(one).is_some());
        if cosigners.is_empty() || !known || !Signers::are_well_formed(self.id(), cosigners) {
            return Err(Error::BadCycle("cosigners must be 1 to 15 other venues, in rising order"));
        }
        let cycle = Cycle { cosigners: cosigners.into(), ..Cycle::new(transactions) };
        if cycle.cut_part(0..cycle.transactions.len(), Label::MAX_ENCODED_BYTES)?.len() != 1 {
            return Err(Error::BadCycle(
                "a draft is one batch: 1 to 1,024 transactions in 256 KiB",
            ));
        }
        let _turn = self.turn(id).await;
        let recorded = self.recall(id).await?;
        let until = Some(later_by(self.read_generations(cosigners).await?, valid_for));
        let mut draft = match recorded {
            None => self.begin(id, cycle, until).await?.batches.swap_remove(0).into(),
            Some(recorded) => match self.repeat(id, cycle, recorded, until).await? {
                recorded if recorded.answers.is_none() => {
                    self.draft_again(id, recorded, valid_for).await?
                }
                mut finished => finished.batches.swap_remove(0).into(),
            },
        };
        self.note(id).await?;
        if draft.nonces.is_none() {
            draft.nonces = Some(self.client().nonce_read(self.id()).await?);
        }
        self.describe_accounts(&mut draft).await?;
        draft.batch = self.0.sender.resigned(draft.batch);
        Ok(draft.in_latest(&self.client().epochs())?)
    }

    /// Signs another venue's draft, at most once for `id`, and gives it back with that signature.
    /// That takes as long as a commit: a note of the signature goes on the chain first, so that it is
    /// not forgotten if the journal is lost.
    ///
    /// **The signature lends the batch every right of this venue**, so first see that its
    /// transactions are what was agreed. Take `id` from your own books: a second draft of the same
    /// trade is refused only if it is signed under the same id. [`Consent`] bounds how long the
    /// drafter can keep the signature.
    pub async fn cosign(&self, id: &str, draft: &Draft, consent: Consent) -> Result<Draft, Error> {
        check_id(id)?;
        self.learn_from(draft)?;
        let draft = &draft.verify_offline(&self.client().epochs())?;
        let batch = self.0.sender.cosign(draft.batch()).ok_or(DraftError::NotAsked(self.id()))?;

        let _turn = self.turn(id).await;
        let earlier = self.recall(id).await?;
        // That may have brought hand-overs.
        draft.verify_offline(&self.client().epochs())?;
        let outline = Outline::of(std::slice::from_ref(&batch));
        match earlier.as_ref().map(|earlier| (earlier, &earlier.batches[..])) {
            Some((earlier, [same])) if same.digest() == batch.digest() => {
                if earlier.answers.is_none() {
                    self.check_named_generation(&batch)?;
                }
                self.note(id).await?;
                return Ok(Draft { batch, ..draft.clone() });
            }
            Some((_, [earlier])) if draft.renews(earlier) => {
                self.check_expired(draft, earlier).await?;
                if !consent.renewal {
                    return Err(DraftError::Renewal.into());
                }
            }
            // The recovery's fence has ended what was signed before.
            Some((lost, [])) if lost.recovered == Some(outline) => {
                let lasts_longer = Some(batch.terms().valid_until) > lost.noted_until;
                if lasts_longer && !consent.renewal {
                    return Err(DraftError::Renewal.into());
                }
            }
            Some(_) => return Err(Error::IdReused(id.into())),
            None => {}
        }
        consent.check(draft, &self.client().verify_draft(draft).await?.1)?;
        // The journal keeps no batch of an id that is in conflict. A drafter handed one over again
        // for a new deal, and the old receipt passed for that deal's payment.
        let is_new = earlier.is_none() && self.lock().await.cosigned_as(&outline).is_none();
        let is_spent = |read: NonceRead| read.proof.leaf.used.overlaps(batch.nonces());
        if is_new && is_spent(self.client().latest_nonce_read(outline.venue).await?) {
            return Err(DraftError::Spent.into());
        }
        self.finish_pending_note(id, earlier.as_ref()).await?;
        // Held from the look to the sync, or two ids could each find the batch unsigned.
        let journal = self.lock().await;
        if let Some(other) = journal.cosigned_as(&outline).filter(|&other| other != id) {
            return Err(DraftError::SignedBefore(other.into()).into());
        }
        self.check_named_generation(&batch)?;
        let (owned, signed) = (id.to_owned(), [batch.clone()]);
        let record = move |journal: &mut Journal| match earlier {
            Some(_) => journal.renew(owned, &signed),
            None => journal.begin(owned, &signed, journal.next_nonce()),
        };
        self.on_disk(journal, record).await?;
        self.note(id).await?;
        Ok(Draft { batch, ..draft.clone() })
    }

    /// The final answer for the batch that was drafted or co-signed under `id`.
    ///
    /// If the journal and `drafts` have every signature between them, this sends the batch.
    /// Otherwise it waits for another signer to do so, or for the batch to expire. After `Expired`,
    /// nothing has moved, and the batch's venue may [draft](Venue::draft) it again.
    pub async fn conclude(&self, id: &str, drafts: &[Draft]) -> Result<Settled, Error> {
        let (batch, mut recorded) = match self.whole(id).await? {
            noted if !noted.needs_note() => only_batch(id, noted)?,
            _ => {
                let _turn = self.turn(id).await;
                self.cosigned(id).await?
            }
        };
        drafts.iter().try_for_each(|draft| self.learn_from(draft))?;
        let mut whole = Draft::from(batch);
        drafts.iter().try_for_each(|draft| whole.merge(draft, &self.client().epochs()))?;
        loop {
            if let Some(answer) = recorded {
                return self.verify_again(id, whole.batch, answer);
            }
            // The wait may be long, so it is out of turn: another call may bring the signatures.
            let settled = self.send_or_watch(&whole).await?;
            let _turn = self.turn(id).await;
            let latest;
            (latest, recorded) = self.cosigned(id).await?;
            if latest.digest() != whole.batch.digest() {
                // It was renewed meanwhile, and what superseded it may be that very trade.
                whole = latest.into();
            } else if recorded.is_none() {
                let settled = self.adopt_twin(id, settled).await?;
                // Our own draft stays unfinished when it expires: its nonces have still to be used.
                let is_ours = latest.terms().venue == self.id();
                if let (true, Answer::Expired(read)) = (is_ours, &settled.answer) {
                    self.0.sender.check_generation(read)?;
                } else {
                    self.check_withdrawn(id, &latest, &settled.answer).await?;
                    self.record_answers(id, vec![settled.answer.clone()]).await?;
                }
                return Ok(settled);
            }
        }
    }

    /// Uses up the nonces of this venue's draft, so that it can never commit, and gives its answer.
    /// That is `Superseded`, or **`Committed` if a cosigner sent it first**.
    pub async fn withdraw(&self, id: &str) -> Result<Settled, Error> {
        let _turn = self.turn(id).await;
        let (batch, answer) = self.cosigned(id).await?;
        if batch.terms().venue != self.id() {
            return Err(Error::BadCycle("only the venue that drafted it can withdraw it"));
        }
        if let Some(answer) = answer {
            return self.verify_again(id, batch, answer);
        }
        let (first_nonce, label) = (batch.terms().first_nonce, self.note_label(id, &batch));
        let (settled, receipt) = self.send_noops(first_nonce, batch.count(), &label).await?;
        let answer = Answer::from_receipt(receipt, batch.digest());
        self.check_withdrawn(id, &batch, &answer).await?;
        self.record_answers(id, vec![answer.clone()]).await?;
        Ok(Settled { batch, answer, ..settled })
    }

    /// Sends the batch for as long as it has every signer's present signature, and otherwise waits.
    async fn send_or_watch(&self, whole: &Draft) -> Result<Settled, Error> {
        let sender = &self.0.sender;
        let whole = Draft::from(sender.resigned(whole.batch.clone()));
        loop {
            let epochs = self.client().epochs();
            sender.chain()?;
            if !whole.in_latest(&epochs)?.unsigned().is_empty() {
                return self.watch(whole.batch).await;
            }
            match sender.deliver_as_signed(epochs.latest().clone(), whole.batch.clone()).await {
                Err(Error::Rekeyed(_)) => {}
                settled => return settled,
            }
        }
    }

    /// Learns the cosigners' generations, and gives a certified time. Both are as recent as some honest
    /// validator was.
    async fn read_generations(&self, cosigners: &[VenueId]) -> Result<Timestamp, Error> {
        let read = |&cosigner: &VenueId| async move {
            let read = self.client().latest_nonce_read(cosigner).await?;
            self.0.sender.set_generation(cosigner, read.generation());
            Ok::<_, Error>(read.certified.header.timestamp)
        };
        Ok(try_join_all(cosigners.iter().map(read)).await?.into_iter().max().unwrap_or_default())
    }

    /// Refuses a renewal unless it proves that `earlier` never will commit.
    ///
    /// A proof from an epoch that has ended must chain to its hand-over. With retired keys a drafter forged
    /// a fence of its own there, and the cosigner forgot a batch that then committed.
    async fn check_expired(&self, renewal: &Draft, earlier: &Batch) -> Result<(), Error> {
        self.client().confirm_epoch().await?;
        let proved = renewal.proof_of_expiry(earlier, &self.client().epochs());
        let header = proved.ok_or(DraftError::NotExpired)?;
        match self.client().ancestor(header.height).await? {
            Some(digest) if digest != header.digest() => Err(DraftError::NotExpired.into()),
            _ => Ok(()),
        }
    }

    /// A signature for a later generation would come to life at the very recovery that should end it.
    fn check_named_generation(&self, batch: &Batch) -> Result<(), DraftError> {
        let ours = self.0.sender.generation(self.id());
        match batch.generations().find(|&(signer, named)| signer == self.id() && named != ours) {
            Some((_, named)) => Err(DraftError::Generation { named, ours }),
            None => Ok(()),
        }
    }

    fn learn_from(&self, draft: &Draft) -> Result<(), DraftError> {
        self.client().learn(draft.hand_overs.iter().cloned()).map_err(DraftError::FalseCouncil)
    }

    /// The one batch of `id`, with its note on the chain, and its answer if the journal has it. The
    /// caller has the turn.
    async fn cosigned(&self, id: &str) -> Result<(Batch, Option<Answer>), Error> {
        let recorded = self.whole(id).await?;
        if recorded.needs_note() {
            self.note(id).await?;
        }
        only_batch(id, recorded)
    }

    /// A note that was interrupted may be on the chain with the old time, so its nonce cannot serve
    /// for a renewal. Left alone, it would be a gap for ever.
    async fn finish_pending_note(
        &self,
        id: &str,
        recorded: Option<&Recorded>,
    ) -> Result<(), Error> {
        if recorded.is_some_and(|it| it.pending_note.is_some()) {
            self.note(id).await
        } else {
            Ok(())
        }
    }

    /// The draft of a batch that has no answer yet, signed anew if it has expired.
    async fn draft_again(
        &self,
        id: &str,
        mut recorded: Recorded,
        valid_for: Duration,
    ) -> Result<Draft, Error> {
        self.finish_pending_note(id, Some(&recorded)).await?;
        let batch = recorded.batches.swap_remove(0);
        // Validators' reads lag a little. One from before an expiry that we know of proves nothing,
        // and the draft would be of no use to a cosigner.
        let lapsed = Some(batch.terms().valid_until).filter(|&until| until <= now());
        let read = loop {
            let Lookup::Unused(read) = self.look_up(&batch, true).await? else {
                return Ok(batch.into());
            };
            self.0.sender.check_generation(&read)?;
            if Some(read.certified.header.timestamp) > lapsed.max(recorded.replaced_until)
                && read.generation() == self.0.sender.generation(self.id())
            {
                break read;
            }
            tokio::time::sleep(WATCH_EVERY).await;
        };
        // The read goes with a batch that has not expired too, which may itself be a renewal.
        let mut draft = Draft::dated(batch.clone(), read.clone());
        if read.is_past(&batch) {
            let valid_until = later_by(read.certified.header.timestamp, valid_for);
            draft.batch = self.0.sender.sign_anew(&batch, valid_until)?;
            let (id, renewed) = (id.to_owned(), [draft.batch.clone()]);
            self.on_disk(self.lock().await, move |journal| journal.renew(id, &renewed)).await?;
        }
        Ok(draft)
    }

    async fn describe_accounts(&self, draft: &mut Draft) -> Result<(), Error> {
        let mut named = BTreeSet::new();
        for transaction in draft.batch.transactions() {
            transaction.as_ref().for_each_account(|account| _ = named.insert(account));
        }
        let read = |id| async move {
            self.client().account_read(id).await.map(|read| (id, read.encode()))
        };
        let reads = stream::iter(named).take(MAX_DESCRIBED).map(read);
        draft.accounts = reads.buffered(READS_AT_ONCE).try_collect().await?;
        let epochs = self.client().epochs();
        let founded = epochs.latest().genesis().assets.len();
        if epochs.latest().genesis().council.is_some()
            && draft.accounts(&epochs)?.values().any(|account| account.asset.index() >= founded)
        {
            draft.council = Some(self.client().council().await?.0.encode());
        }
        Ok(())
    }

    /// Waits for the answer of a batch that only another can send.
    async fn watch(&self, batch: Batch) -> Result<Settled, Error> {
        let mut asked = 0u32;
        let answer = loop {
            asked += 1;
            match self.look_up(&batch, asked.is_multiple_of(WIDELY_ONE_IN)).await? {
                Lookup::Committed(receipt) => break Answer::from_receipt(receipt, batch.digest()),
                Lookup::Unused(read) if read.is_past(&batch) => break Answer::Expired(read),
                Lookup::Unused(_) => tokio::time::sleep(WATCH_EVERY).await,
            }
        };
        Ok(Settled { batch, answer, validator: None, verified_at: Instant::now() })
    }

    /// What has become of the batch's first nonce. If it asks `widely`, that is no older than what
    /// some honest validator has, since no read goes back behind a verified height.
    async fn look_up(&self, batch: &Batch, widely: bool) -> Result<Lookup, Error> {
        let BatchTerms { venue, first_nonce, .. } = *batch.terms();
        if widely {
            self.client().latest_nonce_read(venue).await?;
        }
        self.client().at_least(Height(0)).lookup(venue, first_nonce).await
    }
}

/// A draft's life starts at a certified time. By this machine's clock, if that were an hour fast, the
/// last cosigner could keep it for an hour.
fn later_by(certified: Timestamp, life: Duration) -> Timestamp {
    certified + life.as_millis().try_into().unwrap_or(u64::MAX)
}

fn only_batch(id: &str, mut recorded: Recorded) -> Result<(Batch, Option<Answer>), Error> {
    if !recorded.is_cosigned() {
        return Err(Error::IdReused(id.into()));
    }
    let answer = recorded.answers.and_then(|mut answers| answers.pop());
    Ok((recorded.batches.swap_remove(0), answer))
}
