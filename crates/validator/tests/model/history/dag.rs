//! Every vertex that has been signed in one run, with short names and sets of them.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::{BitAnd, BitOr, BitOrAssign, Sub};
use std::sync::Arc;

use tidewater_consensus::{Citation, Hint, Layer, Slot, UnsignedVertex, Valid, Vertex};
use tidewater_types::{Chain, Round, ValidatorId, ValidatorSet, Wire};

use crate::bounded::{share, weight};

const MAX_SIZE: u8 = 7;
pub const MAX_ROUND: u8 = 9;

/// A slot, and which of two twins. It prints as `a2` for validator 0 in round 2, and `a2'` for its twin.
/// Names sort by round, so parents come before their children.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name(u8);

impl Name {
    pub fn new(round: u8, author: u8) -> Self {
        assert!((1..=MAX_ROUND).contains(&round) && author < MAX_SIZE);
        Self(((round - 1) * MAX_SIZE + author) * 2)
    }

    pub fn round(self) -> u8 {
        self.0 / 2 / MAX_SIZE + 1
    }

    pub fn author(self) -> u8 {
        self.0 / 2 % MAX_SIZE
    }

    pub fn twin(self) -> Self {
        Self(self.0 ^ 1)
    }

    pub fn slot(self) -> Slot {
        Slot { round: Round(self.round().into()), author: id(self.author()) }
    }

    /// This one and its twin.
    pub fn both(self) -> Set {
        Set::of(self) | Set::of(self.twin())
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mark = if self.0 % 2 == 1 { "'" } else { "" };
        write!(f, "{}{}{mark}", letter(self.author()), self.round())
    }
}

pub fn id(validator: u8) -> ValidatorId {
    ValidatorId(validator.into())
}

pub fn letter(validator: u8) -> char {
    char::from(b'a' + validator)
}

/// A set of vertices.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Set(u128);

impl Set {
    pub const ALL: Self = Self(u128::MAX);

    pub fn of(name: Name) -> Self {
        Self(1 << name.0)
    }

    pub fn has(self, name: Name) -> bool {
        self.0 >> name.0 & 1 == 1
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(mut self) -> impl Iterator<Item = Name> {
        std::iter::from_fn(move || {
            let first = (!self.is_empty()).then(|| Name(self.0.trailing_zeros() as u8))?;
            self.0 &= self.0 - 1;
            Some(first)
        })
    }

    pub fn filter(self, keeps: impl Fn(Name) -> bool) -> Self {
        self.iter().filter(|name| keeps(*name)).collect()
    }

    pub fn authors(self) -> ValidatorSet {
        self.iter().map(|name| id(name.author())).collect()
    }
}

impl BitOr for Set {
    type Output = Self;
    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitOrAssign for Set {
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

impl BitAnd for Set {
    type Output = Self;
    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for Set {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl FromIterator<Name> for Set {
    fn from_iter<T: IntoIterator<Item = Name>>(names: T) -> Self {
        names.into_iter().fold(Self::default(), |all, name| all | Self::of(name))
    }
}

impl fmt::Debug for Set {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}

/// One vertex as the product knows it, and as the properties do.
pub struct Signed {
    pub valid: Valid,
    pub hints: Vec<Hint>,
    pub parents: Set,
    /// It includes the vertex itself.
    pub history: Set,
}

/// Whether a vertex fills a share by itself, as every liar's does.
pub fn is_heavy(vertex: &Vertex) -> bool {
    vertex.salt()[1] == 1
}

#[derive(Clone, Default)]
pub struct Dag(BTreeMap<Name, Arc<Signed>>);

impl Dag {
    pub fn get(&self, name: Name) -> &Signed {
        &self.0[&name]
    }

    pub fn all(&self) -> Set {
        self.0.keys().copied().collect()
    }

    pub fn citation(&self, name: Name) -> Citation {
        self.get(name).valid.vertex().citation()
    }

    pub fn name(&self, citation: Citation) -> Name {
        let first = Name::new(citation.slot.round.0 as u8, citation.slot.author.0 as u8);
        if self.citation(first) == citation { first } else { first.twin() }
    }

    /// Whether `vertices` have more than a share of some author other than `exempt`.
    pub fn exceeds_a_share(&self, chain: &Chain, vertices: Set, exempt: u8) -> bool {
        let mut weights = [0; MAX_SIZE as usize];
        for name in vertices.iter().filter(|name| name.author() != exempt) {
            let vertex = self.get(name).valid.vertex();
            weights[usize::from(name.author())] += weight(chain.committee(), vertex);
        }
        weights.iter().any(|weight| *weight > share(chain.committee()))
    }

    /// Adds a vertex. Its signature is left blank, since nothing here checks one.
    pub fn sign(
        &mut self,
        chain: &Chain,
        (name, parents): (Name, Set),
        convicts: ValidatorSet,
        is_heavy: bool,
    ) {
        let layer = |round: u8| {
            let cited = parents.filter(|parent| parent.round() == round);
            let digests = Vec::from_iter(cited.iter().map(|name| self.citation(name).digest.0));
            let (round, authors) = (Round(round.into()), cited.authors());
            (!cited.is_empty()).then(|| Layer {
                round,
                authors,
                digest: Layer::digest_of(&digests),
            })
        };
        let layers = (1..name.round()).rev().filter_map(layer).collect();
        let salt = [name.0, is_heavy.into(), 0, 0, 0, 0, 0, 0];
        let draft = UnsignedVertex {
            slot: name.slot(),
            salt,
            layers,
            convicts,
            ..UnsignedVertex::default()
        };
        let vertex = Vertex::decode(&[&draft.encode()[..], &[0; 64]].concat().into()).unwrap();
        let signed = Signed {
            valid: Valid::logged(vertex, chain).expect("its parents are well formed"),
            hints: parents.iter().map(|parent| self.citation(parent)).collect(),
            parents,
            history: parents.iter().fold(Set::of(name), |all, one| all | self.get(one).history),
        };
        assert!(self.0.insert(name, Arc::new(signed)).is_none(), "a name is given once");
    }
}

impl Hash for Dag {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.values().for_each(|signed| signed.valid.vertex().digest().hash(hasher));
    }
}

impl PartialEq for Dag {
    fn eq(&self, other: &Self) -> bool {
        let citations = |dag: &Self| Vec::from_iter(dag.0.keys().map(|name| dag.citation(*name)));
        citations(self) == citations(other)
    }
}

impl fmt::Debug for Dag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(self.0.iter().map(|(name, signed)| (name, signed.parents))).finish()
    }
}
