//! Decrees, notes and the change of epoch, as they reach the accounts and the venues.
//!
//! [`CouncilState`] says whether a decree passes, and when an epoch ends.
//!
//! Invariant: all of this runs between the transfers of one height and those of the next. So a
//! decree may credit a balance, which no amendment may, and an executor sees one set of suspended
//! venues throughout a height.

use std::sync::Arc;

use tidewater_types::state::{Barred, CouncilProof, CouncilState, Profile};
use tidewater_types::{
    AccountId, AssetId, Chain, Decree, Digest, Failure, Note, Outcome, Plan, Rules, Time,
    Timestamp, ValidatorId, VenueId,
};

use crate::State;

/// The council's state with its digest, which the first root after a change works out.
pub(crate) struct Hashed {
    pub state: Arc<CouncilState>,
    pub digest: Option<Digest>,
}

impl State {
    /// What the council has decided. A state of protocol 9 has none.
    pub fn council(&self) -> Option<&Arc<CouncilState>> {
        self.council.as_ref().map(|council| &council.state)
    }

    /// Proves that. No block may have run since the last root.
    pub fn prove_council(&self) -> Option<CouncilProof> {
        Some(CouncilProof { state: self.council()?.clone(), summary: self.fresh_summary() })
    }

    /// The decree that has ended this epoch, if one has. Nothing executes until the next begins.
    pub fn closing_decree(&self) -> Option<&Arc<Decree>> {
        self.council()?.closing_decree()
    }

    /// Counts the notes of a height with the timestamp `now`. They come after its batches, so no
    /// decree can pass in an epoch that has ended.
    pub fn take_notes(&mut self, notes: &[(ValidatorId, Note)], now: Timestamp) {
        let Some(council) = self.council() else { return };
        if notes.is_empty() || council.pending.is_none() || council.closing_decree().is_some() {
            return;
        }
        let mut after = CouncilState::clone(council);
        notes.iter().for_each(|&(author, note)| after.take_note(author, note, now));
        if after.pending != council.pending {
            self.set_council(after);
        }
    }

    /// Begins the next epoch, after the hand-over with this digest. This one must have ended.
    ///
    /// It cannot be a part of the last height, since that digest covers that height's state. So a
    /// root, a proof or a snapshot of the last height is made before this call.
    pub fn begin_epoch(&mut self, hand_over: Digest) {
        let decree = self.closing_decree().expect("the epoch has ended").clone();
        self.take_decreed_charter(&decree, hand_over);
    }

    fn take_decreed_charter(&mut self, decree: &Decree, hand_over: Digest) {
        let council = self.council().expect("only a council passes decrees");
        let next = council.next_epoch(decree, hand_over).expect("it was tried when it passed");
        self.renew_quotas(council.renewed_by_decree(&next.charter));
        self.take_charter(next);
    }

    /// For an export only: uses up the ids that are barred, and any that were freed, since a
    /// genesis can show neither.
    pub fn end_ids_for_export(&mut self) {
        let Some(council) = self.council().cloned() else { return };
        self.venues.set_first_ceilings(&council.charter);
        for venue in (0..=u16::MAX).map(VenueId).take(self.venues.all().len()) {
            let leaf = self.venues.get_mut(venue).expect("it exists");
            let barred = std::mem::take(&mut leaf.barred);
            leaf.use_up(barred.ids());
        }
    }

    fn renew_quotas(&mut self, venues: Vec<VenueId>) {
        for venue in venues {
            self.venues.get_mut(venue).expect("only a present venue is re-keyed").opened = 0;
        }
    }

    /// Adds venues, and ends replaced keys' bars and raises their ceilings, as the next epoch's
    /// charter says. Before protocol 12 it may free ids instead.
    fn take_charter(&mut self, next: CouncilState) {
        self.venues.grow_to(next.charter.venues.len());
        let known = self.council().map_or(0, |council| council.charter.series.len());
        let keeps_erased = self.rules().keeps_erased_nonces();
        for (place, series) in (0..).zip(&next.charter.series).skip(known) {
            let venue =
                self.venues.get_mut(series.venue).expect("only a present venue is re-keyed");
            let erased = venue.free_from(series.from);
            if keeps_erased {
                venue.keep_erased(place, erased);
            }
        }
        let has_ceilings = next.charter.rules().has_ceilings();
        if has_ceilings {
            self.venues.set_first_ceilings(&next.charter);
        }
        let ended = self.council().map(|ended| ended.charter.clone());
        for venue in ended.iter().flat_map(|ended| next.charter.rekeyed_since(ended)) {
            let leaf = self.venues.get_mut(venue).expect("only a present venue is re-keyed");
            leaf.barred = Barred::default();
            if has_ceilings {
                leaf.raise_ceiling();
            }
        }
        let is_upgrade = has_ceilings && !self.rules().has_ceilings();
        self.set_council(next);
        if is_upgrade {
            self.hold_those_due();
        }
    }

    /// Takes the state at the base of a hand-over into the epoch of `chain`: it gets that epoch's
    /// rules and charter, and loses any pending decree. In that epoch already, it stays as it is,
    /// so call this before each height.
    ///
    /// As with [`State::begin_epoch`], a root, a proof or a snapshot of the base comes first.
    pub fn enter_epoch(&mut self, chain: &Chain) {
        let present = self.council().map(|council| council.charter.epoch).unwrap_or_default();
        if present >= chain.epoch() {
            return;
        }
        // The epochs between made no height.
        self.enter_epoch(&chain.in_epoch(chain.epoch() - 1).expect("earlier epochs are known"));
        if let Some(online) = chain.online() {
            // A restart that goes back below the decree keeps the members that it has made.
            let was_given_up = chain.end_of(chain.epoch() - 1).as_ref() != chain.base();
            // Otherwise a quorum has lied, and the next state root will show that.
            if was_given_up || self.closing_decree() == Some(&online.decree) {
                self.take_decreed_charter(&online.decree, chain.epoch_id());
            }
            return;
        }
        let mut ended = match self.council() {
            Some(council) => CouncilState::clone(council),
            None => CouncilState::first(chain.genesis(), &self.supplies()),
        };
        let plan = &chain.hand_overs()[chain.epoch().0 as usize - 1].plan;
        ended.claim_numbers(self.retire_numbers(plan)).expect("a plan leaves room for every quota");
        self.renew_quotas(ended.renewed_under(&plan.charter));
        let next = ended.after_hand_over(plan);
        self.take_charter(next.expect("a plan admits only venues whose accounts can be numbered"));
        if chain.last_restart() == Some(chain.epoch()) {
            // Each epoch that it skips may have raised a ceiling once.
            let skipped = plan.epoch().since(plan.base.epoch() + 1);
            for venue in (0..=u16::MAX).map(VenueId).take(self.venues.all().len()) {
                self.venues.get_mut(venue).expect("it exists").allow_for_lost_raises(skipped);
            }
            self.hold_all();
        }
    }

    /// Retires the numbers that `plan` names and that are not given out, and says how many those are.
    /// Called alone, it serves only a state that is to be exported.
    pub fn retire_numbers(&mut self, plan: &Plan) -> u64 {
        let count = plan.retires_below.map_or(0, |end| end.0.saturating_sub(self.account_count()));
        if count > 0 {
            self.profiles.extend(count as usize, &Profile::retired());
            self.balances.extend(count as usize, 0);
        }
        count.into()
    }

    /// Passes `decree` at a height with the time `now`, or changes nothing and says why not.
    pub(crate) fn enact(&mut self, decree: &Arc<Decree>, now: Time) -> Result<Outcome, Failure> {
        let before = self.council().ok_or(Failure::NotApproved)?;
        let (first_asset, account) = (before.assets.len(), AccountId(self.account_count()));
        let after = before.pass(decree, now)?;
        self.set_council(after);
        for (new, asset) in decree.listed().zip(first_asset..) {
            self.profiles.extend(1, &Profile::new(AssetId(asset as u16), new.venue));
            self.balances.extend(1, new.supply);
        }
        let listed = Outcome::Listed { asset: AssetId(first_asset as u16), account };
        Ok(if decree.listed().next().is_some() { listed } else { Outcome::Ok })
    }

    /// The rules of the epoch in which it stands.
    pub(crate) fn rules(&self) -> Rules {
        self.profiles.standing.rules
    }

    /// Brings the rules' copy up to date, after the council's state has been changed in place.
    pub(crate) fn follow_council(&mut self) {
        if let Some(Hashed { state, digest: None }) = &self.council {
            self.profiles.standing.follow(state);
        }
    }

    pub(crate) fn change_council(&mut self, change: impl FnOnce(&mut CouncilState)) {
        let mut council = CouncilState::clone(self.council().expect("protocol 12 has one"));
        change(&mut council);
        self.set_council(council);
    }

    pub(crate) fn set_council(&mut self, council: CouncilState) {
        assert_eq!(council.charter.venues.len(), self.venues.all().len());
        self.seed = council.charter.is_private().then(|| self.seed.unwrap_or_default());
        self.update_keepers();
        self.profiles.standing.follow(&council);
        self.council = Some(Hashed { digest: None, state: Arc::new(council) });
        self.summary = None;
    }
}
