//! What waits to be sent to one peer. It is bounded in bytes, and holds no copy of a broadcast.
//!
//! Injected delay is applied here: a message is not offered to the socket until it is due.

use std::collections::VecDeque;
use std::io::{self, IoSlice, Write};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};

use super::LinkError;
use super::frame::{FrameKind, HEAD_BYTES};

pub(super) const MAX_QUEUED_BYTES: usize = 16 << 20;
/// What a message costs to queue, beside its bytes.
const ENTRY_BYTES: usize = 128;
const ENCLOSED_PATIENCE: Duration = Duration::from_millis(250);
/// How much is encrypted for one write. A vertex waits behind at most this much history.
const WRITE_BYTES: usize = 128 << 10;
const WRITE_FRAMES: usize = 32;

/// How a message travels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// At once.
    Prompt,
    /// In the same write as the next prompt message, or after a quarter of a second.
    Enclosed,
    /// In slices, whenever no prompt message is waiting.
    History,
}

struct Queued {
    due: Instant,
    /// What has not yet been written.
    rest: Bytes,
}

pub(super) struct Outbox {
    delay: Duration,
    prompt: VecDeque<Queued>,
    /// Whether the head of the first prompt message has been written.
    begun: bool,
    /// How many messages at the back of `prompt` wait for another to take them along.
    enclosed: usize,
    history: VecDeque<Queued>,
    bytes: usize,
}

impl Outbox {
    pub fn new(delay: Duration) -> Self {
        let (prompt, history) = Default::default();
        Self { delay, prompt, begun: false, enclosed: 0, history, bytes: 0 }
    }

    pub fn push(&mut self, message: Bytes, lane: Lane, now: Instant) -> Result<(), LinkError> {
        self.bytes += message.len() + ENTRY_BYTES;
        if self.bytes > MAX_QUEUED_BYTES {
            return Err(LinkError::Overflow);
        }
        let due = now + self.delay;
        match lane {
            Lane::Prompt => {
                for waiting in self.prompt.iter_mut().rev().take(self.enclosed) {
                    waiting.due = waiting.due.min(due);
                }
                self.enclosed = 0;
                self.prompt.push_back(Queued { due, rest: message });
            }
            Lane::Enclosed => {
                // Those that wait together leave together, but none sooner than its delay allows.
                let company = self.prompt.back().filter(|_| self.enclosed > 0);
                let company = company.map(|last| last.due).filter(|&theirs| theirs >= due);
                let due = company.unwrap_or(due + ENCLOSED_PATIENCE);
                self.enclosed += 1;
                self.prompt.push_back(Queued { due, rest: message });
            }
            Lane::History => self.history.push_back(Queued { due, rest: message }),
        }
        Ok(())
    }

    pub fn queued_bytes(&self) -> usize {
        self.bytes
    }

    /// When there will be something to write.
    pub fn due(&self) -> Option<Instant> {
        self.prompt.front().into_iter().chain(self.history.front()).map(|next| next.due).min()
    }

    /// Writes some of what is due, in one call, to a writer that takes all that it is given.
    /// Says whether there was anything.
    pub fn write_due(&mut self, out: &mut impl Write, now: Instant) -> io::Result<bool> {
        if self.due().is_none_or(|due| due > now) {
            return Ok(false);
        }
        Ok(self.write_prompt(out, now)? || self.write_history(out, now)?)
    }

    fn write_prompt(&mut self, out: &mut impl Write, now: Instant) -> io::Result<bool> {
        let mut heads = [[0; HEAD_BYTES]; WRITE_FRAMES];
        let mut parts = [IoSlice::new(&[]); 2 * WRITE_FRAMES];
        let (mut count, mut room) = (0, WRITE_BYTES);
        for (queued, head) in self.prompt.iter().zip(&mut heads) {
            if queued.due > now || room == 0 {
                break;
            }
            *head = FrameKind::Whole.head(queued.rest.len());
            let body = &queued.rest[..queued.rest.len().min(room)];
            parts[2 * count] = IoSlice::new(if count == 0 && self.begun { &[] } else { head });
            parts[2 * count + 1] = IoSlice::new(body);
            room -= body.len();
            count += 1;
        }
        if count == 0 {
            return Ok(false);
        }
        write_whole(out, &parts[..2 * count])?;

        let mut written = WRITE_BYTES - room;
        self.bytes -= written;
        for _ in 0..count {
            let rest = &mut self.prompt[0].rest;
            self.begun = rest.len() > written;
            if self.begun {
                rest.advance(written);
            } else {
                written -= rest.len();
                self.prompt.pop_front();
                self.bytes -= ENTRY_BYTES;
            }
        }
        self.enclosed = self.enclosed.min(self.prompt.len());
        Ok(true)
    }

    fn write_history(&mut self, out: &mut impl Write, now: Instant) -> io::Result<bool> {
        let Some(Queued { rest, .. }) = self.history.front_mut().filter(|next| next.due <= now)
        else {
            return Ok(false);
        };
        let slice = rest.split_to(rest.len().min(WRITE_BYTES));
        let kind = if rest.is_empty() { FrameKind::LastSlice } else { FrameKind::Slice };
        write_whole(out, &[IoSlice::new(&kind.head(slice.len())), IoSlice::new(&slice)])?;
        self.bytes -= slice.len();
        if kind == FrameKind::LastSlice {
            self.history.pop_front();
            self.bytes -= ENTRY_BYTES;
        }
        Ok(true)
    }
}

fn write_whole(out: &mut impl Write, parts: &[IoSlice<'_>]) -> io::Result<()> {
    let len: usize = parts.iter().map(|part| part.len()).sum();
    if out.write_vectored(parts)? == len { Ok(()) } else { Err(io::ErrorKind::WriteZero.into()) }
}

#[cfg(test)]
mod tests {
    use super::super::frame::Deframer;
    use super::*;

    const DELAY: Duration = Duration::from_millis(40);
    const TICK: Duration = Duration::from_millis(1);

    /// The messages that one write ends.
    fn write(outbox: &mut Outbox, deframer: &mut Deframer, now: Instant) -> Vec<Bytes> {
        let (mut stream, mut messages) = (Vec::new(), Vec::new());
        outbox.write_due(&mut stream, now).unwrap();
        deframer.push(&stream, &mut |message| messages.push(message)).unwrap();
        messages
    }

    #[test]
    fn an_enclosed_message_leaves_with_the_next_and_never_with_an_earlier_one() {
        let (mut outbox, mut peer, start) =
            (Outbox::new(DELAY), Deframer::default(), Instant::now());
        outbox.push("first".into(), Lane::Prompt, start).unwrap();
        outbox.push("signature".into(), Lane::Enclosed, start + TICK).unwrap();
        outbox.push("second".into(), Lane::Prompt, start + 5 * TICK).unwrap();
        assert!(write(&mut outbox, &mut peer, start + DELAY - TICK).is_empty());
        assert_eq!(write(&mut outbox, &mut peer, start + DELAY + 4 * TICK), ["first"]);
        assert_eq!(
            write(&mut outbox, &mut peer, start + DELAY + 5 * TICK),
            ["signature", "second"]
        );
        assert_eq!((outbox.queued_bytes(), outbox.due()), (0, None));
    }

    #[test]
    fn enclosed_messages_that_nothing_takes_along_leave_together() {
        let (mut outbox, mut peer, start) =
            (Outbox::new(DELAY), Deframer::default(), Instant::now());
        outbox.push("one".into(), Lane::Enclosed, start).unwrap();
        outbox.push("two".into(), Lane::Enclosed, start + 100 * TICK).unwrap();
        let due = start + DELAY + ENCLOSED_PATIENCE;
        assert_eq!(outbox.due(), Some(due));
        assert_eq!(write(&mut outbox, &mut peer, due), ["one", "two"]);
    }

    #[test]
    fn a_vertex_overtakes_history_that_has_begun() {
        let (mut outbox, mut peer) = (Outbox::new(Duration::ZERO), Deframer::default());
        let now = Instant::now();
        let [history, vertex] = [1, 2].map(|fill| Bytes::from(vec![fill; WRITE_BYTES + 1]));
        outbox.push(history.clone(), Lane::History, now).unwrap();
        assert!(write(&mut outbox, &mut peer, now).is_empty());
        outbox.push(vertex.clone(), Lane::Prompt, now).unwrap();
        let messages: Vec<_> = (0..3).flat_map(|_| write(&mut outbox, &mut peer, now)).collect();
        assert_eq!(messages, [vertex, history]);
        assert_eq!(outbox.queued_bytes(), 0);
    }

    #[test]
    fn even_empty_messages_fill_the_queue() {
        let (mut outbox, now) = (Outbox::new(DELAY), Instant::now());
        let mut pushes = 0..=MAX_QUEUED_BYTES / ENTRY_BYTES;
        assert!(pushes.any(|_| outbox.push(Bytes::new(), Lane::Prompt, now).is_err()));
    }
}
