//! What has become of a header that a reader once verified.
//!
//! A hand-over drops the heights above its base, and the next epoch uses their numbers again. So a
//! reader keeps a [`Mark`], and never a bare height, and asks [`Chain::fate`] before it goes on.
//!
//! Invariant: a hand-over's claim to give nothing up is checked against the mark, and not trusted.

use super::Chain;
use crate::{Digest, Epoch, Header, Height, Placement, Position, wire_struct};

/// What a reader keeps of a header that it has verified.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    /// The epoch whose validators signed it.
    pub epoch: Epoch,
    /// Its height.
    pub height: Height,
    /// Its digest.
    pub digest: Digest,
    /// The position of its first transaction.
    pub first_position: Position,
    /// How many transactions it has.
    pub transactions: u64,
}
wire_struct!(Mark { epoch, height, digest, first_position, transactions });

impl From<&Header> for Mark {
    fn from(header: &Header) -> Self {
        let Header { height, first_position, transactions, .. } = *header;
        Self {
            epoch: header.epoch(),
            height,
            digest: header.digest(),
            first_position,
            transactions,
        }
    }
}

impl Mark {
    /// The first position of the next height.
    pub fn next_position(&self) -> Position {
        Position(self.first_position.0.saturating_add(self.transactions))
    }
}

/// What the known hand-overs have made of a [`Mark`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It is of the chain's history, unless over `f` validators have certified a fork that no
    /// hand-over shows.
    Stands,
    /// A hand-over that gave nothing up has dropped it, and nothing was paid from the base up to it.
    DroppedEmpty,
    /// A hand-over has gone on without it, and said that it gives heights up.
    GivenUp,
    /// It contradicts a hand-over that claimed to give nothing up, so the chain has two histories.
    /// A later hand-over that gives heights up settles that, and the fate is then [`Fate::GivenUp`].
    Forked,
    /// Only an [ancestry proof](crate::AncestryProof) can tell, or its epoch is not known yet.
    Unknown,
}

impl Chain {
    /// Whether the chain has gone on from a header, by the known hand-overs and ancestry. It is
    /// `None` if the header's epoch has ended, and those do not tell.
    pub fn leads_on(&self, mark: Mark) -> Option<bool> {
        let Some(base) = self.end_of(mark.epoch) else { return Some(true) };
        match self.ancestor_of(&base, mark.height) {
            Some(kept) => Some(kept == mark.digest),
            None if mark.height < base.height && mark.next_position() <= base.first_position => {
                None
            }
            None => Some(false),
        }
    }

    /// Whether the known epochs [lead on](Chain::leads_on) from a verified header. That says nothing
    /// of hand-overs that are not known: see [`Chain::placement_of`].
    pub fn vouches_for(&self, header: &Header) -> bool {
        self.leads_on(header.into()) == Some(true)
    }

    /// Where a verified header lies among the known epochs, if it comes with no anchor. This is
    /// the one judgement of "anchored" for a verifier that can ask nobody.
    pub fn placement_of(&self, header: &Header) -> Placement {
        self.placement(header.epoch(), self.vouches_for(header))
    }

    /// The same for a header of `epoch`, given whether the known epochs are shown to lead on from it.
    pub fn placement(&self, epoch: Epoch, leads_on: bool) -> Placement {
        let (newest, epoch_ended) = (self.latest(), self.end_of(epoch).is_some());
        let is_sure = self.is_sure_of_ending(epoch) || newest.is_trusted();
        let anchored = (is_sure || !leads_on).then_some(leads_on);
        Placement { epoch, epoch_ended, anchored, checked_to_epoch: newest.epoch() }
    }

    /// What has become of a header that was certified. It asks nobody, and checks no signature.
    pub fn fate(&self, mark: Mark) -> Fate {
        let Some(ending) = self.ending_of(mark.epoch) else {
            return self.in_epoch(mark.epoch).map_or(Fate::Unknown, |_| Fate::Stands);
        };
        let base = &ending.plan.base;
        if self.leads_on(mark) != Some(false) {
            let is_sure =
                self.leads_on(mark).is_some() || !self.needs_anchors(mark.epoch, &ending.plan);
            return if is_sure { Fate::Stands } else { Fate::Unknown };
        }
        let adds_nothing = mark.height > base.height
            && (mark.first_position, mark.transactions) == (base.next_position(), 0);
        if adds_nothing && !ending.plan.gives_up {
            Fate::DroppedEmpty
        } else {
            self.fate_of_lost(mark.epoch)
        }
    }

    /// Whether a hand-over's base itself shows that the chain has gone on without what `header` paid.
    pub fn has_lost(&self, header: &Header) -> bool {
        matches!(self.fate(header.into()), Fate::GivenUp | Fate::Forked)
    }

    /// The fate of a header of `epoch` that has been shown not to be of the chain's history.
    pub fn fate_of_lost(&self, epoch: Epoch) -> Fate {
        let is_admitted =
            self.hand_overs().iter().any(|later| later.plan.epoch() > epoch && later.plan.gives_up);
        if is_admitted { Fate::GivenUp } else { Fate::Forked }
    }
}
