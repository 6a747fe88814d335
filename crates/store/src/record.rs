//! What goes into a data folder, and what comes back at a start.
//!
//! The ordering core's records are opaque here. The store knows only the round until which each is
//! needed, and which of them is the last that this validator signed.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_types::state::CouncilState;
use tidewater_types::{
    CertifiedHeader, Digest, Epoch, Height, HeightRecord, Parcel, Round, UsedNonces, ValidatorSet,
    VenueId, wire_struct,
};

/// One entry of the log. Entries become durable in the order that they were appended.
#[derive(Clone, Debug)]
pub enum Record {
    /// One of the ordering core's.
    Core(CoreRecord),
    /// A parcel that has been checked. It comes before the vertex that acknowledges it.
    Parcel(Parcel),
    /// This validator may have signed vertices that it no longer knows of.
    Forgotten,
    /// The validator enters a later epoch, in which it remembers this much. It is durable at once,
    /// and so must that epoch's hand-over be by then.
    Epoch(Epoch, Memory),
    /// It replaces the last, and is durable at once. `None` removes that.
    Witness(Option<KeptWitness>),
    /// It replaces the last, and is durable at once.
    Absentees(Absentees),
    /// A certified height. Heights rise by one, except across a checkpoint taken from peers, and a
    /// restart may repeat some. One that the disk has lost is logged again, however old it is.
    Height {
        /// The height.
        record: Arc<HeightRecord>,
        /// Vertices and parcels at or below this round are not needed to go on from this height.
        collected: Round,
    },
}

/// A certified header that the validator was shown, and either has not reached or contradicts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeptWitness {
    /// The header.
    pub shown: Arc<CertifiedHeader>,
    /// The validator's header of that height, if that is another. It has no signatures if it was
    /// only computed here.
    pub ours: Option<Arc<CertifiedHeader>>,
}
wire_struct!(KeptWitness { shown, ours });

/// The validators that were not taking part as an epoch ended. The next epoch's graph shows that
/// only after some rounds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Absentees {
    /// The epoch's id.
    pub epoch: Digest,
    /// Their seats in that epoch.
    pub seats: ValidatorSet,
}
wire_struct!(Absentees { epoch, seats });

impl Absentees {
    /// Their seats, if they are of this `epoch`, and otherwise none.
    pub fn of(&self, epoch: Digest) -> ValidatorSet {
        if self.epoch == epoch { self.seats } else { ValidatorSet::EMPTY }
    }
}

/// Bytes that the ordering core needs back after a restart.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CoreRecord {
    /// What they are to the core.
    pub kind: CoreKind,
    /// They are kept until a height's collection round reaches this.
    pub round: Round,
    /// The bytes.
    pub bytes: Bytes,
}

/// The core's label for a record. The store treats all alike, but for [`CoreKind::Signed`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CoreKind {
    /// What this validator has just signed. The last is kept for good, as [`Memory::LastSigned`].
    /// It ends any earlier [`Record::Forgotten`].
    Signed,
    /// What others have signed.
    Accepted,
    /// What it has told its peers, and must not contradict.
    Said,
    /// What it holds against a peer.
    Charge,
}

/// One step of writing a checkpoint. A `Begin` abandons any checkpoint that is unfinished.
#[derive(Clone, Debug)]
pub enum CheckpointWrite {
    /// Starts the checkpoint of a certified height.
    Begin {
        /// The height.
        record: Arc<HeightRecord>,
        /// Vertices and parcels at or below this round are not needed to go on from it.
        collected: Round,
        /// Names the pieces, under the header's state root.
        manifest: Bytes,
    },
    /// One piece of the state. Pieces come in any order.
    Piece {
        /// Its number in the manifest.
        index: u32,
        /// The piece.
        bytes: Bytes,
    },
    /// Every piece of this height's checkpoint has been given.
    Finish(Height),
}

/// What the disk says about this validator's own vertices.
#[derive(Clone, Debug)]
pub enum Memory {
    /// Set-up wrote that it has never signed one, and it has not since.
    NeverSigned,
    /// These are the bytes of the last [`CoreKind::Signed`], as far as this disk knows.
    LastSigned(Bytes),
    /// The disk was empty, or is damaged where the last may have been, or is marked as forgotten.
    Forgotten,
}

/// What a validator starts from.
#[derive(Debug)]
pub struct Recovered {
    /// Its own last vertex.
    pub memory: Memory,
    /// The height that execution has been replayed to, or `None` at the genesis.
    pub height: Option<Arc<HeightRecord>>,
    /// The nonces that are used at that height.
    pub nonces: BTreeMap<VenueId, UsedNonces>,
    /// What the council had decided by that height.
    pub council: Option<Arc<CouncilState>>,
    /// The core's records above that height's collection round, in the log's order.
    pub core: Vec<CoreRecord>,
    /// Logged parcels that name a round above it.
    pub parcels: Vec<Parcel>,
    /// The last [`Record::Witness`], which may be damaged.
    pub witness: Option<KeptWitness>,
    /// Reads may have named any height up to this one, before a hand-over took its number back.
    pub reads_from: Height,
    /// The last [`Record::Absentees`], or none if that is damaged.
    pub absentees: Absentees,
}
