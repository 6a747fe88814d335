//! Reconfiguration, as far as it decides headers: at which height an epoch ends, and by which decree.
//!
//! A vertex may name the serial of a decree whose charter its author is **ready** to run. The
//! **closing height**, `S`, is the first at which the last ordered vertices of a quorum name one serial.
//! The **last height**, `C`, is the first whose anchor is [`DRAIN_ROUNDS`] or more above that of `S`.
//! Both follow from the graph alone, so nobody waits for execution to learn them. `docs/epochs.md` has
//! the whole change.

use tidewater_types::protocol::DRAIN_ROUNDS;
use tidewater_types::{Committee, MAX_VALIDATORS, Round, ValidatorSet, wire_enum, wire_struct};

use crate::Vertex;
use crate::leaders::Legacy;

/// What the closing height has decided. It is the same at every height from `S` to `C`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Closing {
    serial: u64,
    /// The round of the anchor of `S`.
    round: Round,
    pub(super) legacy: Legacy,
}
wire_struct!(Closing { serial, round, legacy });

impl Closing {
    /// The serial of the decree that gives the next epoch its charter.
    pub fn serial(&self) -> u64 {
        self.serial
    }

    /// Whether a height whose anchor is in `round` is the last.
    pub(super) fn ends_at(&self, round: Round) -> bool {
        round >= self.round + DRAIN_ROUNDS
    }
}

/// How near the committed prefix is to the end of its epoch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Term {
    /// Before `S`. Each serial that is named, with the authors whose last ordered vertex names it. An
    /// author is in one set at most, so liars can add no more than `f` entries.
    Open(Vec<(u64, ValidatorSet)>),
    Closing(Closing),
}
wire_enum!(Term { 0 => Open(ready[MAX_VALIDATORS]), 1 => Closing(closing) });

impl Default for Term {
    fn default() -> Self {
        Self::Open(Vec::new())
    }
}

impl Term {
    pub(super) fn closing(&self) -> Option<&Closing> {
        if let Self::Closing(closing) = self { Some(closing) } else { None }
    }

    /// Takes the vertices that the height of `round` orders. If that height is `S`, it keeps the
    /// `legacy` for the next epoch's leader schedule.
    pub(super) fn advance(
        &mut self,
        round: Round,
        ordered: &[Vertex],
        committee: Committee,
        legacy: impl FnOnce() -> Legacy,
    ) {
        let Self::Open(ready) = self else { return };
        for vertex in ordered {
            ready.iter_mut().for_each(|(_, authors)| authors.remove(vertex.author()));
            let Some(serial) = vertex.draft().ready else { continue };
            match ready.iter_mut().find(|(named, _)| *named == serial) {
                Some((_, authors)) => _ = authors.insert(vertex.author()),
                None => ready.push((serial, [vertex.author()].into_iter().collect())),
            }
        }
        ready.retain(|(_, authors)| !authors.is_empty());
        if let Some(&(serial, _)) = ready.iter().find(|(_, authors)| committee.is_quorum(*authors))
        {
            *self = Self::Closing(Closing { serial, round, legacy: legacy() });
        }
    }
}
