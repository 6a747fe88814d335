//! The sending end of one lane: its messages, until every piece of each has been acknowledged.
//!
//! The messages from the oldest unacknowledged to the newest begun are *open*. They never exceed
//! [`MAX_OPEN_MESSAGES`] or the limit on bytes, which is what bounds the receiver's memory.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;

use super::packet::{Piece, PieceId, pieces_in};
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
    /// The first piece that has never been sent.
    fresh: PieceId,
    /// Pieces to send again, before any fresh one. The first is never one that is acknowledged.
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
            fresh: PieceId { lane, message: 0, index: 0 },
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
        let unacknowledged = Missing::all(pieces_in(message.len()));
        self.queue.push_back(Queued { message, unacknowledged });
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

    /// The piece to send next.
    pub fn peek(&self) -> Option<Piece<'_>> {
        let id = self.again.front().copied().unwrap_or(self.fresh);
        self.is_ready().then(|| Piece::of(&self.queue[self.place(id.message)].message, id))
    }

    /// Moves past the piece that [`Sender::peek`] gave.
    pub fn advance(&mut self) {
        if self.again.pop_front().is_some() {
            return self.drop_needless();
        }
        let len = self.queue[self.place(self.fresh.message)].message.len();
        if self.fresh.index == 0 {
            self.open_bytes += len;
        }
        self.fresh.index += 1;
        if self.fresh.index == pieces_in(len) {
            (self.fresh.message, self.fresh.index) = (self.fresh.message.wrapping_add(1), 0);
        }
    }

    /// A piece that has been sent, unless it has been acknowledged.
    pub fn piece(&self, id: PieceId) -> Option<Piece<'_>> {
        let queued = self.queue.get(self.place(id.message))?;
        queued.unacknowledged.contains(id.index).then(|| Piece::of(&queued.message, id))
    }

    /// Sends a piece again, unless a copy of it has been acknowledged.
    pub fn repeat(&mut self, id: PieceId) {
        if self.piece(id).is_some() {
            self.again.push_back(id);
        }
    }

    /// Sends a message again, if it has been sent whole and has at most `max_pieces`.
    pub fn repeat_message(&mut self, message: u32, max_pieces: u16) {
        if self.place(message) < self.place(self.fresh.message) {
            let pieces = pieces_in(self.queue[self.place(message)].message.len());
            for index in (0..pieces).filter(|_| pieces <= max_pieces) {
                self.repeat(PieceId { message, index, ..self.fresh });
            }
        }
    }

    pub fn acknowledge(&mut self, id: PieceId) {
        let place = self.place(id.message);
        if let Some(queued) = self.queue.get_mut(place) {
            queued.unacknowledged.remove(id.index);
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
