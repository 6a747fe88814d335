//! A `net`: trades that settle together on their net positions, and what became of each.
//!
//! Protocol 9 has none. `docs/reference/ledger.md` has the rules, and
//! `journal/decisions/094-netting-in-one-commit.md` what they gain.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize, Serializer};

use crate::instruction::{put_reference, take_reference};
use crate::transaction::{SETTLE_TAG, take_postings};
use crate::{
    DecodeError, Draw, Instruction, Malformed, Outcome, Outcomes, Posting, Reader, Reference,
    Transaction, Wire, wire,
};

/// The most trades in one `net`. The heaviest `net` of this many still fits a parcel. A larger cycle
/// goes as several, which the ledger [joins](crate::Batch::joins) if they commit together.
pub const MAX_NET_TRADES: usize = 8192;
/// The most postings in one `net`: a delivery against payment for each trade.
pub const MAX_NET_POSTINGS: usize = 4 * MAX_NET_TRADES;
/// What a `net` weighs for each trade and each posting, beside its bytes. See
/// `journal/decisions/095-what-a-net-costs.md`.
pub const NET_ITEM_WEIGHT: u32 = 16;

/// A list of trades. In JSON and in bytes each is written as a `settle`, with its reference.
///
/// The trades share three allocations, however many there are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "Vec<Instruction>")]
pub struct Net {
    postings: Vec<Posting>,
    references: String,
    /// Where each trade's postings end, and where its reference does.
    ends: Vec<(u32, u32)>,
}

/// One trade of a [`Net`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, JsonSchema)]
pub struct Trade<'a> {
    /// What moves, all or nothing.
    #[serde(rename = "settle")]
    pub postings: &'a [Posting],
    /// What its venue calls it.
    #[serde(rename = "ref", skip_serializing_if = "Option::is_none")]
    pub reference: Option<&'a str>,
}

impl Trade<'_> {
    /// A copy of its reference.
    pub fn to_reference(self) -> Option<Reference> {
        self.reference.map(|text| Reference::new(text).expect("a net holds only references"))
    }

    /// The same trade as a `settle` of its own.
    pub fn to_instruction(self) -> Instruction {
        let reference = self.to_reference();
        Instruction { transaction: Transaction::Settle(self.postings.into()), reference }
    }
}

impl Net {
    /// Adds a trade, unless it is not a `settle`.
    pub fn push(&mut self, trade: &Instruction) -> Result<(), Malformed> {
        let Transaction::Settle(postings) = &trade.transaction else {
            return Err(Malformed("each trade of a net must be a settle"));
        };
        self.postings.extend_from_slice(postings);
        self.end_trade(trade.reference.as_ref().map(Reference::as_str));
        Ok(())
    }

    fn end_trade(&mut self, reference: Option<&str>) {
        self.references.push_str(reference.unwrap_or_default());
        self.ends.push((self.postings.len() as u32, self.references.len() as u32));
    }

    /// How many trades it has.
    #[inline]
    pub fn trade_count(&self) -> usize {
        self.ends.len()
    }

    /// The trade at `index`, which is below [`Net::trade_count`].
    #[inline]
    pub fn trade(&self, index: usize) -> Trade<'_> {
        let start = index.checked_sub(1).map_or((0, 0), |before| self.ends[before]);
        let end = self.ends[index];
        let reference = &self.references[start.1 as usize..end.1 as usize];
        Trade {
            postings: &self.postings[start.0 as usize..end.0 as usize],
            reference: (!reference.is_empty()).then_some(reference),
        }
    }

    /// The trades, in order.
    #[inline]
    pub fn trades(&self) -> impl ExactSizeIterator<Item = Trade<'_>> {
        (0..self.trade_count()).map(|index| self.trade(index))
    }

    /// The postings of all the trades, end to end.
    #[inline]
    pub fn postings(&self) -> &[Posting] {
        &self.postings
    }

    /// Checks the rules that need no state.
    pub fn check(&self) -> Result<(), Malformed> {
        let has_trades = (1..=MAX_NET_TRADES).contains(&self.trade_count());
        if !has_trades || self.postings.len() > MAX_NET_POSTINGS {
            return Err(Malformed("a net needs 1 to 8,192 trades, with at most 32,768 postings"));
        }
        self.trades().try_for_each(|trade| Transaction::Settle(trade.postings).check())
    }

    /// The memory that it takes.
    pub(crate) fn memory_bytes(&self) -> usize {
        size_of::<Self>()
            + self.postings.capacity() * size_of::<Posting>()
            + self.references.capacity()
            + self.ends.capacity() * size_of::<(u32, u32)>()
    }
}

impl TryFrom<&[Instruction]> for Net {
    type Error = Malformed;

    fn try_from(trades: &[Instruction]) -> Result<Self, Malformed> {
        let mut net = Self::default();
        trades.iter().try_for_each(|trade| net.push(trade)).map(|()| net)
    }
}

impl TryFrom<Vec<Instruction>> for Net {
    type Error = Malformed;

    fn try_from(trades: Vec<Instruction>) -> Result<Self, Malformed> {
        trades.as_slice().try_into()
    }
}

impl From<Net> for Transaction {
    fn from(net: Net) -> Self {
        Self::Net(Box::new(net))
    }
}

impl Serialize for Net {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(self.trades())
    }
}

/// The same bytes as a list of instructions.
impl Wire for Net {
    fn put(&self, out: &mut Vec<u8>) {
        self.trade_count().put(out);
        for Trade { postings, reference } in self.trades() {
            put_reference(reference, out);
            out.push(SETTLE_TAG);
            wire::put_list(postings, out);
        }
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let mut net = Self::default();
        for _ in 0..reader.length(MAX_NET_TRADES, "number of trades")? {
            let reference = take_reference(reader)?;
            if reader.take::<u8>()? != SETTLE_TAG {
                return Err(DecodeError::Invalid("trade: each must be a settle"));
            }
            take_postings(reader, MAX_NET_POSTINGS - net.postings.len(), &mut net.postings)?;
            net.end_trade(reference);
        }
        Ok(net)
    }
}

/// What a `net` did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(try_from = "NettedJson")]
#[schemars(!try_from)]
pub struct Netted {
    /// Each trade's outcome, which is one that a `settle` can have.
    pub trades: Outcomes,
    /// What covered the net positions, in rising order of account. A trade that was taken out,
    /// and then settled by itself, has its own draws in its outcome. Of [joined](crate::Batch::joins)
    /// nets, the first that names an account has its draw.
    pub draws: Vec<Draw>,
}

impl Netted {
    /// How many of the trades settled.
    pub fn settled_count(&self) -> usize {
        self.trades.len() - self.trades.failed_count()
    }
}

const NOT_OF_A_TRADE: &str = "outcome of a trade";

fn is_of_a_settle(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Ok | Outcome::Drew(_) | Outcome::Failed(_))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NettedJson {
    trades: Vec<Outcome>,
    draws: Vec<Draw>,
}

/// Only what also decodes from bytes, since outcomes are kept encoded.
impl TryFrom<NettedJson> for Netted {
    type Error = DecodeError;

    fn try_from(NettedJson { trades, draws }: NettedJson) -> Result<Self, DecodeError> {
        let mut bytes = Vec::new();
        wire::put_list(&trades, &mut bytes);
        wire::put_list(&draws, &mut bytes);
        Self::decode(&bytes.into())
    }
}

impl Wire for Netted {
    fn put(&self, out: &mut Vec<u8>) {
        self.trades.put(out);
        wire::put_list(&self.draws, out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let trades = Outcomes::take_each(reader, MAX_NET_TRADES, |reader| {
            // Refused before it is read, or a liar's nets within nets would overflow the stack.
            let is_nested = reader.peek()? == Outcome::NETTED_TAG;
            let fits = !is_nested && is_of_a_settle(&reader.take()?);
            fits.then_some(()).ok_or(DecodeError::Invalid(NOT_OF_A_TRADE))
        })?;
        Ok(Self { trades, draws: reader.list(MAX_NET_POSTINGS, "number of draws")? })
    }
}
