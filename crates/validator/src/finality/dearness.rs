//! How many times a venue's weight should count, judged by one of its batches in a height.

/// A venue that sent less in a height is judged as if it had sent this much. Otherwise one small
/// amendment would count as a flood of them.
const LEAST_SENT: usize = 1 << 20;

/// The sample has this `weight` and `surcharge`, and its venue has `sent` so much in the height.
pub(super) fn times_dearer(weight: usize, surcharge: usize, sent: usize) -> usize {
    1 + surcharge.saturating_mul(sent) / weight / sent.max(LEAST_SENT)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_dear_amendment_throttles_nobody_but_a_flood_of_them_counts_in_full() {
        let (weight, surcharge) = (1600, 240_000);
        assert_eq!(times_dearer(weight, surcharge, weight), 1);
        assert_eq!(times_dearer(weight, surcharge, 1000 * weight), 1 + surcharge / weight);
    }
}
