//! What a batch costs beyond its weight, which is fixed before anyone knows what its accounts lead to.
//!
//! No header depends on this. See `journal/decisions/202-dear-batches-count-for-more.md`.

use foldhash::HashSet;
use tidewater_types::Batch;
use tidewater_types::state::layout::PAGE_ACCOUNTS;

use crate::State;

/// For a balance that is reached through another's profile, and so is not prefetched.
const REACHED_WEIGHT: usize = 48;
/// For each profile or meter that is encoded when its page is hashed again.
const ENCODED_WEIGHT: usize = 4;

impl State {
    /// An estimate, in weight, for the meters and funders that `batch` can reach, and the profiles
    /// that share a page with those that it amends.
    pub fn surcharge(&self, batch: &Batch) -> usize {
        let (mut reached, mut pages) = (HashSet::default(), HashSet::default());
        let unpacked = batch.unpack();
        for transaction in unpacked.transactions() {
            pages.extend(transaction.amended_account().map(|it| it.index() / PAGE_ACCOUNTS));
            transaction.for_each_account(|account| {
                let Some(profile) = self.profiles.get(account) else { return };
                reached.extend(unpacked.signers().iter().find_map(|venue| profile.meter(venue)));
                if let Some(funder) = profile.funder {
                    reached.insert(funder);
                    reached
                        .extend(self.profiles.get(funder).and_then(|it| it.meter(profile.venue)));
                }
            });
        }
        let encoded: usize = pages.into_iter().map(|page| self.profiles.own_entries(page)).sum();
        REACHED_WEIGHT * reached.len() + ENCODED_WEIGHT * encoded
    }
}
