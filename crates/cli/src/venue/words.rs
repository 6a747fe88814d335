//! Amounts, transactions and outcomes in words, the same in every command.

use tidewater_types::{
    AccountId, Asset, Draw, Failure, Instruction, Outcome, Pledge, Posting, Restriction,
    RoomChange, Shortfall, Transaction,
};

use super::assets::Assets;

/// An amount with its decimal point and its asset's name, such as `-12.50 USD`. Where the asset is
/// not known neither is the point, and it says so.
pub fn amount(asset: Option<&Asset>, amount: impl Into<i128>) -> String {
    match asset {
        Some(asset) => asset.display(amount).to_string(),
        None => format!("{} of its asset's smallest unit", amount.into()),
    }
}

/// The same, with a `+` before a credit.
pub fn change(asset: Option<&Asset>, delta: impl Into<i128>) -> String {
    let delta = delta.into();
    format!("{}{}", if delta > 0 { "+" } else { "" }, amount(asset, delta))
}

/// What a transaction asks for, a line for each thing.
pub fn transaction(assets: &Assets, transaction: &Transaction) -> Vec<String> {
    let name = |id| assets.get(id).map_or(format!("asset {id}"), Asset::shown_name);
    let line = match *transaction {
        Transaction::Settle(ref postings) => {
            let posting = |&Posting { account, delta }: &Posting| {
                format!("account {account}: {}", change(assets.of(account), delta))
            };
            return postings.iter().map(posting).collect();
        }
        Transaction::Sweep { from, to, keep } => {
            let keep = amount(assets.of(from), keep);
            format!("sweep all above {keep} from account {from} to account {to}")
        }
        Transaction::Open { asset } => format!("open an account of {}", name(asset)),
        Transaction::Halt { asset } => format!("halt every transfer of {}", name(asset)),
        Transaction::Resume { asset } => format!("end the halt of {}", name(asset)),
        Transaction::Freeze { account } => format!("freeze account {account}"),
        Transaction::Unfreeze { account } => format!("unfreeze account {account}"),
        Transaction::List(ref new) => {
            let new = new.issued_by(Default::default());
            format!("list the asset {}, with {} decimals", new.shown_name(), new.decimals)
        }
        Transaction::Mandate { account, venue, allow: true } => {
            format!("give venue {venue} a mandate on account {account}")
        }
        Transaction::Mandate { account, venue, allow: false } => {
            format!("revoke the mandate of venue {venue} on account {account}")
        }
        Transaction::Funder { account, from: Some(funder) } => {
            format!("make account {funder} the funder of account {account}")
        }
        Transaction::Funder { account, from: None } => {
            format!("leave account {account} without a funder")
        }
        Transaction::Noop {} => "do nothing".into(),
        Transaction::Cap { account, venue } => format!("cap venue {venue} on account {account}"),
        Transaction::Room(RoomChange { meter, adds, amount: room }) => match assets.of(meter) {
            asset if adds => format!("change the room in meter {meter} by {}", change(asset, room)),
            asset => format!("set the room in meter {meter} to {}", amount(asset, room)),
        },
        Transaction::Issue { account, amount: issued } => {
            format!("issue {} into account {account}", amount(assets.of(account), issued))
        }
        Transaction::Redeem { account, amount: redeemed } => {
            format!("redeem {} from account {account}", amount(assets.of(account), redeemed))
        }
        Transaction::Restrict { account, to: Restriction::Pledged(terms) } => {
            format!("pledge account {account} {}", pledge(terms))
        }
        Transaction::Restrict { account, to } => {
            format!("set the restriction on account {account} to {}", to.code())
        }
        Transaction::Net(ref net) => format!("net {} trades", net.trade_count()),
        Transaction::Reopen {} => "reopen after a restart".into(),
        Transaction::Decree(ref decree) => {
            format!("hand in the council's decree {}", decree.serial)
        }
    };
    vec![line]
}

/// `to venue 3 until 2027-01-04T16:00:00Z`.
pub fn pledge(Pledge { venue, until, disputed }: Pledge) -> String {
    let dispute = if disputed { ", DISPUTED since a restart, so nobody can debit it" } else { "" };
    format!("to venue {venue} until {}{dispute}", tidewater_books::Time(until))
}

/// What an outcome says beyond "ok". Only its `instruction` tells the asset of some amounts.
pub fn note(
    assets: &Assets,
    outcome: &Outcome,
    instruction: Option<&Instruction>,
) -> Option<String> {
    let asset = instruction.and_then(source).map_or(assets.only(), |account| assets.of(account));
    Some(match outcome {
        Outcome::Ok => return None,
        Outcome::Opened(account) => format!("opened account {account}"),
        Outcome::Swept(swept) => format!("swept {}", amount(asset, *swept)),
        Outcome::Drew(draws) => draws_in_words(assets, draws).join(", "),
        Outcome::Netted(netted) => {
            let (settled, all) = (netted.settled_count(), netted.trades.len());
            let total = format!("{settled} of {all} trades settled");
            [vec![total], draws_in_words(assets, &netted.draws)].concat().join(", ")
        }
        Outcome::Listed { asset, account } => format!("listed asset {asset} in account {account}"),
        Outcome::Metered(meter) => format!("meter {meter}"),
        Outcome::RoomChanged(delta) => format!("room changed by {}", change(asset, *delta)),
        Outcome::Failed(failure @ Failure::Short(_)) => {
            let lacked = failure.shortfalls().iter().map(|&Shortfall { account, shortfall }| {
                format!("account {account} (short by {})", amount(assets.of(account), shortfall))
            });
            format!("{} in {}", failure.code(), Vec::from_iter(lacked).join(", "))
        }
        Outcome::Failed(failure @ Failure::PledgeLapsed(account)) => format!(
            "{} in account {account}: its `until` has passed. That is in milliseconds, not seconds",
            failure.code()
        ),
        Outcome::Failed(failure @ Failure::Declined) => format!(
            "{}: another venue's account refuses credits, or its funder did not cover it",
            failure.code()
        ),
        Outcome::Failed(failure) => match failure.account() {
            Some(Instruction::STRUCK_OUT)
                if instruction.is_some_and(|it| *it == it.struck_out()) =>
            {
                "struck out of a repeat: it is a sweep or a change of rights, which `reopen --show` \
                 lists, or it failed the first time, or names a number whose meaning may have changed"
                    .into()
            }
            Some(account) => format!("{} in account {account}", failure.code()),
            None => failure.code().into(),
        },
    })
}

fn draws_in_words(assets: &Assets, draws: &[Draw]) -> Vec<String> {
    let in_words = |one: &Draw| {
        let drawn = amount(assets.of(one.account), one.amount);
        format!("account {} drew {drawn} from account {}", one.account, one.funder)
    };
    draws.iter().map(in_words).collect()
}

/// The accounts whose assets a [`note`] needs.
pub fn accounts_in_note(outcome: &Outcome, instruction: Option<&Instruction>) -> Vec<AccountId> {
    match outcome {
        Outcome::Drew(draws) => draws.iter().map(|one| one.account).collect(),
        Outcome::Failed(failure) => failure.shortfalls().iter().map(|one| one.account).collect(),
        Outcome::Netted(netted) => {
            let of_trades = netted.trades.iter().flat_map(|trade| accounts_in_note(&trade, None));
            netted.draws.iter().map(|one| one.account).chain(of_trades).collect()
        }
        Outcome::Swept(_) | Outcome::RoomChanged(_) => Vec::from_iter(instruction.and_then(source)),
        _ => Vec::new(),
    }
}

/// The account whose amount a sweep's or a room's outcome gives.
fn source(instruction: &Instruction) -> Option<AccountId> {
    match instruction.transaction {
        Transaction::Sweep { from, .. } => Some(from),
        Transaction::Room(change) => Some(change.meter),
        _ => None,
    }
}
