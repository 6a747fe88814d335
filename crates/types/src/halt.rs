//! A result that differs from a certified one.

use crate::Height;

/// Why a validator must not go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "this validator's {part} at height {height} differs from the certified header; keep its data \
     folder for inspection and see \"A divergence\" in docs/operators/recovering.md"
)]
pub struct Halt {
    /// Where it diverged.
    pub height: Height,
    /// Which part of the header differs.
    pub part: &'static str,
}
