//! Members, assets and orders in plain words.
//!
//! A member's name is printable ASCII, so none can draw a false line on a terminal. An asset's name
//! need not be, and is escaped.

use std::fmt::Display;

use tidewater_types::state::{CouncilState, VenueSet};
use tidewater_types::{
    Administration, AssetKind, Charter, Contribution, Decree, Lister, Member, Order, Pledgees,
    Role, Suspension, VenueId,
};

/// `venue 7 "Alder Bank"`, or without the name if it has none.
pub fn member(role: &str, number: impl Display, name: &str) -> String {
    if name.is_empty() { format!("{role} {number}") } else { format!("{role} {number} {name:?}") }
}

pub fn venue(charter: &Charter, id: VenueId) -> String {
    member("venue", id, charter.venues.get(id.index()).map_or("", |venue| &venue.name))
}

/// What a suspension does to the venue's pledgees.
pub fn pledgees_in_words(choice: Pledgees) -> &'static str {
    match choice {
        Pledgees::Keep => "Its pledgees CAN STILL TAKE what is pledged to them, even by a thief.",
        Pledgees::Block => "Its pledgees are BLOCKED too, and their pledges can run out meanwhile.",
    }
}

/// `a currency, with no issuer`, and the like.
pub fn nature(charter: &Charter, kind: Option<AssetKind>, issuer: Option<VenueId>) -> String {
    let kind = match kind {
        Some(AssetKind::Currency) => "a currency",
        Some(AssetKind::Security) => "a security",
        None => "of no stated kind",
    };
    match issuer {
        Some(issuer) => {
            format!(
                "{kind}, issued by {}, which can issue more, halt it and freeze any holder",
                venue(charter, issuer)
            )
        }
        None => format!("{kind}, with no issuer"),
    }
}

/// What each order of a decree that has been checked would do to `state`.
pub fn orders(decree: &Decree, state: &CouncilState) -> Vec<String> {
    let charter = &state.charter;
    let listed = decree.listed().map(|new| new.asset());
    let assets = Vec::from_iter(state.assets.iter().map(|one| one.asset()).chain(listed));
    let in_words = |(order, keys): (&Order, &[Contribution])| match *order {
        Order::Suspend(Suspension { venue: id, pledgees }) => format!(
            "SUSPEND {}. Nothing that it signs will commit, and no mandate will debit\n\
             its accounts. Credits will still reach them.\n{}",
            venue(charter, id),
            pledgees_in_words(pledgees)
        ),
        Order::Resume(id) => format!(
            "RESUME {}, with the key that it has now and every mandate that this key has given.",
            venue(charter, id)
        ),
        Order::LiftHold(id) => format!(
            "LIFT THE HOLD on {}, which has not reviewed its rights. Every {} on\n\
             its accounts will work, EVEN IF THE RESTART UNDID ITS END. The assets that it issues\n\
             will move, even if the restart undid a halt or a freeze.",
            venue(charter, id),
            if charter.rules().mandates_await_reopening() {
                "pledge"
            } else {
                "mandate and pledge"
            }
        ),
        Order::List(ref new) => format!(
            "LIST the asset {}, with {} decimals. It is {}.\n\
             Its whole supply, {}, goes to a new account of {}.",
            new.asset().shown_name(),
            new.decimals,
            nature(charter, new.kind, new.issuer),
            new.asset().display(new.supply),
            venue(charter, new.venue)
        ),
        Order::Asset { asset, kind, issuer } => format!(
            "DECLARE that {} (asset {asset}) is {}.",
            assets[asset.index()].shown_name(),
            nature(charter, kind, issuer)
        ),
        Order::AllowListing(Lister { venue: id, count: 0, .. }) => {
            format!("STOP {} from listing assets of its own.", venue(charter, id))
        }
        Order::AllowListing(Lister { venue: id, ref prefix, count }) => format!(
            "LET {} LIST {count} more assets of its own, with no decree, under ANY NAME that\n\
             begins with {prefix:?}. It will be their issuer.",
            venue(charter, id)
        ),
        Order::Administer(Administration { venue: id, by, void_pledges }) => format!(
            "APPOINT {} to administer {}. It will be able to TAKE EVERYTHING\n\
             in that venue's accounts, {}.",
            venue(charter, by),
            venue(charter, id),
            if void_pledges {
                "and EVERY PLEDGE on them is VOID"
            } else {
                "but for what is pledged"
            }
        ),
        _ => format!("From the next epoch: {}", change(order, keys, charter)),
    };
    decree.orders_with_keys().expect("it was checked").into_iter().map(in_words).collect()
}

/// What a private chain with no auditor loses.
pub const NO_AUDITOR: &str = "With NO AUDITOR, no key can audit a private chain, keep its whole \
    books, or export its history or its accounts, and a restart then has no export to rely on.";

/// What an order that brings in these `keys` does to the charter.
fn change(order: &Order, keys: &[Contribution], charter: &Charter) -> String {
    let mut words = match *order {
        Order::Seat(id) => format!("SEAT validator {id}."),
        Order::Unseat(id) => {
            let name = charter.validator(id).map_or("", |it| &it.name);
            format!("UNSEAT {}.", member("validator", id, name))
        }
        Order::Admit(id) => format!("ADMIT venue {id}."),
        Order::Rekey(id) => {
            format!("GIVE {} and all its accounts to a new key.", venue(charter, id))
        }
        Order::Remove(id) => {
            format!("REMOVE the key of {}. Its accounts and mandates stay.", venue(charter, id))
        }
        Order::Council { threshold, size } => {
            format!("REPLACE THE WHOLE COUNCIL. {threshold} of these {size} must sign.")
        }
        Order::Auditors(0) => "REMOVE ALL THE AUDITORS.".into(),
        Order::Auditors(count) => {
            format!("REPLACE ALL THE AUDITORS with these {count}. Each can READ EVERY TRADE.")
        }
        Order::Set(ref set) => {
            let one = |(name, value): (&String, _)| {
                let was = charter.parameters.0.get(name).map_or("unset".into(), u64::to_string);
                format!("\n{name:?} to {value} (now {was})")
            };
            format!("SET these parameters.{}", String::from_iter(set.0.iter().map(one)))
        }
        Order::Version(version) => {
            format!("RAISE the protocol to version {version}. Every older program will stop.")
        }
        _ => serde_json::to_string(order).expect("an order has only text, numbers and lists"),
    };
    for Contribution { role, key, name, free_from, .. } in keys {
        words += &format!("\n{}", member("Key", key, name));
        if let Role::Validator { address, api } = role {
            words += &format!(", at {address:?} and {api:?}");
        }
        if let Some(id) = free_from {
            words += &frees(*id);
        }
    }
    words
}

fn frees(id: u64) -> String {
    format!("\nIt FREES the ids from {id} up. Any that the venue has paid could be paid again.")
}

/// How the venues of the charter `new` differ from those of `old`, the one before.
pub fn venue_changes(old: &Charter, new: &Charter) -> Vec<String> {
    let with_key = |order, id: VenueId| {
        let Member { key, name } = &new.venues[id.index()];
        let freed = new.series[old.series.len()..].iter().filter(|series| series.venue == id);
        let freed = freed.map(|series| series.from).min().map(frees).unwrap_or_default();
        format!("{}\n{}{freed}", change(&order, &[], old), member("Key", key, name))
    };
    let admitted = (old.venues.len()..new.venues.len()).map(|at| VenueId(at as u16));
    let rekeyed = VenueSet::from_iter(new.rekeyed_since(old));
    let removed =
        new.removed.iter().filter(|&id| !old.removed.contains(id) || rekeyed.contains(id));
    (admitted.map(|id| with_key(Order::Admit(id), id)))
        .chain(rekeyed.iter().map(|id| with_key(Order::Rekey(id), id)))
        .chain(removed.map(|id| change(&Order::Remove(id), &[], new)))
        .collect()
}
