//! The versions of profiles within one stretch of a block.
//!
//! No amendment depends on a balance, so all of a stretch's are carried out first, in order, and what
//! they replaced is kept. A transfer then reads the version of its own place, and is never wrong.

use tidewater_ledger::rules::{self, Directory, Standing};
use tidewater_ledger::{Place, Profiles, State};
use tidewater_types::state::Profile;
use tidewater_types::{AccountId, Outcome, TransactionRef, Unpacked};

/// What one stretch's amendments changed, and where.
#[derive(Default)]
pub(crate) struct Amendments {
    /// The outcome of each, in order.
    pub outcomes: Vec<(Place, Outcome)>,
    first_opened: usize,
    /// Where each account or meter from `first_opened` on was opened.
    opened: Vec<Place>,
    /// The profile that an account had until a place, sorted by both.
    replaced: Vec<(AccountId, Place, Profile)>,
}

impl Amendments {
    /// Forgets the last stretch's amendments, and carries out those of `batches`.
    pub fn run(&mut self, state: &mut State, batches: &[Unpacked]) {
        self.outcomes.clear();
        self.first_opened = state.account_count() as usize;
        self.opened.clear();
        self.replaced.clear();
        for (batch, number) in batches.iter().zip(0..).filter(|(batch, _)| batch.has_amendments()) {
            for (transaction, index) in batch.transactions().zip(0..) {
                let place = Place { batch: number, index };
                if let Some(account) = transaction.amended_account()
                    && let Some(profile) = state.profiles().get(account)
                {
                    self.replaced.push((account, place, profile.clone()));
                }
                if let Some(outcome) = rules::amend(state, batch.signers().venue, transaction) {
                    self.opened.resize(state.account_count() as usize - self.first_opened, place);
                    self.outcomes.push((place, outcome));
                }
            }
        }
        self.replaced.sort_unstable_by_key(|&(account, place, _)| (account, place));
    }
}

/// Every version of every profile in one stretch.
#[derive(Clone, Copy)]
pub(crate) struct ProfileVersions<'a> {
    pub latest: &'a Profiles,
    /// `None` if the stretch has none, as nearly all have not.
    amendments: Option<&'a Amendments>,
}

impl<'a> ProfileVersions<'a> {
    pub fn new(latest: &'a Profiles, amendments: &'a Amendments) -> Self {
        Self { latest, amendments: (!amendments.outcomes.is_empty()).then_some(amendments) }
    }

    /// The outcome of `transaction`, which is at `place`, if it is an amendment.
    #[inline(always)]
    pub fn outcome_of_amendment(
        self,
        place: Place,
        transaction: TransactionRef,
    ) -> Option<&'a Outcome> {
        let outcomes = &self.amendments.filter(|_| transaction.is_amendment())?.outcomes;
        Some(&outcomes[outcomes.partition_point(|&(earlier, _)| earlier < place)].1)
    }

    /// The profiles just before the transaction at `place`.
    #[inline]
    pub fn at(self, place: Place) -> ProfilesAt<'a> {
        ProfilesAt { versions: self, place }
    }

    /// Kept out of line, so that the usual way to a profile saves no registers.
    #[inline(never)]
    fn past(
        self,
        amendments: &'a Amendments,
        account: AccountId,
        place: Place,
    ) -> Option<&'a Profile> {
        let Amendments { first_opened, opened, replaced, .. } = amendments;
        if let Some(nth) = account.index().checked_sub(*first_opened)
            && *opened.get(nth)? > place
        {
            return None;
        }
        let next = replaced.partition_point(|&(of, until, _)| (of, until) < (account, place));
        match replaced.get(next) {
            Some((of, _, profile)) if *of == account => Some(profile),
            _ => self.latest.get(account),
        }
    }
}

/// The profiles at one place.
#[derive(Clone, Copy)]
pub(crate) struct ProfilesAt<'a> {
    versions: ProfileVersions<'a>,
    place: Place,
}

impl<'a> Directory<'a> for ProfilesAt<'a> {
    #[inline(always)]
    fn profile(&self, number: AccountId) -> Option<&'a Profile> {
        match self.versions.amendments {
            None => self.versions.latest.get(number),
            Some(amendments) => self.versions.past(amendments, number, self.place),
        }
    }

    #[inline]
    fn may_have_meters(&self) -> bool {
        self.versions.latest.has_meters()
    }

    #[inline]
    fn standing(&self) -> &'a Standing {
        self.versions.latest.standing()
    }
}
