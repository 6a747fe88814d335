//! Vertices: what a validator signs in each round.
//!
//! A vertex has a small signed [`Head`], which is all that a certificate needs, and a [`Body`]. A
//! leader's vertex also has an [`Anchor`]. The head holds the digests of both, so an anchor can be
//! left off when the vertex travels as somebody's pin.
//!
//! Every field is public, so that tests can build and sign anything. Invariant: the digests of a
//! decoded [`Vertex`] match its parts. [`Epoch::check_vertex`] checks the rest.

use std::ops::Deref;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_types::{
    Claim, DecodeError, Digest, Domain, Kind, MAX_VALIDATORS, Reader, Round, SecretKey, Signature,
    Ticket, Timestamp, ValidatorId, ValidatorSet, Wire, wire_struct,
};

use crate::tuning::SUSPICION_ROUNDS;
use crate::{Epoch, Fault, Payload, Proof};

const HEAD: Domain = Domain::new("tidewater/ordering-head");
const BODY: Domain = Domain::new("tidewater/ordering-body");
const ANCHOR: Domain = Domain::new("tidewater/ordering-anchor");

/// How many rounds a vertex has edges to.
pub const EDGES: u64 = 16;
/// Rule 5 charges a pin at least a fifth of `V`, so an author has at most ten, and one parent.
pub(crate) const MAX_PINS_EACH: usize = 11;

/// Anchors rank by term, and then by round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Rank {
    /// Terms begin at 1.
    pub term: u64,
    /// The anchor's round.
    pub round: Round,
}
wire_struct!(Rank { term, round });

/// Names one vertex.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Pin {
    /// Its round.
    pub round: Round,
    /// Its author.
    pub author: ValidatorId,
    /// The digest of its head.
    pub digest: Digest,
}
wire_struct!(Pin { round, author, digest });

/// Names one anchor. Names sort by rank, and the default is the genesis.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name {
    /// Its term.
    pub term: u64,
    /// Its round.
    pub round: Round,
    /// Its author.
    pub author: ValidatorId,
    /// The digest of its head.
    pub digest: Digest,
}
wire_struct!(Name { term, round, author, digest });

impl Name {
    /// Its term and round.
    pub fn rank(&self) -> Rank {
        Rank { term: self.term, round: self.round }
    }
}

/// What a head says about the anchors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Marks {
    /// The author's term, or 0 while it rejoins after a lost disk.
    pub term: u64,
    /// The author wants the next term. This binds nobody.
    pub wish: bool,
    /// The highest anchor that the author has on one chain of its term.
    pub vote: Option<Name>,
    /// The round of the highest anchor on that chain that it has whole and valid, or 0.
    pub hold: Round,
    /// The highest anchor that it saw proved while in that anchor's term.
    pub lock: Rank,
    /// The last anchor that it has committed.
    pub commit: Rank,
    /// How many times its `T` has doubled.
    pub backoff: u8,
}
wire_struct!(Marks { term, wish, vote, hold, lock, commit, backoff });

/// What makes a head an anchor's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link {
    /// The anchor before it.
    pub previous: Name,
    /// The digest of its [`Anchor`].
    pub digest: Digest,
}
wire_struct!(Link { previous, digest });

/// The signed part of a vertex. Like every signature, its own also covers the epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Head {
    /// Who signs it.
    pub author: ValidatorId,
    /// Rounds begin at 1.
    pub round: Round,
    /// Its votes.
    pub marks: Marks,
    /// Present if the vertex is an anchor.
    pub link: Option<Link>,
    /// The digest of its [`Body`].
    pub body: Digest,
}
wire_struct!(Head { author, round, marks, link, body });

impl Head {
    /// Its name as an anchor. This hashes it.
    pub fn name(&self) -> Name {
        let digest = HEAD.hash_value(self);
        Name { term: self.marks.term, round: self.round, author: self.author, digest }
    }

    /// The anchor before it, if it is an anchor.
    pub fn previous(&self) -> Option<Name> {
        self.link.map(|link| link.previous)
    }

    /// Whether its marks and its link are ones that an honest validator could sign.
    pub fn is_well_formed(&self) -> bool {
        let Marks { term, vote, hold, lock, .. } = self.marks;
        let voted = vote.map(|vote| vote.round).unwrap_or_default();
        let follows = |previous: Name| match previous.term.cmp(&term) {
            std::cmp::Ordering::Less => previous.round < self.round,
            std::cmp::Ordering::Equal => {
                term > 0 && previous.author == self.author && self.round.since(previous.round) == 1
            }
            std::cmp::Ordering::Greater => false,
        };
        vote.is_none_or(|vote| vote.term == term)
            && hold <= voted
            && voted < self.round
            && lock.term <= term
            && lock.round < self.round
            && self.previous().is_none_or(follows)
    }
}

/// A head with a signature, which may be false. It is cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedHead(Arc<(Digest, Head, Signature)>);

impl SignedHead {
    /// Joins a head to any signature.
    pub fn new(head: Head, signature: Signature) -> Self {
        Self(Arc::new((HEAD.hash_value(&head), head, signature)))
    }

    /// Signs a head, whatever it says.
    pub fn sign(epoch: &Epoch, key: &SecretKey, head: Head) -> Self {
        let digest = HEAD.hash_value(&head);
        Self(Arc::new((digest, head, key.sign(Kind::Vertex, &epoch.chain, digest))))
    }

    /// The digest that is signed.
    pub fn digest(&self) -> Digest {
        self.0.0
    }

    /// The signature.
    pub fn signature(&self) -> Signature {
        self.0.2
    }

    /// Its name as a vertex.
    pub fn pin(&self) -> Pin {
        Pin { round: self.round, author: self.author, digest: self.digest() }
    }

    /// Its name as an anchor.
    pub fn name(&self) -> Name {
        let Pin { round, author, digest } = self.pin();
        Name { term: self.marks.term, round, author, digest }
    }
}

impl Deref for SignedHead {
    type Target = Head;

    fn deref(&self) -> &Head {
        &self.0.1
    }
}

impl Wire for SignedHead {
    const MIN_BYTES: usize = Head::MIN_BYTES + Signature::MIN_BYTES;

    fn put(&self, out: &mut Vec<u8>) {
        self.0.1.put(out);
        self.signature().put(out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (head, digest) = take_hashed(reader, HEAD)?;
        Ok(Self(Arc::new((digest, head, reader.take()?))))
    }
}

/// Reads a value and hashes its bytes. The value shares none of them, since a small vertex would
/// otherwise keep a large message in memory.
fn take_hashed<T: Wire>(
    reader: &mut Reader<'_>,
    domain: Domain,
) -> Result<(T, Digest), DecodeError> {
    let rest = reader.clone().slice(reader.remaining())?;
    let mut unshared = Reader::of_slice(rest);
    let value = unshared.take()?;
    Ok((value, domain.hash(reader.slice(unshared.offset())?)))
}

/// Slots of up to `MAX` rounds, from the round before their owner's downwards. Each is written as
/// its difference from the one above, which is usually one byte.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rounds<const MAX: usize>(pub Vec<ValidatorSet>);

impl<const MAX: usize> Rounds<MAX> {
    pub(crate) fn get(&self, own: Round, round: Round) -> ValidatorSet {
        let back = own.since(round).checked_sub(1);
        back.and_then(|back| self.0.get(back as usize)).copied().unwrap_or_default()
    }
}

impl<const MAX: usize> Wire for Rounds<MAX> {
    fn put(&self, out: &mut Vec<u8>) {
        self.0.len().put(out);
        let above = [&ValidatorSet::EMPTY].into_iter().chain(&self.0);
        above.zip(&self.0).for_each(|(&above, &slots)| (above ^ slots).put(out));
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let mut rounds: Vec<ValidatorSet> = reader.list(MAX, "number of rounds")?;
        (1..rounds.len()).for_each(|at| rounds[at] = rounds[at] ^ rounds[at - 1]);
        Ok(Self(rounds))
    }
}

/// The part of a vertex that an anchor orders.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Body {
    /// The author's clock.
    pub stamp: Timestamp,
    /// The author's lot for its term, until it has a lock in that term.
    pub ticket: Option<Ticket>,
    /// The host's bytes.
    pub payload: Bytes,
    /// They cite the slots that the author holds.
    pub edges: Rounds<{ EDGES as usize }>,
}
wire_struct!(Body { stamp, ticket, payload, edges });

/// Two heads that one author signed for one round.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Twins {
    /// One of them.
    pub first: SignedHead,
    /// The other.
    pub second: SignedHead,
}
wire_struct!(Twins { first, second });

impl Twins {
    /// The round from which their author is cited again. It may have been an operator's mistake.
    pub fn lapses(&self) -> Round {
        self.first.round + SUSPICION_ROUNDS
    }

    /// Whether they differ and share a slot. This does not check their signatures.
    pub fn is_sound(&self) -> bool {
        let Self { first, second } = self;
        (first.round, first.author) == (second.round, second.author)
            && first.digest() != second.digest()
    }
}

/// What a leader adds to its vertex.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Anchor {
    /// A quorum or more of the round `d` before its own. Each is among the pins.
    pub parents: ValidatorSet,
    /// The vertices that it orders, by round and then author. Only a parent may be of a slot that
    /// its chain has ordered already.
    pub pins: Vec<Pin>,
    /// Proofs against authors, to whom the chain then owes nothing.
    pub twins: Vec<Twins>,
    /// In a term's first anchor, the proof of the one before, unless that is the genesis.
    pub proof: Option<Proof>,
}
wire_struct!(Anchor { parents, pins[MAX_PINS_EACH * MAX_VALIDATORS], twins[MAX_VALIDATORS], proof });

/// A whole vertex. It is cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Vertex {
    /// What is signed.
    pub head: SignedHead,
    /// What is ordered.
    pub body: Arc<Body>,
    /// Absent from a plain vertex, and from an anchor that travels as a pin.
    pub anchor: Option<Arc<Anchor>>,
}

impl Vertex {
    /// Signs a vertex, whatever it says. This fills in the head's `link` and `body`.
    /// An anchor comes with the name of the one before it.
    pub fn sign(
        epoch: &Epoch,
        key: &SecretKey,
        head: Head,
        body: Body,
        anchor: Option<(Name, Anchor)>,
    ) -> Self {
        let link = anchor.as_ref().map(|(previous, anchor)| Link {
            previous: *previous,
            digest: ANCHOR.hash_value(anchor),
        });
        let head = Head { link, body: BODY.hash_value(&body), ..head };
        let anchor = anchor.map(|(_, anchor)| Arc::new(anchor));
        Self { head: SignedHead::sign(epoch, key, head), body: Arc::new(body), anchor }
    }

    /// The slots of `round` that it cites.
    pub fn cites(&self, round: Round) -> ValidatorSet {
        self.body.edges.get(self.head.round, round)
    }

    /// The same vertex without its anchor.
    pub fn plain(&self) -> Self {
        Self { head: self.head.clone(), body: self.body.clone(), anchor: None }
    }

    /// What it carries for the host.
    pub fn payload(&self) -> Payload {
        let (author, round) = (self.head.author, self.head.round);
        Payload { author, round, stamp: self.body.stamp, bytes: self.body.payload.clone() }
    }
}

impl Wire for Vertex {
    const MIN_BYTES: usize = SignedHead::MIN_BYTES + Body::MIN_BYTES + 1;

    fn put(&self, out: &mut Vec<u8>) {
        self.head.put(out);
        self.body.put(out);
        self.anchor.put(out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let head: SignedHead = reader.take()?;
        let (body, digest) = take_hashed(reader, BODY)?;
        let anchor = reader.take::<bool>()?.then(|| take_hashed(reader, ANCHOR)).transpose()?;
        let linked = head.link.map(|link| link.digest);
        if digest != head.body || anchor.as_ref().is_some_and(|(_, it)| Some(*it) != linked) {
            return Err(DecodeError::Invalid("digest in a vertex"));
        }
        Ok(Self { head, body, anchor: anchor.map(|(anchor, _)| anchor) })
    }
}

impl Epoch {
    /// Checks all that can be checked of a head without its signature.
    pub fn check_head(&self, head: &Head) -> Result<(), Fault> {
        let named = head.previous().into_iter().chain(head.marks.vote).map(|name| name.author);
        let are_members = named.chain([head.author]).all(|id| self.committee().contains(id));
        Fault::unless(are_members, "a head that names a stranger")?;
        Fault::unless(head.is_well_formed(), "a head whose marks contradict each other")
    }

    /// Checks all that can be checked of a vertex without its signature or any other vertex.
    pub fn check_vertex(&self, vertex: &Vertex) -> Result<(), Fault> {
        self.check_head(&vertex.head)?;
        let Body { payload, edges, .. } = &*vertex.body;
        Fault::unless(payload.len() <= self.params.max_payload, "too large a payload")?;
        let cited = edges.0.iter().fold(ValidatorSet::EMPTY, |all, edge| all | *edge);
        Fault::unless((cited - self.everyone()).is_empty(), "an edge to a stranger")
    }

    /// The claim that a head's author signed it. The head has passed [`Epoch::check_head`].
    pub(crate) fn claim(&self, head: &SignedHead) -> Claim<'_> {
        let key = self.chain.validator_key(head.author).expect("the head was checked");
        Claim::new(Kind::Vertex, &self.chain, head.digest(), key, &head.signature())
    }

    /// Checks heads, with their signatures.
    pub fn verify<'a>(&self, heads: impl IntoIterator<Item = &'a SignedHead>) -> Result<(), Fault> {
        let claims = heads.into_iter().map(|head| self.check_head(head).map(|()| self.claim(head)));
        let claims = claims.collect::<Result<Vec<_>, _>>()?;
        if Claim::all_hold(&claims) { Ok(()) } else { Err(Fault::Forged) }
    }
}
