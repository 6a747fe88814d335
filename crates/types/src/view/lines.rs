//! A view's lines: one for each movement on a venue's accounts, in the order of execution.
//!
//! Every validator writes several for each transaction, so their fields have fixed widths.

use bytes::Bytes;

use crate::instruction::{put_reference, take_reference};
use crate::schema::Amount;
use crate::{AccountId, AssetId, Cause, DecodeError, Position, Reader, Reference, VenueId, Wire};
use schemars::JsonSchema;

/// The bits of a line's last fixed byte, above its cause.
const JOINED: u8 = 1 << 4;
const HAS_TRADE: u8 = 1 << 5;
const HAS_REFERENCE: u8 = 1 << 6;
/// The line has the reference of the one before, which is of the same transaction and trade.
const SAME_REFERENCE: u8 = 1 << 7;
/// A reference follows, which is the trade's own, and its net has one too. A client of protocol 12
/// reads this as [`HAS_REFERENCE`].
const HIDES_NETS_REFERENCE: u8 = HAS_REFERENCE | SAME_REFERENCE;

/// One change to one balance, as its keeper sees it. It has no nonce, which would show the
/// payer's id.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, JsonSchema)]
pub struct Line {
    /// The position of its transaction.
    pub position: Position,
    /// The venue that signed the transaction, or drafted it.
    pub signer: VenueId,
    /// The place of its trade in a `net`, if a trade made it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub trade: Option<u32>,
    /// Whether it is of the same `net` as the line before, or of one that was netted with that. A
    /// balance may be below zero between two such lines.
    pub joined: bool,
    /// Whose balance.
    pub account: AccountId,
    /// What the account holds.
    pub asset: AssetId,
    /// Negative for a debit.
    #[serde(serialize_with = "crate::amount::serialize")]
    #[schemars(with = "Amount")]
    pub delta: i64,
    /// What moved it.
    pub cause: Cause,
    /// What the signer called the trade, or else the transaction.
    #[serde(rename = "ref", skip_serializing_if = "Option::is_none")]
    pub reference: Option<Reference>,
    /// What the signer called the `net`, if the trade has a reference of its own. It needs the
    /// view's `net_references`.
    #[serde(rename = "net_ref", skip_serializing_if = "Option::is_none")]
    pub net_reference: Option<Reference>,
}

/// What the lines of one transaction, or of one trade, have in common.
#[derive(Clone, Copy)]
pub(super) struct Origin<'a> {
    /// The transaction's position, less the first of its height.
    pub offset: u32,
    pub signer: VenueId,
    /// For a `net`, a number that it shares only with those that were netted with it.
    pub net: Option<u32>,
    pub trade: Option<usize>,
    pub reference: Option<&'a str>,
    /// Whether that is a trade's own, in a net whose reference has a leaf.
    pub hides_nets_reference: bool,
}

/// Encodes one venue's lines.
#[derive(Default)]
pub(super) struct LineWriter {
    pub bytes: Vec<u8>,
    /// The transaction and the trade whose reference was written last.
    referenced: Option<(u32, Option<usize>)>,
    last_net: Option<u32>,
}

impl LineWriter {
    #[inline(always)]
    pub fn put(
        &mut self,
        origin: Origin<'_>,
        (account, asset): (AccountId, AssetId),
        delta: i64,
        cause: Cause,
    ) {
        // In whole words, since a wide copy of narrow stores has to wait for them.
        let words = [
            u64::from(origin.offset) | u64::from(account.0) << 32,
            delta as u64,
            u64::from(asset.0) | u64::from(origin.signer.0) << 16 | (cause as u64) << 32,
        ];
        self.bytes.extend_from_slice(words.map(u64::to_le_bytes).as_flattened());
        self.bytes.truncate(self.bytes.len() - 3);
        if origin.net.is_some() || origin.reference.is_some() {
            self.put_names(origin);
        }
    }

    /// Has the next line spell out its reference, so that it can be decoded without those before it.
    pub fn forget_reference(&mut self) {
        self.referenced = None;
    }

    fn put_names(&mut self, origin: Origin<'_>) {
        let Origin { offset, net, trade, reference, hides_nets_reference, .. } = origin;
        let flags = self.bytes.len() - 1;
        if net.is_some() && std::mem::replace(&mut self.last_net, net) == net {
            self.bytes[flags] |= JOINED;
        }
        if let Some(trade) = trade {
            self.bytes[flags] |= HAS_TRADE;
            trade.put(&mut self.bytes);
        }
        if reference.is_some() {
            let is_same = self.referenced.replace((offset, trade)) == Some((offset, trade));
            self.bytes[flags] |= match (is_same, hides_nets_reference) {
                (true, _) => SAME_REFERENCE,
                (false, true) => HIDES_NETS_REFERENCE,
                (false, false) => HAS_REFERENCE,
            };
            put_reference(reference.filter(|_| !is_same), &mut self.bytes);
        }
    }
}

/// Decodes the lines of a height that begins at `first_position`, each with whether it hides its
/// net's reference. Stop at the first error.
pub(super) fn decode(
    bytes: &Bytes,
    first_position: Position,
) -> impl Iterator<Item = Result<(Line, bool), DecodeError>> {
    let (mut reader, mut last_reference, mut last_hides) = (Reader::new(bytes), None, false);
    let mut take = move |reader: &mut Reader<'_>| {
        let position = first_position + u32::from_le_bytes(reader.take()?).into();
        let account = AccountId(u32::from_le_bytes(reader.take()?));
        let delta = i64::from_le_bytes(reader.take()?);
        let asset = AssetId(u16::from_le_bytes(reader.take()?));
        let signer = VenueId(u16::from_le_bytes(reader.take()?));
        let flags: u8 = reader.take()?;
        let cause = Cause::ALL.get(usize::from(flags % JOINED));
        let cause = *cause.ok_or(DecodeError::Invalid("cause"))?;
        let trade = (flags & HAS_TRADE != 0).then(|| reader.take()).transpose()?;
        if flags & HAS_REFERENCE != 0 {
            last_reference = take_reference(reader)?.and_then(|text| Reference::new(text).ok());
            last_hides = flags >= HIDES_NETS_REFERENCE;
        }
        let reference = last_reference.as_ref().filter(|_| flags >= HAS_REFERENCE).cloned();
        let joined = flags & JOINED != 0;
        let (hides, net_reference) = (last_hides && reference.is_some(), None);
        let line = Line {
            position,
            signer,
            trade,
            joined,
            account,
            asset,
            delta,
            cause,
            reference,
            net_reference,
        };
        Ok((line, hides))
    };
    std::iter::from_fn(move || (!reader.is_empty()).then(|| take(&mut reader)))
}
