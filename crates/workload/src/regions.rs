//! Whom the workload `dark-regions` cuts.

use tidewater_node::DelayProfile;
use tidewater_types::{Committee, ValidatorId};

/// Venues are numbered by their share of the volume, and venue 0 is in region 0.
const LARGEST_VENUES_REGION: usize = 0;

/// Every validator, region by region, in the order in which their loss hurts most: the largest
/// venue's region, then those of the first `leaders`, and then whatever is nearest to that venue.
/// Within a region a leader comes first, so that it is lost even if only part of its region is.
pub fn worst_regions_first(
    committee: Committee,
    leaders: &[ValidatorId],
    delays: &DelayProfile,
) -> Vec<ValidatorId> {
    let region = |id: &ValidatorId| id.index() % delays.regions();
    let mut validators: Vec<_> = committee.members().collect();
    validators.sort_by_key(|id| {
        let is_home = region(id) == LARGEST_VENUES_REGION;
        let has_leader = leaders.iter().any(|leader| region(leader) == region(id));
        let distance = delays.one_way(LARGEST_VENUES_REGION, id.index());
        (!is_home, !has_leader, distance, region(id), !leaders.contains(id))
    });
    validators
}
