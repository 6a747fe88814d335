//! What decrees have done to a ledger, for an audit's report and for an export.

use std::collections::BTreeSet;
use std::fmt;

use serde::Serialize;
use tidewater_ledger::{Decision, State};
use tidewater_types::state::{AssetState, CouncilState, VenueSet};
use tidewater_types::{
    Administration, Asset, AssetId, Chain, Epoch, Genesis, Header, Lister, Member, Order, VenueId,
};

#[derive(Serialize)]
pub struct Decided {
    /// How many have passed.
    decrees: u64,
    listed: Vec<(AssetId, AssetState)>,
    suspended: VenueSet,
    in_force: Vec<Decision>,
    /// The serial of the decree that has passed, and waits for its epoch.
    #[serde(skip_serializing_if = "Option::is_none")]
    pending: Option<u64>,
}

impl Decided {
    /// `None` if no council has had a say. If `last`, the header of `state`, is a hand-over's
    /// base, what that hand-over decided of these venues counts too.
    pub fn of(chain: &Chain, state: &State, last: Option<&Header>) -> Option<Self> {
        let may_have_any = chain.has_council() || !chain.genesis().removed_keys.is_empty();
        let council = council_after(chain, state, last).filter(|_| may_have_any)?;
        let assets = (0..=u16::MAX).map(AssetId).zip(council.assets.iter().cloned());
        Some(Self {
            decrees: council.serial,
            listed: assets.skip(chain.genesis().assets.len()).collect(),
            in_force: in_force(chain, state, &council, &chain.genesis().assets),
            pending: council.pending.map(|it| it.decree.serial),
            suspended: council.suspended,
        })
    }
}

/// All that an export must tell a successor, whether or not a council has had a say. A row of
/// accounts names its asset and its venue only by number, so this says what every number means.
pub fn to_carry_over(chain: &Chain, state: &State, last: Option<&Header>) -> Vec<Decision> {
    let genesis = chain.genesis();
    let (mut decisions, keys): (Vec<_>, Vec<_>) = match council_after(chain, state, last) {
        Some(council) => (
            [in_force(chain, state, &council, &[]), ending_keys(&council)].concat(),
            council.charter.venues.iter().map(|it| it.key.clone()).collect(),
        ),
        // Protocol 9 has no council's state.
        None => {
            let assets = (0..=u16::MAX).map(AssetId).zip(genesis.assets.iter().cloned());
            (assets.map(|(id, it)| Decision::Asset(id, it)).collect(), genesis.venues.clone())
        }
    };
    let keys = (0..=u16::MAX).map(VenueId).zip(keys).take(state.venues().len());
    for retired in retired_keys(chain) {
        if !decisions.contains(&retired) {
            decisions.push(retired);
        }
    }
    decisions.extend(keys.map(|(venue, key)| Decision::Numbered(venue, key)));
    decisions
}

/// Every key that any known hand-over has ended, even one that came after the exported height.
fn retired_keys(chain: &Chain) -> Vec<Decision> {
    let now = chain.latest();
    let inherited = chain.genesis().removed_keys.iter().filter(|it| it.0 == Genesis::NO_VENUE);
    let mut all = Vec::from_iter(inherited.map(|(_, key)| Decision::Retired(key.clone())));
    let working = BTreeSet::from_iter(now.charter().members().map(|it| &it.key));
    let mut seen = BTreeSet::new();
    for then in (0..=now.epoch().0).filter_map(|epoch| chain.in_epoch(Epoch(epoch))) {
        let venues = (0..=u16::MAX).map(VenueId).zip(&then.charter().venues);
        for (venue, Member { key, .. }) in venues {
            if now.venue_key(venue) != Some(key) && seen.insert(key.clone()) {
                all.push(Decision::Removed(venue, key.clone()));
            }
        }
        for Member { key, .. } in then.charter().members() {
            if !working.contains(key) && seen.insert(key.clone()) {
                all.push(Decision::Retired(key.clone()));
            }
        }
    }
    all
}

/// The keys that a pending decree ends. A successor carries those orders out, as a hand-over does.
fn ending_keys(council: &CouncilState) -> Vec<Decision> {
    let ended = |order: &Order| match *order {
        Order::Rekey(venue) | Order::Remove(venue) => {
            Some(Decision::Removed(venue, council.charter.venue_key(venue)?.clone()))
        }
        _ => None,
    };
    council.pending.iter().flat_map(|it| &it.decree.orders).filter_map(ended).collect()
}

fn council_after(chain: &Chain, state: &State, last: Option<&Header>) -> Option<CouncilState> {
    let (mut council, all) = (CouncilState::clone(state.council()?), chain.hand_overs());
    // A restart that goes back to `last` keeps what the hand-overs between have decided.
    let count = all.iter().rposition(|it| Some(&it.plan.base) == last).map_or(0, |at| at + 1);
    for hand_over in all.iter().take(count).skip(last.map_or(0, |it| it.epoch().0 as usize)) {
        council = council.after_hand_over(&hand_over.plan).expect("its plan has been checked");
    }
    Some(council)
}

/// Assets that are as in `founded` are left out.
fn in_force(
    chain: &Chain,
    state: &State,
    council: &CouncilState,
    founded: &[Asset],
) -> Vec<Decision> {
    let mut in_force = Decision::in_force(founded, council);
    let inherited = chain.genesis().removed_keys.iter().cloned();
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
    in_force
}

impl fmt::Display for Decided {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Decrees       {}", self.decrees)?;
        for (number, listed) in &self.listed {
            let supply = listed.asset().display(listed.outstanding).to_string();
            write!(f, "\nListed        {supply}, as asset {number}, which is not in the genesis")?;
        }
        if let Some(serial) = self.pending {
            write!(
                f,
                "\nPending       decree {serial}. An export ends the venues' keys that it ends, and \
                 drops its other orders"
            )?;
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
            let (name, decimals) = (&asset.name, asset.decimals);
            format!(
                "{issuer} can issue the {kind} {name:?}, number {number}, with {decimals} decimals"
            )
        }
        Decision::Suspended { venue, honours_pledges, .. } => {
            let pledgees =
                if *honours_pledges { ", but its pledgees keep their rights" } else { "" };
            format!("venue {venue} is SUSPENDED{pledgees}")
        }
        Decision::Held(hold) => format!("venue {} is ON HOLD", hold.venue),
        Decision::Halted(asset, _) => format!("asset {asset} is HALTED"),
        Decision::MayList(Lister { venue, prefix, count }) => {
            format!("venue {venue} may list {count} more assets, whose names begin with {prefix:?}")
        }
        Decision::Numbered(venue, key) => format!("the key {key} is venue {venue}'s"),
        Decision::Removed(venue, _) => format!("a key of venue {venue} was REMOVED or replaced"),
        Decision::Retired(key) => format!("the key {key} was RETIRED"),
        Decision::Administered(Administration { venue, by, void_pledges }) => {
            let pledges = if *void_pledges { ", whose pledges are void" } else { "" };
            format!("venue {by} ADMINISTERS venue {venue}{pledges}")
        }
    }
}
