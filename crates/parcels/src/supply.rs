//! The two thresholds of acknowledgements, and the repair that each makes possible.
//!
//! Invariant: the honest holders of an ordered stripe are one more than its repair needs, so one of
//! them may lose its disk. See `journal/decisions/119-coded-parcels-go-near-first.md`.

use tidewater_types::{Committee, wire_enum};

/// How widely a stripe was held when it was ordered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Supply {
    /// By `2f + 1` validators.
    Common,
    /// By about 45% of them, which spares it the wait for the furthest. Its repair costs each holder
    /// three times as much, so heights have little room for such stripes.
    Scarce,
}
wire_enum!(Supply { 0 => Common, 1 => Scarce });

impl Supply {
    /// Those that differ in this committee. With `f` under 3, no stripe is scarce.
    pub fn all(committee: Committee) -> &'static [Self] {
        let differ = Self::Scarce.holders(committee) < Self::Common.holders(committee);
        if differ { &[Self::Common, Self::Scarce] } else { &[Self::Common] }
    }

    /// How many validators must acknowledge such a stripe.
    pub fn holders(self, committee: Committee) -> usize {
        committee.one_honest() + self.spare_holders(committee)
    }

    /// How many holders' pieces repair it.
    pub fn repair_pieces(self, committee: Committee) -> usize {
        self.spare_holders(committee).max(1)
    }

    fn spare_holders(self, committee: Committee) -> usize {
        let faulty = committee.max_faulty();
        match self {
            Self::Common => faulty,
            Self::Scarce => faulty.div_ceil(3).max(2).min(faulty),
        }
    }
}
