//! A charter: the configuration of one epoch. It holds every key, and the protocol's version and
//! parameters. Whether a vertex, a parcel or a batch is valid depends on nothing else.
//!
//! The first charter follows from the genesis, and each later one from the one before and a
//! [`Decree`]. No address is in it, so that a validator can move without a new epoch.

use std::collections::BTreeMap;
use std::ops::Bound;

use serde::{Deserialize, Deserializer, Serialize, de};

use crate::protocol::council::{MAX_COUNCILLORS, MAX_PARAMETERS, MAX_SERIES};
use crate::state::VenueSet;
use crate::{
    Contribution, DecodeError, Decree, Epoch, Flaw, Genesis, MAX_VALIDATORS, Order, PublicKey,
    Reader, ValidatorId, ValidatorSet, VenueId, Wire, wire_struct,
};

/// The parameter that says how many seconds validators wait before they act on a new charter.
pub const NOTICE_S: &str = "notice_s";
/// The parameter that is 1 if venues see only their own parts. An open chain leaves it out.
pub const PRIVATE: &str = "private";
/// The parameter that replaces the genesis's quota of accounts. `open_quota.7` is venue 7's own.
pub const OPEN_QUOTA: &str = "open_quota";

/// A validator, a venue, a councillor or an auditor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// Its key.
    pub key: PublicKey,
    /// What people call it, or nothing.
    pub name: String,
}
wire_struct!(Member { key, name });

impl From<&Contribution> for Member {
    fn from(contribution: &Contribution) -> Self {
        Self { key: contribution.key.clone(), name: contribution.name.clone() }
    }
}

/// Numbers by name. Only a validator needs to know what they mean, so a later version of the
/// protocol can add one and no ledger or client has to change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(transparent)]
pub struct Parameters(pub BTreeMap<String, u64>);

impl Parameters {
    /// Those whose names begin as a quota's does.
    pub fn quotas(&self) -> impl Iterator<Item = (&String, &u64)> {
        let onward = self.0.range::<str, _>((Bound::Included(OPEN_QUOTA), Bound::Unbounded));
        onward.take_while(|(name, _)| name.starts_with(OPEN_QUOTA))
    }
}

/// Whether a parameter of this name is the quota of all venues, or of one of the first `venues`.
pub(crate) fn names_a_quota(name: &str, venues: usize) -> bool {
    let number = name.strip_prefix(OPEN_QUOTA).and_then(|it| it.strip_prefix('.')?.parse().ok());
    name == OPEN_QUOTA
        || number.is_some_and(|it: usize| it < venues && name == format!("{OPEN_QUOTA}.{it}"))
}

/// Refuses a repeated name, of which a map would keep the last and another reader the first.
impl<'de> Deserialize<'de> for Parameters {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_map(EachNameOnce)
    }
}

struct EachNameOnce;

impl<'de> de::Visitor<'de> for EachNameOnce {
    type Value = Parameters;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("a map")
    }

    fn visit_map<A: de::MapAccess<'de>>(self, mut map: A) -> Result<Parameters, A::Error> {
        let mut all = BTreeMap::new();
        while let Some((name, value)) = map.next_entry::<String, u64>()? {
            if all.insert(name.clone(), value).is_some() {
                return Err(de::Error::custom(format!("the parameter {name:?} is given twice")));
            }
        }
        Ok(Parameters(all))
    }
}

/// A list of names and values, in rising order of name.
impl Wire for Parameters {
    fn put(&self, out: &mut Vec<u8>) {
        crate::wire::put_list(&Vec::from_iter(self.0.clone()), out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        const WHAT: &str = "list of parameters";
        let list: Vec<(String, u64)> = reader.list(MAX_PARAMETERS, WHAT)?;
        let is_canonical = list.is_sorted_by(|(lower, _), (higher, _)| lower < higher);
        is_canonical.then(|| Self(list.into_iter().collect())).ok_or(DecodeError::Invalid(WHAT))
    }
}

/// Some of a venue's ids, which a new key has freed from whatever a thief did with them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Series {
    /// Whose ids.
    pub venue: VenueId,
    /// The epoch that began with them unused.
    pub epoch: Epoch,
    /// The lowest of them. Every higher id was freed too.
    pub from: u64,
}
wire_struct!(Series { venue, epoch, from });

/// Who the members are in one epoch, and which protocol they run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Charter {
    /// Its epoch.
    pub epoch: Epoch,
    /// The version of the protocol.
    pub version: u32,
    /// Those of [`crate::Protocol`], and [`NOTICE_S`] if there is a council.
    pub parameters: Parameters,
    /// The committee, in rising order of number. The numbers may have gaps.
    pub validators: Vec<(ValidatorId, Member)>,
    /// Every venue that has ever been admitted, numbered from 0.
    pub venues: Vec<Member>,
    /// The venues whose keys sign nothing any more.
    pub removed: VenueSet,
    /// Each time that a venue's ids have been freed, oldest first.
    pub series: Vec<Series>,
    /// How many councillors must sign a decree: a majority, or 0 if there is no council.
    pub threshold: u8,
    /// The councillors, numbered from 0.
    pub councillors: Vec<Member>,
    /// Those who may read everything, even on a private chain.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub auditors: Vec<Member>,
}

/// Added to the count of councillors, it says that one or more auditors follow them.
const HAS_AUDITORS: usize = 64;

impl Wire for Charter {
    const MIN_BYTES: usize = 9;

    fn put(&self, out: &mut Vec<u8>) {
        (self.epoch, self.version).put(out);
        self.parameters.put(out);
        self.validators.put(out);
        self.venues.put(out);
        self.removed.put(out);
        self.series.put(out);
        let flag = if self.auditors.is_empty() { 0 } else { HAS_AUDITORS };
        (self.threshold, self.councillors.len() + flag).put(out);
        self.councillors.iter().for_each(|councillor| councillor.put(out));
        if !self.auditors.is_empty() {
            self.auditors.put(out);
        }
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let mut charter = Self {
            epoch: reader.take()?,
            version: reader.take()?,
            parameters: reader.take()?,
            validators: reader.list(MAX_VALIDATORS, "number of validators")?,
            venues: reader.take()?,
            removed: reader.take()?,
            series: reader.list(MAX_SERIES, "number of series")?,
            threshold: reader.take()?,
            councillors: Vec::new(),
            auditors: Vec::new(),
        };
        let count: usize = reader.take()?;
        if count & !HAS_AUDITORS > MAX_COUNCILLORS {
            return Err(DecodeError::Invalid("number of councillors"));
        }
        for _ in 0..count & !HAS_AUDITORS {
            charter.councillors.push(reader.take()?);
        }
        if count >= HAS_AUDITORS {
            charter.auditors = reader.list(MAX_AUDITORS, "number of auditors")?;
            charter.auditors.first().ok_or(DecodeError::Invalid("number of auditors"))?;
        }
        Ok(charter)
    }
}

/// The most auditors that a charter may have.
pub const MAX_AUDITORS: usize = u8::MAX as usize;

impl Charter {
    /// The charter of epoch 0.
    pub fn first(genesis: &Genesis) -> Self {
        fn named<'a>(keys: impl Iterator<Item = &'a PublicKey>, names: &[String]) -> Vec<Member> {
            let names = names.iter().cloned().chain(std::iter::repeat(String::new()));
            keys.cloned().zip(names).map(|(key, name)| Member { key, name }).collect()
        }
        let Genesis { validators, venues, council, names, protocol, .. } = genesis;
        let validators = named(validators.iter().map(|entry| &entry.key), &names.validators);
        let mut parameters = protocol.parameters();
        parameters.0.extend(council.iter().map(|council| (NOTICE_S.into(), council.notice_s)));
        parameters.0.extend(genesis.private.then(|| (PRIVATE.into(), 1)));
        Self {
            epoch: Epoch(0),
            version: genesis.protocol_version,
            parameters,
            validators: (0..).map(ValidatorId).zip(validators).collect(),
            venues: named(venues.iter(), &names.venues),
            removed: VenueSet::default(),
            series: Vec::new(),
            threshold: council.as_ref().map_or(0, |council| council.threshold),
            councillors: named(genesis.councillors().iter(), &names.councillors),
            auditors: named(genesis.auditors.iter(), &names.auditors),
        }
    }

    /// Whether a venue may see only its own part of this epoch's heights.
    pub fn is_private(&self) -> bool {
        self.parameters.0.get(PRIVATE).is_some_and(|&value| value != 0)
    }

    /// Whether `key` is an auditor's.
    pub fn has_auditor(&self, key: &PublicKey) -> bool {
        self.auditors.iter().any(|member| member.key == *key)
    }

    /// A validator, if it sits in this epoch.
    pub fn validator(&self, id: ValidatorId) -> Option<&Member> {
        self.seat(id).ok().map(|at| &self.validators[at].1)
    }

    /// The validators' numbers.
    pub fn validator_set(&self) -> ValidatorSet {
        // A charter that was decoded, and is not yet believed, may hold any number.
        self.validators.iter().map(|&(id, _)| id).filter(|id| id.index() < MAX_VALIDATORS).collect()
    }

    /// A venue's key, if it has been admitted and not removed.
    pub fn venue_key(&self, id: VenueId) -> Option<&PublicKey> {
        self.venues.get(id.index()).filter(|_| !self.removed.contains(id)).map(|venue| &venue.key)
    }

    /// The venue that signs with `key`.
    pub fn venue_of(&self, key: &PublicKey) -> Option<VenueId> {
        let mut numbers = (0..self.venues.len()).map(|number| VenueId(number as u16));
        numbers.find(|&id| self.venue_key(id) == Some(key))
    }

    /// The venues of an `earlier` charter that have another key in this one.
    pub fn rekeyed_since(&self, earlier: &Self) -> impl Iterator<Item = VenueId> {
        let pairs = earlier.venues.iter().zip(&self.venues).enumerate();
        pairs.filter(|(_, (old, new))| old.key != new.key).map(|(at, _)| VenueId(at as u16))
    }

    /// Every validator, venue, councillor and auditor.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        let validators = self.validators.iter().map(|(_, member)| member);
        validators.chain(&self.venues).chain(&self.councillors).chain(&self.auditors)
    }

    /// The validator that signs with `key`.
    pub fn validator_of(&self, key: &PublicKey) -> Option<ValidatorId> {
        self.validators.iter().find(|(_, member)| member.key == *key).map(|&(id, _)| id)
    }

    /// The number of the councillor that signs with `key`.
    pub fn councillor_of(&self, key: &PublicKey) -> Option<u8> {
        self.councillors.iter().position(|member| member.key == *key).map(|at| at as u8)
    }

    /// The latest series that holds a venue's id `number`, if that id has ever been freed.
    pub fn series_of(&self, venue: VenueId, number: u64) -> Option<&Series> {
        self.series.iter().rfind(|series| series.venue == venue && series.from <= number)
    }

    /// Whether what a header of `epoch` says of a venue's id `number` still holds. It does not if
    /// the id was freed later: the payment was a thief's, and the venue has yet to make its own.
    pub fn honours(&self, venue: VenueId, number: u64, epoch: Epoch) -> bool {
        self.series_of(venue, number).is_none_or(|series| series.epoch <= epoch)
    }

    /// How long after a decree has passed validators wait before they act on its charter.
    pub fn notice_s(&self) -> u64 {
        self.parameters.0.get(NOTICE_S).copied().unwrap_or(0)
    }

    /// How many accounts and meters a venue may open with one key, if the genesis says `usual`.
    pub fn quota(&self, venue: VenueId, usual: u64) -> u64 {
        if self.parameters.quotas().next().is_none() || !self.rules().sets_quotas() {
            return usual;
        }
        let get = |name: &str| self.parameters.0.get(name).copied();
        get(&format!("{OPEN_QUOTA}.{venue}")).or_else(|| get(OPEN_QUOTA)).unwrap_or(usual)
    }

    /// The sum of these venues' quotas.
    pub fn quotas_of(&self, venues: impl IntoIterator<Item = VenueId>, usual: u64) -> u64 {
        venues.into_iter().map(|venue| self.quota(venue, usual)).fold(0, u64::saturating_add)
    }

    /// How many more accounts venues may open than under the charter `before`, because they are new
    /// or their quotas are higher. A lower quota gives nothing back, since it may have been used.
    pub fn quotas_gained(&self, before: &Self, usual: u64) -> u64 {
        let is_same = self.parameters.quotas().eq(before.parameters.quotas());
        let venues = (0..=u16::MAX).map(VenueId).take(self.venues.len());
        let gain = |venue: VenueId| {
            let had = (venue.index() < before.venues.len()).then(|| before.quota(venue, usual));
            self.quota(venue, usual).saturating_sub(had.unwrap_or(0))
        };
        let unchanged =
            if is_same && self.version == before.version { before.venues.len() } else { 0 };
        venues.skip(unchanged).map(gain).fold(0, u64::saturating_add)
    }

    /// The next charter, if `decree` takes effect.
    ///
    /// This refuses only what cannot be carried out at all. Whether the orders are *allowed* is for
    /// the ledger to say. A verifier must go on working if a later version allows more.
    pub fn after(&self, decree: &Decree) -> Result<Self, Flaw> {
        let mut next = Self { epoch: self.epoch + 1, ..self.clone() };
        for (at, (order, joining)) in decree.orders_with_keys()?.into_iter().enumerate() {
            next.apply(order, joining).map_err(|problem| Order::flaw(at, problem))?;
        }
        Flaw::unless(!next.validators.is_empty(), "orders", "leave no validator")?;
        Ok(next)
    }

    /// Carries out one order. `joining` has as many contributions as [`Order::new_keys`] says.
    pub fn apply(&mut self, order: &Order, joining: &[Contribution]) -> Result<(), String> {
        let venues = self.venues.len();
        match *order {
            Order::Seat(id) if id.index() >= MAX_VALIDATORS => {
                let last = MAX_VALIDATORS - 1;
                return Err(format!("seats validator {id}, and numbers end at {last}"));
            }
            Order::Seat(id) => match self.seat(id) {
                Ok(_) => return Err(format!("seats validator {id}, which already sits")),
                Err(at) => self.validators.insert(at, (id, Member::from(&joining[0]))),
            },
            Order::Unseat(id) => match self.seat(id) {
                Ok(at) => drop(self.validators.remove(at)),
                Err(_) => return Err(format!("unseats validator {id}, which does not sit")),
            },
            Order::Admit(id) if id.index() != venues => {
                return Err(format!("admits venue {id}, and the next free number is {venues}"));
            }
            Order::Admit(_) => self.venues.push(Member::from(&joining[0])),
            Order::Rekey(id) | Order::Remove(id) if id.index() >= venues => {
                return Err(format!("names venue {id}, which does not exist"));
            }
            Order::Rekey(id) => {
                let (venue, new) = (&mut self.venues[id.index()], Member::from(&joining[0]));
                let name = if new.name.is_empty() { venue.name.clone() } else { new.name };
                *venue = Member { name, ..new };
                self.removed = self.removed.with(id, false);
                let (venue, epoch) = (id, self.epoch);
                self.series.extend(joining[0].free_from.map(|from| Series { venue, epoch, from }));
            }
            Order::Remove(id) => self.removed = self.removed.with(id, true),
            Order::Council { threshold, .. } => {
                self.threshold = threshold;
                self.councillors = joining.iter().map(Member::from).collect();
            }
            Order::Auditors(_) => self.auditors = joining.iter().map(Member::from).collect(),
            Order::Set(ref parameters) => self.parameters.0.extend(parameters.0.clone()),
            Order::Version(version) => self.version = version,
            Order::Suspend(_) | Order::Resume(_) | Order::List(_) | Order::Asset { .. } => {}
            Order::LiftHold(_) | Order::AllowListing(_) => {}
            Order::Administer(_) => {}
        }
        Ok(())
    }

    pub(crate) fn seat(&self, id: ValidatorId) -> Result<usize, usize> {
        self.validators.binary_search_by_key(&id, |&(id, _)| id)
    }
}

/// Refuses a council that is empty or too large, or whose threshold is not a majority of it.
pub(crate) fn check_threshold(threshold: u8, size: usize) -> Result<(), String> {
    if !(1..=MAX_COUNCILLORS).contains(&size) {
        return Err(format!("has {size} councillors, and must have 1 to {MAX_COUNCILLORS}"));
    }
    let least = size / 2 + 1;
    if !(least..=size).contains(&threshold.into()) {
        return Err(format!(
            "has a threshold of {threshold} of {size}, which must be a majority: {least} to {size}"
        ));
    }
    Ok(())
}
