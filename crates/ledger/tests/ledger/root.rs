//! The model's state root, built from nothing.

use tidewater_types::state::{
    Metering, Profile, ProfileRun, Reopening, StateSummary, VenueState, layout,
};
use tidewater_types::{Account, Digest, VenueId};

use crate::model::{Model, as_set};

impl Model {
    pub fn root(&self) -> Digest {
        let leaf = |accounts: &[Account]| {
            let mut bytes: Vec<_> = accounts.iter().flat_map(|a| a.balance.to_le_bytes()).collect();
            bytes.resize(128, 0);
            layout::BALANCES.hash(&bytes)
        };
        let page = |accounts: &[Account]| {
            let profiles: Vec<_> = accounts.iter().map(profile).collect();
            let run =
                |run: &[Profile]| ProfileRun { count: run.len() as _, profile: run[0].clone() };
            layout::page_digest(&profiles.chunk_by(|a, b| a == b).map(run).collect::<Vec<_>>())
        };
        let venue = |venue: usize| {
            let (used, erased) = (as_set(&self.used[venue]), self.erased[venue].clone());
            let open = self.open[venue].clone().into_iter().collect();
            let mut barred = self.barred[venue].clone();
            barred.sort_unstable();
            let (opened, barred) = (self.opened[venue], barred.try_into().unwrap());
            layout::venue_digest(&VenueState {
                opened,
                used,
                open,
                erased,
                barred,
                ceiling: self.ceilings[venue],
                reopening: self.is_held(VenueId(venue as u16)).then_some(Reopening::Due),
            })
        };
        let summary = StateSummary {
            accounts: self.accounts.len() as u32,
            balances: tree(14, self.accounts.chunks(16).map(leaf).collect()),
            profiles: tree(11, self.accounts.chunks(1024).map(page).collect()),
            venues: tree(8, (0..self.used.len()).map(venue).collect()),
            council: self.council.as_ref().map(|council| council.digest()),
        };
        summary.root()
    }
}

fn profile(account: &Account) -> Profile {
    let Account { asset, venue, funder, mandates, restriction, meters, meter_of, .. } =
        account.clone();
    let metering = match meter_of {
        Some(capped) => Some(Metering::MeterOf(capped)),
        None => (!meters.is_empty()).then_some(Metering::Meters(meters)),
    };
    let (mandates, metering) = (mandates.into(), metering.map(Into::into));
    Profile { asset, venue, funder, mandates, restriction, metering, frozen: account.frozen }
}

fn tree(depth: usize, mut level: Vec<Digest>) -> Digest {
    for _ in 0..depth {
        level.resize(level.len().next_multiple_of(4), Digest::default());
        level = level.as_chunks().0.iter().copied().map(layout::node_digest).collect();
    }
    level[0]
}
