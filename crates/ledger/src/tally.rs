//! Exact sums by key, with no allocation for the few keys that most transactions have.

use foldhash::HashMap;

const INLINE: usize = 8;

#[derive(Default)]
pub(crate) struct Tally {
    keys: [u32; INLINE],
    sums: [i128; INLINE],
    len: usize,
    overflow: Option<HashMap<u32, i128>>,
}

impl Tally {
    /// The sum for `key`, which starts at zero.
    #[inline]
    pub fn sum(&mut self, key: u32) -> &mut i128 {
        if let Some(slot) = self.keys[..self.len].iter().position(|&held| held == key) {
            &mut self.sums[slot]
        } else if self.len < INLINE {
            self.keys[self.len] = key;
            self.len += 1;
            &mut self.sums[self.len - 1]
        } else {
            self.overflow.get_or_insert_default().entry(key).or_default()
        }
    }

    pub fn all_zero(&self) -> bool {
        let overflow = self.overflow.iter().flat_map(HashMap::values);
        self.sums.iter().chain(overflow).all(|&sum| sum == 0)
    }
}
