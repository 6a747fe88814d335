//! Choosing which checkpoint to fetch, from what every peer says is its newest.
//!
//! A liar can offer a true checkpoint that nobody else holds, and then serve it slowly or never. So
//! no single offer counts for anything while `f + 1` peers agree on one, since one of those is
//! honest. Where they do not agree, each peer's offer is tried once before any is tried twice.

use std::collections::BTreeMap;

use tidewater_types::{Committee, Height, ValidatorId, ValidatorSet};

/// A checkpoint, and the peers that say they hold it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Offer {
    pub(super) height: Height,
    pub(super) sponsors: ValidatorSet,
}

pub(super) struct Offers {
    committee: Committee,
    newest: BTreeMap<ValidatorId, Height>,
    /// The sponsors of downloads that came to nothing.
    tried: ValidatorSet,
}

impl Offers {
    pub(super) fn new(committee: Committee) -> Self {
        Self { committee, newest: BTreeMap::new(), tried: ValidatorSet::default() }
    }

    /// Takes what a peer says. Height 0 stands for none.
    pub(super) fn hear(&mut self, peer: ValidatorId, newest: Height) {
        self.newest.insert(peer, newest);
    }

    /// Forgets everything, since it will be out of date when this validator next falls behind.
    pub(super) fn clear(&mut self) {
        *self = Self::new(self.committee);
    }

    /// The newest of the `wanted` that an honest peer among `peers` holds.
    pub(super) fn vouched(
        &self,
        peers: ValidatorSet,
        wanted: impl Fn(Height) -> bool,
    ) -> Option<Offer> {
        let mut offers = self.of(peers, wanted);
        offers.rfind(|offer| offer.sponsors.len() >= self.committee.one_honest())
    }

    /// Whether any of `peers` offers one of the `wanted`.
    pub(super) fn any(&self, peers: ValidatorSet, wanted: impl Fn(Height) -> bool) -> bool {
        self.of(peers, wanted).next().is_some()
    }

    /// Those of `peers` that have not sponsored a download that came to nothing.
    pub(super) fn untried(&self, peers: ValidatorSet) -> ValidatorSet {
        peers - self.tried
    }

    /// The one of the `wanted` with the most sponsors that have not been tried.
    pub(super) fn next_to_try(
        &mut self,
        peers: ValidatorSet,
        wanted: impl Fn(Height) -> bool,
    ) -> Option<Offer> {
        if self.of(self.untried(peers), &wanted).next().is_none() {
            self.tried = ValidatorSet::default();
        }
        self.of(self.untried(peers), wanted).max_by_key(|offer| offer.sponsors.len())
    }

    /// Sends the sponsors of a download that came to nothing to the back of the queue.
    pub(super) fn let_down_by(&mut self, sponsors: ValidatorSet) {
        self.tried |= sponsors;
    }

    /// The offers of `peers`, oldest first.
    fn of(
        &self,
        peers: ValidatorSet,
        wanted: impl Fn(Height) -> bool,
    ) -> impl DoubleEndedIterator<Item = Offer> {
        let mut offers: BTreeMap<Height, ValidatorSet> = BTreeMap::new();
        for (&peer, &height) in &self.newest {
            if peers.contains(peer) && wanted(height) {
                offers.entry(height).or_default().insert(peer);
            }
        }
        offers.into_iter().map(|(height, sponsors)| Offer { height, sponsors })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Validator `n` of seven offers `newest[n]`.
    fn offers(newest: [u64; 6]) -> (Offers, ValidatorSet) {
        let mut offers = Offers::new(Committee::of(7));
        (0..).zip(newest).for_each(|(peer, at)| offers.hear(ValidatorId(peer), Height(at)));
        (offers, (0..6).map(ValidatorId).collect())
    }

    #[test]
    fn a_later_checkpoint_needs_an_honest_sponsor_to_be_preferred() {
        let vouched =
            |(offers, peers): (Offers, _)| offers.vouched(peers, |_| true).unwrap().height;
        assert_eq!(vouched(offers([64, 64, 64, 64, 99, 99])), Height(64));
        assert_eq!(vouched(offers([64, 64, 64, 99, 99, 99])), Height(99));
    }

    #[test]
    fn liars_that_change_their_offer_do_not_get_a_second_turn_first() {
        let (mut offers, peers) = offers([64, 0, 0, 0, 99, 99]);
        let mut tried = Vec::new();
        for later in 100..104 {
            let offer = offers.next_to_try(peers, |height| height > Height(0)).unwrap();
            offers.let_down_by(offer.sponsors);
            [4, 5].into_iter().for_each(|liar| offers.hear(ValidatorId(liar), Height(later)));
            tried.push(offer.height.0);
        }
        assert_eq!(tried, [99, 64, 101, 64]);
    }
}
