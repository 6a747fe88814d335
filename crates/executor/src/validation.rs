//! The second step: one partition's versions are applied in order, in place, and its reads checked.
//!
//! Wrong guesses are applied too. Deltas add up modulo 2^64 in any order, so repair takes them back.

use tidewater_ledger::Partition;
use tidewater_types::AccountId;

use crate::versions::Version;

/// Versions between a prefetch and its use.
const PREFETCH_DISTANCE: usize = 24;

/// Applies `lane`, and adds to `doubted` the account of each read that does not hold.
pub(crate) fn validate(lane: &[Version], partition: &mut Partition, doubted: &mut Vec<AccountId>) {
    lane.iter().take(PREFETCH_DISTANCE).for_each(|version| partition.prefetch(version.account));
    for (slot, version) in lane.iter().enumerate() {
        if let Some(coming) = lane.get(slot + PREFETCH_DISTANCE) {
            partition.prefetch(coming.account);
        }
        let before = partition.add(version.account, version.delta());
        version.see(before);
        if !version.allows(before) && doubted.last() != Some(&version.account) {
            doubted.push(version.account);
        }
    }
}
