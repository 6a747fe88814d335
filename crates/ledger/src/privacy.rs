//! The ledger's part in a private chain: its seed, and what a venue may know of an account.
//!
//! Invariant: a state has a seed exactly if its charter is private. The root covers the seed, since
//! each of its three trees is blinded with a salt from it.

use std::sync::Arc;

use tidewater_types::protocol::PAGE_ACCOUNTS;
use tidewater_types::protocol::notes::MAX_PAGES_IN_STRETCH;
use tidewater_types::state::{Metering, Profile, ProfileRun, Restriction};
use tidewater_types::{
    Account, AccountId, Asked, Batch, BatchResult, Digest, Keepers, KeptRun, NetReference,
    Question, Salted, Secrets, Seed, Stretch, Told, VenueId, view_digests,
};

use crate::State;

/// What stands for `digest` in a state that has this seed, or none.
pub(crate) fn blind(seed: Option<Seed>, of: Salted, digest: Digest) -> Digest {
    seed.map_or(digest, |seed| digest.blinded(seed.long_salt(of)))
}

impl State {
    /// Whether venues may see only their own parts of it.
    pub fn is_private(&self) -> bool {
        self.seed.is_some()
    }

    /// Its seed, if it is private. No venue may learn that.
    pub fn seed(&self) -> Option<Seed> {
        self.seed
    }

    /// The keeper of every account, as of the last root. It is empty on an open chain.
    pub fn keepers(&self) -> &Arc<Keepers> {
        &self.keepers
    }

    /// The views and the answers of the height that has just been executed, if it has any.
    pub fn secrets(
        &self,
        batches: &[Batch],
        results: &[BatchResult],
        questions: &[Question],
    ) -> Option<Secrets> {
        self.making_secrets(batches, results, questions)()
    }

    /// The same, as work that no longer needs the state.
    pub fn making_secrets<'a>(
        &self,
        batches: &'a [Batch],
        results: &'a [BatchResult],
        questions: &[Question],
    ) -> impl FnOnce() -> Option<Secrets> + Send + use<'a> {
        let seed = self.seed.filter(|_| !results.is_empty() || !questions.is_empty());
        let venues = if results.is_empty() { 0 } else { self.venues.all().len() };
        let answer = |asked: &Question| asked.place(&self.answer(asked), self.cover(asked)).0;
        let mut answers = Vec::from_iter(seed.iter().flat_map(|_| questions).map(answer));
        let (keepers, rules) = (self.keepers.clone(), self.rules());
        move || {
            let seed = seed?;
            let views = view_digests(batches, results, &keepers, venues, rules);
            if rules.shows_nets_references() {
                answers.extend(
                    NetReference::all_in(batches, results, seed).iter().map(NetReference::leaf),
                );
            }
            Some(Secrets { seed, venues, views, answers })
        }
    }

    /// The [cover](Question::cover) of a question's answer, if these rules have one.
    pub fn cover(&self, question: &Question) -> Option<Digest> {
        let has_one = self.rules().answers_say_whom_they_cover();
        has_one.then(|| question.cover(&self.read_by(question.venue)))
    }

    /// What the venue that asks may know.
    pub fn answer(&self, question: &Question) -> Told {
        let Question { venue, account, kind, .. } = *question;
        match kind {
            Asked::Account => Told::Account(self.account_for(venue, account)),
            Asked::Label => Told::Account(self.label_for(venue, account)),
            Asked::Page => Told::Page(self.page_for(venue, account)),
            Asked::Onward => Told::Onward(self.stretch_for(venue, account)),
        }
    }

    fn label_for(&self, venue: VenueId, id: AccountId) -> Option<Account> {
        let profile = self.profiles.get(id).filter(|profile| profile.venue == venue)?;
        let metering = profile.meter_of().map(|capped| Arc::new(Metering::MeterOf(capped)));
        Some(Profile { metering, ..Profile::new(profile.asset, venue) }.with_balance(0))
    }

    fn page_for(&self, reader: VenueId, id: AccountId) -> Vec<KeptRun> {
        let (mut next, mut kept) = (id.0 - id.0 % PAGE_ACCOUNTS as u32, Vec::new());
        for ProfileRun { count, profile } in self.profiles.runs_around(id) {
            let numbers = next..next + u32::from(count);
            next = numbers.end;
            if self.reads_as(reader, profile.venue) {
                let first = AccountId(numbers.start);
                let balances = numbers.map(|number| self.balance(AccountId(number))).collect();
                kept.push(KeptRun { first, profile, balances });
            }
        }
        kept
    }

    /// It looks only at pages in which the reader has accounts, so that neither the answer nor the
    /// number of questions depends on other venues'.
    fn stretch_for(&self, reader: VenueId, id: AccountId) -> Stretch {
        let mut pages = Vec::new();
        for venue in self.read_by(reader) {
            let own = self.keepers.pages_from(id.0 / PAGE_ACCOUNTS as u32, venue);
            pages.extend(own.take(MAX_PAGES_IN_STRETCH + 1).map(|page| (page, venue)));
        }
        pages.sort_unstable();
        let (mut ids, mut next_page) = (Vec::new(), None);
        for (nth, keepers) in pages.chunk_by(|one, other| one.0 == other.0).enumerate() {
            let more = keepers.iter().flat_map(|&(page, venue)| self.keepers.kept_in(page, venue));
            let more = Vec::from_iter(more);
            if nth == MAX_PAGES_IN_STRETCH || ids.len() + more.len() > PAGE_ACCOUNTS {
                next_page = Some(keepers[0].0);
                break;
            }
            ids.extend(more);
        }
        ids.sort_unstable();
        let mut runs = Vec::<KeptRun>::new();
        for id in ids {
            let (profile, balance) = (self.profiles.get(id).expect("it is kept"), self.balance(id));
            match runs.last_mut() {
                Some(run)
                    if run.first.index() + run.balances.len() == id.index()
                        && run.profile == *profile =>
                {
                    run.balances.push(balance);
                }
                _ => runs.push(KeptRun {
                    first: id,
                    profile: profile.clone(),
                    balances: vec![balance],
                }),
            }
        }
        Stretch { runs, next_page }
    }

    /// Its keeper, or the keeper's administrator, may know everything. Whoever else may debit it
    /// could find its balance by trying, and so is told that and its own rights, but not the funder
    /// or any other venue's rights. Another's pledge shows only as what it means to this venue.
    fn account_for(&self, venue: VenueId, id: AccountId) -> Option<Account> {
        let profile = self.profiles.get(id)?;
        self.council().filter(|council| council.has_working_key(venue))?;
        let whole = || profile.with_balance(self.balance(id));
        if self.reads_as(venue, profile.venue) {
            return Some(whole());
        }
        let is_own_room = profile.meter_of().is_some_and(|capped| capped.venue == venue);
        let pledge = self.profiles.standing.pledge_state(profile).binding();
        let is_pledgee = pledge.is_some_and(|pledge| { pledge.venue } == venue);
        let mut account =
            (is_own_room || is_pledgee || profile.mandates.contains(venue)).then(whole)?;
        account.mandates.retain(|&holder| holder == venue);
        account.meters.retain(|meter| meter.venue == venue);
        if self.profiles.standing.is_discreet
            && account.restriction.pledge().is_some_and(|recorded| { recorded.venue } != venue)
        {
            account.restriction = pledge.map_or(Restriction::None, |_| Restriction::Debits);
        }
        Some(Account { funder: None, ..account })
    }

    fn reads_as(&self, reader: VenueId, venue: VenueId) -> bool {
        self.council().is_some_and(|council| council.reads_as(reader, venue))
    }

    fn read_by(&self, reader: VenueId) -> Vec<VenueId> {
        self.council().map(|council| council.read_by(reader)).unwrap_or_default()
    }

    /// Gives the results of a block their salts.
    pub(crate) fn salt(&self, results: &mut [BatchResult]) {
        let Some(seed) = self.seed else { return };
        for (index, result) in results.iter_mut().enumerate() {
            result.salt = Some(seed.salt(Salted::Result(index)));
        }
    }

    /// Adds the accounts that have been opened since the last call.
    pub(crate) fn update_keepers(&mut self) {
        if self.is_private() && self.keepers.count() < self.profiles.count() {
            self.profiles.extend_keepers(Arc::make_mut(&mut self.keepers));
        }
    }
}
