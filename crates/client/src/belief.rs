//! The one gate through which a client believes a header, and fetching what that gate lacks.
//!
//! A header counts if its certificate is true in a known epoch, the newest epoch is
//! [confirmed](crate::epochs), no hand-over has given it up, and it has any
//! [anchor](crate::anchors) that it needs. Any other header of an ended epoch counts without one if
//! none can be had, and is then marked as [unanchored](Client::is_anchored).

use std::sync::Arc;

use tidewater_types::api::{Canvass, Code, Confirmation, Epochs, MAX_ANCESTORS, is_full_page};
use tidewater_types::{
    CertifiedHeader, Chain, Digest, Epoch, HandOver, Header, Height, HistoryPage, Paging,
    ProofError, Receipt, SavedReceipt, ValidatorId, Wire,
};
use tokio::time::timeout;

use crate::ancestries::Ancestor;
use crate::costs::Cost;
use crate::link::MAX_SHORT_BYTES;
use crate::remote::{EPOCHS, GRACE, MAX_LONG_BYTES};
use crate::{Client, Error, Fault, Remote, Settled};

impl Client {
    /// Checks that a header is final, by what is known already.
    pub(crate) fn verify(&self, certified: &mut Arc<CertifiedHeader>) -> Result<(), ProofError> {
        self.verify_certificate(certified)?;
        if self.lacks_needed_anchor(&certified.header)? {
            return Err(ProofError::Irrelevant("is not shown to lead to its epoch's last header"));
        }
        self.note_hand_overs();
        self.witnesses().note_verified(certified);
        self.note_height(&certified.header);
        Ok(())
    }

    /// Whether [`Client::verify`] can judge the header with nothing more fetched.
    pub(crate) fn can_judge(&self, certified: &mut Arc<CertifiedHeader>) -> bool {
        match self.verify_certificate(certified) {
            Err(why) => !may_lack_a_hand_over(why, &certified.header),
            Ok(()) => !self.following().is_in_doubt() && !self.awaits_anchor(&certified.header),
        }
    }

    /// Whether a header that was verified earlier, perhaps by another run, is still of the chain's
    /// history. It is [`Error::NotHeld`] if the headers that would tell have been pruned.
    pub async fn upholds(&self, header: &Header) -> Result<bool, Error> {
        if self.following().is_in_doubt() {
            self.follow_epochs().await?;
        }
        self.walk_to(header).await
    }

    async fn walk_to(&self, header: &Header) -> Result<bool, Error> {
        if self.chain().place(header).is_err() {
            return Ok(false);
        }
        loop {
            match self.unwalked(header) {
                Ok(Some(_)) => {
                    self.ask(Height(0), |remote| async move { remote.descend_to(header).await })
                        .await?;
                }
                verdict => return Ok(verdict.is_ok()),
            }
        }
    }

    /// Tries for a few seconds to anchor a header that counts without that.
    pub(crate) async fn seek_anchor(&self, header: &Header) {
        let base = self.chain().end_of(header.epoch());
        let Some(base) = base.filter(|_| self.awaits_anchor(header)) else { return };
        match timeout(GRACE, Box::pin(self.walk_to(header))).await {
            Ok(Ok(_)) => {}
            Ok(Err(Error::NotHeld)) => self.ancestries().note_missed(&base, header.height),
            _ => self.ancestries().note_missed(&base, base.height),
        }
    }

    /// The same for receipts whose epoch may have ended since they came.
    pub(crate) async fn seek_anchors(&self, settled: &[Settled]) {
        for one in settled {
            if let Some(receipt) = one.receipt() {
                self.seek_anchor(&receipt.certified.header).await;
            }
        }
    }

    /// Whether a header that this client has just given is known to be of the chain's history.
    ///
    /// It is false if fewer than a quorum have confirmed its epoch, unless that is the one that the
    /// chain [trusts](Chain::trust). A hand-over may then be hidden from the client.
    /// It is also false if its epoch has ended, and nobody has shown that it leads to the base.
    pub fn is_anchored(&self, header: &Header) -> bool {
        self.chain().place(header).is_ok()
            && (self.chain().vouches_for(header) || matches!(self.unwalked(header), Ok(None)))
            && self.knows_newest_epoch()
    }

    /// Whether no hand-over can be hidden from this client now: a quorum has just confirmed its
    /// newest epoch, or the chain [trusts](Chain::trust) that one.
    pub fn knows_newest_epoch(&self) -> bool {
        self.following().is_confirmed() || self.chain().latest().is_trusted()
    }

    /// A receipt that this client has verified, with all that anyone else needs but the genesis.
    pub fn to_saved(&self, receipt: &Receipt) -> SavedReceipt {
        let (header, chain) = (&receipt.certified.header, self.chain());
        let anchor = chain.end_of(header.epoch()).and_then(|base| {
            self.ancestries().anchor(header, &base).filter(|anchor| anchor.joins(header, &base))
        });
        SavedReceipt { receipt: receipt.clone(), hand_overs: chain.hand_overs(), anchor }
    }

    pub(crate) fn verify_certificate(
        &self,
        certified: &mut Arc<CertifiedHeader>,
    ) -> Result<(), ProofError> {
        if let Some(&epoch) = self.following().rival.get() {
            return Err(ProofError::RivalHandOver(epoch));
        }
        self.certificates().verify(self.chain(), certified)
    }

    /// Whether `header` cannot count until it is anchored. It fails if it is shown to be lost.
    pub(crate) fn lacks_needed_anchor(&self, header: &Header) -> Result<bool, ProofError> {
        Ok(self.unwalked(header)?.is_some() && self.chain().anchor_needed(header).is_some())
    }

    /// Whether `header` lacks an anchor that it needs, or that is worth asking for.
    fn awaits_anchor(&self, header: &Header) -> bool {
        let is_missed = |base| self.ancestries().is_missed(&base, header.height);
        matches!(self.unwalked(header), Ok(Some(_)))
            && (self.chain().anchor_needed(header).is_some()
                || !self.chain().end_of(header.epoch()).is_some_and(is_missed))
    }

    /// Where the walk down from its epoch's base has got to, if it has not reached `header`.
    fn unwalked(&self, header: &Header) -> Result<Option<Ancestor>, ProofError> {
        let Some(base) = self.chain().end_of(header.epoch()) else { return Ok(None) };
        let nearest = self.ancestries().nearest(&base, header.height);
        if nearest.height > header.height {
            Ok(Some(nearest))
        } else if nearest.digest == header.digest() {
            Ok(None)
        } else {
            Err(ProofError::GivenUp { height: header.height, by: header.epoch() + 1 })
        }
    }
}

impl Remote {
    /// Follows whatever hand-overs it has beyond those that the client knows.
    pub async fn follow_epochs(&self) -> Result<(), Fault> {
        let chain = self.client().chain();
        // A chain follows nothing short of the hand-over that it trusts, so a copy checks each page.
        let apart = chain.awaited().map(|_| chain.afresh());
        loop {
            let after = apart.as_ref().unwrap_or(chain).latest().epoch_id();
            let page = self.get(&format!("{EPOCHS}?after={after}"), MAX_LONG_BYTES).await?;
            let Epochs { hand_overs } = Wire::decode(&page)?;
            if let Some(apart) = &apart {
                apart.follow_all(&hand_overs)?;
                self.follow(&apart.hand_overs())?;
            } else {
                self.follow(&hand_overs)?;
            }
            let has_moved = apart.as_ref().unwrap_or(chain).latest().epoch_id() != after;
            if !(has_moved && is_full_page(&hand_overs, Epochs::PAGE_BYTES)) {
                return Ok(());
            }
        }
    }

    /// The same, and succeeds only if it signs `challenge` in the epoch of `chain`, as `seat`.
    pub(crate) async fn confirm(
        &self,
        chain: &Chain,
        seat: ValidatorId,
        challenge: Digest,
    ) -> Result<(), Fault> {
        let path =
            format!("{EPOCHS}/confirmation?after={}&challenge={challenge}", chain.epoch_id());
        self.client().0.costs.note(Cost::Confirmation);
        let answer = match self.get(&path, MAX_LONG_BYTES).await {
            // A validator of protocol 9 has no such route, and knows no hand-over.
            Err(fault) if fault.code() == Some(Code::UnknownPath) && chain.is_protocol_9() => {
                return Ok(());
            }
            answer => Confirmation::decode(&answer?)?,
        };
        self.follow(&answer.hand_overs)?;
        if chain.awaited().is_some() && is_full_page(&answer.hand_overs, Confirmation::PAGE_BYTES) {
            self.follow_epochs().await?;
        }
        let confirms = answer.confirms(chain, seat, challenge);
        Ok(confirms
            .then_some(())
            .ok_or(ProofError::Irrelevant("does not confirm the newest epoch"))?)
    }

    /// The same with a quorum's signatures that cover `challenge`. It gives false if the epoch has ended.
    pub(crate) async fn canvass(
        &self,
        chain: &Chain,
        challenge: Digest,
        is_patient: bool,
    ) -> Result<bool, Fault> {
        let after = chain.epoch_id();
        let path =
            format!("{EPOCHS}/canvass?after={after}&challenge={challenge}&patient={is_patient}");
        self.client().0.costs.note(Cost::Canvass);
        let answer = Canvass::decode(&self.get(&path, MAX_LONG_BYTES).await?)?;
        self.follow(&answer.hand_overs)?;
        let lasts = chain.end_of(chain.epoch()).is_none();
        Ok((!lasts || answer.confirms(chain, challenge))
            .then_some(lasts)
            .ok_or(ProofError::Irrelevant("does not confirm the newest epoch"))?)
    }

    fn follow(&self, hand_overs: &[Arc<HandOver>]) -> Result<(), Fault> {
        let (client, chain) = (self.client(), self.client().chain());
        let followed = chain.follow_all(hand_overs);
        client.note_hand_overs();
        let Err(ProofError::RivalHandOver(epoch)) = followed else { return Ok(followed?) };
        // One liar can make such a rival at any time. It matters only if an honest validator has it.
        let is_forgeable =
            chain.is_forgeable(epoch - 1) && !hand_overs.iter().any(|it| chain.is_forked_by(it));
        if is_forgeable && !client.note_dissenter(self.id()) {
            return Err(ProofError::BadHandOver("is a rival that liars can have forged").into());
        }
        client.following().rival.get_or_init(|| epoch);
        Ok(followed?)
    }

    /// Checks that a header which this validator gave is final.
    pub(crate) async fn verify(&self, certified: &mut Arc<CertifiedHeader>) -> Result<(), Fault> {
        self.fetch_grounds(certified).await?;
        Ok(self.client().verify(certified)?)
    }

    /// Gets what [`Client::verify`] needs to judge a header. It comes from the validator that gave
    /// the header, so a liar delays no answer but its own.
    pub(crate) async fn fetch_grounds(
        &self,
        certified: &mut Arc<CertifiedHeader>,
    ) -> Result<(), Fault> {
        let (client, header) = (self.client(), certified.header);
        if client.can_judge(certified) {
            return Ok(());
        }
        // Boxed, or the future of every request would have room for these.
        Box::pin(async {
            if client.verify_certificate(certified).is_err() {
                self.follow_epochs().await?;
                client.verify_certificate(certified)?;
            }
            if client.following().is_in_doubt() {
                client.confirm_epoch().await;
            }
            let walk = async {
                while client.awaits_anchor(&header) {
                    self.descend_to(&header).await?;
                }
                Ok(())
            };
            if client.chain().anchor_needed(&header).is_some() {
                return walk.await;
            }
            // The others are asked next, so that a liar cannot have a header marked.
            _ = timeout(GRACE, walk).await;
            client.seek_anchor(&header).await;
            Ok(())
        })
        .await
    }

    /// Fetches the digest at the height of `header`, with its path to the end of its epoch.
    async fn leap_to(&self, header: &Header) -> Option<()> {
        let (client, epoch, height) = (self.client(), header.epoch(), header.height);
        let base = client.chain().end_of(epoch)?;
        let paging = Paging::of(client.chain(), &base)?;
        let number = paging.page_of(height)?;
        let answer = self.get(&format!("{EPOCHS}/{epoch}/history/{height}"), MAX_SHORT_BYTES).await;
        let page = HistoryPage::decode(&answer.ok()?).ok()?;
        paging.verify(number, &page).ok()?;
        client.ancestries().add_page(&base, Height(paging.heights(number).start), page);
        Some(())
    }

    /// Anchors `header` by a path if this validator has one, or else walks one page nearer to it.
    async fn descend_to(&self, header: &Header) -> Result<(), Fault> {
        let Ok(Some(top)) = self.client().unwalked(header) else { return Ok(()) };
        if self.leap_to(header).await.is_some() {
            return Ok(());
        }
        let count = top.height.since(header.height).min(MAX_ANCESTORS);
        let page = self.ancestors(top.height, count).await?;
        Ok(self.client().ancestries().descend(top, &page)?)
    }

    /// What it says are `count` headers, from `top` down.
    pub(crate) async fn ancestors(&self, top: Height, count: u64) -> Result<Vec<Header>, Fault> {
        let path = format!("/v1/ancestors/{top}?limit={count}");
        let page = Vec::<Header>::decode(&self.get(&path, MAX_SHORT_BYTES).await?)?;
        if page.len() as u64 != count {
            return Err(ProofError::Irrelevant("has other headers than were asked for").into());
        }
        Ok(page)
    }
}

/// Whether a header may have failed only because the client lacks its hand-over, or has followed a
/// rival of it.
fn may_lack_a_hand_over(why: ProofError, header: &Header) -> bool {
    match why {
        ProofError::UnknownEpoch(_) | ProofError::Untrusted | ProofError::BadSignature => true,
        ProofError::OutsideEpoch(_) => header.epoch() > Epoch(0),
        _ => false,
    }
}
