//! The account numbers that both sides of a fork may have given out.
//!
//! Those of the kept side are in use, so they cannot be retired. The plan names them instead, and no
//! client repeats a lost payment to one.

use tidewater_types::{AccountId, Chain, Header, Outcome};

use crate::{Heights, Landmarks};

/// The plan's `disputes_from`, given some `certified` headers of any side. `landmarks` are of the
/// side that is `kept`.
pub(crate) fn disputed_from<'a>(
    chain: &Chain,
    (kept, landmarks): (&Heights, &Landmarks),
    certified: impl Iterator<Item = &'a Header>,
) -> Option<AccountId> {
    let parent = |header: &Header| kept.get(header.height - 1).map(|it| it.header().digest());
    let is_rival = |it: &&Header| {
        kept.contradict(it)
            || landmarks.contradict(it)
            || parent(it).is_some_and(|digest| digest != it.previous)
    };
    let lowest = certified.filter(is_rival).min_by_key(|it| it.height)?;
    if parent(lowest) != Some(lowest.previous) {
        // Nothing shows where the sides parted, so that may have been as soon as the epoch began.
        return chain.in_epoch(lowest.epoch())?.fewest_accounts().try_into().ok().map(AccountId);
    }
    let since = kept.all().iter().filter(|it| it.height() >= lowest.height);
    let outcomes = since.flat_map(|it| &it.results).flat_map(|it| it.outcomes.iter());
    let number = |outcome| match outcome {
        Outcome::Opened(it) | Outcome::Metered(it) | Outcome::Listed { account: it, .. } => {
            Some(it)
        }
        _ => None,
    };
    // With none, the plan still says that it has looked into the fork.
    outcomes.filter_map(number).min().or(Some(AccountId(u32::MAX)))
}
