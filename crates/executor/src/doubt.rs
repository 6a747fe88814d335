//! Which reads repair must look at. Most concern accounts that no wrong guess has touched, and are
//! passed over on two bytes each.

use tidewater_types::AccountId;

/// A 15-bit hash of a read's account.
#[derive(Clone, Copy)]
pub(crate) struct Tag(u16);

impl Tag {
    /// The tag of a read that holds whatever the balance. No account has it.
    pub const SURE: Self = Self(1 << 15);

    #[inline]
    pub fn of(account: AccountId) -> Self {
        const GOLDEN_RATIO: u32 = 0x9e37_79b9;
        Self((account.0.wrapping_mul(GOLDEN_RATIO) >> 17) as u16)
    }
}

/// The tags of the accounts whose reads may not hold.
pub(crate) struct Doubts([u64; (1 << u16::BITS) / 64]);

impl Default for Doubts {
    fn default() -> Self {
        Self([0; _])
    }
}

impl Doubts {
    pub fn insert(&mut self, account: AccountId) {
        let Tag(tag) = Tag::of(account);
        self.0[usize::from(tag / 64)] |= 1 << (tag % 64);
    }

    #[inline]
    fn contains(&self, Tag(tag): Tag) -> bool {
        self.0[usize::from(tag / 64)] >> (tag % 64) & 1 == 1
    }

    /// The index of the first of `tags`, from `start` on, that is in doubt.
    #[inline]
    pub fn next(&self, tags: &[Tag], start: usize) -> Option<usize> {
        Some(start + tags[start..].iter().position(|&tag| self.contains(tag))?)
    }

    /// The index of each of `tags` that is in doubt, found 64 at a time without a branch.
    pub fn each(&self, tags: &[Tag], mut visit: impl FnMut(usize)) {
        for (chunk, tags) in tags.chunks(64).enumerate() {
            let push = |bits, &tag| bits << 1 | u64::from(self.contains(tag));
            let mut bits: u64 = tags.iter().rev().fold(0, push);
            while bits != 0 {
                visit(chunk * 64 + bits.trailing_zeros() as usize);
                bits &= bits - 1;
            }
        }
    }

    pub fn clear(&mut self) {
        self.0[..usize::from(Tag::SURE.0 / 64)].fill(0);
    }
}
