//! The part of the ledger's state that decrees change, and how it passes from epoch to epoch.
//!
//! ```text
//!            a decree changes the charter              a quorum's `ready` notes
//! no pending ---------------------------->  pending  ---------------------------> ended
//!     ^                                    |       ^                                |
//!     |                                    +-------+ the next such decree           |
//!     +------------------------------------ `next_epoch` ---------------------------+
//! ```
//!
//! It is all under the state root, so a checkpoint loses no decree that is waiting for its epoch.
//! The rules are here, and not in the ledger's crate, so that a councillor can try them offline.
//!
//! Invariant: the pending decree can be carried out on the present charter.

use std::sync::Arc;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::protocol::council::{
    MAX_ASSETS, MAX_COUNCILLORS, MAX_NAME_BYTES, MAX_PARAMETERS, MAX_SERIES,
};
use crate::protocol::suspending::SUSPENSION_EPOCHS;
use crate::protocol::{MAX_BATCH_BYTES, MAX_VALIDATORS};
use crate::schema::Amount;
use crate::state::{Hold, StateSummary, Superseded, VenueSet};
use crate::{
    Administration, Asset, AssetId, AssetKind, Chain, Charter, Committee, DecodeError, Decree,
    Digest, Domain, Epoch, Failure, Flaw, Genesis, Lister, Note, Plan, Pledgees, ProofError,
    Reader, Suspension, Time, Timestamp, ValidatorId, ValidatorSet, VenueId, Wire, amount,
    wire_struct,
};

/// No renewal of a quota takes `account_limit` above this. The other numbers are kept for new venues
/// and for recoveries, and a lack of them never keeps a key from being replaced.
const RENEWAL_LIMIT: u64 = 1 << 31;

const COUNCIL: Domain = Domain::new("tidewater/state-council");

/// What the ledger holds about one asset.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(rename = "Asset")]
pub struct AssetState {
    /// What people call it.
    pub name: String,
    /// How many digits of an amount come after the point.
    pub decimals: u8,
    /// What it is, if the genesis or the council has said.
    pub kind: Option<AssetKind>,
    /// The venue that may issue and redeem it, if any may.
    pub issuer: Option<VenueId>,
    /// The sum of its balances. Below 2^63.
    #[serde(with = "amount")]
    #[schemars(with = "Amount")]
    pub outstanding: u64,
    /// If its issuer has halted it, the lowest timestamp of any height since.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub halted_since: Option<Timestamp>,
}

/// All but its halt, which [`CouncilState`] puts after the fields that protocol 11 has.
impl Wire for AssetState {
    const MIN_BYTES: usize = 5;

    fn put(&self, out: &mut Vec<u8>) {
        self.name.put(out);
        ((self.decimals, self.kind), (self.issuer, self.outstanding)).put(out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (name, ((decimals, kind), (issuer, outstanding))) = reader.take()?;
        Ok(Self::new(Asset { name, decimals, kind, issuer }, outstanding))
    }
}

impl AssetState {
    /// One that is not halted.
    pub fn new(Asset { name, decimals, kind, issuer }: Asset, outstanding: u64) -> Self {
        Self { name, decimals, kind, issuer, outstanding, halted_since: None }
    }

    /// All but how much there is.
    pub fn asset(&self) -> Asset {
        let Self { decimals, kind, issuer, .. } = *self;
        Asset { name: self.name.clone(), decimals, kind, issuer }
    }
}

/// A decree that has passed, and whose charter is waiting for the validators.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Pending {
    /// When its notice ends. This is no [`Time`], or a setback would end every notice at once.
    pub due: Timestamp,
    /// The validators that have said since then that they are ready.
    pub ready: ValidatorSet,
    /// The decree, as it was committed.
    pub decree: Arc<Decree>,
}
wire_struct!(Pending { due, ready, decree });

/// What the council has decided so far.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CouncilState {
    /// The chain id.
    pub chain: Digest,
    /// Whether that is a test chain.
    pub test: bool,
    /// How many accounts each venue may open.
    pub open_quota: u64,
    /// The most accounts that there can be: those of the genesis, one for each asset that has been
    /// listed, and every quota that a venue has been given.
    pub account_limit: u32,
    /// The digest of the latest hand-over, or the chain id if there has been none.
    pub hand_over: Digest,
    /// The serial of the last decree that passed, or 0.
    pub serial: u64,
    /// The present epoch's charter.
    pub charter: Arc<Charter>,
    /// Every asset, numbered from 0: those of the genesis, and then those that have been listed.
    pub assets: Vec<AssetState>,
    /// The venues whose accounts may not be debited.
    pub suspended: VenueSet,
    /// Those of them that still have the key that they were suspended with.
    pub suspended_keys: VenueSet,
    /// The suspended venues that have an administrator, in rising order.
    pub administrations: Vec<Administration>,
    /// The latest decree of this epoch that changes the charter.
    pub pending: Option<Pending>,
    /// The suspended venues whose pledgees keep their rights. There are none before protocol 12.
    #[serde(default, skip_serializing_if = "VenueSet::is_empty")]
    pub honours_pledges: VenueSet,
    /// The venues that have not reopened since a restart, in rising order. Protocol 11 holds none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub holds: Vec<Hold>,
    /// The venues that may list assets of their own, in rising order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub listers: Vec<Lister>,
    /// Which signed suspensions can no longer pass.
    #[serde(default, skip_serializing_if = "Superseded::is_empty")]
    pub superseded: Superseded,
}

/// Whether a state with this charter has halts and the fields after `pending`, which came together.
fn has_later_fields(charter: &Charter) -> bool {
    charter.rules().has_holds()
}

impl Wire for CouncilState {
    fn put(&self, out: &mut Vec<u8>) {
        ((self.chain, self.test), (self.open_quota, self.account_limit)).put(out);
        (self.hand_over, self.serial).put(out);
        self.charter.put(out);
        self.assets.put(out);
        self.suspended.put(out);
        self.suspended_keys.put(out);
        self.administrations.put(out);
        self.pending.put(out);
        if has_later_fields(&self.charter) {
            self.honours_pledges.put(out);
            self.holds.put(out);
            Vec::from_iter(self.halts()).put(out);
            self.listers.put(out);
            self.superseded.put(out);
        }
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let mut state = Self {
            chain: reader.take()?,
            test: reader.take()?,
            open_quota: reader.take()?,
            account_limit: reader.take()?,
            hand_over: reader.take()?,
            serial: reader.take()?,
            charter: reader.take()?,
            assets: reader.list(MAX_ASSETS, "assets")?,
            suspended: reader.take()?,
            suspended_keys: reader.take()?,
            administrations: reader.take()?,
            pending: reader.take()?,
            honours_pledges: VenueSet::default(),
            holds: Vec::new(),
            listers: Vec::new(),
            superseded: Superseded::default(),
        };
        if has_later_fields(&state.charter) {
            state.honours_pledges = reader.take()?;
            state.holds = reader.list(1 << u16::BITS, "holds")?;
            let halts: Vec<(AssetId, Timestamp)> = reader.list(MAX_ASSETS, "halts")?;
            let is_known = halts.last().is_none_or(|(id, _)| id.index() < state.assets.len());
            if !is_known || !halts.is_sorted_by(|lower, higher| lower.0 < higher.0) {
                return Err(DecodeError::Invalid("halts"));
            }
            for (asset, since) in halts {
                state.assets[asset.index()].halted_since = Some(since);
            }
            state.listers = reader.list(1 << u16::BITS, "listers")?;
            state.superseded = reader.take()?;
        }
        Ok(state)
    }
}

impl CouncilState {
    /// The state at height 0 of a checked genesis, whose accounts hold `supplies` of the assets.
    pub fn first(genesis: &Genesis, supplies: &[u64]) -> Self {
        assert_eq!(supplies.len(), genesis.assets.len());
        let chain = genesis.chain_id();
        let quotas = genesis.open_quota * genesis.venues.len() as u64;
        let state = |(asset, &outstanding)| AssetState::new(asset, outstanding);
        Self {
            chain,
            test: genesis.test,
            open_quota: genesis.open_quota,
            account_limit: (genesis.account_count() + quotas).try_into().expect("it is checked"),
            hand_over: chain,
            serial: 0,
            charter: Arc::new(Charter::first(genesis)),
            assets: genesis.assets.iter().cloned().zip(supplies).map(state).collect(),
            suspended: VenueSet::default(),
            suspended_keys: VenueSet::default(),
            administrations: Vec::new(),
            pending: None,
            honours_pledges: VenueSet::default(),
            holds: Vec::new(),
            listers: Vec::new(),
            superseded: Superseded::default(),
        }
    }

    /// Each asset that is halted, and since when.
    pub fn halts(&self) -> impl Iterator<Item = (AssetId, Timestamp)> {
        let assets = (0..=u16::MAX).map(AssetId).zip(&self.assets);
        assets.filter_map(|(id, asset)| Some((id, asset.halted_since?)))
    }

    /// The most bytes that its encoding can take, while there are no more than this many venues.
    pub fn max_bytes(genesis: &Genesis, venues: usize) -> usize {
        /// Enough for a member, a parameter, a series or an asset: a name, a key and some numbers.
        const ENTRY: usize = MAX_NAME_BYTES + 48;
        let members = MAX_VALIDATORS + MAX_COUNCILLORS + crate::MAX_AUDITORS + 3 * venues;
        let entries = members + MAX_PARAMETERS + MAX_SERIES + MAX_ASSETS + SUSPENSION_EPOCHS;
        // Nothing bounds the name of an asset of the genesis.
        let names: usize = genesis.assets.iter().map(|asset| asset.name.len()).sum();
        ENTRY * entries + names + MAX_BATCH_BYTES
    }

    /// What the [`StateSummary`] holds of it.
    pub fn digest(&self) -> Digest {
        COUNCIL.hash_value(self)
    }

    /// Whether a batch that `venue` signs can commit.
    pub fn has_working_key(&self, venue: VenueId) -> bool {
        self.charter.venue_key(venue).is_some() && !self.suspended_keys.contains(venue)
    }

    /// The suspension of the accounts of `venue`, if they are suspended.
    pub fn suspension_of(&self, venue: VenueId) -> Option<Suspension> {
        self.suspended.contains(venue).then(|| Suspension::of(venue, &self.honours_pledges))
    }

    /// Suspends a venue's accounts and its key. The choice about pledgees replaces any earlier one.
    pub(super) fn suspend(&mut self, suspension: Suspension) {
        self.suspend_accounts(suspension);
        self.suspended_keys = self.suspended_keys.with(suspension.venue, true);
    }

    /// The same, but leaves the venue's key as it is.
    pub fn suspend_accounts(&mut self, Suspension { venue, pledgees }: Suspension) {
        self.suspended = self.suspended.with(venue, true);
        self.honours_pledges = self.honours_pledges.with(venue, pledgees == Pledgees::Keep);
    }

    /// The venue that acts in the place of `venue`, if that is suspended and the council named one.
    pub fn administrator_of(&self, venue: VenueId) -> Option<VenueId> {
        self.administrations.iter().find(|one| one.venue == venue).map(|one| one.by)
    }

    /// Whether `reader` may read `venue`'s accounts, views and receipts on a private chain.
    pub fn reads_as(&self, reader: VenueId, venue: VenueId) -> bool {
        self.has_working_key(reader)
            && (reader == venue || self.administrator_of(venue) == Some(reader))
    }

    /// Every venue that `reader` [reads as](Self::reads_as), in rising order.
    pub fn read_by(&self, reader: VenueId) -> Vec<VenueId> {
        let venues = self.administrations.iter().map(|it| it.venue).chain([reader]);
        let venues = std::collections::BTreeSet::from_iter(venues);
        venues.into_iter().filter(|&venue| self.reads_as(reader, venue)).collect()
    }

    /// The state that `decree` leaves at a height with the time `now`, or why it fails. The ledger
    /// opens the accounts of the assets that it lists.
    ///
    /// What costs most comes last, when the council is known to have signed.
    pub fn pass(&self, decree: &Arc<Decree>, now: Time) -> Result<Self, Failure> {
        let require = |holds: bool, otherwise| if holds { Ok(()) } else { Err(otherwise) };
        if !self.is_standing_suspension(decree) {
            require(decree.serial.checked_sub(1) == Some(self.serial), Failure::WrongSerial)?;
            let is_current = (decree.chain, decree.hand_over) == (self.chain, self.hand_over);
            require(is_current, Failure::WrongEpoch)?;
        }
        require(now <= decree.deadline, Failure::DecreeExpired)?;
        require(decree.is_approved_by(&self.charter), Failure::NotApproved)?;
        self.carry_out(decree, now.ms).or(Err(Failure::BadOrders))
    }

    /// Counts a validator's note at a height with the timestamp `now`. A note that is early, is a
    /// stranger's, or names any but the pending decree changes nothing.
    pub fn take_note(&mut self, author: ValidatorId, note: Note, now: Timestamp) {
        if let Note::Ready(digest) = note
            && let Some(pending) = &mut self.pending
            && pending.due <= now
            && !pending.ready.contains(author)
            && self.charter.validator(author).is_some()
            && pending.decree.digest() == digest
        {
            pending.ready.insert(author);
        }
    }

    /// The decree that ends this epoch, once a quorum is ready for it.
    pub fn closing_decree(&self) -> Option<&Arc<Decree>> {
        let Pending { ready, decree, .. } = self.pending.as_ref()?;
        Committee::of(self.charter.validators.len()).is_quorum(*ready).then_some(decree)
    }

    /// The state with which the next epoch begins, if `decree` gives it its charter in the
    /// hand-over with this digest.
    pub fn next_epoch(&self, decree: &Decree, hand_over: Digest) -> Result<Self, Flaw> {
        let mut next = self.under(self.charter.after(decree)?, hand_over)?;
        let renewed = self.renewed_by_decree(&next.charter);
        next.claim_numbers(next.charter.quotas_of(renewed, self.open_quota))?;
        next.carry_suspensions_from(self);
        Ok(next)
    }

    /// The same as [`Self::renewed_under`] for a decree's `charter`. Protocol 11 renews none.
    pub fn renewed_by_decree(&self, charter: &Charter) -> Vec<VenueId> {
        if self.charter.rules().renews_quotas_by_decree() {
            self.renewed_under(charter)
        } else {
            Vec::new()
        }
    }

    /// The state with which the epoch of an offline `plan` begins.
    pub fn after_hand_over(mut self, plan: &Plan) -> Result<Self, Flaw> {
        for venue in plan.suspends_accounts.iter() {
            self.suspend_accounts(Suspension::blocking(venue));
        }
        plan.suspensions().for_each(|suspension| self.suspend(suspension));
        let renewed = self.renewed_under(&plan.charter);
        self.claim_numbers(plan.charter.quotas_of(renewed, self.open_quota))?;
        self.under(plan.charter.clone(), plan.digest())
    }

    /// The state with which the epoch of `charter` begins, after the hand-over with this digest.
    pub fn under(&self, charter: Charter, hand_over: Digest) -> Result<Self, Flaw> {
        let gained = charter.quotas_gained(&self.charter, self.open_quota);
        let (charter, superseded) = (Arc::new(charter), Superseded::default());
        let mut next = Self { hand_over, charter, superseded, pending: None, ..self.clone() };
        next.claim_numbers(gained)?;
        for venue in next.charter.rekeyed_since(&self.charter) {
            // The accounts stay suspended while the new key undoes what a thief has done.
            next.suspended_keys = next.suspended_keys.with(venue, false);
        }
        Ok(next)
    }

    /// The venues whose quotas start again under an offline plan's `charter`, since a thief may have
    /// used them up with the keys that it replaces.
    pub fn renewed_under(&self, charter: &Charter) -> Vec<VenueId> {
        let rekeyed = Vec::from_iter(charter.rekeyed_since(&self.charter));
        let renewed = charter.quotas_of(rekeyed.iter().copied(), self.open_quota);
        let gained = charter.quotas_gained(&self.charter, self.open_quota);
        let room = RENEWAL_LIMIT.saturating_sub(self.account_limit.into());
        let fits = renewed.saturating_add(gained) <= room;
        if charter.rules().renews_quotas() && fits { rekeyed } else { Vec::new() }
    }

    /// Raises `account_limit` by `count`.
    pub fn claim_numbers(&mut self, count: u64) -> Result<(), Flaw> {
        let limit = u32::try_from(count.saturating_add(self.account_limit.into()));
        let problem = "allow more accounts than 32 bits can number".into();
        self.account_limit = limit.or(Err(Flaw { key: "orders".into(), problem }))?;
        Ok(())
    }
}

impl Chain {
    /// The most account numbers that all quotas can have taken, up to `charter`, which is this
    /// epoch's or the next's.
    pub fn quotas(&self, charter: &Charter) -> u64 {
        let epochs = Vec::from_iter((0..=self.epoch().0).filter_map(|it| self.in_epoch(Epoch(it))));
        let charters = Vec::from_iter(epochs.iter().map(Chain::charter).chain([charter]));
        let usual = self.genesis().open_quota;
        let founding = usual.saturating_mul(self.genesis().venues.len() as u64);
        let (mut granted, mut renewed) = (founding, 0u64);
        for [before, after] in charters.array_windows() {
            granted = granted.saturating_add(after.quotas_gained(before, usual));
            let rekeyed = after.rekeyed_since(before).filter(|_| after.rules().renews_quotas());
            renewed = renewed.saturating_add(after.quotas_of(rekeyed, usual));
        }
        granted.saturating_add(renewed.min(RENEWAL_LIMIT.saturating_sub(founding)))
    }
}

/// Shows the whole [`CouncilState`] under a state root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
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
        // In JSON an older state could claim a field that its digest does not cover.
        let CouncilState { honours_pledges, holds, listers, superseded, .. } = &*self.state;
        let is_covered = has_later_fields(&self.state.charter)
            || honours_pledges.is_empty()
                && holds.is_empty()
                && listers.is_empty()
                && superseded.is_empty()
                && self.state.halts().next().is_none();
        if self.summary.root() != state_root {
            Err(ProofError::Mismatch("state summary"))
        } else if Some(self.state.digest()) != self.summary.council || !is_covered {
            Err(ProofError::Mismatch("council's state"))
        } else {
            Ok(&self.state)
        }
    }
}
