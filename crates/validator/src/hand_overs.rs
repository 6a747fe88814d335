//! Telling a validator that its epoch has ended.
//!
//! One that was absent from a hand-over, or is back on an image from before it, cannot check a
//! witness of the new epoch. A quorum of such images would go on certifying the old one. So peers
//! show their hand-overs on connecting, and a validator stops as soon as its chain has followed one.
//!
//! Invariant: a validator's step signs nothing once a later epoch is known.

use std::sync::Arc;

use tidewater_types::{Chain, HandOver, ValidatorId};

use crate::Message;
use crate::context::Context;

/// Each takes up to 35 KB, on every new link. A validator that has missed more than this many is
/// told by its operator, or by a client.
const MOST_SHOWN: usize = 4;

/// Comes before any other message, since the peer would take our vertices for forgeries.
pub(crate) fn greet(chain: &Chain, peer: ValidatorId, cx: &mut Context) {
    for hand_over in chain.hand_overs().into_iter().rev().take(MOST_SHOWN).rev() {
        cx.outbox.send(peer, &Message::HandOver(hand_over));
    }
}

pub(crate) fn hear(chain: &Chain, from: ValidatorId, hand_over: Arc<HandOver>, cx: &mut Context) {
    if hand_over.plan.epoch() == chain.latest().epoch() + 1 && chain.follow(hand_over).is_err() {
        cx.nonsense(from, "showed a false hand-over");
    }
}

pub(crate) fn has_ended(chain: &Chain) -> bool {
    chain.in_epoch(chain.epoch() + 1).is_some()
}
