//! Rollback protection at a start, when a peer claims to be ahead. If the peer is right, we and
//! others may be on old images of our disks.
//!
//! Such a peer usually proves that by a later vertex of ours. But a peer that was catching up holds
//! heights and no such vertex. So it is asked for its highest certificate, and we take its heights
//! before we sign.
//!
//! Invariant: a liar's claim delays a start no longer than its silence would. A true certificate
//! delays it only while heights keep coming, and each peer may show only one.

use std::time::Duration;

use tidewater_types::{Height, ValidatorId, ValidatorSet};

use super::catch_up::BEHIND_HEIGHTS;
use crate::Message;
use crate::context::Context;

/// Long enough to turn from pruned heights to a checkpoint, and to fetch a small one.
const PATIENCE_IN_ANSWERS: u32 = 30;

/// Why a validator that has the answers to its challenge should not sign yet.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Doubt {
    None,
    /// A peer claims to be ahead, or has proved only a short lead. It counts as one that is silent.
    Claimed,
    /// A certificate proves a long lead, and the heights up to it may still come.
    Proved,
}

/// A lead that a certificate has proved.
#[derive(Clone, Copy)]
struct Lead {
    /// The certificate's height.
    proved: Height,
    /// Our own height, and since when it has been that.
    reached: Height,
    reached_at: Duration,
}

#[derive(Default)]
pub(super) struct Doubts {
    /// The peers that have claimed to be ahead, and those of them that have shown a certificate.
    asked: ValidatorSet,
    heard: ValidatorSet,
    /// The peers that need not be asked again before `ask_again_at`, unless their link goes.
    pending: ValidatorSet,
    ask_again_at: Duration,
    lead: Option<Lead>,
    /// The height that the disk held.
    began: Height,
}

impl Doubts {
    pub(super) fn new(began: Height) -> Self {
        Self { began, ..Self::default() }
    }

    /// The height that was proved, which is fetched even if `f + 1` peers do not claim it.
    pub(super) fn awaited(&self) -> Height {
        self.lead.map(|lead| lead.proved).unwrap_or_default()
    }

    /// Asks the peers that claim to be ahead for their certificates, and says what doubt is left.
    /// `ours` is our last certified height, and `shown` that of the highest known certificate.
    pub(super) fn weigh(
        &mut self,
        (ours, shown): (Height, Height),
        answer_within: Duration,
        cx: &mut Context,
    ) -> Doubt {
        let is_ahead = |id: &_| cx.peers.get(*id).certified > ours;
        let ahead: ValidatorSet = cx.peers.connected().iter().filter(is_ahead).collect();
        if cx.now >= self.ask_again_at {
            (self.pending, self.ask_again_at) = (ValidatorSet::EMPTY, cx.now + answer_within);
        }
        for peer in (ahead - self.heard - self.pending).iter() {
            cx.outbox.send(peer, &Message::AskCertificate);
        }
        self.pending = ahead;
        self.asked |= ahead;

        // Liars can often show a little more than anyone serves, so only a long lead earns a long
        // wait. The lead is measured from the disk's height and not from ours: liars could repeat a
        // lone peer's claim, and serve all but its last few heights.
        let is_far = shown > ours && shown > self.began + BEHIND_HEIGHTS;
        if shown > ours {
            let new = Lead { proved: shown, reached: ours, reached_at: cx.now };
            self.lead.get_or_insert(new).proved = shown;
        }
        if let Some(Lead { reached, reached_at, .. }) = &mut self.lead {
            if ours > *reached {
                (*reached, *reached_at) = (ours, cx.now);
            }
            if is_far && cx.now < *reached_at + answer_within * PATIENCE_IN_ANSWERS {
                return Doubt::Proved;
            }
        }
        // A peer that claimed to be ahead, and lost its link before it showed a certificate, still
        // counts as unheard. It may be the only one that holds those heights.
        let has_heard_all = (ahead | (self.asked - self.heard)).is_empty();
        if has_heard_all && shown <= ours { Doubt::None } else { Doubt::Claimed }
    }

    /// Whether a certificate from this peer is due. Only one is taken from each peer, or a liar
    /// could show each new height before we have it, and so keep us from ever signing.
    pub(super) fn takes_answer(&mut self, from: ValidatorId) -> bool {
        let is_due = (self.asked - self.heard).contains(from);
        if is_due {
            self.heard.insert(from);
        }
        is_due
    }
}
