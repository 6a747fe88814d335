//! Quicker checks of Ed25519 signatures, so that 150 validators fit one machine. For test chains only.
//!
//! A real chain checks every signature with ed25519-zebra, and [`Chain::accelerate`] refuses it.
//! Neither of the two ways here has had a security review: [`Tables`] is curve arithmetic of our
//! own, and [`Simd`] is a library that calls itself alpha. They would save an operator about 0.03
//! of a core, which matters only when it is multiplied by 150. See `journal/decisions/064-a-mature-library.md`.

mod simd;
mod tables;

use tidewater_types::{Accelerator, Chain};

pub use self::simd::Simd;
pub use self::tables::Tables;

/// The quicker of the two ways on this processor.
pub fn quickest(chain: &Chain) -> Box<dyn Accelerator> {
    #[cfg(target_arch = "x86_64")]
    if std::arch::is_x86_feature_detected!("avx512ifma") {
        return Box::new(Simd);
    }
    Box::new(Tables::of(chain))
}
