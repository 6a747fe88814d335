//! Where a folder's history parts from that of a hand-over's base, and what lies beyond that.
//!
//! Invariant: an archive drops no height that may be the chain's, unless a peer is known to hold it.

use tidewater_store::{Retention, Stopped};
use tidewater_types::{Chain, Digest, Header, Height, Plan};

use super::StoppedValidator;
use crate::{Heights, Landmarks, Refusal};

/// What a signer or a converter knows of the history that a plan keeps.
pub(super) struct Kept<'a> {
    /// The chain in the folder's own epoch.
    pub ending: &'a Chain,
    pub plan: &'a Plan,
    /// They end with the base, unless there are none.
    pub heights: &'a Heights,
    pub landmarks: &'a Landmarks,
}

impl Kept<'_> {
    /// The height up to which the folder's history is taken to be that of the base. `None` if it is
    /// of a fork that began further back than the heights and the landmarks reach.
    pub fn last_in_common(&self, folder: &Stopped) -> Option<Height> {
        let base = &self.plan.base;
        let headers = self.heights.all().iter().map(|record| record.header()).chain([base]);
        let digests =
            headers.flat_map(|it| [(it.height - 1, it.previous), (it.height, it.digest())]);
        let compared = compare(folder, digests.filter(|it| it.0 <= base.height));
        match compared.iter().filter(|(_, agrees)| !agrees).map(|(height, _)| *height).min() {
            None => Some(base.height),
            Some(parted) => {
                highest_agreeing(&compared).or_else(|| self.landmark_below(folder, parted))
            }
        }
    }

    /// The last landmark that the folder shares, given that its header of `parted` is of a fork.
    fn landmark_below(&self, folder: &Stopped, parted: Height) -> Option<Height> {
        self.landmarks.last_shared(folder, [self.before_any_fork(), parted, self.plan.base.height])
    }

    /// The height up to which every folder of the ending epoch shares the history of the base.
    pub fn before_any_fork(&self) -> Height {
        let (ending, base) = (self.ending, &self.plan.base);
        if base.height >= ending.base_height() {
            return ending.base_height();
        }
        ending.in_epoch(base.epoch()).expect("a plan's base is of a known epoch").base_height()
    }

    /// The folder's last header below the base, if the epoch may have forked and the heights do not
    /// reach down to it.
    pub fn unplaced(&self, folder: &Stopped) -> Option<Header> {
        let base = self.plan.base.height;
        let last = *folder.highest_up_to(base)?.header();
        let lowest = self.heights.all().first().map_or(base, |record| record.height());
        let is_below = last.height + 1 < lowest.min(base);
        (self.plan.gives_up && is_below && last.height > self.before_any_fork()).then_some(last)
    }

    /// The folder's last header that `leads_to_base`, if that answers every question.
    fn bisect(
        &self,
        folder: &Stopped,
        mut leads_to_base: impl FnMut(&Header) -> Option<bool>,
    ) -> Option<Height> {
        let last = folder.highest_up_to(self.plan.base.height)?.height();
        let (mut shared, mut parted) = (self.before_any_fork(), last);
        while parted.since(shared) > 1 {
            let middle = shared + parted.since(shared) / 2;
            match leads_to_base(folder.height(middle)?.header())? {
                true => shared = middle,
                false => parted = middle,
            }
        }
        Some(shared)
    }
}

impl StoppedValidator<'_> {
    /// The last of the folder's own heights that a conversion keeps. The operator's `shared_to`
    /// counts only if nothing else shows where a fork began.
    pub(super) fn last_to_keep(
        &self,
        folder: &Stopped,
        kept: &Kept,
        has_state: bool,
        shared_to: Option<Height>,
        mut leads_to_base: impl FnMut(&Header) -> Option<bool>,
    ) -> Result<Height, Refusal> {
        let (validator, start) = (self.options.validator, kept.before_any_fork());
        let prunes = matches!(self.options.retention, Retention::Bytes(_));
        let mut common = kept.last_in_common(folder);
        if let Some(earlier) = folder.was_keeping() {
            return Ok(common.map_or(earlier, |common| common.min(earlier)));
        }
        if let Some(last) = kept.unplaced(folder) {
            let unknown = Refusal::SideUnknown { validator, height: last.height };
            // A pruning validator needs none of its own heights beside the state of the plan.
            let is_spare = has_state && prunes;
            let by_operator = shared_to.map(|shared| shared == last.height);
            if !leads_to_base(&last).or(by_operator).or(is_spare.then_some(false)).ok_or(unknown)? {
                common = kept.landmark_below(folder, last.height);
            }
        }
        // Peers tell the two sides apart only after a plan that admits to giving heights up.
        let common =
            common.or_else(|| kept.plan.gives_up.then(|| kept.bisect(folder, leads_to_base))?);
        let last = folder.highest_up_to(kept.plan.base.height).map(|it| it.height());
        let lowest = kept.heights.all().first().map_or(kept.plan.base.height, |it| it.height());
        let may_be_shared = |it: &Height| Some(*it) < last && *it + 1 < lowest || *it <= start;
        match common.or(shared_to.filter(may_be_shared)) {
            Some(common) => Ok(common.max(start)),
            None if prunes => Ok(start),
            None => Err(Refusal::ForkUnplaced { validator, start }),
        }
    }
}

/// Whether the folder has each of these headers, for those heights that it holds.
fn compare(
    folder: &Stopped,
    digests: impl Iterator<Item = (Height, Digest)>,
) -> Vec<(Height, bool)> {
    let compare =
        |(height, digest)| Some((height, folder.height(height)?.header().digest() == digest));
    digests.filter_map(compare).collect()
}

fn highest_agreeing(compared: &[(Height, bool)]) -> Option<Height> {
    compared.iter().filter(|(_, agrees)| *agrees).map(|(height, _)| *height).max()
}

/// The highest height in the folder's log, if anything was paid between `keeps` and there.
pub(super) fn logged_and_left_out(
    folder: &Stopped,
    base: &Header,
    keeps: Height,
) -> Option<Height> {
    let highest = *folder.highest().filter(|it| it.height() > keeps)?.header();
    let last_kept =
        (keeps == base.height).then_some(*base).or_else(|| Some(*folder.height(keeps)?.header()));
    let position = last_kept.map(|it| it.next_position()).unwrap_or_default();
    (highest.next_position() > position).then_some(highest.height)
}

/// The height of the folder's witness, if that has payments which `base` lacks, or is of a fork.
pub(super) fn shown_and_left_out(
    folder: &Stopped,
    base: &Header,
) -> Result<Option<Height>, Refusal> {
    let has_paid_more = |header: &Header| header.next_position() > base.next_position();
    let witness =
        folder.witness()?.filter(|it| it.ours.is_some() || has_paid_more(&it.shown.header));
    Ok(witness.map(|it| it.shown.header.height))
}
