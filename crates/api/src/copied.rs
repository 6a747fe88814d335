//! How much memory each kind of read copies out of the state.

use tidewater_types::state::{AccountProof, CouncilProof, NonceProof, PageLeaves, PagesProof};
use tidewater_types::{Nonce, Told, Wire};

pub(super) trait Copied: Send + 'static {
    /// About how many bytes it holds that it does not share with the state.
    fn bytes(&self) -> usize;
}

impl Copied for () {
    fn bytes(&self) -> usize {
        0
    }
}

/// A proof, after something small that goes with it.
impl<Small: Send + 'static, Proof: Copied> Copied for (Small, Proof) {
    fn bytes(&self) -> usize {
        self.1.bytes()
    }
}

impl Copied for AccountProof {
    fn bytes(&self) -> usize {
        self.leaves.as_ref().map_or(0, |leaves| size_of_val(&leaves.profiles[..]))
    }
}

impl Copied for PagesProof {
    fn bytes(&self) -> usize {
        let bytes = |it: &PageLeaves| size_of_val(&it.balances[..]) + size_of_val(&it.profiles[..]);
        self.pages.iter().map(bytes).sum()
    }
}

impl Copied for Option<NonceProof> {
    fn bytes(&self) -> usize {
        let Some(NonceProof { leaf, .. }) = self else { return 0 };
        2 * size_of::<Nonce>() * leaf.used.runs().len() + size_of_val(&leaf.open[..])
    }
}

/// The council's state is behind a pointer.
impl Copied for Option<CouncilProof> {
    fn bytes(&self) -> usize {
        0
    }
}

impl Copied for Told {
    fn bytes(&self) -> usize {
        self.encode().len()
    }
}
