//! Pieces, and the messages that carry them between validators.

use bytes::Bytes;
use tidewater_types::{
    Chain, Claim, Committee, Digest, Domain, Kind, MerklePath, MerkleTree, SecretKey, Signature,
    ValidatorId, wire_enum, wire_struct,
};

use crate::stripe::root_at;
use crate::{Label, Limits, Shape, Source, Stripe, StripeId, Supply};

const DATA: Domain = Domain::new("tidewater/piece-data");
const LEAF: Domain = Domain::new("tidewater/piece");
const CODING: Domain = Domain::new("tidewater/coding");
/// A repair is never decoded with a venue's pieces, whose carriers would share the blame for it.
const REPAIR: Domain = Domain::new("tidewater/repair");

/// One validator's part of one coding of a stripe.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    /// Which stripe.
    pub label: Label,
    /// How it was coded.
    pub shape: Shape,
    /// The venue's signature on the coding. A repair has none, nor has a relay's piece.
    pub signature: Option<Signature>,
    /// Which piece of the coding this is.
    pub position: usize,
    /// From this piece and its carrier to the coding's Merkle root.
    pub path: MerklePath,
    /// The piece itself.
    pub data: Bytes,
}
wire_struct!(Piece { label, shape, signature, position, path, data });

impl Piece {
    /// Codes a stripe as its venue does, with a signed piece for each of `carriers` in turn.
    pub fn deal(
        stripe: &Stripe,
        carriers: &[ValidatorId],
        chain: &Chain,
        key: &SecretKey,
    ) -> Vec<Self> {
        let shape = Shape::of_venue(stripe.contents.len(), chain.committee().size(), 0);
        Self::deal_as(Shape { total: carriers.len(), ..shape }, stripe, carriers, chain, key)
    }

    pub(crate) fn deal_as(
        shape: Shape,
        stripe: &Stripe,
        carriers: &[ValidatorId],
        chain: &Chain,
        key: &SecretKey,
    ) -> Vec<Self> {
        let (root, mut pieces) = code(stripe, shape, carriers);
        let coding = digest(CODING, &stripe.label, shape, root);
        let signature = Some(key.sign(Kind::Coding, chain, coding));
        pieces.iter_mut().for_each(|piece| piece.signature = signature);
        pieces
    }

    /// The piece with which `holder` answers a request for a stripe.
    pub fn repair(
        stripe: &Stripe,
        committee: Committee,
        supply: Supply,
        holder: ValidatorId,
    ) -> Self {
        let shape = Shape::of_repair(stripe.contents.len(), committee, supply);
        let (_, mut pieces) = code(stripe, shape, &Vec::from_iter(committee.members()));
        pieces.swap_remove(holder.index())
    }

    /// The piece in which a relay sends its own stripe.
    pub fn relayed(stripe: &Stripe, relay: ValidatorId) -> Self {
        code(stripe, Shape::of_relay(stripe.contents.len()), &[relay]).1.remove(0)
    }

    /// Whether it is such a piece of `sender`'s. The link vouches for it, in place of a signature.
    pub(crate) fn is_relayed_by(&self, sender: ValidatorId) -> bool {
        (self.label.head.source, self.label.head.stripes) == (Source::Relay(sender), 1)
            && self.signature.is_none()
            && self.shape == Shape::of_relay(self.shape.bytes.min(Limits::LEAST_STRIPE_BYTES))
    }

    /// The digest of its coding, if it is well-formed. That covers the label, the shape and the
    /// root, so only pieces with the same digest are decoded together. It comes out differently
    /// for any `carrier` but the piece's own.
    pub fn coding(&self, carrier: ValidatorId, limits: &Limits) -> Option<Digest> {
        let Self { label, shape, .. } = self;
        let is_usual = if self.signature.is_some() {
            let widest = Shape::of_venue(shape.bytes, limits.validators, u32::MAX);
            let fewest = if widest.needed == 1 { 1 } else { widest.needed + 1 };
            shape.needed == widest.needed && (fewest..=widest.total).contains(&shape.total)
        } else {
            let committee = Committee::of(limits.validators);
            let is_for = |it: &Supply| *shape == Shape::of_repair(shape.bytes, committee, *it);
            self.is_relayed_by(carrier) || Supply::all(committee).iter().any(is_for)
        };
        let is_well_formed = is_usual
            && (1..=limits.stripe_bytes).contains(&shape.bytes)
            && self.data.len() == shape.piece_bytes()
            && label.head.name().is_valid()
            && label.head.listener.index() < limits.validators
            && label.index < label.head.stripes
            && label.path.siblings.len() <= Limits::STRIPES.ilog2() as usize;
        let leaf = is_well_formed.then(|| leaf(carrier, DATA.hash(&self.data)))?;
        let root = root_at(&self.path, (self.position, shape.total), leaf)?;
        Some(digest(if self.signature.is_some() { CODING } else { REPAIR }, label, *shape, root))
    }

    /// Whether its venue has signed `coding` in this epoch.
    pub(crate) fn is_signed(&self, coding: Digest, chain: &Chain) -> bool {
        let Source::Venue(venue) = self.label.head.source else { return false };
        let signer = chain.venue_key(venue).zip(self.signature);
        signer.is_some_and(|(key, it)| Claim::new(Kind::Coding, chain, coding, key, &it).holds())
    }

    /// At least the memory that a piece of `shape` takes, with its envelope and its place in maps.
    pub(crate) fn footprint(shape: Shape) -> usize {
        shape.piece_bytes() + 2048
    }
}

/// The Merkle root of a coding, and its pieces without signatures.
fn code(stripe: &Stripe, shape: Shape, carriers: &[ValidatorId]) -> (Digest, Vec<Piece>) {
    let data = shape.split(&stripe.contents);
    let whole = (shape.needed == 1).then(|| DATA.hash(&stripe.contents));
    let hashes = data.iter().map(|data| whole.unwrap_or_else(|| DATA.hash(data)));
    let tree = MerkleTree::new(carriers.iter().zip(hashes).map(|(id, it)| leaf(*id, it)).collect());
    let piece = |(position, data)| {
        let (label, path) = (stripe.label.clone(), tree.path(position));
        Piece { label, shape, signature: None, position, path, data }
    };
    (tree.root(), data.into_iter().enumerate().map(piece).collect())
}

fn leaf(carrier: ValidatorId, data: Digest) -> Digest {
    LEAF.hash_value(&(carrier, data))
}

fn digest(domain: Domain, label: &Label, shape: Shape, root: Digest) -> Digest {
    domain.hash_value(&(label.clone(), (shape, root)))
}

/// What one validator's [`Plane`](crate::Plane) says to another's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Message {
    /// The sender's own piece: one that it carries for a venue, or its answer to a request.
    Piece(Box<Piece>),
    /// Asks for the receiver's piece of each of these ordered stripes.
    Request(Vec<(StripeId, Supply)>),
}
wire_enum!(Message { 0 => Piece(piece), 1 => Request(stripes[Message::MAX_REQUESTED]) });

impl Message {
    /// The most stripes in one request.
    pub const MAX_REQUESTED: usize = 128;
}
