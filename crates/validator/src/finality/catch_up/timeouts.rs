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
    /// When a request is given up. That time doubles with each failure of a peer, up to the longest.
    pub first: Duration,
    pub longest: Duration,
    /// How long a peer is not asked for heights after it lacked some.
    pub rest_after_lacking: Duration,
    /// How long it is not asked for anything after it was slow. After a false answer it is twice that.
    pub rest_after_failing: Duration,
    /// How long answers of several slices may at first keep others from being put together, with nothing to show.
    pub turn_at_room: Duration,
    /// How long a checkpoint that only liars may hold can at first keep another from being fetched.
    pub turn_of_an_offer: Duration,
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
            first: unit * 3 / 2,
            longest: unit * 30,
            rest_after_lacking: unit / 4,
            rest_after_failing: unit * 5,
            turn_at_room: unit * 5,
            turn_of_an_offer: unit * 32,
            between_surveys: unit,
            believed_after: unit * 10,
        }
    }
}
