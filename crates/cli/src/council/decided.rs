//! What decrees have done to a ledger, for an audit's report.

use std::fmt;

use serde::Serialize;
use tidewater_ledger::{Decision, State};
use tidewater_types::state::{AssetState, CouncilState, VenueSet};
use tidewater_types::{Administration, AssetId, Chain, Epoch, Header, VenueId};

#[derive(Serialize)]
pub struct Decided {
    /// How many have passed.
    decrees: u64,
    listed: Vec<(AssetId, AssetState)>,
    suspended: VenueSet,
    pub in_force: Vec<Decision>,
}

impl Decided {
    /// `None` if no council has had a say. If `last`, the header of `state`, is a hand-over's
    /// base, what that hand-over decided of these venues counts too.
    pub fn of(chain: &Chain, state: &State, last: Option<&Header>) -> Option<Self> {
        let may_have_any = chain.has_council() || !chain.genesis().removed_keys.is_empty();
        let mut council = CouncilState::clone(state.council().filter(|_| may_have_any)?);
        for hand_over in chain.hand_overs().iter().filter(|it| Some(&it.plan.base) == last) {
            council = council.after_hand_over(&hand_over.plan).expect("its plan has been checked");
        }
        let council = &council;
        let assets = (0..=u16::MAX).map(AssetId).zip(council.assets.iter().cloned());
        let listed = assets.skip(chain.genesis().assets.len()).collect();
        // A genesis with a file of accounts may have had its assets from an earlier council.
        let genesis = chain.genesis();
        let founded = if genesis.accounts_file.is_some() { &[] } else { &genesis.assets[..] };
        let mut in_force = Decision::in_force(founded, council);
        let inherited = genesis.removed_keys.iter().cloned();
        in_force.extend(inherited.map(|(venue, key)| Decision::Removed(venue, key)));
        for ended in (0..council.charter.epoch.0).filter_map(|epoch| chain.in_epoch(Epoch(epoch))) {
            let pairs = ended.charter().venues.iter().zip(&council.charter.venues);
            for (venue, (then, now)) in (0..).map(VenueId).zip(pairs) {
                let replaced = Decision::Removed(venue, then.key.clone());
                if then.key != now.key && !in_force.contains(&replaced) {
                    in_force.push(replaced);
                }
            }
        }
        in_force.retain(|it| match it {
            Decision::Suspended { venue, .. } | Decision::Removed(venue, _) => {
                venue.index() < state.venues().len()
            }
            _ => true,
        });
        Some(Self {
            decrees: council.serial,
            listed,
            suspended: council.suspended.clone(),
            in_force,
        })
    }
}

impl fmt::Display for Decided {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Decrees       {}", self.decrees)?;
        for (number, listed) in &self.listed {
            let supply = listed.asset().display(listed.outstanding).to_string();
            write!(f, "\nListed        {supply}, as asset {number}, which is not in the genesis")?;
        }
        self.in_force
            .iter()
            .try_for_each(|it| write!(f, "\nIn force      {}", decision_in_words(it)))
    }
}

pub fn decision_in_words(decision: &Decision) -> String {
    match decision {
        Decision::Asset(number, asset) => {
            let issuer = asset.issuer.map_or("nobody".into(), |venue| format!("venue {venue}"));
            let kind = asset.kind.map_or("asset", |kind| kind.name());
            format!("{issuer} can issue the {kind} {:?}, number {number}", asset.name)
        }
        Decision::Suspended { venue, honours_pledges, .. } => {
            let pledgees =
                if *honours_pledges { ", but its pledgees keep their rights" } else { "" };
            format!("venue {venue} is SUSPENDED{pledgees}")
        }
        Decision::Held(hold) => format!("venue {} is ON HOLD", hold.venue),
        Decision::Removed(venue, _) => format!("a key of venue {venue} was REMOVED or replaced"),
        Decision::Administered(Administration { venue, by, void_pledges }) => {
            let pledges = if *void_pledges { ", whose pledges are void" } else { "" };
            format!("venue {by} ADMINISTERS venue {venue}{pledges}")
        }
    }
}
