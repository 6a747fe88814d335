//! What one venue holds at genesis, and every right that touches its accounts.
//!
//! It is read from the opening state, as validators build it, and judged by the ledger's own
//! [`Standing`], so it cannot differ from what they will enforce.
//!
//! Long lists of account numbers are cut short, but no right is ever left out.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::Serialize;
use tidewater_ledger::State;
use tidewater_ledger::rules::{Powers, Standing};
use tidewater_settings::Opening;
use tidewater_types::state::{Profile, VenueState};
use tidewater_types::{AccountId, Asset, AssetId, Restriction, VenueId, amount};

/// The most runs of a venue's own accounts that are shown one by one.
const MOST_RUNS: usize = 20;
/// The most ranges of account numbers that are shown for one right.
const MOST_RANGES: usize = 8;

#[derive(Serialize)]
pub struct Holdings {
    /// The first of its accounts, in runs that have one asset and one balance.
    accounts: Vec<Run>,
    /// How many more it keeps.
    more_accounts: u32,
    /// What other venues can do to its accounts.
    rights_of_others: Vec<Finding>,
    /// Its own mandates, funders and restrictions.
    arrangements: Vec<Finding>,
    /// Whether its opening is an earlier release's, which shows no administrator, halt or hold.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    may_lack_rights: bool,
    /// In JSON this is in its entry among the members.
    #[serde(skip)]
    ids: VenueState,
}

#[derive(Serialize)]
struct Run {
    first: AccountId,
    last: AccountId,
    asset: AssetId,
    #[serde(with = "amount")]
    balance: u64,
}

/// How some accounts are tied to a venue. Those up to `Issuer` are others' rights.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Tie {
    /// The venue controls them in their keeper's place.
    Administrator,
    /// The venue may take all that they hold.
    UnlimitedMandate,
    /// The venue alone may take all that they hold, until a time.
    Pledge,
    /// They are pledged to the venue, and nobody can debit them until one side gives way.
    DisputedPledge,
    /// The venue may take up to the room of its meters.
    CappedMandate,
    /// They fund an account that the venue may debit, so it reaches them by overdrawing that.
    Draw,
    /// The venue has a meter on them but no mandate.
    IdleMeter,
    /// An account of the venue's names them as its funder, but it has no mandate on them.
    IdleFunder,
    /// The venue issues their asset, and has frozen them.
    Frozen,
    /// The venue issues their asset, which is halted.
    Halted,
    /// The venue issues their asset, and so can freeze them or halt it.
    Issuer,
    /// Their keeper is suspended.
    Suspended,
    /// They draw on an account that the venue keeps.
    FundedBy,
    /// They name an account of the venue's as their funder, but lack the mandate to draw on it.
    NotFundedBy,
    /// The venue keeps them, and the reader has a mandate with no cap.
    YourUnlimitedMandate,
    /// The venue keeps them, and the reader has a capped mandate.
    YourCappedMandate,
    /// They were pledged to the venue, until a time that has passed by this machine's clock.
    LapsedPledge,
    /// They refuse debits.
    NoDebits,
    /// They refuse debits and credits.
    NoMovements,
}

/// All the accounts of one asset that have one tie to one venue.
#[derive(Serialize)]
struct Finding {
    kind: Tie,
    venue: VenueId,
    asset: AssetId,
    count: u32,
    #[serde(with = "amount")]
    balance: u64,
    /// The sum of the meters' rooms. It stops at 2^63 - 1, which no supply exceeds.
    #[serde(with = "amount")]
    room: u64,
    /// The first few ranges of their numbers, each `[first, last]`.
    accounts: Vec<(AccountId, AccountId)>,
}

type Row<'a> = (&'a Profile, u64);

/// One pass over the opening state, for the venue `me`.
struct Survey<'a> {
    /// Any account's profile and balance, unless a private chain hides it.
    find: &'a dyn Fn(AccountId) -> Option<Row<'a>>,
    me: VenueId,
    standing: &'a Standing,
    found: BTreeMap<(Tie, VenueId, AssetId), Finding>,
    /// Ties to the reader's accounts as funders. Many accounts may name one funder, in any order.
    funders: BTreeSet<(AccountId, Tie, VenueId)>,
}

impl<'a> Survey<'a> {
    fn profile(&self, id: AccountId) -> Option<&'a Profile> {
        (self.find)(id).map(|(profile, _)| profile)
    }

    fn row(&self, id: AccountId) -> Row<'a> {
        (self.find)(id).expect("an account that is shown is shown with its meters")
    }

    fn note(&mut self, kind: Tie, venue: VenueId, id: AccountId, meter: Option<AccountId>) {
        let (asset, accounts) = (self.row(id).0.asset, Vec::new());
        let empty = Finding { kind, venue, asset, count: 0, balance: 0, room: 0, accounts };
        let (balance, room) = (self.row(id).1, meter.map_or(0, |meter| self.row(meter).1));
        let finding = self.found.entry((kind, venue, asset)).or_insert(empty);
        finding.count += 1;
        finding.balance += balance;
        finding.room = (finding.room + room).min(i64::MAX as u64);
        let has_space = finding.accounts.len() < MOST_RANGES;
        match finding.accounts.last_mut() {
            Some((_, last)) if last.0 + 1 == id.0 => *last = id,
            _ if has_space => finding.accounts.push((id, id)),
            _ => {}
        }
    }

    fn own_account(&mut self, id: AccountId, profile: &Profile) {
        let me = self.me;
        for venue in profile.mandates.iter().filter(|&venue| venue != me) {
            let meter = profile.meter(venue);
            self.note(
                meter.map_or(Tie::UnlimitedMandate, |_| Tie::CappedMandate),
                venue,
                id,
                meter,
            );
        }
        for idle in profile.meters().iter().filter(|one| !profile.mandates.contains(one.venue)) {
            self.note(Tie::IdleMeter, idle.venue, id, Some(idle.meter));
        }
        if let Some(funder) = profile.funder.and_then(|funder| self.profile(funder)) {
            let kind = if funder.may_be_debited_by(me) { Tie::FundedBy } else { Tie::NotFundedBy };
            self.note(kind, funder.venue, id, None);
        }
        let Powers { acting_keeper, pledge, is_held, is_suspended, is_halted, issuer } =
            self.standing.powers_over(profile);
        for (kind, venue, applies) in [
            (Tie::Administrator, acting_keeper, acting_keeper != me),
            (Tie::Frozen, issuer.unwrap_or(me), profile.frozen),
            (Tie::Halted, issuer.unwrap_or(me), is_halted),
            (Tie::Issuer, issuer.unwrap_or(me), issuer.is_some_and(|it| it != me)),
            (Tie::Suspended, me, is_suspended),
        ] {
            if applies {
                self.note(kind, venue, id, None);
            }
        }
        match profile.restriction {
            Restriction::None => {}
            Restriction::Pledged(recorded) => {
                // The first height of a hold disputes a pledge whose time has passed.
                let kind = match pledge {
                    _ if recorded.disputed => Tie::DisputedPledge,
                    Some(_) => Tie::Pledge,
                    None if is_held => Tie::DisputedPledge,
                    None => Tie::LapsedPledge,
                };
                self.note(kind, recorded.venue, id, None);
            }
            Restriction::Debits => self.note(Tie::NoDebits, me, id, None),
            Restriction::All => self.note(Tie::NoMovements, me, id, None),
        }
    }

    fn other_account(&mut self, id: AccountId, profile: &Profile) {
        if profile.mandates.contains(self.me) {
            let meter = profile.meter(self.me);
            let kind = meter.map_or(Tie::YourUnlimitedMandate, |_| Tie::YourCappedMandate);
            self.note(kind, profile.venue, id, meter);
        }
    }

    /// A draw needs only the right of the short account's keeper, so whoever may debit that account
    /// reaches its funder, with no mandate of its own there.
    fn funded_account(&mut self, funded: &Profile) {
        let me = self.me;
        let is_own = |&funder: &AccountId| self.profile(funder).is_some_and(|it| it.venue == me);
        let Some(funder) = funded.funder.filter(is_own) else { return };
        if self.row(funder).0.may_be_debited_by(funded.venue) {
            let keepers = [funded.venue, self.standing.powers_over(funded).acting_keeper];
            let debtors = funded.mandates.iter().chain(keepers).filter(|&one| one != me);
            self.funders.extend(debtors.map(|venue| (funder, Tie::Draw, venue)));
        } else {
            self.funders.insert((funder, Tie::IdleFunder, funded.venue));
        }
    }
}

impl Holdings {
    pub fn of(me: VenueId, state: &State, standing: &Standing) -> Self {
        let find = |id| Some((state.profiles().get(id)?, state.balance(id)));
        let all = (0..state.account_count()).map(AccountId);
        Self::survey(me, all, &find, standing, state.venues()[me.index()].clone())
    }

    /// The same from one venue's own accounts. It shows every mandate on them, and no other venue
    /// can draw on one without a mandate. `is_told` if the opening gave the `standing`.
    pub fn in_opening(
        Opening { venue, accounts, ids }: &Opening,
        standing: &Standing,
        is_told: bool,
    ) -> Self {
        let find = |id| accounts.get(&id).map(|(profile, balance)| (profile, *balance));
        let found = Self::survey(*venue, accounts.keys().copied(), &find, standing, ids.clone());
        Self { may_lack_rights: !is_told, ..found }
    }

    fn survey<'a>(
        me: VenueId,
        all: impl Iterator<Item = AccountId>,
        find: &'a dyn Fn(AccountId) -> Option<Row<'a>>,
        standing: &'a Standing,
        ids: VenueState,
    ) -> Self {
        let mut survey =
            Survey { standing, find, me, found: BTreeMap::new(), funders: BTreeSet::new() };
        let (mut accounts, mut more_accounts, mut previous) = (Vec::<Run>::new(), 0, None);
        for id in all {
            let (profile, balance) = survey.row(id);
            if profile.meter_of().is_some() {
                continue;
            }
            if previous.replace(profile) != Some(profile) {
                survey.funded_account(profile);
            }
            if profile.venue != me {
                survey.other_account(id, profile);
                continue;
            }
            survey.own_account(id, profile);
            let (asset, has_space) = (profile.asset, accounts.len() < MOST_RUNS);
            match accounts.last_mut() {
                Some(run) if (run.last.0 + 1, run.asset, run.balance) == (id.0, asset, balance) => {
                    run.last = id;
                }
                _ if has_space => accounts.push(Run { first: id, last: id, asset, balance }),
                _ => more_accounts += 1,
            }
        }
        for (funder, kind, venue) in std::mem::take(&mut survey.funders) {
            survey.note(kind, venue, funder, None);
        }
        let is_own_stop = |one: &Finding| one.kind >= Tie::Frozen && one.venue == me;
        let is_others = |one: &Finding| one.kind <= Tie::Issuer && !is_own_stop(one);
        let (rights_of_others, arrangements) = survey.found.into_values().partition(is_others);
        Self {
            accounts,
            more_accounts,
            rights_of_others,
            arrangements,
            may_lack_rights: false,
            ids,
        }
    }

    pub fn write(&self, f: &mut fmt::Formatter<'_>, assets: &[Asset]) -> fmt::Result {
        writeln!(f, "You keep{}", if self.accounts.is_empty() { " NO ACCOUNT." } else { ":" })?;
        for &Run { first, last, asset, balance } in &self.accounts {
            let balance = assets[asset.index()].display(balance);
            if first == last {
                writeln!(f, "  account {first}, with {balance}")?;
            } else {
                writeln!(f, "  accounts {first} to {last}, each with {balance}")?;
            }
        }
        if self.more_accounts > 0 {
            let more = self.more_accounts;
            writeln!(f, "  and {more} more. Compare them all with your books: pass --list FILE")?;
        }
        if self.may_lack_rights {
            writeln!(
                f,
                "Your opening is an earlier release's, and DOES NOT SHOW whether another venue \
                 administers your accounts,\nor a halt or a hold keeps a pledge in force. If this \
                 chain has yet to start, DO NOT ACCEPT IT: have it assembled again."
            )?;
        } else if self.rights_of_others.is_empty() {
            writeln!(f, "No other venue has any right over your accounts.")?;
        }
        for (heading, findings) in [
            ("OTHER VENUES HAVE RIGHTS over your accounts:", &self.rights_of_others),
            ("Your own mandates, funders and restrictions:", &self.arrangements),
        ] {
            if !findings.is_empty() {
                writeln!(f, "{heading}")?;
            }
            findings.iter().try_for_each(|one| writeln!(f, "  {}", one.words(assets)))?;
        }
        self.write_ids(f)?;
        writeln!(f)
    }

    /// Every one is shown. An id that is left out would be paid again, and one that is added never.
    fn write_ids(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.ids.used.runs().len() == 0 {
            return writeln!(
                f,
                "None of your ids is used. One that an earlier chain paid can be paid again."
            );
        }
        writeln!(
            f,
            "Your ids that are used, and that this chain will not pay. Compare them with your books:"
        )?;
        for (first, last) in self.ids.used.runs().map(|run| run.into_inner()) {
            writeln!(f, "  {} to {} (nonces {first} to {last})", first.cycle(), last.cycle())?;
        }
        for (number, digest) in &self.ids.open {
            writeln!(f, "  {number} is only partly paid, as the cycle with digest {digest}")?;
        }
        Ok(())
    }
}

impl Finding {
    fn words(&self, assets: &[Asset]) -> String {
        let (venue, asset) = (self.venue, &assets[self.asset.index()]);
        let (room, them) = (asset.display(self.room), self.describe_accounts(asset));
        match self.kind {
            Tie::UnlimitedMandate => format!("venue {venue} can TAKE EVERYTHING from {them}"),
            Tie::Administrator => {
                format!("venue {venue} ADMINISTERS {them}, and can TAKE EVERYTHING from them")
            }
            Tie::DisputedPledge => format!(
                "the pledge of {them} to venue {venue} is DISPUTED, so you cannot debit them"
            ),
            Tie::Frozen => format!("a FREEZE stops {them}, and keeps any pledge of them in force"),
            Tie::Halted => format!("a HALT of their asset stops {them}"),
            Tie::Issuer => format!("venue {venue} issues their asset, so it can FREEZE {them}"),
            Tie::Suspended => format!("you are SUSPENDED, and cannot debit {them}"),
            Tie::CappedMandate => format!("venue {venue} can take up to {room} from {them}"),
            Tie::Draw => format!(
                "venue {venue} can DRAW on {them}, the funder of an account that it may debit"
            ),
            Tie::IdleMeter => {
                format!("venue {venue} has {room} of room on {them}, but no mandate to use it")
            }
            Tie::IdleFunder => {
                format!("venue {venue} names {them} as a funder, but has no mandate to draw")
            }
            Tie::FundedBy => format!("a funder that venue {venue} keeps covers {them}"),
            Tie::NotFundedBy => {
                format!(
                    "a funder that venue {venue} keeps is named by {them}, but you may NOT draw"
                )
            }
            Tie::YourUnlimitedMandate => {
                format!("you can take everything from venue {venue}'s {them}")
            }
            Tie::YourCappedMandate => {
                format!("you can take up to {room} from venue {venue}'s {them}")
            }
            Tie::NoDebits => format!("debits are refused on {them}"),
            Tie::Pledge => {
                format!("venue {venue} holds a PLEDGE of {them}, and alone may debit them")
            }
            Tie::LapsedPledge => format!("the pledge of {them} to venue {venue} has LAPSED"),
            Tie::NoMovements => format!("debits and credits are refused on {them}"),
        }
    }

    /// `account 3 (5.00 USD)`, or `accounts 3 to 9, 12 and 40 more (70.00 USD in all)`.
    fn describe_accounts(&self, asset: &Asset) -> String {
        let range = |&(first, last): &(AccountId, AccountId)| {
            if first == last { first.to_string() } else { format!("{first} to {last}") }
        };
        let numbers = Vec::from_iter(self.accounts.iter().map(range)).join(", ");
        let shown: u32 = self.accounts.iter().map(|(first, last)| last.0 - first.0 + 1).sum();
        let balance = asset.display(self.balance);
        match (self.count, self.count - shown) {
            (1, _) => format!("account {numbers} ({balance})"),
            (_, 0) => format!("accounts {numbers} ({balance} in all)"),
            (_, more) => format!("accounts {numbers} and {more} more ({balance} in all)"),
        }
    }
}
