//! What a liar does to coded parcels, on a chain that previews them.

use std::collections::VecDeque;

use bytes::Bytes;
use tidewater_parcels::{self as parcels, Ack, Acks, Limits, Name, Piece, Stripe, Supply};
use tidewater_types::{Digest, Round, VenueId, Wire};
use tidewater_validator::Message;

use super::pen::Pen;

/// The pieces that a liar has lately carried.
#[derive(Default)]
pub(super) struct Hoard(VecDeque<Box<Piece>>);

impl Hoard {
    pub fn see(&mut self, message: &Bytes) {
        self.0.extend(piece_in(message));
        self.0.drain(..self.0.len().saturating_sub(16));
    }

    /// Sends one of them again, which has its venue's signature.
    pub fn replay(&self, turn: usize, pen: &mut Pen) {
        if let Some(piece) = self.0.get(turn % self.0.len().max(1)) {
            pen.lie(
                pen.victims(),
                &Message::Piece(parcels::Message::Piece(piece.clone()).encode()),
            );
        }
    }

    /// Asks everyone to repair their stripes, as many times as a request can.
    pub fn beg(&self, pen: &mut Pen) {
        let ids = self.0.iter().rev().map(|piece| piece.label.id());
        let stripes = ids.flat_map(|id| [(id, Supply::Scarce), (id, Supply::Common)]).cycle();
        let stripes = Vec::from_iter(stripes.take(parcels::Message::MAX_REQUESTED));
        if !stripes.is_empty() {
            pen.lie(
                pen.victims(),
                &Message::AskRepair(parcels::Message::Request(stripes).encode()),
            );
        }
    }
}

fn piece_in(message: &Bytes) -> Option<Box<Piece>> {
    let Ok(parcels::Message::Piece(piece)) = Wire::decode(message) else { return None };
    Some(piece)
}

/// A venue's piece with other data. For a repair, a piece of a false stripe that all liars share.
pub(super) fn falsify(message: &Bytes, pen: &Pen) -> Option<Bytes> {
    let real = *piece_in(message)?;
    let piece = if real.signature.is_some() {
        Piece { data: vec![0; real.data.len()].into(), ..real }
    } else {
        let stripe = Stripe { contents: vec![0; real.shape.bytes].into(), label: real.label };
        let committee = pen.config.chain.committee();
        let fits = |it: &&Supply| it.repair_pieces(committee) == real.shape.needed;
        let supply = *Supply::all(committee).iter().find(fits)?;
        Piece::repair(&stripe, committee, supply, pen.config.id)
    };
    Some(parcels::Message::Piece(piece.into()).encode())
}

/// The largest payload. The liars invent the same parcels of honest venues, and differ in how much
/// of each they hold, which makes the counts as long as they can be.
pub(super) fn invented(round: Round, pen: &Pen) -> Bytes {
    let invent = |number: usize| {
        let mut digest = Digest([number as u8; 32]);
        digest.0[..8].copy_from_slice(&round.0.to_le_bytes());
        let venue = VenueId((number % pen.config.chain.charter().venues.len()) as u16);
        let name = Name {
            source: venue.into(),
            stripes: Limits::STRIPES,
            weight: 1 << 18,
            digest,
            ..Name::default()
        };
        Ack { name, start: 0, end: 1 + pen.place() as u8 % Limits::STRIPES }
    };
    Acks { seen: round, ranges: (0..Acks::MAX).map(invent).collect() }.payload()
}
