//! The state at height 0 of a chain whose genesis names a file of accounts, built one at a time.
//!
//! Whoever wrote the file need not be trusted: it gives only a state that transactions could have.

use tidewater_types::protocol::MAX_OPEN_CYCLES;
use tidewater_types::state::{CouncilState, Meter, Profile, VenueState};
use tidewater_types::{AccountId, Genesis, Nonce, Seed, VenueId};

use crate::opening::Opening;
use crate::venues::Venues;
use crate::{Balances, Decision, Profiles, State};

/// An account that no chain can start with, and why.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("account {0} {1}")]
pub struct Unfit(pub AccountId, pub &'static str);

/// The accounts that have been listed so far.
pub struct Listing {
    opening: Opening,
    balances: Balances,
    profiles: Profiles,
    supplies: Vec<u64>,
    venues: Vec<VenueState>,
    /// Its assets have nothing outstanding until every account is in.
    council: Option<CouncilState>,
    first_seed: Seed,
}

impl Listing {
    /// Starts on a checked genesis that has an `accounts_file`.
    pub fn new(genesis: &Genesis) -> Self {
        let opening = Opening::new(genesis);
        let supplies = vec![0; opening.assets];
        Self {
            council: (!genesis.is_protocol_9()).then(|| CouncilState::first(genesis, &supplies)),
            balances: Balances::reserve(opening.capacity(), opening.accounts()),
            profiles: Profiles::none(),
            supplies,
            venues: vec![VenueState::default(); opening.venues],
            opening,
            first_seed: Seed::default(),
        }
    }

    /// Adds the next account. One that has meters lists none: each adds itself when it comes.
    pub fn push(&mut self, profile: &Profile, balance: u64) -> Result<(), Unfit> {
        assert!(profile.meters().is_empty());
        let id = AccountId(self.profiles.count());
        let require = |holds: bool, problem| if holds { Ok(()) } else { Err(Unfit(id, problem)) };
        require(id.index() < self.opening.accounts(), "is more than the genesis counts")?;
        require(profile.asset.index() < self.opening.assets, "holds an unknown asset")?;
        let pledgee = profile.restriction.pledge().map(|pledge| pledge.venue);
        require(
            pledgee.is_none() || self.council.is_some(),
            "is pledged, which needs protocol 10",
        )?;
        let can_freeze =
            self.council.as_ref().is_some_and(|it| it.charter.rules().empowers_issuers());
        require(can_freeze || !profile.frozen, "is frozen, which needs protocol 12")?;
        let mut venues = profile.mandates.iter().chain([profile.venue]).chain(pledgee);
        require(venues.all(|venue| venue.index() < self.opening.venues), "names an unknown venue")?;
        require(balance < 1 << 63, "holds 2^63 or more")?;
        if profile.meter_of().is_some() && *profile == Profile::retired() {
            require(balance == 0, "is a retired number, so it must hold nothing")?;
        } else if profile.meter_of().is_some() {
            self.attach_meter(id, profile).map_err(|problem| Unfit(id, problem))?;
        } else {
            let supply = &mut self.supplies[profile.asset.index()];
            require(*supply + balance < 1 << 63, "takes its asset's supply to 2^63 or more")?;
            *supply += balance;
        }
        self.profiles.extend(1, profile);
        self.balances.extend(1, balance);
        Ok(())
    }

    fn attach_meter(&mut self, meter: AccountId, profile: &Profile) -> Result<(), &'static str> {
        let capped = profile.meter_of().expect("it is a meter");
        let account = self.profiles.get(capped.account).filter(|one| one.meter_of().is_none());
        let account = account.ok_or("is a meter on no earlier account")?;
        let metering = profile.metering.clone();
        if *profile != (Profile { metering, ..Profile::new(account.asset, account.venue) }) {
            return Err("is a meter, so it must have its account's asset and venue, and no more");
        }
        let is_other = capped.venue.index() < self.opening.venues && capped.venue != account.venue;
        if !is_other || account.meter(capped.venue).is_some() {
            return Err("is a meter for an unknown venue, the keeper, or one that has a meter");
        }
        self.profiles.set(capped.account, account.with_meter(Meter { venue: capped.venue, meter }));
        Ok(())
    }

    /// Starts `venue` with the nonces that it used, and the cycles that it left open, on an earlier
    /// chain. Its quota of accounts begins afresh.
    pub fn carry_over(&mut self, venue: VenueId, past: VenueState) -> Result<(), &'static str> {
        let VenueState { used, open, .. } = past;
        let is_partly_used = |number| {
            let nonces = Nonce::all_of(number);
            Nonce::is_number(number) && used.overlaps(nonces.clone()) && !used.contains_all(nonces)
        };
        if open.len() > MAX_OPEN_CYCLES || !open.is_sorted_by(|below, above| below.0 < above.0) {
            return Err("must have at most 256 open cycles, in rising order");
        } else if !open.iter().all(|&(number, _)| is_partly_used(number)) {
            return Err("has an open cycle whose nonces are not partly used");
        }
        let state = self.venues.get_mut(venue.index()).ok_or("is not in the genesis")?;
        *state = VenueState { used, open, ..VenueState::default() };
        Ok(())
    }

    /// Keeps in force what the council of an earlier chain decided.
    pub fn uphold(&mut self, decision: Decision) -> Result<(), &'static str> {
        decision.carry_into(self.council.as_mut().ok_or("protocol 9 has no council")?)
    }

    /// Starts a private chain's seed from the file's salt, so that no root confirms a guess.
    pub fn start_seed_from(&mut self, salt: Seed) {
        self.first_seed = salt;
    }

    /// The state, with its root fresh. A successor begins with every venue held.
    pub fn finish(mut self) -> Result<State, Unfit> {
        let count = self.profiles.count();
        if (count as usize) < self.opening.accounts() {
            return Err(Unfit(AccountId(count), "is missing"));
        }
        // A funder may come after the account that it funds.
        for id in (0..count).map(AccountId) {
            let account = self.profiles.get(id).expect("numbers are dense");
            let is_fit = |funder| {
                let found = self.profiles.get(funder).filter(|_| funder != id);
                found.is_some_and(|one| one.asset == account.asset && one.meter_of().is_none())
            };
            if !account.funder.is_none_or(is_fit) {
                return Err(Unfit(id, "has a funder that is not another account of its asset"));
            }
        }
        let assets = self.council.iter_mut().flat_map(|council| &mut council.assets);
        assets.zip(self.supplies).for_each(|(asset, supply)| asset.outstanding = supply);
        // The earlier chain may have gone on beyond its export, or lost heights before it.
        let is_held = self.council.as_ref().is_some_and(|council| {
            let has_past = self.venues.iter().any(|venue| venue.highest_id().is_some());
            council.charter.rules().has_holds() && (has_past || !council.holds.is_empty())
        });
        let venues = Venues::new(self.venues);
        let mut state =
            State::assemble(self.opening, self.balances, self.profiles, venues, self.council);
        if is_held {
            state.hold_all();
        }
        (state.seed, state.summary) = (state.seed.and(Some(self.first_seed)), None);
        state.root();
        Ok(state)
    }
}
