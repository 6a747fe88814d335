//! Holds: how they begin, which batches they keep out, and how they end.
//!
//! A batch that meets a hold is dropped whole, and can be sent again. If its lines failed instead,
//! every repeat that came before its counterparty's `reopen` would fail for good.
//!
//! A pledge may have lapsed in lost heights, after which its keeper spent. Or a hold kept it in
//! force there, or its pledgee took the collateral in time. The state is the same, so a pledge
//! whose end falls between the base and the first new height is [disputed](Pledge::disputed).
//!
//! Invariant: no account that a held venue keeps or issues is debited, and no pledge lapses while
//! its account or its pledgee is held.

use tidewater_types::state::{Hold, Pledge, Profile, Reopening, Restriction};
use tidewater_types::{AccountId, Batch, Posting, Signers, Timestamp, Transaction, VenueId};

use crate::venues::Venues;
use crate::{Profiles, State};

impl State {
    /// Holds every venue, as a restart or a successor chain does.
    pub(crate) fn hold_all(&mut self) {
        for venue in (0..=u16::MAX).map(VenueId).take(self.venues.all().len()) {
            let leaf = self.venues.get_mut(venue).expect("numbers are dense");
            leaf.reopening = Some(Reopening::Due);
            // A `reopen` needs an id above all the others.
            leaf.raise_ceiling();
        }
        self.hold_those_due();
    }

    /// Begins a new hold on each venue that has yet to reopen. No other is held.
    pub(crate) fn hold_those_due(&mut self) {
        let leaves = (0..=u16::MAX).map(VenueId).zip(self.venues.all());
        let due = leaves.filter(|(_, leaf)| leaf.must_reopen());
        let holds = Vec::from_iter(due.map(|(venue, _)| Hold { venue, since: None }));
        if !holds.is_empty() {
            self.clear_lapsed_pledges();
            self.change_council(|council| council.holds = holds);
            // Only the earlier holds kept these in force, and another restart may come at once.
            self.dispute_pledges_that_end_before(self.profiles.standing.now);
        }
    }

    /// Call it only before the holds' first height, when no recorded pledge is known to have lapsed.
    pub(crate) fn dispute_pledges_that_end_before(&mut self, time: Timestamp) {
        let council = self.council().expect("protocol 12 has one").clone();
        self.profiles.rewrite_pledges(|profile, pledge| {
            let is_held =
                [profile.venue, pledge.venue].iter().any(|&it| council.hold_on(it).is_some());
            let disputed = pledge.disputed || is_held && pledge.has_lapsed_at(time);
            Restriction::Pledged(Pledge { disputed, ..pledge })
        });
    }

    /// Call it before each height's transactions.
    pub(crate) fn note_who_must_reopen(&mut self) {
        let leaves = (0..=u16::MAX).map(VenueId).zip(self.venues.all());
        let counts = self.rules().mandates_await_reopening();
        let due = leaves.take_while(|_| counts).filter(|(_, leaf)| leaf.must_reopen());
        self.profiles.standing.unreviewed = due.map(|(venue, _)| venue).collect();
    }

    /// Carries out the `reopen` of a batch that has committed.
    pub(crate) fn reopen(&mut self, batch: &Batch) {
        let (venue, id) = (batch.terms().venue, *batch.ids().start());
        self.venues.get_mut(venue).expect("it has committed").reopening = Some(Reopening::At(id));
        if self.council().is_some_and(|council| council.hold_on(venue).is_some()) {
            self.change_council(|council| council.lift_hold(venue));
        }
    }
}

/// Whether `batch` is dropped as `on_hold`. The profiles are as they were before its height.
pub(crate) fn meets_hold(batch: &Batch, venues: &Venues, profiles: &Profiles) -> bool {
    let leaf = |venue| venues.get(venue).expect("every signer is a venue");
    let own = leaf(batch.terms().venue);
    if batch.is_reopening() {
        return own.highest_id() > Some(*batch.ids().start());
    }
    let is_refused = match batch.signature_count() {
        1 => own.must_reopen() && batch.transactions().any(|it| it.moves_money()),
        _ => batch.signers().iter().any(|signer| leaf(signer).must_reopen()),
    };
    is_refused || profiles.standing.stops.has_holds() && debits_a_held_account(batch, profiles)
}

fn debits_a_held_account(batch: &Batch, profiles: &Profiles) -> bool {
    let signers = batch.signers();
    let waits = |account, may_draw| waits_for_a_hold(account, may_draw, &signers, profiles);
    let any_waits =
        |postings: &[Posting]| postings.iter().any(|it| it.delta < 0 && waits(it.account, true));
    batch.transactions().any(|transaction| match transaction {
        Transaction::Settle(postings) => any_waits(&postings),
        Transaction::Net(net) => any_waits(net.postings()),
        Transaction::Sweep { from: account, .. } | Transaction::Redeem { account, .. } => {
            waits(account, false)
        }
        _ => false,
    })
}

/// A debit with no claim to the account fails as ever, so that a stranger learns nothing from it.
fn waits_for_a_hold(
    account: AccountId,
    may_draw: bool,
    signers: &Signers,
    profiles: &Profiles,
) -> bool {
    let standing = &profiles.standing;
    let counts = |it: &&Profile| it.meter_of().is_none() || !standing.rules.holds_only_accounts();
    let Some(profile) = profiles.get(account).filter(counts) else { return false };
    let is_held_funder =
        |funder: &Profile| standing.is_held(funder) && funder.may_be_debited_by(profile.venue);
    // A pledgee never draws, and its pledge could lapse while it waited for another venue's hold.
    let is_pledgee = |signer| profile.restriction.pledge().is_some_and(|it| { it.venue } == signer);
    let may_draw = may_draw && !standing.is_suspended(profile) && !signers.iter().any(is_pledgee);
    let funder = profile.funder.filter(|_| may_draw).and_then(|funder| profiles.get(funder));
    let is_held = standing.is_held(profile) || funder.is_some_and(is_held_funder);
    is_held && signers.iter().any(|signer| standing.has_claim(signer, profile))
}
