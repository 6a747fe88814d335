//! The heights that the released protocols make of a graph. No validator runs these rules.
//!
//! A chain's newest heights are in no log, so a migration makes them again from the graphs that the
//! old program left. Nothing else in this crate asks which protocol an epoch has.
//!
//! Invariant: each protocol here orders as its release did, for good. They share today's graph,
//! commit rule and schedule, and protocol 11 is today's [`Orderer`] without notes. So before you
//! change one of those, copy it here. The vectors' transcripts and `check/migration` notice if not.

mod protocol_10;
mod protocol_9;

use bytes::Bytes;
use tidewater_types::{Batch, Chain, HeightRecord, Opened, Parcel, Reader, Round, Timestamp, Wire};

use self::protocol_9::Orderer9;
use self::protocol_10::Orderer10;
use crate::{Commit, Graph, Hint, Orderer, Slot, Vertex};

/// The ordering of one epoch, whichever protocol that has.
#[derive(Clone, Debug)]
pub struct AnyOrderer(Protocol);

#[derive(Clone, Debug)]
enum Protocol {
    Nine(Orderer9),
    Ten(Orderer10),
    Eleven(Orderer),
    Present(Orderer),
}

impl AnyOrderer {
    /// Whether this epoch's graph can be read. That of a test chain's second core cannot.
    pub fn can_read(chain: &Chain) -> bool {
        chain.protocol().preview.is_none()
    }

    /// `None` unless the graph of the chain's epoch goes on from `last`, and can be read.
    pub fn after(chain: &Chain, last: Option<&HeightRecord>) -> Option<Self> {
        let resume = match last {
            _ if !Self::can_read(chain) => return None,
            _ if last.map(HeightRecord::header) == chain.base() => None,
            Some(last) if last.header().epoch() == chain.epoch() => Some(&last.resume),
            _ => return None,
        };
        let present = || match resume {
            Some(resume) => Orderer::resume(chain, resume).ok(),
            None => Some(Orderer::first(chain)),
        };
        Some(Self(match (chain.version(), resume) {
            (9, _) => Protocol::Nine(Orderer9::resume(chain, resume?).ok()?),
            (10, None) => Protocol::Ten(Orderer10::first(chain)),
            (10, Some(resume)) => Protocol::Ten(Orderer10::resume(chain, resume).ok()?),
            (11, _) => Protocol::Eleven(present()?),
            _ => Protocol::Present(present()?),
        }))
    }

    /// As [`Orderer::collected`].
    pub fn collected(&self) -> Round {
        match &self.0 {
            Protocol::Nine(orderer) => orderer.collected(),
            Protocol::Ten(orderer) => orderer.collected(),
            Protocol::Eleven(orderer) | Protocol::Present(orderer) => orderer.collected(),
        }
    }

    /// As [`Orderer::is_open`].
    pub fn is_open(&self, slot: Slot) -> bool {
        match &self.0 {
            Protocol::Nine(orderer) => orderer.is_open(slot),
            Protocol::Ten(orderer) => orderer.is_open(slot),
            Protocol::Eleven(orderer) | Protocol::Present(orderer) => orderer.is_open(slot),
        }
    }

    /// As [`Orderer::next`].
    pub fn next(&mut self, graph: &Graph) -> Option<Commit> {
        match &mut self.0 {
            Protocol::Nine(orderer) => orderer.next(graph),
            Protocol::Ten(orderer) => orderer.next(graph),
            Protocol::Eleven(orderer) | Protocol::Present(orderer) => orderer.next(graph),
        }
    }

    /// As [`Orderer::next_at_the_end`].
    pub fn next_at_the_end(&mut self, graph: &Graph) -> Option<Commit> {
        match &mut self.0 {
            Protocol::Nine(orderer) => orderer.next_at_the_end(graph),
            Protocol::Ten(orderer) => orderer.next_at_the_end(graph),
            Protocol::Eleven(orderer) | Protocol::Present(orderer) => {
                orderer.next_at_the_end(graph)
            }
        }
    }

    /// Whether the last height lists this batch of its parcels.
    pub fn keeps(&self, batch: &Batch) -> bool {
        !matches!(&self.0, Protocol::Nine(orderer) if orderer.has_ended(batch))
    }

    /// Opens a parcel, under the name by which this epoch's vertices acknowledge it.
    pub fn open(&self, parcel: Parcel) -> Option<Opened> {
        let Opened { mut id, parcel, batches } = parcel.open()?;
        id.has_deadline = match self.0 {
            Protocol::Nine(_) => batches.iter().any(|it| it.signature_count() > 1),
            // A decree's own deadline did not count.
            Protocol::Ten(_) => batches.iter().any(|it| it.terms().deadline.is_some()),
            Protocol::Eleven(_) | Protocol::Present(_) => id.has_deadline,
        };
        Some(Opened { id, parcel, batches })
    }

    /// A `logged` vertex and its hints in today's layout, which has one more field than protocol
    /// 9's.
    pub fn in_todays_layout(&self, logged: &Bytes) -> Option<Bytes> {
        let Protocol::Nine(_) = self.0 else { return Some(logged.clone()) };
        let mut reader = Reader::new(logged);
        reader.take::<(Vec<Hint>, (Slot, Timestamp))>().ok()?;
        let (before, after) = logged.split_at(reader.offset());
        Some([before, &Round(0).encode(), after].concat().into())
    }

    /// That vertex under the digest that its author signed, unless it has what its protocol lacks.
    pub fn as_signed(&self, vertex: Vertex) -> Option<Vertex> {
        let (has_ticket, has_notes) =
            (vertex.draft().ticket.is_some(), !vertex.draft().notes.is_empty());
        match self.0 {
            Protocol::Nine(_) | Protocol::Ten(_) if has_ticket || has_notes => None,
            Protocol::Eleven(_) if has_notes => None,
            Protocol::Nine(_) => Some(vertex.in_protocol_9()),
            _ => Some(vertex),
        }
    }
}
