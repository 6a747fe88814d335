//! An id's life, as a call that settles one cycle finds it, and what that call does next.
//!
//! ```text
//!   Contested ──Forget──▶ New ──Sign──▶ Signed ──a receipt──▶ Begun ──the last──▶ Ended
//!       │                               │    ▲                                     │  ▲
//!       │ Refuse, or Ask                └────┘ Resend, or Sign         a restart   │  │ Withdraw
//!       ▼                                      in a stricter form   undoes its     ▼  │
//!   (it stays)                                                      withdrawal    Undone
//!
//!   From any state, another cycle's receipt leads to Reused, which is for good.
//! ```
//!
//! The journal gives the state. It may be old, so where that matters the call reads the venue's
//! leaf, and asks again. A new cycle reads nothing.
//!
//! Invariants: the journal keeps whatever it has signed while that may commit, and nothing is
//! signed to be paid under an id that has ended.

/// What the journal shows of an id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Life {
    /// Nothing.
    New,
    /// This cycle is signed, and has no receipt.
    Signed(Form),
    /// Another cycle or a trade is signed, and has no receipt.
    Contested,
    /// Some of its nonces have receipts, of this cycle or of a withdrawal.
    Begun(Held),
    /// All of them have.
    Ended(Held),
    /// It was withdrawn, and a restart may have given that up.
    Undone,
    /// Another cycle or a trade has a receipt.
    Reused,
}

/// How the journal's signing of this cycle compares with what the call asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Form {
    /// It is at least as strict.
    AsAsked,
    /// Its batches may commit in any order.
    Unordered,
    /// Its net may commit in parts, and could be whole.
    InParts,
}

/// What the journal holds as signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Held {
    Nothing,
    ThisCycle,
    Other,
}

/// What the venue's leaf shows of an id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum OnChain {
    Unused,
    /// This cycle is partly paid.
    BegunByThisCycle,
    /// Anything else. Only receipts say what.
    Used,
}

/// What a call does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Step {
    /// Reads the leaf, and goes on.
    Look,
    /// Drops what the journal has signed, which has lost the id, and goes on.
    Forget,
    /// Ends the id again, and goes on.
    Withdraw,
    /// Signs the cycle, records it, and sends what has no receipt.
    Sign,
    /// Sends whatever of the journal's signing has no receipt.
    Resend,
    /// Signs the cycle to learn its answer, and leaves the journal's signing as it is.
    Ask,
    /// Fails as `id_in_use`.
    RefuseAsInUse,
    /// Fails as `id_reused`.
    RefuseAsReused,
}

impl Life {
    /// The one decision on whether a cycle is signed. `leaf` is `None` until a [`Step::Look`].
    pub fn next(self, leaf: Option<OnChain>) -> Step {
        let step = match (self, leaf) {
            (Self::Reused, _) => Step::RefuseAsReused,
            (Self::Undone, _) => Step::Withdraw,
            (Self::New | Self::Begun(Held::Nothing), _) => Step::Sign,
            // What is left of a cycle that was begun in no order is paid in order.
            (Self::Signed(Form::Unordered), _) => Step::Sign,
            (Self::Signed(Form::InParts) | Self::Contested, None) => Step::Look,
            // A net can be made whole only while none of its parts is paid.
            (Self::Signed(Form::InParts), Some(OnChain::Unused)) => Step::Sign,
            (Self::Signed(_), _) => Step::Resend,
            (Self::Contested, Some(OnChain::Unused)) => Step::RefuseAsInUse,
            (Self::Contested, Some(OnChain::BegunByThisCycle)) => Step::Forget,
            (Self::Contested, Some(OnChain::Used)) => Step::Ask,
            (Self::Begun(Held::ThisCycle) | Self::Ended(Held::ThisCycle), _) => Step::Resend,
            (Self::Begun(Held::Other) | Self::Ended(_), _) => Step::Ask,
        };
        assert!(step != Step::Look || leaf.is_none(), "one look is enough");
        assert!(step != Step::Sign || self.may_record(), "{self:?} would lose its signing");
        assert!(step != Step::Forget || leaf == Some(OnChain::BegunByThisCycle));
        step
    }

    /// Whether the id may yet be paid, and the journal has signed nothing else under it.
    fn may_record(self) -> bool {
        matches!(self, Self::New | Self::Signed(_) | Self::Begun(Held::Nothing | Held::ThisCycle))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HELD: [Held; 3] = [Held::Nothing, Held::ThisCycle, Held::Other];
    const LEAVES: [Option<OnChain>; 4] =
        [None, Some(OnChain::Unused), Some(OnChain::BegunByThisCycle), Some(OnChain::Used)];

    fn lives() -> impl Iterator<Item = Life> {
        [Life::New, Life::Contested, Life::Undone, Life::Reused]
            .into_iter()
            .chain([Form::AsAsked, Form::Unordered, Form::InParts].map(Life::Signed))
            .chain(HELD.map(Life::Begun))
            .chain(HELD.map(Life::Ended))
    }

    #[test]
    fn a_cycle_is_sent_beside_another_signing_only_once_the_id_is_known_to_be_used() {
        for (life, leaf) in lives().flat_map(|life| LEAVES.map(|leaf| (life, leaf))) {
            let is_sent = matches!(life.next(leaf), Step::Sign | Step::Resend | Step::Ask);
            match life {
                Life::Contested => assert_eq!(is_sent, leaf == Some(OnChain::Used)),
                Life::Undone | Life::Reused => assert!(!is_sent, "{life:?}"),
                _ => assert!(is_sent || leaf.is_none(), "{life:?} is stuck at {leaf:?}"),
            }
        }
    }

    #[test]
    fn a_new_cycle_and_a_plain_repeat_read_nothing_first() {
        assert_eq!(Life::New.next(None), Step::Sign);
        for life in [Life::Signed(Form::AsAsked), Life::Ended(Held::ThisCycle)] {
            assert_eq!(life.next(None), Step::Resend);
        }
    }
}
