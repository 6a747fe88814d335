//! Parcels and their stripes.
//!
//! Invariant: a [`StripeId`] fixes every byte of its stripe, even if the venue lies. Validators
//! agree on ids alone, so two stripes under one id would fork the chain.

use bytes::Bytes;
use tidewater_types::protocol::{MAX_PARCEL_WEIGHT, MIN_PARCEL_WEIGHT};
use tidewater_types::{
    Batch, DecodeError, Digest, Domain, MerklePath, MerkleTree, Nonce, Reader, Time,
    UnpackedAllowance, ValidatorId, VenueId, Wire, weight_of, wire_struct,
};

use crate::Limits;

const HEAD: Domain = Domain::new("tidewater/parcel-head");
const STRIPE: Domain = Domain::new("tidewater/stripe");

/// Who sends a parcel, and whose share it takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    /// A venue, which has signed or co-signed each batch.
    Venue(VenueId),
    /// A validator, which was handed the batches whole.
    Relay(ValidatorId),
}

impl Default for Source {
    fn default() -> Self {
        Self::Venue(VenueId(0))
    }
}

impl From<VenueId> for Source {
    fn from(venue: VenueId) -> Self {
        Self::Venue(venue)
    }
}

/// Twice the number, and one more for a relay. A tag would lengthen every acknowledgement.
impl Wire for Source {
    fn put(&self, out: &mut Vec<u8>) {
        match *self {
            Self::Venue(venue) => 2 * u32::from(venue.0),
            Self::Relay(relay) => 2 * u32::from(relay.0) + 1,
        }
        .put(out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let code: u32 = reader.take()?;
        let id = u16::try_from(code / 2).or(Err(DecodeError::Invalid("source of a parcel")))?;
        Ok(if code & 1 == 0 { Self::Venue(VenueId(id)) } else { Self::Relay(ValidatorId(id)) })
    }
}

/// What its source says of a whole parcel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Head {
    /// Who sends it.
    pub source: Source,
    /// The venue whose nonces its batches have.
    pub owner: VenueId,
    /// The last nonce of its last batch. Once that is used, validators ignore the parcel.
    pub last_nonce: Nonce,
    /// The deadline of each of its batches.
    pub deadline: Option<Time>,
    /// Where the venue waits for receipts. Header signatures are sent there at once.
    pub listener: ValidatorId,
    /// Random, so that batches which were ordered and dropped can be sent again under a new name.
    pub salt: [u8; 8],
    /// How many stripes it has.
    pub stripes: u8,
    /// What each counts as. None weighs more.
    pub weight: u32,
    /// Whether one height must order all its stripes, as the slices of one netting need.
    pub is_whole: bool,
    /// The Merkle root of its stripes.
    pub root: Digest,
}
wire_struct!(Head {
    source,
    owner,
    last_nonce,
    deadline,
    listener,
    salt,
    stripes,
    weight,
    is_whole,
    root
});

impl Head {
    /// The parcel's name.
    pub fn name(&self) -> Name {
        let Self { source, stripes, weight, is_whole, .. } = *self;
        let (has_deadline, digest) = (self.deadline.is_some(), HEAD.hash_value(self));
        Name { source, stripes, weight, has_deadline, is_whole, digest }
    }
}

/// The digest of a [`Head`], with what ordering must know of it. Acknowledgements count together
/// only if every field agrees. Names sort by source first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name {
    /// See [`Head::source`].
    pub source: Source,
    /// See [`Head::stripes`].
    pub stripes: u8,
    /// See [`Head::weight`].
    pub weight: u32,
    /// Whether it needs timely acknowledgements.
    pub has_deadline: bool,
    /// See [`Head::is_whole`].
    pub is_whole: bool,
    /// The digest.
    pub digest: Digest,
}

/// Both flags share a byte.
impl Wire for Name {
    fn put(&self, out: &mut Vec<u8>) {
        let flags = u8::from(self.has_deadline) | u8::from(self.is_whole) << 1;
        ((self.source, self.stripes), (self.weight, (flags, self.digest))).put(out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let ((source, stripes), (weight, (flags @ 0..4u8, digest))) = reader.take()? else {
            return Err(DecodeError::Invalid("flags of a parcel"));
        };
        let (has_deadline, is_whole) = (flags & 1 != 0, flags & 2 != 0);
        Ok(Self { source, stripes, weight, has_deadline, is_whole, digest })
    }
}

/// Enough of a name to tell it among the parcels that were lately ordered. Names are salted, so
/// nobody can aim at another's, and a collision only delays a parcel.
pub(crate) type Fingerprint = [u8; 8];

impl Name {
    pub(crate) fn is_valid(&self) -> bool {
        (1..=Limits::STRIPES).contains(&self.stripes)
            && (MIN_PARCEL_WEIGHT..=MAX_PARCEL_WEIGHT).contains(&self.weight)
            && self.weight_at_once(0) <= Limits::WHOLE_WEIGHT
    }

    /// The end of the stripes that must be ordered together with stripe `next`.
    pub(crate) fn end_at_once(&self, next: u8) -> u8 {
        if self.is_whole { self.stripes } else { next + 1 }
    }

    /// Their weight.
    pub(crate) fn weight_at_once(&self, next: u8) -> u64 {
        u64::from(self.weight) * u64::from(self.end_at_once(next).saturating_sub(next))
    }

    pub(crate) fn fingerprint(&self) -> Fingerprint {
        *self.digest.0.first_chunk().expect("a digest is longer")
    }
}

/// Names one stripe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StripeId {
    /// Its parcel.
    pub name: Name,
    /// Its place there, from 0.
    pub index: u8,
}
wire_struct!(StripeId { name, index });

/// What ties a stripe to its parcel.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Label {
    /// The parcel.
    pub head: Head,
    /// The stripe's place.
    pub index: u8,
    /// From the stripe's digest to [`Head::root`].
    pub path: MerklePath,
}
wire_struct!(Label { head, index, path });

impl Label {
    /// The stripe's id.
    pub fn id(&self) -> StripeId {
        StripeId { name: self.head.name(), index: self.index }
    }
}

/// Some batches of one venue, which are coded, checked and ordered together.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stripe {
    /// Its parcel and place.
    pub label: Label,
    /// Each batch as its length and its signed bytes. They come last, so a log can point at them.
    pub contents: Bytes,
}
wire_struct!(Stripe { label, contents });

impl Stripe {
    /// Makes a parcel with a stripe for each of `runs`, whose batches share an owner and a deadline.
    /// Several stripes of nothing but nets are to be ordered whole, if they can be.
    pub fn pack(
        runs: &[Vec<Batch>],
        source: impl Into<Source>,
        listener: ValidatorId,
        salt: [u8; 8],
    ) -> Vec<Self> {
        let join = |run: &Vec<Batch>| {
            let mut contents = Vec::with_capacity(run.iter().map(packed_bytes).sum());
            run.iter().for_each(|batch| batch.put(&mut contents));
            Bytes::from(contents)
        };
        let contents = Vec::from_iter(runs.iter().map(join));
        let tree = MerkleTree::new(contents.iter().map(|it| Self::digest(it)).collect());
        let last = runs.iter().flatten().next_back().expect("a parcel has a batch");
        let weights = runs.iter().map(|run| run.iter().map(weight_of).sum::<usize>() as u32);
        let weight = weights.fold(MIN_PARCEL_WEIGHT, u32::max);
        let is_whole = runs.len() > 1
            && runs.iter().flatten().all(Batch::is_net)
            && runs.len() as u64 * u64::from(weight) <= Limits::WHOLE_WEIGHT;
        let head = Head {
            source: source.into(),
            owner: last.terms().venue,
            last_nonce: *last.nonces().end(),
            deadline: last.terms().deadline,
            listener,
            salt,
            stripes: runs.len().try_into().expect("a parcel has few stripes"),
            weight,
            is_whole,
            root: tree.root(),
        };
        let stripe = |(contents, index): (Bytes, u8)| Self {
            label: Label { head, index, path: tree.path(index.into()) },
            contents,
        };
        contents.into_iter().zip(0..).map(stripe).collect()
    }

    /// Its encoding, up to its batches.
    pub(crate) fn prefix(&self) -> Bytes {
        (self.label.clone(), self.contents.len()).encode()
    }

    fn digest(contents: &[u8]) -> Digest {
        STRIPE.hash(contents)
    }

    /// Its batches, if it is the stripe that its label names and they are what the head says. No
    /// signature is checked.
    pub fn open(&self, allowance: Option<&UnpackedAllowance>) -> Option<Vec<Batch>> {
        let Label { head, index, path } = &self.label;
        let place = (usize::from(*index), usize::from(head.stripes));
        if root_at(path, place, Self::digest(&self.contents)) != Some(head.root) {
            return None;
        }
        let (mut reader, mut batches) = (Reader::new(&self.contents), Vec::new());
        let mut room = head.weight as usize;
        while !reader.is_empty() {
            let batch = Batch::parse_keeping(reader.take().ok()?, allowance).ok()?;
            room = room.checked_sub(weight_of(&batch))?;
            if (batch.terms().venue, batch.terms().deadline) != (head.owner, head.deadline)
                || matches!(head.source, Source::Venue(it) if !batch.signers().contains(it))
            {
                return None;
            }
            batches.push(batch);
        }
        (!batches.is_empty()).then_some(batches)
    }
}

/// At least what a batch adds to a stripe's length.
pub(crate) fn packed_bytes(batch: &Batch) -> usize {
    batch.bytes().len() + 3
}

/// The root that `path` gives for `leaf`, if it is the path of leaf `index` among `count`.
pub(crate) fn root_at(
    path: &MerklePath,
    (index, count): (usize, usize),
    leaf: Digest,
) -> Option<Digest> {
    let (mut at, mut width, mut sides, mut length) = (index, count, 0, 0);
    while width > 1 {
        if at ^ 1 < width {
            sides |= (at as u64 & 1) << length;
            length += 1;
        }
        (at, width) = (at / 2, width.div_ceil(2));
    }
    let is_in_place = index < count && (path.sides, path.siblings.len()) == (sides, length);
    is_in_place.then(|| path.root(leaf))?
}
