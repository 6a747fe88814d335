//! Everything about a genesis that its assembler could have abused, for a member to read.
//!
//! Every name and address is escaped, or an assembler could draw a false line on the terminal.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;
use serde_json::Value;
use tidewater_ledger::{Decision, State};
use tidewater_types::contribution::is_private_api;
use tidewater_types::state::VenueState;
use tidewater_types::{
    AccountId, AccountsFile, Asset, AssetId, AssetKind, Chain, Council, Digest, Genesis,
    MemberNames, Protocol, PublicKey, Rules, UsedNonces, ValidatorEntry, VenueId, Versions, amount,
};

use super::holdings::Holdings;
use crate::council::{decision_in_words, member};
use crate::operator::setup::usual_archives;

pub const WITHOUT_A_COUNCIL: &str = "\
    There is NO COUNCIL. Until a quorum of the validators stops and founds one:\n  \
    nobody can stop a STOLEN venue key or a defaulter, or replace a lost key\n  \
    no venue, validator or asset can be added or removed\n  \
    validators that sign different plans for a hand-over may have to found a new chain";

#[derive(Serialize)]
pub struct Summary {
    chain_id: Digest,
    name: String,
    test: bool,
    private: bool,
    /// Whether every member has signed its entry. On a real chain each has.
    signed: bool,
    validators: usize,
    max_faulty: usize,
    /// The validators that `setup` makes archives, unless their operators say no.
    archives: Vec<usize>,
    venues: usize,
    accounts: u64,
    accounts_file: Option<AccountsFile>,
    #[serde(skip)]
    has_accounts: bool,
    open_quota: u64,
    protocol_version: u32,
    protocol: Protocol,
    /// Empty if they are in a file of accounts that was not given.
    assets: Vec<Supply>,
    members: Members,
    #[serde(skip_serializing_if = "Option::is_none")]
    council: Option<Council>,
    #[serde(skip_serializing_if = "MemberNames::is_empty")]
    names: MemberNames,
    /// The suspensions and administrators that it starts with, from an earlier chain.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub decided: Vec<Decision>,
    pub you: Option<Member>,
}

#[derive(Serialize)]
struct Supply {
    name: String,
    decimals: u8,
    #[serde(skip_serializing_if = "Option::is_none")]
    kind: Option<AssetKind>,
    #[serde(skip_serializing_if = "Option::is_none")]
    issuer: Option<VenueId>,
    #[serde(with = "amount")]
    supply: u64,
}

#[derive(Serialize)]
struct Members {
    validators: Vec<ValidatorEntry>,
    venues: Vec<VenueEntry>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    auditors: Vec<PublicKey>,
}

#[derive(Serialize)]
struct VenueEntry {
    key: PublicKey,
    /// What it keeps of each asset in which it has an account, if the accounts are known.
    keeps: Option<BTreeMap<AssetId, Kept>>,
    /// The nonces that it starts with used, and the cycles that it starts with partly paid.
    used: Option<UsedNonces>,
    open: Option<Vec<(u64, Digest)>>,
}

#[derive(Clone, Default, Serialize)]
struct Kept {
    accounts: u32,
    #[serde(with = "amount")]
    balance: u64,
}

/// The member whose contribution was given.
#[derive(Serialize)]
pub struct Member {
    pub role: &'static str,
    pub number: usize,
    #[serde(flatten)]
    pub holdings: Option<Holdings>,
}

impl Summary {
    /// `opening` is the state at height 0, unless that is in a file which was not given.
    pub fn new(chain: &Chain, opening: Option<&State>) -> Self {
        let genesis = chain.genesis();
        let supply = |(Asset { name, decimals, kind, issuer }, supply)| Supply {
            name,
            decimals,
            kind,
            issuer,
            supply,
        };
        let supplies = opening.map_or_else(|| genesis.supplies.clone(), State::supplies);
        let members = Members {
            validators: genesis.validators.clone(),
            venues: venues(genesis, opening),
            auditors: genesis.auditors.clone(),
        };
        Self {
            chain_id: chain.id(),
            name: genesis.name.clone(),
            test: genesis.test,
            private: genesis.private,
            has_accounts: opening.is_some(),
            signed: !genesis.signatures.is_empty(),
            validators: chain.committee().size(),
            max_faulty: chain.committee().max_faulty(),
            archives: (0..usual_archives(chain)).collect(),
            venues: genesis.venues.len(),
            accounts: genesis.account_count(),
            accounts_file: genesis.accounts_file,
            open_quota: genesis.open_quota,
            protocol_version: genesis.protocol_version,
            protocol: genesis.protocol,
            assets: genesis.assets.iter().cloned().zip(supplies).map(supply).collect(),
            members,
            council: genesis.council.clone(),
            names: genesis.names.clone(),
            decided: (opening.and_then(State::council))
                .map_or_else(Vec::new, |council| Decision::in_force(&genesis.assets, council)),
            you: None,
        }
    }

    fn write_parameters(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Quota       each venue may open {} accounts or meters", self.open_quota)?;
        if self.protocol_version != Versions::OURS.protocol {
            let warning = match Rules::of(self.protocol_version).can_be_run() {
                true => "it has FAULTS that the newest protocol mends",
                false => "this program can migrate such a chain, and CANNOT found one",
            };
            writeln!(f, "Version     protocol {}: {warning}", self.protocol_version)?;
        }
        if self.protocol == Protocol::default() {
            return writeln!(f, "Protocol    the default parameters");
        }
        let json = |protocol| serde_json::to_value(protocol).map_err(|_| fmt::Error);
        let (Value::Object(ours), usual) = (json(self.protocol)?, json(Protocol::default())?)
        else {
            unreachable!("the parameters are a struct");
        };
        for (name, value) in ours.iter().filter(|&(name, value)| usual[name] != *value) {
            writeln!(f, "Protocol    {name} = {value}, NOT the default of {}", usual[name])?;
        }
        Ok(())
    }

    fn write_members(&self, f: &mut fmt::Formatter<'_>, assets: &[Asset]) -> fmt::Result {
        let signed = if self.signed { "each signed by its own key" } else { "NOT signed" };
        writeln!(f, "\nThe members, {signed}. Every number must be someone you know:")?;
        for (number, ValidatorEntry { key, address, api }) in
            self.members.validators.iter().enumerate()
        {
            let warning = if is_private_api(api) { "" } else { ", in PLAIN HTTP" };
            let (address, api) = (address.escape_debug(), api.escape_debug());
            let who = named("validator", number, &self.names.validators);
            writeln!(f, "  {who}  {key}  at {address}, API {api}{warning}")?;
        }
        for (number, VenueEntry { key, keeps, used, .. }) in self.members.venues.iter().enumerate()
        {
            write!(f, "  {}  {key}", named("venue", number, &self.names.venues))?;
            if let Some(keeps) = keeps {
                let accounts: u32 = keeps.values().map(|kept| kept.accounts).sum();
                write!(f, "  keeps {accounts} account{}", if accounts == 1 { "" } else { "s" })?;
                for (asset, kept) in keeps.iter().filter(|(_, kept)| kept.balance > 0) {
                    write!(f, ", {}", assets[asset.index()].display(kept.balance))?;
                }
            }
            if let Some(last) = used.as_ref().and_then(|used| used.runs().next_back()) {
                write!(f, ", and has used ids up to {}", last.end().cycle())?;
            }
            writeln!(f)?;
        }
        for (number, key) in self.members.auditors.iter().enumerate() {
            writeln!(
                f,
                "  {}  {key}  READS EVERYTHING",
                named("auditor", number, &self.names.auditors)
            )?;
        }
        let Some(Council { threshold, notice_s, members }) = &self.council else {
            return writeln!(f, "{WITHOUT_A_COUNCIL}");
        };
        for (number, key) in members.iter().enumerate() {
            writeln!(f, "  {}  {key}", named("councillor", number, &self.names.councillors))?;
        }
        writeln!(
            f,
            "Any {threshold} of the councillors can, at once and with nobody else's consent:\n  \
             suspend any venue, and block its pledgees\n  \
             GIVE AWAY ALL ITS ACCOUNTS, by naming another venue their administrator\n  \
             VOID its pledges, resume it, or lift the hold that a restart has put on it\n  \
             list assets, and let any venue ISSUE ANY ASSET without limit\n\
             After {notice_s} s of notice, or in a hand-over, and with a quorum of the validators, they can:\n  \
             REPLACE OR REMOVE ANY VENUE'S KEY, and admit venues\n  \
             replace the validators, the council, and the auditors, who read everything\n  \
             change the parameters and the notice, make the chain private, and upgrade it\n\
             If fewer than {threshold} keep their keys, the chain can NEVER be upgraded, or restarted after lost disks."
        )
    }
}

fn named(role: &str, number: usize, names: &[String]) -> String {
    member(role, number, names.get(number).map_or("", String::as_str))
}

fn venues(genesis: &Genesis, opening: Option<&State>) -> Vec<VenueEntry> {
    let mut keeps = vec![BTreeMap::<AssetId, Kept>::new(); genesis.venues.len()];
    if let Some(state) = opening {
        for id in (0..state.account_count()).map(AccountId) {
            if let Some(profile) = state.profiles().get(id).filter(|one| one.meter_of().is_none()) {
                let kept = keeps[profile.venue.index()].entry(profile.asset).or_default();
                kept.accounts += 1;
                kept.balance += state.balance(id);
            }
        }
    }
    let entry = |(number, (key, keeps))| {
        let leaf = opening.and_then(|state| state.venues().get(number));
        let (used, open) =
            leaf.map(|leaf: &VenueState| (leaf.used.clone(), leaf.open.clone())).unzip();
        VenueEntry { key, keeps: opening.map(|_| keeps), used, open }
    };
    genesis.venues.iter().cloned().zip(keeps).enumerate().map(entry).collect()
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind =
            if self.test { "a TEST chain, which strangers may read" } else { "a real chain" };
        writeln!(f, "Name        {:?}, {kind}", self.name)?;
        f.write_str(if self.private {
            "Private     a venue sees its own accounts; operators and auditors see EVERYTHING\n"
        } else {
            "Open        every venue sees EVERY trade and balance\n"
        })?;
        writeln!(f, "Validators  {}, of which {} may fail", self.validators, self.max_faulty)?;
        if !self.archives.is_empty() {
            let archives = Vec::from_iter(self.archives.iter().map(usize::to_string)).join(", ");
            writeln!(
                f,
                "Archives    {archives}, unless their operators pass --no-archive to setup"
            )?;
        }
        writeln!(f, "Venues      {}", self.venues)?;
        writeln!(f, "Accounts    {}", self.accounts)?;
        if let Some(file) = self.accounts_file {
            let checked = match (self.has_accounts, self.private) {
                (true, _) => "checked",
                (false, true) => "each validator checks it, and the supplies",
                (false, false) => "NOT checked: pass --accounts",
            };
            writeln!(f, "Their file  {} ({checked})", file.digest)?;
        }
        for decision in &self.decided {
            writeln!(f, "In force    {}", decision_in_words(decision))?;
        }
        let asset = |one: &Supply| Asset { decimals: one.decimals, ..one.name.clone().into() };
        let assets = Vec::from_iter(self.assets.iter().map(asset));
        for (number, (asset, one)) in assets.iter().zip(&self.assets).enumerate() {
            let odd = if asset.name.is_ascii() { "" } else { ", whose name is NOT ASCII" };
            writeln!(f, "Supply      {} (asset {number}{odd})", asset.display(one.supply))?;
            if let Some(kind) = one.kind {
                writeln!(f, "            It is a {}.", kind.name())?;
            }
            if let Some(issuer) = one.issuer {
                writeln!(f, "            Venue {issuer} can ISSUE MORE of it, without limit.")?;
            }
        }
        self.write_parameters(f)?;
        self.write_members(f, &assets)?;
        writeln!(f)?;
        if let Some(Member { role, number, holdings }) = &self.you {
            writeln!(f, "You are     {role} {number}")?;
            holdings.iter().try_for_each(|holdings| holdings.write(f, &assets))?;
        }
        write!(f, "Chain id    {}", self.chain_id)
    }
}
