//! The part of the ledger's state that decrees change, and the rules by which one passes.
//!
//! It is all under the state root, so a checkpoint loses no decree that is waiting for its epoch.
//! The rules are here, and not in the ledger's crate, so that a councillor can try them offline.
//!
//! Invariant: every pending decree was checked against the present charter, and so can take effect.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::charter::check_threshold;
use crate::contribution::is_private_api;
use crate::protocol::{
    MAX_ASSETS, MAX_NAME_BYTES, MAX_PARAMETERS, MAX_PENDING_DECREES, MIN_VALIDATORS,
};
use crate::state::{StateSummary, VenueSet};
use crate::{
    Asset, Charter, Committee, Contribution, Decree, Digest, Domain, Failure, Flaw, Genesis,
    Header, KeyUse, NewAsset, Order, ProofError, Role, Timestamp, wire_struct,
};

const COUNCIL: Domain = Domain::new("tidewater/state-council");

/// A decree that has passed, and whose charter is waiting for the validators.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pending {
    /// When its notice ends: the timestamp of the height at which it passed, and the notice.
    pub due: Timestamp,
    /// The decree, as it was committed.
    pub decree: Arc<Decree>,
}
wire_struct!(Pending { due, decree });

/// What the council has decided so far.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CouncilState {
    /// The chain id.
    pub chain: Digest,
    /// Whether that is a test chain.
    pub test: bool,
    /// The digest of the latest hand-over, or the chain id if there has been none.
    pub hand_over: Digest,
    /// The serial of the last decree that passed, or 0.
    pub serial: u64,
    /// The present epoch's charter.
    pub charter: Arc<Charter>,
    /// Every asset, numbered from 0: those of the genesis, and then those that have been listed.
    pub assets: Vec<Asset>,
    /// The venues that are suspended.
    pub suspended: VenueSet,
    /// This epoch's decrees that would change the charter, oldest first. At most one of them will.
    pub pending: Vec<Pending>,
}
wire_struct!(CouncilState {
    chain,
    test,
    hand_over,
    serial,
    charter,
    assets[MAX_ASSETS],
    suspended,
    pending[MAX_PENDING_DECREES],
});

impl CouncilState {
    /// The state at height 0.
    pub fn first(genesis: &Genesis) -> Self {
        let chain = genesis.chain_id();
        Self {
            chain,
            test: genesis.test,
            hand_over: chain,
            serial: 0,
            charter: Arc::new(Charter::first(genesis)),
            assets: genesis.assets.clone(),
            suspended: VenueSet::default(),
            pending: Vec::new(),
        }
    }

    /// What the [`StateSummary`] holds of it.
    pub fn digest(&self) -> Digest {
        COUNCIL.hash_value(self)
    }

    /// The pending decree of this serial.
    pub fn pending(&self, serial: u64) -> Option<&Pending> {
        self.pending.iter().find(|pending| pending.decree.serial == serial)
    }

    /// Whether `decree` would pass at a height with the timestamp `now`.
    ///
    /// What costs most comes last, when the council is known to have signed.
    pub fn check(&self, decree: &Decree, now: Timestamp) -> Result<(), Failure> {
        let require = |holds: bool, otherwise| if holds { Ok(()) } else { Err(otherwise) };
        require(decree.serial.checked_sub(1) == Some(self.serial), Failure::WrongSerial)?;
        let is_current = (decree.chain, decree.hand_over) == (self.chain, self.hand_over);
        require(is_current, Failure::WrongEpoch)?;
        require(now <= decree.valid_until, Failure::DecreeExpired)?;
        require(decree.is_approved_by(&self.charter), Failure::NotApproved)?;
        self.check_orders(decree).or(Err(Failure::BadOrders))
    }

    /// Whether the orders of `decree` are allowed now, and if not then why, in words.
    pub fn check_orders(&self, decree: &Decree) -> Result<(), Flaw> {
        let (next, orders) = (self.charter.after(decree)?, decree.orders_with_keys()?);
        let mut assets = BTreeSet::from_iter(self.assets.iter().map(|asset| &asset.name));
        for (at, (order, _)) in orders.iter().enumerate() {
            self.check_order(order, &mut assets).map_err(|problem| Order::flaw(at, problem))?;
        }
        self.check_committee(&next)?;
        let problem = format_args!("make more than {MAX_PARAMETERS} parameters");
        Flaw::unless(next.parameters.0.len() <= MAX_PARAMETERS, "orders", problem)?;
        let has_room = self.pending.len() < MAX_PENDING_DECREES || !decree.changes_charter();
        let problem = format_args!("would wait behind {MAX_PENDING_DECREES} pending decrees");
        Flaw::unless(has_room, "orders", problem)?;

        let mut new_keys = BTreeSet::new();
        for (at, (_, joining)) in orders.iter().enumerate() {
            for contribution in *joining {
                let is_first = new_keys.insert(&contribution.key);
                Flaw::unless(is_first, format_args!("orders.{at}"), "brings in one key twice")?;
                self.check_key(contribution).map_err(|problem| Order::flaw(at, problem))?;
            }
        }
        Ok(())
    }

    /// Records a decree that has passed at a height with the timestamp `now`. The ledger opens the
    /// accounts of the assets that it lists.
    pub fn pass(&mut self, decree: &Arc<Decree>, now: Timestamp) {
        assert_eq!(decree.serial, self.serial + 1, "the decree has been checked");
        self.serial = decree.serial;
        for order in &decree.orders {
            match *order {
                Order::Suspend(venue) => self.suspended = self.suspended.with(venue, true),
                // Until the new key takes over, the venue's is still the one that was stolen.
                Order::Resume(venue) if decree.orders.contains(&Order::Rekey(venue)) => {}
                Order::Resume(venue) => self.suspended = self.suspended.with(venue, false),
                Order::List(ref new) => self.assets.push(new.asset()),
                _ => {}
            }
        }
        if decree.changes_charter() {
            let due = now + self.charter.notice_s().saturating_mul(1000);
            self.pending.push(Pending { due, decree: decree.clone() });
        }
    }

    /// The state with which the next epoch begins, if `last` ends this one with a pending decree.
    pub fn after(&self, last: &Header) -> Option<Self> {
        let digest = last.decree.filter(|_| last.epoch == self.charter.epoch)?;
        let decree = &self.pending.iter().find(|one| one.decree.digest() == digest)?.decree;
        let charter = self.charter.after(decree).ok()?;
        let mut suspended = self.suspended.clone();
        for order in &decree.orders {
            if let Order::Resume(venue) = *order
                && decree.orders.contains(&Order::Rekey(venue))
            {
                suspended = suspended.with(venue, false);
            }
        }
        let (hand_over, charter, pending) = (last.digest(), Arc::new(charter), Vec::new());
        Some(Self { hand_over, charter, suspended, pending, ..self.clone() })
    }

    /// The rules that compare one order with the present state. `assets` are the names so far.
    fn check_order<'a>(
        &self,
        order: &'a Order,
        assets: &mut BTreeSet<&'a String>,
    ) -> Result<(), String> {
        let charter = &*self.charter;
        match *order {
            Order::Seat(id) if charter.validator(id).is_some() => Err(format!(
                "seats validator {id}, a number that must rest for an epoch first; take a new one"
            )),
            Order::Unseat(id) if charter.validator(id).is_none() => {
                Err(format!("unseats validator {id}, which does not sit"))
            }
            Order::Rekey(venue)
            | Order::Remove(venue)
            | Order::Suspend(venue)
            | Order::Resume(venue)
            | Order::List(NewAsset { venue, .. })
                if venue.index() >= charter.venues.len() =>
            {
                Err(format!("names venue {venue}, which must be admitted in an earlier epoch"))
            }
            Order::Council { threshold, size } => check_threshold(threshold, size.into()),
            Order::Version(version) if version <= charter.version => Err(format!(
                "sets version {version}, and a version must rise: the chain runs {}",
                charter.version
            )),
            Order::Set(ref set) if set.0.keys().any(|name| name.len() > MAX_NAME_BYTES) => {
                Err("sets a parameter whose name is longer than 64 bytes".into())
            }
            Order::List(ref new) => check_listing(new, assets).map_err(str::to_owned),
            _ => Ok(()),
        }
    }

    /// The validators that stay must be a quorum of the new committee, so that the new epoch can
    /// start before any newcomer has caught up.
    fn check_committee(&self, next: &Charter) -> Result<(), Flaw> {
        let (before, after) = (self.charter.validator_set(), next.validator_set());
        let (size, new) = (after.len(), (after - before).len());
        let problem = format_args!("leave {size} validators, and must leave {MIN_VALIDATORS}");
        Flaw::unless(before == after || size >= MIN_VALIDATORS, "orders", problem)?;
        let most = Committee::of(size.max(1)).max_faulty();
        let problem = format_args!(
            "seat {new} new validators among {size}, and may seat {most}; use several epochs"
        );
        Flaw::unless(new <= most, "orders", problem)
    }

    fn check_key(&self, contribution: &Contribution) -> Result<(), String> {
        let (Contribution { role, usage, key, .. }, charter) = (contribution, &*self.charter);
        let mut others = charter.validators.iter().map(|(_, member)| member).chain(&charter.venues);
        let is_taken = others.any(|member| member.key == *key)
            || *role != Role::Councillor && charter.councillor_of(key).is_some();
        if is_taken {
            return Err(format!("brings in the key {key}, which a member already has"));
        }
        if !self.test && *usage == KeyUse::Test {
            return Err("brings a test key into a real chain".into());
        }
        if !self.test && matches!(role, Role::Validator { api, .. } if !is_private_api(api)) {
            return Err("seats a validator whose API is not https://".into());
        }
        contribution.check().map_err(|flaw| format!("has a contribution whose {flaw}"))
    }
}

fn check_listing<'a>(
    new: &'a NewAsset,
    assets: &mut BTreeSet<&'a String>,
) -> Result<(), &'static str> {
    if !(1..=MAX_NAME_BYTES).contains(&new.name.len()) {
        Err("lists an asset whose name is not 1 to 64 bytes")
    } else if new.decimals > Asset::MAX_DECIMALS {
        Err("lists an asset with more than 18 decimals")
    } else if new.supply >= 1 << 63 {
        Err("lists a supply of 2^63 or more")
    } else if !assets.insert(&new.name) {
        Err("lists an asset under a name that another has")
    } else if assets.len() > MAX_ASSETS {
        Err("lists more assets than 16 bits can number")
    } else {
        Ok(())
    }
}

/// Shows the whole [`CouncilState`] under a state root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CouncilProof {
    /// What the state root is the digest of.
    pub summary: StateSummary,
    /// What `summary.council` is the digest of.
    pub state: Arc<CouncilState>,
}
wire_struct!(CouncilProof { summary, state });

impl CouncilProof {
    /// The council's part of the state that has `state_root`.
    pub fn verify(&self, state_root: Digest) -> Result<&Arc<CouncilState>, ProofError> {
        if self.summary.root() != state_root {
            Err(ProofError::Mismatch("state summary"))
        } else if self.state.digest() != self.summary.council {
            Err(ProofError::Mismatch("council's state"))
        } else {
            Ok(&self.state)
        }
    }
}
