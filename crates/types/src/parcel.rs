//! Parcels: a carrier's batches, signed, on their way to everyone.
//!
//! A [`Parcel`] is only bytes. Nothing is spent on them until it is opened, so one from a carrier
//! that is over its budget costs almost nothing.
//!
//! # Bytes
//!
//! In the notation of `docs/reference/formats.md`:
//!
//! ```text
//! parcel = { round: u64, carrier: u16, signature, contents: bytes }
//! ```
//!
//! `contents` is one or more batches, each as `bytes`, with no count. The carrier signs
//! `H("tidewater/parcel", round ‖ carrier ‖ H("tidewater/parcel-contents", contents))`, where
//! `contents` is without its length. A parcel weighs the sum of its batches, or 4,096 if that is
//! more, and is invalid above 1,048,576.
//!
//! From protocol 13 `contents` may begin with the parcel's own deadline, as 16 `bytes`: `setbacks`
//! and `ms`, each in eight bytes, little-endian. No batch is so short.

use bytes::Bytes;

use crate::protocol::council::COUNCIL_SIGNATURE_WEIGHT;
use crate::protocol::{
    MAX_PARCEL_WEIGHT, MIN_PARCEL_WEIGHT, PAGE_WEIGHT, POSTING_WEIGHT, SIGNATURE_WEIGHT,
    TRANSACTION_WEIGHT,
};
use crate::{
    Batch, Chain, Claim, DecodeError, Digest, Domain, Kind, NET_ITEM_WEIGHT, ParcelId, Reader,
    SecretKey, Signature, Slot, Time, Timestamp, UnpackedAllowance, Wire,
};

const PARCEL: Domain = Domain::new("tidewater/parcel");
const CONTENTS: Domain = Domain::new("tidewater/parcel-contents");
const DEADLINE_BYTES: u8 = 16;

/// What a batch adds to the weight of its parcel. Transactions' references (their free-text ids) count
/// only as bytes. It stops at what a parcel may weigh, so that any batch fits one.
pub fn weight_of(batch: &Batch) -> usize {
    let posting_weight = if batch.is_net() { NET_ITEM_WEIGHT } else { POSTING_WEIGHT };
    let weight = batch.bytes().len()
        + SIGNATURE_WEIGHT as usize * batch.signature_count()
        + TRANSACTION_WEIGHT as usize * batch.count()
        + posting_weight as usize * batch.posting_count()
        + NET_ITEM_WEIGHT as usize * batch.trade_count()
        + COUNCIL_SIGNATURE_WEIGHT as usize * batch.approval_count()
        + PAGE_WEIGHT as usize * batch.page_count();
    weight.min(MAX_PARCEL_WEIGHT as usize)
}

/// The times after which a batch, or the decree in it, must not act.
pub fn deadlines_of(batch: &Batch) -> impl Iterator<Item = Time> {
    batch.terms().deadline.into_iter().chain(batch.decree().map(|decree| decree.deadline))
}

/// Whether a batch must travel in a parcel with a deadline.
pub fn has_deadline(batch: &Batch) -> bool {
    batch.terms().deadline.is_some() || batch.is_decree()
}

/// A signed parcel, as its carrier wrote it. Decoding checks nothing but its size.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Parcel {
    slot: Slot,
    signature: Signature,
    /// Each batch as its length and its signed bytes.
    contents: Bytes,
}

/// A parcel whose batches are well-formed and within its weight. No signature has been checked.
#[derive(Clone)]
pub struct Opened {
    /// Its name.
    pub id: ParcelId,
    /// Its bytes.
    pub parcel: Parcel,
    /// Its batches.
    pub batches: Vec<Batch>,
}

impl Parcel {
    /// Packs and signs the bytes of some batches.
    pub fn sign<'a>(
        chain: &Chain,
        key: &SecretKey,
        slot: Slot,
        batches: impl IntoIterator<Item = &'a Bytes>,
    ) -> Self {
        Self::sign_dated(chain, key, slot, None, batches)
    }

    /// The same, with a [deadline](Self::deadline) of its own.
    pub fn sign_dated<'a>(
        chain: &Chain,
        key: &SecretKey,
        slot: Slot,
        deadline: Option<Time>,
        batches: impl IntoIterator<Item = &'a Bytes>,
    ) -> Self {
        let mut contents = Vec::new();
        if let Some(Time { setbacks, ms }) = deadline {
            contents.push(DEADLINE_BYTES);
            contents.extend([setbacks, ms.0].map(u64::to_le_bytes).as_flattened());
        }
        batches.into_iter().for_each(|batch| batch.put(&mut contents));
        contents.shrink_to_fit();
        let signature = key.sign(Kind::Parcel, chain, digest(slot, &contents));
        Self { slot, signature, contents: contents.into() }
    }

    /// Its carrier, and the round that it names.
    pub fn slot(&self) -> Slot {
        self.slot
    }

    /// The size of its batches.
    pub fn bytes(&self) -> usize {
        self.contents.len()
    }

    /// A time by which its carrier asks the validators' clocks to show that they held it, as they
    /// do for a batch's deadline. No batch expires with it.
    pub fn deadline(&self) -> Option<Time> {
        let (setbacks, rest) =
            self.contents.strip_prefix(&[DEADLINE_BYTES])?.split_first_chunk()?;
        let ms = Timestamp(u64::from_le_bytes(*rest.first_chunk()?));
        Some(Time { setbacks: u64::from_le_bytes(*setbacks), ms })
    }

    /// The bytes of each batch, unless its contents are not a list of such.
    pub fn batches(&self) -> Option<Vec<Bytes>> {
        /// No valid parcel has more batches, since each weighs at least one signature. A longer list
        /// could only be meant to use up memory.
        const MOST: usize = (MAX_PARCEL_WEIGHT / SIGNATURE_WEIGHT) as usize;
        let (mut reader, mut batches) = (Reader::new(&self.contents), Vec::new());
        if self.deadline().is_some() {
            reader.take::<Bytes>().ok()?;
        }
        while !reader.is_empty() && batches.len() < MOST {
            batches.push(reader.take().ok()?);
        }
        reader.is_empty().then_some(batches)
    }

    /// The name by which vertices acknowledge it, unless it is malformed, empty or too
    /// heavy.
    pub fn id(&self) -> Option<ParcelId> {
        self.clone().open().map(|opened| opened.id)
    }

    /// Decodes its batches, unless it is malformed, empty or too heavy. It is named as by [`Self::id`].
    pub fn open(self) -> Option<Opened> {
        self.open_keeping(None)
    }

    /// The same. As far as `allowance` goes, its batches keep their
    /// transactions decoded until they are executed.
    pub fn open_keeping(self, allowance: Option<&UnpackedAllowance>) -> Option<Opened> {
        let parse = |bytes| Batch::parse_keeping(bytes, allowance);
        let batches: Vec<_> =
            self.batches()?.into_iter().map(parse).collect::<Result<_, _>>().ok()?;
        let weight = u32::try_from(batches.iter().map(weight_of).sum::<usize>()).ok()?;
        (1..=MAX_PARCEL_WEIGHT).contains(&weight).then(|| {
            let (slot, weight) = (self.slot, weight.max(MIN_PARCEL_WEIGHT));
            let has_deadline = self.deadline().is_some() || batches.iter().any(has_deadline);
            let id = ParcelId { slot, weight, has_deadline, digest: digest(slot, &self.contents) };
            Opened { id, parcel: self, batches }
        })
    }
}

impl Opened {
    /// What must hold for the parcel to be its carrier's. `None` if there is no such validator.
    pub fn claim<'a>(&self, chain: &'a Chain) -> Option<Claim<'a>> {
        let key = chain.validator_key(self.id.carrier())?;
        Some(Claim::new(Kind::Parcel, chain, self.id.digest, key, &self.parcel.signature))
    }
}

fn digest(slot: Slot, contents: &[u8]) -> Digest {
    PARCEL.hash_value(&(slot, CONTENTS.hash(contents)))
}

/// The batches come last, so that a log can point at them.
impl Wire for Parcel {
    fn put(&self, out: &mut Vec<u8>) {
        self.slot.put(out);
        self.signature.put(out);
        self.contents.put(out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let parcel =
            Self { slot: reader.take()?, signature: reader.take()?, contents: reader.take()? };
        // A parcel weighs at least its bytes.
        if parcel.bytes() <= MAX_PARCEL_WEIGHT as usize {
            Ok(parcel)
        } else {
            Err(DecodeError::Invalid("size of parcel"))
        }
    }
}
