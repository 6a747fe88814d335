//! Members and orders in plain words.
//!
//! Every name and address in a decree that has been checked is printable ASCII, so none can draw a
//! false line on a terminal. An asset's name need not be, and is escaped.

use tidewater_types::state::CouncilState;
use tidewater_types::{
    Charter, Contribution, Decree, Member, NOTICE_S, Order, Role, ValidatorId, VenueId,
};

/// `venue 7 "Alder Bank"`, or without the name if it has none.
pub fn member(role: &str, number: impl std::fmt::Display, name: &str) -> String {
    if name.is_empty() { format!("{role} {number}") } else { format!("{role} {number} {name:?}") }
}

pub fn venue(charter: &Charter, id: VenueId) -> String {
    member("venue", id, charter.venues.get(id.index()).map_or("", |venue| &venue.name))
}

pub fn validator(charter: &Charter, id: ValidatorId) -> String {
    member("validator", id, charter.validator(id).map_or("", |validator| &validator.name))
}

/// A length of time, in the largest unit that divides it.
pub fn duration(seconds: u64) -> String {
    let units = [(86_400, "day"), (3600, "hour"), (60, "minute")];
    let unit = units.into_iter().find(|&(length, _)| seconds > 0 && seconds.is_multiple_of(length));
    let (length, name) = unit.unwrap_or((1, "second"));
    format!("{} {name}{}", seconds / length, if seconds == length { "" } else { "s" })
}

/// What each order of a decree would do to `state`. A sentence may run over several lines.
pub fn orders(decree: &Decree, state: &CouncilState) -> Vec<String> {
    let orders = decree.orders_with_keys().unwrap_or_default().into_iter();
    orders.map(|(one, joining)| order(one, joining, decree, &state.charter)).collect()
}

fn order(order: &Order, joining: &[Contribution], decree: &Decree, charter: &Charter) -> String {
    match (order, joining) {
        (
            &Order::Seat(id),
            [Contribution { role: Role::Validator { address, api }, key, name, .. }],
        ) => format!(
            "SEAT {}. It will see every transaction, and help to order and certify them.\n\
             Its key is {key}.\nIt is at {address}, with its API at {api}.",
            member("validator", id, name)
        ),
        (&Order::Unseat(id), _) => {
            format!("UNSEAT {}. Its key will certify nothing new.", validator(charter, id))
        }
        (&Order::Admit(id), [Contribution { key, name, .. }]) => format!(
            "ADMIT {}. It will be able to read every transaction, and to open accounts.\n\
             It gets no account and no mandate.\nIts key is {key}.",
            member("venue", id, name)
        ),
        (&Order::Rekey(id), [Contribution { key, name, .. }]) => format!(
            "REPLACE THE KEY of {}. Whoever holds the new key WILL CONTROL ALL OF ITS ACCOUNTS.\n\
             The new key is {key}{}.\nAsk the venue, by a way that you trust, whether that is its own.",
            venue(charter, id),
            if name.is_empty() { String::new() } else { format!(", under the name {name:?}") }
        ),
        (&Order::Remove(id), _) => format!(
            "REMOVE {}. Its key will sign and read nothing. Its accounts stay,\n\
             and whoever holds a mandate on one can still debit it.",
            venue(charter, id)
        ),
        (&Order::Council { threshold, .. }, _) => council(threshold, joining, charter),
        (Order::Set(set), _) if set.0.is_empty() => {
            "BEGIN a new epoch, with no new parameter.".into()
        }
        (Order::Set(set), _) => {
            let change = |(name, &value): (&String, &u64)| match charter.parameters.0.get(name) {
                Some(&old) if name == NOTICE_S => format!(
                    "SET the notice that operators get of later changes to {}. It is {}.",
                    duration(value),
                    duration(old)
                ),
                Some(old) => format!("SET {name} to {value}. It is {old}."),
                None => format!("SET the new parameter {name:?} to {value}."),
            };
            Vec::from_iter(set.0.iter().map(change)).join("\n")
        }
        (Order::Version(version), _) => format!(
            "UPGRADE the protocol from version {} to {version}. That cannot be undone, and a validator\n\
             whose program lacks version {version} will stop. Count those that have it first.",
            charter.version
        ),
        (&Order::Suspend(id), _) => format!(
            "SUSPEND {} at once. All that it signs will fail, and so will every debit\n\
             of its accounts. Credits will still reach them.",
            venue(charter, id)
        ),
        (&Order::Resume(id), _) if decree.orders.contains(&Order::Rekey(id)) => {
            format!("RESUME {}, but only when its new key takes over.", venue(charter, id))
        }
        (&Order::Resume(id), _) => format!(
            "RESUME {} at once, with the key and the mandates that it has now.",
            venue(charter, id)
        ),
        (Order::List(new), _) => format!(
            "LIST the asset {} at once, with {} decimals. Its whole supply, {},\n\
             goes to a new account of {}. No more can ever be made.",
            new.asset().shown_name(),
            new.decimals,
            new.asset().display(new.supply),
            venue(charter, new.venue)
        ),
        (Order::Seat(_) | Order::Admit(_) | Order::Rekey(_), _) => {
            unreachable!("each is paired with one contribution of its role")
        }
    }
}

fn council(threshold: u8, joining: &[Contribution], charter: &Charter) -> String {
    let mut lines = vec![format!(
        "REPLACE THE COUNCIL, which is {} of {}. Any {threshold} of these {} will be able to replace\n\
         any key, and so TAKE ANY ACCOUNT:",
        charter.threshold,
        charter.councillors.len(),
        joining.len()
    )];
    for (number, Contribution { key, name, .. }) in joining.iter().enumerate() {
        let standing = if charter.councillor_of(key).is_some() { "stays" } else { "NEW" };
        lines.push(format!("  {}  {key}  {standing}", member("councillor", number, name)));
    }
    for (number, Member { key, name }) in charter.councillors.iter().enumerate() {
        if joining.iter().all(|one| one.key != *key) {
            lines.push(format!("The present {} LEAVES.", member("councillor", number, name)));
        }
    }
    lines.join("\n")
}

/// Numbers the sentences, and indents their later lines.
pub fn numbered(sentences: &[String], indent: &str) -> String {
    let line = |(number, sentence): (usize, &String)| {
        format!("{indent}{number:>2}. {}\n", sentence.replace('\n', &format!("\n{indent}    ")))
    };
    (1..).zip(sentences).map(line).collect()
}
