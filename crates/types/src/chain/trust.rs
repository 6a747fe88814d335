//! Following a list of hand-overs, and pinning one of them by its digest.
//!
//! Invariant: a chain that has been told to trust a digest verifies no header, and takes no list,
//! until it is given the hand-overs that lead to that digest.

use std::sync::Arc;

use super::Chain;
use crate::{Digest, Epoch, HandOver, Header, Nonce, ProofError, VenueId};

impl Chain {
    /// Believes only the history that has the hand-over with this digest. Nobody can then hide
    /// that hand-over, and a rival of it, or of an earlier one, is false and no fork.
    ///
    /// Call it once, before any hand-over is followed.
    pub fn trust(&self, digest: Digest) {
        assert_eq!(self.latest().epoch(), Epoch(0), "hand-overs have been followed");
        self.trusted.set(digest).expect("only one digest is trusted");
    }

    /// Whether this is the very epoch that is [trusted](Chain::trust).
    pub fn is_trusted(&self) -> bool {
        self.trusted.get() == Some(&self.epoch_id())
    }

    /// The trusted digest, while its hand-over has not been followed.
    pub fn awaited(&self) -> Option<Digest> {
        self.trusted.get().copied().filter(|&digest| self.epoch_of(digest).is_none())
    }

    /// [Follows](Chain::follow) consecutive hand-overs, up to the first false one. A list that does
    /// not reach an [awaited](Chain::awaited) digest changes nothing.
    pub fn follow_all(&self, hand_overs: &[Arc<HandOver>]) -> Result<(), ProofError> {
        if !hand_overs.is_sorted_by(|one, next| next.plan.previous == one.plan.digest()) {
            return Err(ProofError::BadHandOver("does not follow the one before"));
        }
        if self.awaited().is_some_and(|it| hand_overs.iter().all(|one| one.plan.digest() != it)) {
            return Ok(());
        }
        let trusted = || self.epoch_of(*self.trusted.get()?);
        hand_overs.iter().try_for_each(|hand_over| match self.follow(hand_over.clone()) {
            Err(ProofError::RivalHandOver(epoch)) if Some(epoch) <= trusted() => {
                Err(ProofError::BadHandOver("is a rival of the one that is trusted"))
            }
            followed => followed.map(drop),
        })
    }

    /// The same for those that came with a saved receipt. They can refute, but anchor nothing:
    /// whoever has an epoch's retired keys can sign a hand-over from it too.
    pub(crate) fn follow_hearsay(&self, hand_overs: &[Arc<HandOver>]) -> Result<(), ProofError> {
        if hand_overs.last().is_some_and(|last| last.plan.epoch() > self.latest().epoch()) {
            self.doubt_later_hand_overs();
        }
        self.follow_all(hand_overs)
    }

    /// Lets no hand-over that is followed from now on anchor anything, since it comes with the very
    /// thing that is to be verified.
    pub fn doubt_later_hand_overs(&self) {
        self.hearsay_from.get_or_init(|| self.latest().epoch() + 1);
    }

    /// Whether the hand-over that ended `epoch` is trusted, or came from another source than a receipt.
    pub(super) fn is_sure_of_ending(&self, epoch: Epoch) -> bool {
        let trusted = self.trusted.get().and_then(|&digest| self.epoch_of(digest));
        self.end_of(epoch).is_some()
            && (self.hearsay_from.get().is_none_or(|&first| epoch + 1 < first)
                || trusted > Some(epoch))
    }

    /// Whether this is a truly signed rival of the offline hand-over that began the latest epoch.
    /// A quorum of the present validators has then signed both, so their chain has forked.
    pub fn is_forked_by(&self, other: &HandOver) -> bool {
        let latest = self.latest();
        other.plan.epoch() == latest.epoch()
            && other.plan.digest() != latest.epoch_id()
            && latest.online().is_none()
            && self.in_epoch(latest.epoch() - 1).is_some_and(|ended| other.verify(&ended).is_ok())
    }

    /// The known hand-overs after the one with this digest. If no epoch has it, that is all of
    /// them, so that one who has followed a rival finds out.
    pub fn hand_overs_after(&self, digest: Digest) -> Vec<Arc<HandOver>> {
        let known = self.epoch_of(digest).unwrap_or_default();
        self.hand_overs().split_off(known.0 as usize)
    }

    /// Refuses what `header` says of a venue's nonce, if protocol 10 or 11 has freed its id since.
    /// That may have been a thief's payment, and the venue's own may have followed.
    pub fn check_series(
        &self,
        header: &Header,
        venue: VenueId,
        nonce: Nonce,
    ) -> Result<(), ProofError> {
        let holds = self.latest().charter().honours(venue, nonce.cycle(), header.epoch());
        holds.then_some(()).ok_or(ProofError::Irrelevant("is from before its id was freed"))
    }

    /// The last header that is left of `epoch` and those before it, if `epoch` has ended.
    pub fn end_of(&self, epoch: Epoch) -> Option<Header> {
        Some(self.ending_of(epoch)?.plan.base)
    }
}
