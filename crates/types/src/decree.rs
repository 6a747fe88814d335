//! A decree: a reconfiguration transaction, signed by a threshold of the council's keys.
//!
//! It names the chain, its serial and the latest hand-over, so it can pass in one history only,
//! and once. Any venue may carry it, alone in a batch. `docs/reference/ledger.md` gives the rules.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::protocol::council::{MAX_COUNCILLORS, MAX_ORDERS, MAX_PARAMETERS};
use crate::{
    AccountId, Asset, AssetId, AssetKind, Charter, Claim, Contribution, DecodeError, Digest,
    Domain, Flaw, Kind, Lister, Outcome, Parameters, Pledgees, Reader, SecretKey, Signature,
    Suspension, Time, ValidatorId, VenueId, Wire, amount, wire, wire_struct,
};

const DECREE: Domain = Domain::new("tidewater/decree");

/// One thing that a decree does. In JSON it is, for example, `{"seat": 150}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Order {
    /// Adds a validator under this number. It takes one contribution.
    Seat(ValidatorId),
    /// Takes a validator out of the committee.
    Unseat(ValidatorId),
    /// Adds a venue under the next number, which this must be. It takes one contribution.
    Admit(VenueId),
    /// Gives a venue, even a removed one, a new key. It takes one contribution.
    Rekey(VenueId),
    /// Takes a venue's key away. Its number and its accounts stay.
    Remove(VenueId),
    /// Replaces the whole council. It takes `size` contributions.
    Council {
        /// How many of the new council must sign a decree.
        threshold: u8,
        /// How many councillors it has.
        size: u8,
    },
    /// Sets these parameters, and leaves the others.
    Set(Parameters),
    /// Raises the version of the protocol.
    Version(u32),
    /// Drops every batch that a venue's present key signs, and stops debits of its accounts.
    Suspend(Suspension),
    /// Ends a suspension.
    Resume(VenueId),
    /// Adds an asset.
    List(NewAsset),
    /// Sets the kind and the issuer of an asset. One that is left out is cleared.
    Asset {
        /// Which asset.
        asset: AssetId,
        /// What it is.
        kind: Option<AssetKind>,
        /// The venue that may issue and redeem it.
        issuer: Option<VenueId>,
    },
    /// Names the administrator of a suspended venue's accounts, in place of any other.
    Administer(Administration),
    /// Replaces all the auditors with this many, perhaps none. It takes their contributions.
    Auditors(u8),
    /// Lets others debit the accounts of a venue that has not reopened since a restart.
    LiftHold(VenueId),
    /// Lets a venue list assets of its own, in place of any earlier leave.
    AllowListing(Lister),
}

/// A suspension's tag holds its choice, so that earlier decrees keep their bytes.
impl Wire for Order {
    fn put(&self, out: &mut Vec<u8>) {
        fn tagged(tag: u8, body: &impl Wire, out: &mut Vec<u8>) {
            out.push(tag);
            body.put(out);
        }
        match self {
            Self::Seat(validator) => tagged(0, validator, out),
            Self::Unseat(validator) => tagged(1, validator, out),
            Self::Admit(venue) => tagged(2, venue, out),
            Self::Rekey(venue) => tagged(3, venue, out),
            Self::Remove(venue) => tagged(4, venue, out),
            Self::Council { threshold, size } => tagged(5, &(*threshold, *size), out),
            Self::Set(parameters) => tagged(6, parameters, out),
            Self::Version(version) => tagged(7, version, out),
            Self::Suspend(Suspension { venue, pledgees: Pledgees::Block }) => tagged(8, venue, out),
            Self::Resume(venue) => tagged(9, venue, out),
            Self::List(asset) => tagged(10, asset, out),
            Self::Asset { asset, kind, issuer } => tagged(11, &(*asset, (*kind, *issuer)), out),
            Self::Administer(administration) => tagged(12, administration, out),
            Self::Auditors(count) => tagged(13, count, out),
            Self::Suspend(Suspension { venue, pledgees: Pledgees::Keep }) => tagged(14, venue, out),
            Self::LiftHold(venue) => tagged(15, venue, out),
            Self::AllowListing(lister) => tagged(16, lister, out),
        }
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(match reader.take::<u8>()? {
            0 => Self::Seat(reader.take()?),
            1 => Self::Unseat(reader.take()?),
            2 => Self::Admit(reader.take()?),
            3 => Self::Rekey(reader.take()?),
            4 => Self::Remove(reader.take()?),
            5 => Self::Council { threshold: reader.take()?, size: reader.take()? },
            6 => Self::Set(reader.take()?),
            7 => Self::Version(reader.take()?),
            8 => Self::Suspend(Suspension::blocking(reader.take()?)),
            9 => Self::Resume(reader.take()?),
            10 => Self::List(reader.take()?),
            11 => {
                Self::Asset { asset: reader.take()?, kind: reader.take()?, issuer: reader.take()? }
            }
            12 => Self::Administer(reader.take()?),
            13 => Self::Auditors(reader.take()?),
            14 => Self::Suspend(Suspension { venue: reader.take()?, pledgees: Pledgees::Keep }),
            15 => Self::LiftHold(reader.take()?),
            16 => Self::AllowListing(reader.take()?),
            _ => return Err(DecodeError::Invalid("Order")),
        })
    }
}

impl Order {
    /// Whether it changes the charter, and so needs a new epoch. The others change only the ledger.
    pub fn changes_charter(&self) -> bool {
        !matches!(
            self,
            Self::Suspend(_)
                | Self::Resume(_)
                | Self::List(_)
                | Self::Asset { .. }
                | Self::Administer(_)
                | Self::LiftHold(_)
                | Self::AllowListing(_)
        )
    }

    /// The role of the keys that it brings in, as [`crate::Role::name`] gives it, and how many.
    pub fn new_keys(&self) -> Option<(&'static str, usize)> {
        match *self {
            Self::Seat(_) => Some(("validator", 1)),
            Self::Admit(_) | Self::Rekey(_) => Some(("venue", 1)),
            Self::Council { size, .. } => Some(("councillor", size.into())),
            Self::Auditors(count) => Some(("auditor", count.into())),
            _ => None,
        }
    }

    pub(crate) fn flaw(at: usize, problem: impl ToString) -> Flaw {
        Flaw { key: format!("orders.{at}"), problem: problem.to_string() }
    }
}

/// Who acts in a suspended keeper's place, until that is resumed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Administration {
    /// The suspended venue.
    pub venue: VenueId,
    /// Its administrator. That may be the venue itself, once it has a new key.
    pub by: VenueId,
    /// Whether no pledge on its accounts is in force meanwhile, as when a thief has made them.
    #[serde(default)]
    pub void_pledges: bool,
}
wire_struct!(Administration { venue, by, void_pledges });

/// An asset to be listed. All of it starts in a new account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewAsset {
    /// What people call it.
    pub name: String,
    /// How many digits of an amount come after the point.
    #[serde(default)]
    pub decimals: u8,
    /// The keeper of the new account.
    pub venue: VenueId,
    /// How much there is, in its smallest unit.
    #[serde(with = "amount")]
    pub supply: u64,
    /// What it is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kind: Option<AssetKind>,
    /// The venue that may issue and redeem it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub issuer: Option<VenueId>,
}
wire_struct!(NewAsset { name, decimals, venue, supply, kind, issuer });

impl NewAsset {
    /// All but its supply, and where that goes.
    pub fn asset(&self) -> Asset {
        let Self { decimals, kind, issuer, .. } = *self;
        Asset { name: self.name.clone(), decimals, kind, issuer }
    }
}

/// Some orders, and the councillors' signatures on them. It passes whole or not at all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Decree {
    /// The chain id.
    pub chain: Digest,
    /// One more than that of the last decree that passed. The first is 1.
    pub serial: u64,
    /// The digest of the latest hand-over, or the chain id if there has been none.
    pub hand_over: Digest,
    /// It fails at any height with a later time.
    pub deadline: Time,
    /// What it does, in order.
    pub orders: Vec<Order>,
    /// The keys that the orders bring in, in the orders' order.
    pub contributions: Vec<Contribution>,
    /// Signatures on [`Decree::digest`], in rising order of councillor.
    pub signatures: Vec<(u8, Signature)>,
}

impl Decree {
    /// What councillors sign. It covers all but the signatures.
    pub fn digest(&self) -> Digest {
        let mut bytes = Vec::new();
        self.put_unsigned(&mut bytes);
        DECREE.hash(&bytes)
    }

    /// Whether any order needs a new epoch.
    pub fn changes_charter(&self) -> bool {
        self.orders.iter().any(Order::changes_charter)
    }

    /// The assets that it lists, in order.
    pub fn listed(&self) -> impl Iterator<Item = &NewAsset> {
        self.orders.iter().filter_map(|order| match order {
            Order::List(new) => Some(new),
            _ => None,
        })
    }

    /// Each asset that it listed if it had `outcome`, with that asset's number and first account.
    pub fn listings(&self, outcome: &Outcome) -> Vec<(AssetId, AccountId, &NewAsset)> {
        let &Outcome::Listed { asset, account } = outcome else { return Vec::new() };
        let numbers = (asset.0..=u16::MAX).zip(account.0..=u32::MAX);
        let numbered = |((asset, account), new)| (AssetId(asset), AccountId(account), new);
        numbers.zip(self.listed()).map(numbered).collect()
    }

    /// Adds the signature of councillor number `councillor`, in place of any that it had.
    pub fn sign(&mut self, councillor: u8, key: &SecretKey) {
        let signature = key.sign_timeless(Kind::Decree, self.chain, self.digest());
        self.add_signature(councillor, signature);
    }

    /// Adds a signature that was made on a copy, in place of any that the councillor had.
    pub fn add_signature(&mut self, councillor: u8, signature: Signature) {
        self.signatures.retain(|&(other, _)| other != councillor);
        let at = self.signatures.partition_point(|&(other, _)| other < councillor);
        self.signatures.insert(at, (councillor, signature));
    }

    /// Whether its signatures are all good, and are of enough distinct councillors of `charter`.
    pub fn is_approved_by(&self, charter: &Charter) -> bool {
        // A chain with no council has a threshold of 0.
        self.signatures.len() >= charter.threshold.max(1).into()
            && self.signatures.is_sorted_by(|(lower, _), (higher, _)| lower < higher)
            && self.first_false_signer(charter).is_none()
    }

    /// The first signer that is no councillor of `charter`, or whose signature is false.
    ///
    /// It checks one at a time and stops there, so a stranger's decree costs one check.
    pub fn first_false_signer(&self, charter: &Charter) -> Option<u8> {
        let digest = self.digest();
        let is_false = |(councillor, signature): &&(u8, Signature)| {
            charter.councillors.get(usize::from(*councillor)).is_none_or(|member| {
                !Claim::timeless(Kind::Decree, self.chain, digest, &member.key, signature).holds()
            })
        };
        self.signatures.iter().find(is_false).map(|&(councillor, _)| councillor)
    }

    /// Each order with the contributions that it takes, if they are as many and of the right roles.
    pub fn orders_with_keys(&self) -> Result<Vec<(&Order, &[Contribution])>, Flaw> {
        let (mut rest, mut paired) = (&self.contributions[..], Vec::new());
        for (at, order) in self.orders.iter().enumerate() {
            let (role, count) = order.new_keys().unwrap_or_default();
            let joining = rest.split_off(..count);
            let joining = joining.filter(|all| all.iter().all(|one| one.role.name() == role));
            let lacks = || Order::flaw(at, format!("needs the contribution of {count} {role}(s)"));
            paired.push((order, joining.ok_or_else(lacks)?));
        }
        Flaw::unless(rest.is_empty(), "contributions", "are more than the orders take")?;
        Ok(paired)
    }

    fn put_unsigned(&self, out: &mut Vec<u8>) {
        (self.chain, (self.serial, (self.hand_over, self.deadline))).put(out);
        wire::put_list(&self.orders, out);
        wire::put_list(&self.contributions, out);
    }
}

impl Wire for Decree {
    const MIN_BYTES: usize = 2 * Digest::MIN_BYTES + 5;

    fn put(&self, out: &mut Vec<u8>) {
        self.put_unsigned(out);
        wire::put_list(&self.signatures, out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (chain, (serial, (hand_over, deadline))) = reader.take()?;
        let (mut orders, mut parameters) = (Vec::new(), 0);
        for _ in 0..reader.length(MAX_ORDERS, "number of orders")? {
            let order = reader.take()?;
            // Decoded, a parameter takes ten times its bytes, so they are bounded all together.
            if let Order::Set(Parameters(set)) = &order {
                parameters += set.len();
            }
            if parameters > MAX_PARAMETERS {
                return Err(DecodeError::Invalid("list of parameters"));
            }
            orders.push(order);
        }
        let contributions = reader.list(MAX_ORDERS, "number of contributions")?;
        let signatures = reader.list(MAX_COUNCILLORS, "number of councillors' signatures")?;
        Ok(Self { chain, serial, hand_over, deadline, orders, contributions, signatures })
    }
}
