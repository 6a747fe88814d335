//! The receiving end of one lane: it puts pieces together, and delivers each message once.
//!
//! It holds no more bytes than its session allows. An honest sender never needs more.

use std::collections::VecDeque;
use std::mem;

use bytes::Bytes;

use super::packet::{Piece, UNIT_BYTES, units_in};
use super::pieces::Missing;
use super::{MAX_OPEN_MESSAGES, Violation};

#[derive(Default)]
enum Slot {
    #[default]
    Unseen,
    /// Each message has an allocation of its own, since a vertex keeps its bytes for many rounds
    /// and would pin a shared buffer for as long.
    Held(Vec<u8>, Missing),
    Delivered,
}

pub(super) struct Receiver {
    in_order: bool,
    /// The number of the oldest message that has not been delivered. Its slot is the first.
    first: u32,
    slots: VecDeque<Slot>,
    held_bytes: usize,
}

impl Receiver {
    pub fn new(in_order: bool) -> Self {
        Self { in_order, first: 0, slots: VecDeque::new(), held_bytes: 0 }
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    /// Takes a piece, unless it begins a message with which more than `limit` bytes would be held.
    pub fn take(
        &mut self,
        piece: &Piece<'_>,
        limit: usize,
        deliver: &mut impl FnMut(Bytes),
    ) -> Result<(), Violation> {
        let ahead = piece.id.message.wrapping_sub(self.first).cast_signed();
        let Ok(place) = usize::try_from(ahead) else { return Ok(()) };
        if place >= MAX_OPEN_MESSAGES {
            return Err(Violation::TooMuchOpen);
        }
        self.slots.resize_with(self.slots.len().max(place + 1), Slot::default);
        self.fill(place, piece, limit)?;

        if !self.in_order {
            self.deliver_if_whole(place, deliver);
        }
        while !self.slots.is_empty() && self.deliver_if_whole(0, deliver) {
            self.slots.pop_front();
            self.first = self.first.wrapping_add(1);
        }
        Ok(())
    }

    fn fill(&mut self, place: usize, piece: &Piece<'_>, limit: usize) -> Result<(), Violation> {
        let (slot, len) = (&mut self.slots[place], piece.message_len);
        if let Slot::Unseen = slot {
            if self.held_bytes + len > limit {
                return Err(Violation::TooMuchOpen);
            }
            self.held_bytes += len;
            *slot = Slot::Held(vec![0; len], Missing::all(units_in(len)));
        }
        let Slot::Held(message, missing) = slot else { return Ok(()) };
        if message.len() != len {
            return Err(Violation::Malformed);
        }
        // A piece may overlap others that were cut to another size.
        if piece.id.indexes().filter(|&index| missing.remove(index)).count() > 0 {
            let start = usize::from(piece.id.index) * UNIT_BYTES;
            message[start..][..piece.bytes.len()].copy_from_slice(piece.bytes);
        }
        Ok(())
    }

    /// Says whether the message has been delivered, now or before.
    fn deliver_if_whole(&mut self, place: usize, deliver: &mut impl FnMut(Bytes)) -> bool {
        let slot = &mut self.slots[place];
        if let Slot::Held(message, missing) = slot
            && missing.is_empty()
        {
            self.held_bytes -= message.len();
            deliver(mem::take(message).into());
            *slot = Slot::Delivered;
        }
        matches!(slot, Slot::Delivered)
    }
}
