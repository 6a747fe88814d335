//! The timeouts of catching up. All but one are multiples of [`Tuning::answer_within`], so that an operator
//! has one number to fit to the network.

use std::time::Duration;

use crate::Tuning;

#[derive(Clone, Copy)]
pub(super) struct Timeouts {
    /// An answer is still welcome after this long, but is no longer counted on: another peer is asked.
    pub overdue: Duration,
    /// The same while the whole chain may be waiting for the answer.
    pub overdue_in_a_stall: Duration,
    /// When a request is given up, so that its peer can be asked again. A slice must cross a link in this time.
    pub given_up: Duration,
    /// How long a peer is not asked for heights after it lacked some.
    pub rest_after_lacking: Duration,
    /// How often peers are asked what checkpoints they offer, and how long they have to agree.
    pub between_surveys: Duration,
    /// If nobody has supplied a height this long after one peer said that it lacks it, that one is
    /// believed. It may be the only honest validator that ever had the height's parcels.
    pub believed_after: Duration,
}

impl Timeouts {
    pub(super) fn new(tuning: &Tuning) -> Self {
        let unit = tuning.answer_within;
        Self {
            overdue: unit,
            overdue_in_a_stall: tuning.widen_after,
            given_up: unit * 5,
            rest_after_lacking: unit / 4,
            between_surveys: unit,
            believed_after: unit * 10,
        }
    }
}
