//! The sending end of one lane: its messages, until every piece of each has been acknowledged.
//!
//! The messages from the oldest unacknowledged to the newest begun are *open*. They never exceed
//! [`MAX_OPEN_MESSAGES`] or the limit on bytes, which is what bounds the receiver's memory.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;

use super::packet::{Piece, PieceId, units_in};
use super::pieces::Missing;
use super::{MAX_OPEN_BYTES, MAX_OPEN_MESSAGES};

/// What a message costs to queue, beside its bytes.
const ENTRY_BYTES: usize = 128;

struct Queued {
    /// Shared with every other link that it is queued for.
    message: Bytes,
    unacknowledged: Missing,
}

pub(super) struct Sender {
    queue: VecDeque<Queued>,
    /// The number of the message at the front of the queue.
    first: u32,
    /// Where the units begin that have never been sent. Its own `units` is not used.
    fresh: PieceId,
    /// Runs to send again, before any fresh one. They are cut to size only as they are sent. The
    /// first is never one that is all acknowledged.
    again: VecDeque<PieceId>,
    open_bytes: usize,
    /// The most that may be open. It is [`MAX_OPEN_BYTES`] unless another lane has a large message open.
    pub limit: usize,
    queued_bytes: usize,
}

impl Sender {
    pub fn new(lane: u8) -> Self {
        Self {
            queue: VecDeque::new(),
            first: 0,
            fresh: PieceId { lane, message: 0, index: 0, units: 0 },
            again: VecDeque::new(),
            open_bytes: 0,
            limit: MAX_OPEN_BYTES,
            queued_bytes: 0,
        }
    }

    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    pub fn open_bytes(&self) -> usize {
        self.open_bytes
    }

    pub fn push(&mut self, message: Bytes) {
        self.queued_bytes += message.len() + ENTRY_BYTES;
        let unacknowledged = Missing::all(units_in(message.len()));
        self.queue.push_back(Queued { message, unacknowledged });
    }

    /// Drops the `stale` messages that are not yet open. The receiver has heard none of their numbers.
    pub fn withdraw(&mut self, stale: impl Fn(&Bytes) -> bool) {
        let open = self.place(self.fresh.message) + usize::from(self.fresh.index > 0);
        for queued in self.queue.split_off(open) {
            match stale(&queued.message) {
                true => self.queued_bytes -= queued.message.len() + ENTRY_BYTES,
                false => self.queue.push_back(queued),
            }
        }
    }

    /// The numbers of the messages that have not been sent whole even once. They may wrap.
    pub fn unsent(&self) -> Range<u32> {
        self.fresh.message..self.first.wrapping_add(self.queue.len() as u32)
    }

    /// Whether there is a piece that may be sent.
    pub fn is_ready(&self) -> bool {
        !self.again.is_empty() || (self.has_fresh() && !self.is_blocked())
    }

    /// Whether the next message must wait for open ones to be acknowledged.
    pub fn is_blocked(&self) -> bool {
        let place = self.place(self.fresh.message);
        let too_much = |next: &Queued| self.open_bytes + next.message.len() > self.limit;
        self.has_fresh()
            && self.fresh.index == 0
            && (place > 0 || self.limit < MAX_OPEN_BYTES)
            && (place >= MAX_OPEN_MESSAGES || too_much(&self.queue[place]))
    }

    /// The piece to send next, of at most `most` units.
    pub fn peek(&self, most: u16) -> Option<Piece<'_>> {
        self.is_ready().then(|| {
            let id = self.again.front().copied().unwrap_or(self.fresh);
            let message = &self.queue[self.place(id.message)].message;
            let rest = PieceId { units: units_in(message.len()) - id.index, ..id };
            Piece::of(message, self.again.front().unwrap_or(&rest).cut_to(most))
        })
    }

    /// Moves past the piece that [`Sender::peek`] gave, which had so many units.
    pub fn advance(&mut self, units: u16) {
        if let Some(run) = self.again.front_mut() {
            (run.index, run.units) = (run.index + units, run.units - units);
            return self.drop_needless();
        }
        let len = self.queue[self.place(self.fresh.message)].message.len();
        if self.fresh.index == 0 {
            self.open_bytes += len;
        }
        self.fresh.index += units;
        if self.fresh.index == units_in(len) {
            (self.fresh.message, self.fresh.index) = (self.fresh.message.wrapping_add(1), 0);
        }
    }

    /// A piece that has been sent, unless all of it has been acknowledged.
    pub fn piece(&self, id: PieceId) -> Option<Piece<'_>> {
        let queued = self.queue.get(self.place(id.message))?;
        queued.unacknowledged.contains_any(id.indexes()).then(|| Piece::of(&queued.message, id))
    }

    /// Sends a piece again, unless a copy of it has been acknowledged.
    pub fn repeat(&mut self, id: PieceId) {
        if self.piece(id).is_some() {
            self.again.push_back(id);
        }
    }

    /// Sends a message again, if it has been sent whole and has at most `max_units`.
    pub fn repeat_message(&mut self, message: u32, max_units: u16) {
        if self.place(message) < self.place(self.fresh.message) {
            let units = units_in(self.queue[self.place(message)].message.len());
            if units <= max_units {
                self.repeat(PieceId { message, index: 0, units, ..self.fresh });
            }
        }
    }

    pub fn acknowledge(&mut self, id: PieceId) {
        let place = self.place(id.message);
        if let Some(queued) = self.queue.get_mut(place) {
            id.indexes().for_each(|index| _ = queued.unacknowledged.remove(index));
        }
        while let Some(done) = self.queue.pop_front_if(|front| front.unacknowledged.is_empty()) {
            self.first = self.first.wrapping_add(1);
            self.open_bytes -= done.message.len();
            self.queued_bytes -= done.message.len() + ENTRY_BYTES;
        }
        self.drop_needless();
    }

    fn has_fresh(&self) -> bool {
        self.place(self.fresh.message) < self.queue.len()
    }

    fn drop_needless(&mut self) {
        while self.again.front().is_some_and(|&id| self.piece(id).is_none()) {
            self.again.pop_front();
        }
    }

    /// Where a message is in the queue. One that has left it is far beyond its end.
    fn place(&self, message: u32) -> usize {
        message.wrapping_sub(self.first) as usize
    }
}
