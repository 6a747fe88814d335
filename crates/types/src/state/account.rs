//! An account: a balance, which changes all the time, and a profile, which hardly ever does.
//!
//! A meter takes an account's number too, and its balance is its room. Its profile says whose room
//! that is, and the profile of the account that it caps lists it.

use std::sync::Arc;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::schema::Amount;
use crate::state::VenueSet;
use crate::{
    AccountId, AssetId, DecodeError, Reader, Timestamp, VenueId, Wire, amount, wire_enum,
    wire_struct,
};

/// Everything that the ledger holds about one account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Account {
    /// What it holds, or a meter's room. Below 2^63.
    #[serde(with = "amount")]
    #[schemars(with = "Amount")]
    pub balance: u64,
    /// What it is an account of.
    pub asset: AssetId,
    /// Who keeps it.
    pub venue: VenueId,
    /// The account that covers its shortfalls.
    pub funder: Option<AccountId>,
    /// The venues that hold a mandate on it, in rising order.
    pub mandates: Vec<VenueId>,
    /// Which movements it refuses.
    pub restriction: Restriction,
    /// The meters on it, in rising order of venue. A mandate with no meter is unlimited.
    pub meters: Vec<Meter>,
    /// Whose room it holds, if it is itself a meter. Its balance is then in no asset's supply.
    pub meter_of: Option<Capped>,
    /// Whether its asset's issuer has stopped its debits.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub frozen: bool,
}

/// Comes before the restriction of a frozen account, so that any other keeps its bytes.
const FROZEN: [u8; 1] = [8];

impl Wire for Account {
    fn put(&self, out: &mut Vec<u8>) {
        ((self.balance, self.asset), (self.venue, self.funder)).put(out);
        self.mandates.put(out);
        out.extend(FROZEN.iter().filter(|_| self.frozen));
        self.restriction.put(out);
        self.meters.put(out);
        self.meter_of.put(out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (((balance, asset), (venue, funder)), mandates) = reader.take()?;
        let frozen = reader.skip_mark(&FROZEN);
        let (restriction, (meters, meter_of)) = reader.take()?;
        Ok(Self { balance, asset, venue, funder, mandates, restriction, meters, meter_of, frozen })
    }
}

/// Which movements an account refuses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Restriction {
    /// None.
    #[default]
    None,
    /// Debits, and draws on it as a funder.
    Debits,
    /// Credits too.
    All,
    /// Draws, and every debit but one venue's, until a time. Protocol 9 has no pledges.
    Pledged(Pledge),
}

impl Wire for Restriction {
    fn put(&self, out: &mut Vec<u8>) {
        match *self {
            Self::None => 0u8.put(out),
            Self::Debits => 1u8.put(out),
            Self::All => 2u8.put(out),
            Self::Pledged(Pledge { venue, until, disputed }) => {
                (if disputed { 4u8 } else { 3 }, (venue, until)).put(out)
            }
        }
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(match reader.take::<u8>()? {
            0 => Self::None,
            1 => Self::Debits,
            2 => Self::All,
            tag @ (3 | 4) => {
                let (venue, until) = reader.take()?;
                Self::Pledged(Pledge { venue, until, disputed: tag == 4 })
            }
            _ => return Err(DecodeError::Invalid("Restriction")),
        })
    }
}

/// Reserves all that an account holds for one venue. It is packed, since every profile has room
/// for one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[repr(Rust, packed)]
pub struct Pledge {
    /// The pledgee: the only venue that can debit the account, or release it.
    pub venue: VenueId,
    /// The last reading of the chain's clock at which it is in force. This is no [`crate::Time`],
    /// or a setback would release every pledge at once.
    pub until: Timestamp,
    /// Whether a restart has lost the heights in which it may have lapsed. It then never lapses, and
    /// nobody can debit the account until one side gives way. No transaction can set this.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub disputed: bool,
}

impl Pledge {
    /// One that is not disputed.
    pub fn new(venue: VenueId, until: Timestamp) -> Self {
        Self { venue, until, disputed: false }
    }

    /// Whether a height with the timestamp `now` is past its end.
    #[inline]
    pub fn has_lapsed_at(self, now: Timestamp) -> bool {
        now > { self.until } && !self.disputed
    }
}

impl Restriction {
    /// Its pledge, if it is one, in force or not.
    #[inline]
    pub fn pledge(self) -> Option<Pledge> {
        if let Self::Pledged(pledge) = self { Some(pledge) } else { None }
    }

    /// Its name in `docs/reference/ledger.md`.
    pub fn code(self) -> &'static str {
        match self {
            Self::None => "none",
            Self::Debits => "debits",
            Self::All => "all",
            Self::Pledged(_) => "pledged",
        }
    }
}

/// One venue's meter on an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Meter {
    /// Whose room.
    pub venue: VenueId,
    /// The number under which that room is held.
    pub meter: AccountId,
}
wire_struct!(Meter { venue, meter });

/// What a meter caps: one venue's use of one account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Capped {
    /// The account.
    pub account: AccountId,
    /// The venue.
    pub venue: VenueId,
}
wire_struct!(Capped { account, venue });

impl Capped {
    /// What a [retired](Profile::retired) number caps. No account can have this number.
    pub const NOTHING: Self = Self { account: AccountId(u32::MAX), venue: VenueId(0) };
}

/// What an account has to do with meters.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Metering {
    /// It has these on it: one or more, in rising order of venue.
    Meters(Vec<Meter>),
    /// It is one.
    MeterOf(Capped),
}
wire_enum!(Metering { 0 => Meters(meters), 1 => MeterOf(capped) });

/// All of an account but its balance.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Profile {
    /// What it is an account of.
    pub asset: AssetId,
    /// Who keeps it.
    pub venue: VenueId,
    /// The account that covers its shortfalls.
    pub funder: Option<AccountId>,
    /// The venues that hold a mandate on it.
    pub mandates: VenueSet,
    /// Which movements it refuses.
    pub restriction: Restriction,
    /// Behind a pointer, since nearly every account has none.
    pub metering: Option<Arc<Metering>>,
    /// Whether its asset's issuer has stopped its debits.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub frozen: bool,
}

impl Wire for Profile {
    const MIN_BYTES: usize = 6;

    fn put(&self, out: &mut Vec<u8>) {
        (self.asset, (self.venue, self.funder)).put(out);
        self.mandates.put(out);
        out.extend(FROZEN.iter().filter(|_| self.frozen));
        self.restriction.put(out);
        self.metering.put(out);
    }

    #[inline]
    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let ((asset, (venue, funder)), mandates) = reader.take()?;
        let frozen = reader.skip_mark(&FROZEN);
        let (restriction, metering) = reader.take()?;
        Ok(Self { asset, venue, funder, mandates, restriction, metering, frozen })
    }
}

impl Profile {
    /// The profile of an account that has just been opened.
    pub fn new(asset: AssetId, keeper: VenueId) -> Self {
        let (funder, mandates, restriction, metering, frozen) = Default::default();
        Self { asset, venue: keeper, funder, mandates, restriction, metering, frozen }
    }

    /// Whether it is as [`Profile::new`] makes it.
    #[inline]
    pub fn is_plain(&self) -> bool {
        let Self { asset: _, venue: _, funder, mandates, restriction, metering, frozen } = self;
        funder.is_none()
            && mandates.is_empty()
            && matches!(restriction, Restriction::None)
            && metering.is_none()
            && !frozen
    }

    /// The profile of a number that a hand-over has retired, because a height that it gave up may
    /// have given that out. It is a meter on nothing, and is unknown to every transaction.
    pub fn retired() -> Self {
        let metering = Some(Arc::new(Metering::MeterOf(Capped::NOTHING)));
        Self { metering, ..Self::new(AssetId(0), VenueId(0)) }
    }

    /// Whether `venue` keeps the account or holds a mandate on it.
    #[inline]
    pub fn may_be_debited_by(&self, venue: VenueId) -> bool {
        self.venue == venue || self.mandates.contains(venue)
    }

    /// The meters on the account, in rising order of venue.
    #[inline]
    pub fn meters(&self) -> &[Meter] {
        match self.metering.as_deref() {
            Some(Metering::Meters(meters)) => meters,
            _ => &[],
        }
    }

    /// The meter that `venue` has on the account. Its keeper never has one.
    #[inline]
    pub fn meter(&self, venue: VenueId) -> Option<AccountId> {
        let meters = self.meters();
        meters.binary_search_by_key(&venue, |one| one.venue).ok().map(|at| meters[at].meter)
    }

    /// The same, with a meter for a venue that has none.
    pub fn with_meter(&self, meter: Meter) -> Self {
        let others = self.meters();
        let (below, above) = others.split_at(others.partition_point(|one| one.venue < meter.venue));
        let metering = Metering::Meters([below, &[meter], above].concat());
        Self { metering: Some(Arc::new(metering)), ..self.clone() }
    }

    /// What it caps, if this is the profile of a meter.
    #[inline]
    pub fn meter_of(&self) -> Option<Capped> {
        match self.metering.as_deref() {
            Some(&Metering::MeterOf(capped)) => Some(capped),
            _ => None,
        }
    }

    /// The account that has this profile and holds `balance`.
    pub fn with_balance(&self, balance: u64) -> Account {
        let Self { asset, venue, funder, restriction, frozen, .. } = *self;
        let (mandates, meters) = (self.mandates.iter().collect(), self.meters().to_vec());
        let meter_of = self.meter_of();
        Account { balance, asset, venue, funder, mandates, restriction, meters, meter_of, frozen }
    }
}

/// Consecutive accounts with one profile.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ProfileRun {
    /// How many accounts.
    pub count: u16,
    /// What they share.
    pub profile: Profile,
}
wire_struct!(ProfileRun { count, profile });

impl ProfileRun {
    /// Reads the next run if its profile [is plain](Profile::is_plain) and its numbers are below
    /// 2^14, several times as quickly as [`Wire::take`]. Otherwise it reads nothing.
    #[inline(always)]
    pub fn take_plain(reader: &mut Reader<'_>) -> Option<(u16, AssetId, VenueId)> {
        /// No funder, mandates, restriction or metering.
        const NOTHING_ELSE: [u8; 4] = [0; 4];
        let mut ahead = reader.clone();
        let (count, asset, venue) = (ahead.short()?, ahead.short()?, ahead.short()?);
        ahead.skip_mark(&NOTHING_ELSE).then(|| *reader = ahead)?;
        Some((count, AssetId(asset), VenueId(venue)))
    }
}
