//! Transactions, and what makes one malformed. `docs/reference/ledger.md` says what they do.

use std::fmt;
use std::sync::Arc;

use schemars::JsonSchema;
use serde::de::{self, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::schema::Amount;
use crate::{
    AccountId, AssetId, DecodeError, Decree, MAX_POSTINGS, Net, OwnAsset, Reader, Restriction,
    VenueId, Wire, wire, wire_struct,
};

pub(crate) const SETTLE_TAG: u8 = 0;
/// What a chain says of a transaction that it does not have.
pub(crate) const UNKNOWN_KIND: DecodeError = DecodeError::Invalid("kind of transaction");

/// One change to one balance. In JSON it is `[account, delta]`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(from = "PostingJson", into = "PostingJson")]
pub struct Posting {
    /// Whose balance.
    pub account: AccountId,
    /// Negative for a debit.
    pub delta: i64,
}
wire_struct!(Posting { account, delta });

#[derive(Serialize, Deserialize, JsonSchema)]
struct PostingJson(
    AccountId,
    #[serde(with = "amount")]
    #[schemars(with = "Amount")]
    i64,
);

impl From<PostingJson> for Posting {
    fn from(PostingJson(account, delta): PostingJson) -> Self {
        Self { account, delta }
    }
}

impl From<Posting> for PostingJson {
    fn from(posting: Posting) -> Self {
        Self(posting.account, posting.delta)
    }
}

/// Reads a list of at most `max` postings onto the end of `postings`.
#[inline(always)]
pub(crate) fn take_postings(
    reader: &mut Reader<'_>,
    max: usize,
    postings: &mut Vec<Posting>,
) -> Result<(), DecodeError> {
    for _ in 0..reader.length(max, "number of postings")? {
        let (account, delta) = reader.two_integers()?;
        postings.push(Posting { account: AccountId(account), delta });
    }
    Ok(())
}

/// A way to hold a transaction's postings, and its other parts of no fixed size: owned or borrowed.
pub trait Holding {
    /// How it holds a `net`.
    type Net;
    /// How it holds a decree. No executor reads one, so only an owned transaction keeps it.
    type Decree;
    /// How it holds what a `list` asks for, of which the same is true.
    type Listed;
}

impl Holding for Vec<Posting> {
    type Net = Box<Net>;
    type Decree = Arc<Decree>;
    type Listed = Box<OwnAsset>;
}

impl<'a> Holding for &'a [Posting] {
    type Net = &'a Net;
    type Decree = ();
    type Listed = ();
}

/// One change to the ledger. All but a `net` are all or nothing. `P` is how the postings are held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[serde(bound(
    serialize = "P: Serialize, P::Net: Serialize, P::Decree: Serialize, P::Listed: Serialize"
))]
#[serde(bound(
    deserialize = "P: Deserialize<'de>, P::Net: Deserialize<'de>, P::Decree: Deserialize<'de>, \
                   P::Listed: Deserialize<'de>"
))]
#[schemars(
    bound = "P: JsonSchema, P::Net: JsonSchema, P::Decree: JsonSchema, P::Listed: JsonSchema"
)]
pub enum Transaction<P: Holding = Vec<Posting>> {
    /// Adds each delta to its account.
    Settle(P),
    /// Moves whatever `from` holds above `keep` to `to`.
    Sweep {
        /// The account that is emptied.
        from: AccountId,
        /// The account that is credited.
        to: AccountId,
        /// What stays behind. Never negative.
        #[serde(with = "amount")]
        #[schemars(with = "Amount")]
        keep: i64,
    },
    /// Opens the next account number, kept by the signer.
    Open {
        /// What the account holds.
        asset: AssetId,
    },
    /// Grants or revokes one venue's right to debit an account.
    Mandate {
        /// An account that the signer keeps.
        account: AccountId,
        /// Whose right.
        venue: VenueId,
        /// Grant, or revoke.
        allow: bool,
    },
    /// Sets or clears the account that covers another's shortfalls.
    Funder {
        /// An account that the signer keeps.
        account: AccountId,
        /// Its new funder. The key is required, even when null.
        #[serde(deserialize_with = "Option::deserialize")]
        from: Option<AccountId>,
    },
    /// Uses up its nonce.
    Noop {},
    /// Opens the meter that caps one venue's mandate or credit line on an account, with no room.
    Cap {
        /// An account that the signer keeps.
        account: AccountId,
        /// Whose room.
        venue: VenueId,
    },
    /// Sets a meter's room, or adds to it.
    Room(RoomChange),
    /// Sets which movements an account refuses.
    Restrict {
        /// An account that the signer keeps.
        account: AccountId,
        /// Its new restriction.
        to: Restriction,
    },
    /// Settles trades together, on their net positions. It is alone in its batch.
    Net(P::Net),
    /// Creates some of an asset whose issuer is the signer.
    Issue {
        /// The account that is credited.
        account: AccountId,
        /// How much. More than zero.
        #[serde(with = "amount")]
        #[schemars(with = "Amount")]
        amount: i64,
    },
    /// Destroys some of an asset whose issuer is the signer.
    Redeem {
        /// The account that is debited.
        account: AccountId,
        /// How much. More than zero.
        #[serde(with = "amount")]
        #[schemars(with = "Amount")]
        amount: i64,
    },
    /// The council's orders. It is alone in its batch.
    Decree(P::Decree),
    /// Lifts the hold that a restart has put on its venue. It is alone in its batch, whose id is
    /// above all that the venue has sent.
    Reopen {},
    /// Stops every transfer of an asset whose issuer is the signer, from the next height.
    Halt {
        /// Which asset.
        asset: AssetId,
    },
    /// Ends a halt, from the next height.
    Resume {
        /// Which asset.
        asset: AssetId,
    },
    /// Stops the debits of one account, whoever keeps it.
    Freeze {
        /// An account of an asset whose issuer is the signer.
        account: AccountId,
    },
    /// Ends a freeze.
    Unfreeze {
        /// An account of an asset whose issuer is the signer.
        account: AccountId,
    },
    /// Adds an asset whose issuer is the signer, from the next height, if the council allows that.
    List(P::Listed),
}

/// What a `room` asks for. In JSON it is `{"meter": m, "set": n}` or `{"meter": m, "add": d}`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(try_from = "RoomJson", into = "RoomJson")]
pub struct RoomChange {
    /// A meter on an account that the signer keeps.
    pub meter: AccountId,
    /// Whether `amount` is added to the room, stopping at zero, or else replaces it.
    pub adds: bool,
    /// Negative only if it is added.
    pub amount: i64,
}
wire_struct!(RoomChange { meter, adds, amount });

impl RoomChange {
    /// Sets the room of `meter`.
    pub fn set(meter: AccountId, room: i64) -> Self {
        Self { meter, adds: false, amount: room }
    }

    /// Adds to the room of `meter`, or takes from it as far as zero.
    pub fn add(meter: AccountId, delta: i64) -> Self {
        Self { meter, adds: true, amount: delta }
    }
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct RoomJson {
    meter: AccountId,
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<Amount>")]
    set: Option<AmountJson>,
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<Amount>")]
    add: Option<AmountJson>,
}

#[derive(Serialize, Deserialize)]
struct AmountJson(#[serde(with = "amount")] i64);

/// A key that may be absent, but not null.
fn present<'de, D: Deserializer<'de>>(from: D) -> Result<Option<AmountJson>, D::Error> {
    AmountJson::deserialize(from).map(Some)
}

impl TryFrom<RoomJson> for RoomChange {
    type Error = Malformed;

    fn try_from(json: RoomJson) -> Result<Self, Malformed> {
        match (json.set, json.add) {
            (Some(AmountJson(room)), None) => Ok(Self::set(json.meter, room)),
            (None, Some(AmountJson(delta))) => Ok(Self::add(json.meter, delta)),
            _ => Err(Malformed("a room needs exactly one of `set` and `add`")),
        }
    }
}

impl From<RoomChange> for RoomJson {
    fn from(RoomChange { meter, adds, amount }: RoomChange) -> Self {
        let amount_if = |chosen: bool| chosen.then_some(AmountJson(amount));
        Self { meter, set: amount_if(!adds), add: amount_if(adds) }
    }
}

/// A transaction that borrows its postings from a batch.
pub type TransactionRef<'a> = Transaction<&'a [Posting]>;

/// Why a transaction can never be part of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Malformed(pub &'static str);

impl<P: Holding> Transaction<P> {
    /// Whether protocol 9 lacks its kind.
    #[inline]
    pub fn needs_protocol_10(&self) -> bool {
        matches!(
            self,
            Self::Net(_)
                | Self::Decree(_)
                | Self::Reopen {}
                | Self::Restrict { to: Restriction::Pledged(_), .. }
        ) || self.changes_supply()
            || self.is_control()
    }

    /// Whether it is one of an issuer's controls, which protocol 11 lacks.
    #[inline]
    pub fn is_control(&self) -> bool {
        self.changes_an_asset() || matches!(self, Self::Freeze { .. } | Self::Unfreeze { .. })
    }

    /// Whether it is a `halt`, a `resume` or a `list`. These run with their height's decrees.
    #[inline]
    pub fn changes_an_asset(&self) -> bool {
        matches!(self, Self::Halt { .. } | Self::Resume { .. } | Self::List(_))
    }

    /// Whether it can change a balance. A meter's room is no balance.
    pub fn moves_money(&self) -> bool {
        matches!(self, Self::Settle(_) | Self::Sweep { .. } | Self::Net(_)) || self.changes_supply()
    }

    /// Whether it can change who may move an account, or by how much.
    pub fn changes_rights(&self) -> bool {
        self.amended_account().is_some()
            || self.changes_an_asset()
            || matches!(self, Self::Room(_) | Self::Decree(_) | Self::Reopen {})
    }

    /// Whether it is an `issue` or a `redeem`.
    #[inline]
    pub fn changes_supply(&self) -> bool {
        matches!(self, Self::Issue { .. } | Self::Redeem { .. })
    }

    /// Whether it changes what accounts there are or who may use them, and never a balance.
    #[inline]
    pub fn is_amendment(&self) -> bool {
        matches!(self, Self::Open { .. }) || self.amended_account().is_some()
    }

    /// The one existing account whose profile it may change.
    #[inline]
    pub fn amended_account(&self) -> Option<AccountId> {
        match *self {
            Self::Mandate { account, .. }
            | Self::Funder { account, .. }
            | Self::Cap { account, .. }
            | Self::Freeze { account }
            | Self::Unfreeze { account }
            | Self::Restrict { account, .. } => Some(account),
            Self::Settle(_) | Self::Sweep { .. } | Self::Room(_) => None,
            Self::Issue { .. } | Self::Redeem { .. } => None,
            Self::Open { .. } | Self::Noop {} | Self::Net(_) | Self::Decree(_) => None,
            Self::Reopen {} | Self::Halt { .. } | Self::Resume { .. } | Self::List(_) => None,
        }
    }

    /// The same transaction, held another way.
    #[inline(always)]
    pub(crate) fn map<'a, Q: Holding<Decree = (), Listed = ()>>(
        &'a self,
        convert: impl FnOnce(&'a P) -> Q,
        convert_net: impl FnOnce(&'a P::Net) -> Q::Net,
    ) -> Transaction<Q> {
        match *self {
            Self::Settle(ref postings) => Transaction::Settle(convert(postings)),
            Self::Sweep { from, to, keep } => Transaction::Sweep { from, to, keep },
            Self::Open { asset } => Transaction::Open { asset },
            Self::Mandate { account, venue, allow } => {
                Transaction::Mandate { account, venue, allow }
            }
            Self::Funder { account, from } => Transaction::Funder { account, from },
            Self::Noop {} => Transaction::Noop {},
            Self::Cap { account, venue } => Transaction::Cap { account, venue },
            Self::Room(change) => Transaction::Room(change),
            Self::Restrict { account, to } => Transaction::Restrict { account, to },
            Self::Net(ref net) => Transaction::Net(convert_net(net)),
            Self::Issue { account, amount } => Transaction::Issue { account, amount },
            Self::Redeem { account, amount } => Transaction::Redeem { account, amount },
            Self::Decree(_) => Transaction::Decree(()),
            Self::Reopen {} => Transaction::Reopen {},
            Self::Halt { asset } => Transaction::Halt { asset },
            Self::Resume { asset } => Transaction::Resume { asset },
            Self::Freeze { account } => Transaction::Freeze { account },
            Self::Unfreeze { account } => Transaction::Unfreeze { account },
            Self::List(_) => Transaction::List(()),
        }
    }

    /// Decodes a transaction, leaving its postings to `take_postings`, and its other parts of no
    /// fixed size to the functions that hold them.
    #[inline(always)]
    pub(crate) fn take_with(
        reader: &mut Reader<'_>,
        take_postings: impl FnOnce(&mut Reader<'_>) -> Result<P, DecodeError>,
        hold_net: impl FnOnce(Box<Net>) -> P::Net,
        hold_decree: impl FnOnce(Arc<Decree>) -> P::Decree,
        hold_listed: impl FnOnce(Box<OwnAsset>) -> P::Listed,
    ) -> Result<Self, DecodeError> {
        Ok(match reader.take::<u8>()? {
            SETTLE_TAG => Self::Settle(take_postings(reader)?),
            1 => Self::Sweep { from: reader.take()?, to: reader.take()?, keep: reader.take()? },
            2 => Self::Open { asset: reader.take()? },
            3 => Self::Mandate {
                account: reader.take()?,
                venue: reader.take()?,
                allow: reader.take()?,
            },
            4 => Self::Funder { account: reader.take()?, from: reader.take()? },
            5 => Self::Noop {},
            6 => Self::Cap { account: reader.take()?, venue: reader.take()? },
            7 => Self::Room(reader.take()?),
            8 => Self::Restrict { account: reader.take()?, to: reader.take()? },
            9 => Self::Net(hold_net(take_apart(reader)?)),
            10 => Self::Issue { account: reader.take()?, amount: reader.take()? },
            11 => Self::Redeem { account: reader.take()?, amount: reader.take()? },
            12 => Self::Decree(hold_decree(take_apart(reader)?)),
            13 => Self::Reopen {},
            14 => Self::Halt { asset: reader.take()? },
            15 => Self::Resume { asset: reader.take()? },
            16 => Self::Freeze { account: reader.take()? },
            17 => Self::Unfreeze { account: reader.take()? },
            18 => Self::List(hold_listed(take_apart(reader)?)),
            _ => return Err(UNKNOWN_KIND),
        })
    }
}

/// Reads a rare, large value through a copy of `reader`, which so stays in its caller's registers.
#[inline(always)]
pub(crate) fn take_apart<T: Wire>(reader: &mut Reader<'_>) -> Result<T, DecodeError> {
    #[cold]
    fn take<T: Wire>(mut reader: Reader<'_>) -> Result<(T, Reader<'_>), DecodeError> {
        Ok((reader.take()?, reader))
    }
    let value;
    (value, *reader) = take(reader.clone())?;
    Ok(value)
}

impl Transaction {
    /// Borrows the transaction.
    pub fn as_ref(&self) -> TransactionRef<'_> {
        self.map(Vec::as_slice, |net| &**net)
    }
}

impl TransactionRef<'_> {
    /// Calls `visit` with each account or meter whose balance it names.
    #[inline(always)]
    pub fn for_each_account(&self, mut visit: impl FnMut(AccountId)) {
        match *self {
            Self::Settle(postings) => postings.iter().for_each(|posting| visit(posting.account)),
            Self::Sweep { from, to, .. } => [from, to].into_iter().for_each(visit),
            Self::Room(change) => visit(change.meter),
            Self::Issue { account, .. } | Self::Redeem { account, .. } => visit(account),
            Self::Net(net) => net.postings().iter().for_each(|posting| visit(posting.account)),
            _ => {}
        }
    }

    /// Visits each account that it debits by its signers' right, and so no funder.
    pub fn for_each_debit(&self, mut visit: impl FnMut(AccountId)) {
        let postings = match *self {
            Self::Settle(postings) => postings,
            Self::Net(net) => net.postings(),
            Self::Sweep { from: account, .. } | Self::Redeem { account, .. } => {
                return visit(account);
            }
            _ => return,
        };
        postings.iter().filter(|it| it.delta < 0).for_each(|it| visit(it.account));
    }

    /// Starts loading its postings.
    #[inline]
    pub fn prefetch(&self) {
        if let Self::Settle(postings) = self {
            postings.first().into_iter().chain(postings.last()).for_each(crate::prefetch);
        }
    }

    /// Checks the rules that need no state.
    #[inline]
    pub fn check(&self) -> Result<(), Malformed> {
        let problem = match *self {
            Self::Restrict { to: Restriction::Pledged(pledge), .. } if pledge.disputed => {
                "only a restart makes a pledge `disputed`"
            }
            Self::Settle(postings) => return check_settle(postings),
            Self::Sweep { from, to, .. } if from == to => "a sweep needs two different accounts",
            Self::Sweep { keep, .. } if keep < 0 => "a sweep cannot keep a negative amount",
            Self::Funder { account, from } if from == Some(account) => {
                "an account cannot be its own funder"
            }
            Self::Room(RoomChange { adds: false, amount: ..0, .. }) => {
                "a room cannot be set to a negative amount"
            }
            Self::Room(RoomChange { amount: i64::MIN, .. }) => {
                "a change of room must be below 2^63 in size"
            }
            Self::Issue { amount: ..=0, .. } | Self::Redeem { amount: ..=0, .. } => {
                "the amount of an issue or a redeem must be more than zero"
            }
            Self::Net(net) => return net.check(),
            _ => return Ok(()),
        };
        Err(Malformed(problem))
    }
}

/// [`Transaction::check`] for a `settle`. A validator runs it up to three times on each, so one pass
/// with no branch clears nearly all.
#[inline(always)]
pub(crate) fn check_settle(postings: &[Posting]) -> Result<(), Malformed> {
    let (mut seen, mut seen_twice, mut has_bad_delta) = (0u64, 0, false);
    for posting in postings {
        // Accounts whose numbers differ in their last six bits differ, and in most settles all do.
        let bit = 1 << (posting.account.0 % 64);
        seen_twice |= seen & bit;
        seen |= bit;
        has_bad_delta |= matches!(posting.delta, 0 | i64::MIN);
    }
    if !(2..=MAX_POSTINGS).contains(&postings.len()) {
        Err(Malformed("a settle needs 2 to 16,384 postings"))
    } else if has_bad_delta {
        Err(Malformed("a delta must be non-zero and below 2^63 in size"))
    } else if seen_twice != 0 && compare_accounts(postings) {
        Err(Malformed("a settle may name each account once"))
    } else {
        Ok(())
    }
}

/// Whether any two postings have one account.
fn compare_accounts(postings: &[Posting]) -> bool {
    const WORTH_SORTING: usize = 32;
    if postings.len() < WORTH_SORTING {
        return (1..postings.len())
            .any(|i| postings[..i].iter().any(|earlier| earlier.account == postings[i].account));
    }
    let mut accounts: Vec<_> = postings.iter().map(|posting| posting.account).collect();
    accounts.sort_unstable();
    accounts.windows(2).any(|pair| pair[0] == pair[1])
}

impl Wire for Transaction {
    fn put(&self, out: &mut Vec<u8>) {
        match *self {
            Self::Settle(ref postings) => {
                out.push(SETTLE_TAG);
                wire::put_list(postings, out);
            }
            Self::Sweep { from, to, keep } => (1u8, (from, (to, keep))).put(out),
            Self::Open { asset } => (2u8, asset).put(out),
            Self::Mandate { account, venue, allow } => (3u8, (account, (venue, allow))).put(out),
            Self::Funder { account, from } => (4u8, (account, from)).put(out),
            Self::Noop {} => out.push(5),
            Self::Cap { account, venue } => (6u8, (account, venue)).put(out),
            Self::Room(change) => (7u8, change).put(out),
            Self::Restrict { account, to } => (8u8, (account, to)).put(out),
            Self::Net(ref net) => {
                out.push(9);
                net.put(out);
            }
            Self::Issue { account, amount } => (10u8, (account, amount)).put(out),
            Self::Redeem { account, amount } => (11u8, (account, amount)).put(out),
            Self::Decree(ref decree) => (12u8, decree.clone()).put(out),
            Self::Reopen {} => out.push(13),
            Self::Halt { asset } => (14u8, asset).put(out),
            Self::Resume { asset } => (15u8, asset).put(out),
            Self::Freeze { account } => (16u8, account).put(out),
            Self::Unfreeze { account } => (17u8, account).put(out),
            Self::List(ref asset) => (18u8, asset.clone()).put(out),
        }
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let take_postings =
            |reader: &mut Reader<'_>| reader.list(MAX_POSTINGS, "number of postings");
        Self::take_with(reader, take_postings, |net| net, |decree| decree, |asset| asset)
    }
}

/// Amounts in JSON, for `#[serde(with)]`: read from a number or a string, written as a string,
/// since many parsers round large numbers.
pub mod amount {
    use super::*;

    /// Writes an amount as a string.
    pub fn serialize<S: Serializer>(amount: &impl fmt::Display, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(amount)
    }

    /// Reads an amount from an integer, or from a string of an optional minus and digits.
    pub fn deserialize<'de, D, T>(from: D) -> Result<T, D::Error>
    where
        D: Deserializer<'de>,
        T: TryFrom<i128>,
    {
        let amount = from.deserialize_any(AmountVisitor)?;
        T::try_from(amount).map_err(|_| de::Error::custom(format!("{amount} is out of range")))
    }

    struct AmountVisitor;

    impl Visitor<'_> for AmountVisitor {
        type Value = i128;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("an integer, or a string of an optional minus and digits")
        }

        fn visit_i64<E>(self, amount: i64) -> Result<i128, E> {
            Ok(amount.into())
        }

        fn visit_u64<E>(self, amount: u64) -> Result<i128, E> {
            Ok(amount.into())
        }

        fn visit_str<E: de::Error>(self, text: &str) -> Result<i128, E> {
            let amount = text.parse().ok().filter(|_| !text.starts_with('+'));
            amount.ok_or_else(|| E::invalid_value(de::Unexpected::Str(text), &self))
        }
    }
}
