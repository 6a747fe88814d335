//! For sweeps of the simulator only: remembering which signatures are good.
//!
//! There, all validators share one thread and each checks the same signatures, which is most of the
//! work. A claim is remembered whole, and only once it has been checked or made with the secret
//! key, so no verdict changes and a seed runs the same either way. `tidewater` refuses to compile
//! with it.

use std::cell::RefCell;
use std::collections::HashSet;

/// Whether this build has the feature `remember-verdicts`. Without it, none of this is compiled in.
pub const REMEMBERS_VERDICTS: bool = cfg!(feature = "remember-verdicts");
const MAX_REMEMBERED: usize = 1 << 15;

/// A claim's kind, key, statement and signature.
pub(crate) type Transcript = [u8; 169];

thread_local! {
    static GOOD: RefCell<HashSet<Transcript>> = RefCell::default();
}

pub(crate) fn is_known_good(claim: &Transcript) -> bool {
    GOOD.with_borrow(|good| good.contains(claim))
}

pub(crate) fn remember_good(claim: Transcript) {
    GOOD.with_borrow_mut(|good| {
        if good.len() == MAX_REMEMBERED {
            good.clear();
        }
        good.insert(claim);
    });
}
