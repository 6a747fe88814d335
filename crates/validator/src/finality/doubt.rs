//! At a start: a peer claims to be ahead. If it is right, we and others may be on old images of our disks.
//!
//! It usually proves that by a later vertex of ours. But one that was catching up holds heights and no such vertex, so it is
//! asked for its certificate, and we take its heights before we sign.
//!
//! Invariant: a liar's claim delays a start no longer than its silence would. A true certificate does so only while heights come, and each peer shows one.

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
    /// The peer has not been heard in full.
    Claimed,
    Proved,
}

#[derive(Default)]
pub(super) struct Doubts {
    asked: ValidatorSet,
    heard: ValidatorSet,
    /// Those that need not be asked again before that time, unless their link goes.
    pending: (ValidatorSet, Duration),
    /// The height that was proved, ours, and since when we have had that.
    awaited: Option<(Height, Height, Duration)>,
    /// The height that the disk held.
    began: Height,
}

impl Doubts {
    pub(super) fn new(began: Height) -> Self {
        Self { began, ..Self::default() }
    }

    pub(super) fn awaited(&self) -> Height {
        self.awaited.map(|(height, ..)| height).unwrap_or_default()
    }

    pub(super) fn weigh(
        &mut self,
        (ours, shown): (Height, Height),
        answer_within: Duration,
        cx: &mut Context,
    ) -> Doubt {
        let is_ahead = |id: &_| cx.peers.get(*id).certified > ours;
        let ahead: ValidatorSet = cx.peers.connected().iter().filter(is_ahead).collect();
        if cx.now >= self.pending.1 {
            self.pending = (ValidatorSet::default(), cx.now + answer_within);
        }
        for peer in (ahead - self.heard - self.pending.0).iter() {
            cx.outbox.send(peer, &Message::AskCertificate);
        }
        self.pending.0 = ahead;
        self.asked |= ahead;

        // Liars can often show a little more than anyone serves, so only a long lead earns a long wait.
        // It is measured from the disk, since liars can echo a lone peer, and can serve all but its last heights.
        let is_far = shown > ours && shown > self.began + BEHIND_HEIGHTS;
        if shown > ours {
            self.awaited.get_or_insert((shown, ours, cx.now)).0 = shown;
        }
        if let Some((_, reached, since)) = &mut self.awaited {
            if ours > *reached {
                (*reached, *since) = (ours, cx.now);
            }
            if is_far && cx.now < *since + answer_within * PATIENCE_IN_ANSWERS {
                return Doubt::Proved;
            }
        }
        // A claim outlives its link.
        let has_heard_all = (ahead | (self.asked - self.heard)).is_empty();
        if has_heard_all && shown <= ours { Doubt::None } else { Doubt::Claimed }
    }

    /// Each peer that was asked is heard once. A liar could otherwise show each new height before we have it.
    pub(super) fn takes_answer(&mut self, from: ValidatorId) -> bool {
        let is_due = (self.asked - self.heard).contains(from);
        if is_due {
            self.heard.insert(from);
        }
        is_due
    }
}
