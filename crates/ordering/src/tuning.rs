//! Every tuning number, beside the five of [`crate::Params`] and the format's [`crate::EDGES`].
//! Times are fractions of `T`, and are given where they are used, in `pacemaker.rs`.

use tidewater_types::{Committee, ValidatorSet};

use crate::{Config, Epoch, Fault};

/// Formats have room for this depth of rounds.
pub(crate) const MAX_DEPTH: u64 = 4;
/// An anchor pins from this many rounds, times `d`. Votes run as far past a commit, anchors are
/// kept as far below a certified height, and the graph keeps twice as many rounds.
pub(crate) const PIN_ROUNDS: u64 = 32;
/// An anchor owes what the parents of the anchor this many before it cite.
pub(crate) const OWING_LAG: usize = 3;
/// For how many rounds an author is doubted, or left uncited after its twins.
pub(crate) const SUSPICION_ROUNDS: u64 = 20_000;
/// No vertex is signed while the last commit is this far past the highest certified height.
pub const MAX_UNCERTIFIED: u64 = 256;
/// `T` doubles at most this often.
pub(crate) const MAX_BACKOFF: u8 = 6;
/// Liars win this many lots in a row once in 6,561 tries. So after as many brief terms `T` doubles
/// although no validator looks slow.
pub(crate) const UNLIKELY_RUN: u32 = 8;
/// So many honest holders are asked for what is urgent, on average, if `f` of the claimants lie.
pub(crate) const URGENT_COPIES: usize = 8;
/// The most bytes of a peer's unused anchors to keep, and of one answer to it.
pub(crate) const PEER_BYTES: usize = 512 << 10;

impl Epoch {
    /// The committee's size and thresholds.
    pub fn committee(&self) -> Committee {
        self.chain.committee()
    }

    pub(crate) fn everyone(&self) -> ValidatorSet {
        ValidatorSet::below(self.committee().size())
    }

    pub(crate) fn pin_rounds(&self) -> u64 {
        PIN_ROUNDS * self.params.depth
    }
}

impl Config {
    pub(crate) fn others(&self) -> ValidatorSet {
        self.epoch.everyone() - ValidatorSet::from_iter([self.id])
    }
}

impl Fault {
    pub(crate) fn unless(holds: bool, what: &'static str) -> Result<(), Self> {
        if holds { Ok(()) } else { Err(Self::Invalid(what)) }
    }
}
