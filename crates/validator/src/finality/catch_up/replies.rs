//! Taking in peers' replies: each answer goes to whatever needs it, and the request is closed once
//! all of them have been checked.

use std::time::Duration;

use tidewater_types::{Height, ValidatorId};

use super::{CatchUp, Falsehood, State, Ticket, ensure};
use crate::context::Context;
use crate::fetcher::Worth;
use crate::finality::history::{Answer, Chunk, Item, Reply};

/// A reply that is being checked.
#[derive(Default)]
pub(super) struct Unchecked {
    worth: Worth,
    /// How many verdicts execution has yet to give.
    verdicts: usize,
}

impl CatchUp {
    /// Takes a reply, for a validator that is certified up to `tip`.
    pub(crate) fn reply(&mut self, peer: ValidatorId, reply: Reply, tip: Height, cx: &mut Context) {
        if reply.has_more {
            return self.take_first_of_two(peer, reply, tip, cx);
        }
        if self.fetcher.shows_a_loss(peer, reply.id) {
            self.credit.note_loss(peer, cx.now);
        }
        // A reply that nobody awaits is dropped unread, so a liar cannot make us check more than we
        // ask.
        let Some(chunks) = self.fetcher.answered(peer, reply.id) else { return };
        self.turned_to_heights.remove(peer);
        let is_mending = chunks.iter().all(|chunk| self.mending.needs(chunk.item()));
        if is_mending && reply.answers.iter().all(|answer| *answer == Answer::Lacking) {
            self.mending.lacking.insert(peer);
        }
        let worth = self.take_answers(peer, &chunks, reply, tip, cx);
        self.unchecked.entry(peer).or_default().worth = worth.unwrap_or(Worth::False);
        self.close_if_checked(peer, cx.now);
    }

    /// Execution has counted the `pieces` of a manifest, or found it false.
    pub(crate) fn manifest_checked(&mut self, ticket: Ticket, pieces: Option<u32>, now: Duration) {
        if let Some((download, pieces)) = self.download().zip(pieces) {
            download.add_manifest(ticket, pieces, now);
        }
        self.take_verdict(ticket.peer, pieces.is_some(), now);
    }

    pub(crate) fn piece_checked(&mut self, ticket: Ticket, index: u32, good: bool, now: Duration) {
        if let Some(download) = self.download().filter(|_| good) {
            download.add_piece(ticket, index, now);
        }
        self.take_verdict(ticket.peer, good, now);
    }

    /// Only heights come in two replies. They are checked at once, so a liar can send no number
    /// of these that would wait in memory.
    fn take_first_of_two(
        &mut self,
        peer: ValidatorId,
        reply: Reply,
        tip: Height,
        cx: &mut Context,
    ) {
        let id = reply.id;
        let Some(chunks) = self.fetcher.asked(peer, id) else { return };
        let is_allowed = ensure(chunks.iter().all(|chunk| self.is_outlined(*chunk)));
        if is_allowed.and_then(|()| self.take_answers(peer, &chunks, reply, tip, cx)).is_err() {
            self.fetcher.answered(peer, id);
            self.unchecked.entry(peer).or_default().worth = Worth::False;
            self.close_if_checked(peer, cx.now);
        }
    }

    fn take_answers(
        &mut self,
        peer: ValidatorId,
        asked: &[Chunk],
        reply: Reply,
        tip: Height,
        cx: &mut Context,
    ) -> Result<Worth, Falsehood> {
        let chunks = asked.get(reply.skipped..).unwrap_or_default();
        ensure((1..=chunks.len()).contains(&reply.answers.len()))?;
        chunks.iter().zip(reply.answers).try_fold(Worth::Empty, |worth, (chunk, answer)| {
            Ok(worth.max(self.take_answer(peer, *chunk, answer, tip, cx)?))
        })
    }

    fn take_answer(
        &mut self,
        peer: ValidatorId,
        chunk: Chunk,
        answer: Answer,
        tip: Height,
        cx: &mut Context,
    ) -> Result<Worth, Falsehood> {
        match (chunk, answer) {
            (_, Answer::Lacking) => {
                self.note_lacking(peer, chunk.item(), cx.peers.get(peer).height);
                return Ok(Worth::Empty);
            }
            (Chunk::Item(item), Answer::TooLong(length)) => {
                self.oversize.claim(peer, item, length, &self.chain)?;
                return Ok(Worth::Empty);
            }
            (Chunk::Slice(item, index), Answer::Whole(slice)) => {
                if let Some(whole) = self.oversize.receive(peer, (item, index), &slice)? {
                    self.deliver(peer, Chunk::Item(item), &Answer::Whole(whole), tip, cx)?;
                }
            }
            (Chunk::Slice(..), _) | (_, Answer::TooLong(_)) => return Err(Falsehood),
            (_, answer) => self.deliver(peer, chunk, &answer, tip, cx)?,
        }
        Ok(Worth::Useful)
    }

    fn deliver(
        &mut self,
        peer: ValidatorId,
        chunk: Chunk,
        answer: &Answer,
        tip: Height,
        cx: &mut Context,
    ) -> Result<(), Falsehood> {
        // The download, the mending and the window of heights may all want one record, so each is
        // offered it.
        let item = chunk.item();
        if let State::Checkpoint(download) = &mut self.state
            && download.needs(item)
        {
            match download.receive(peer, (chunk, answer), &self.chain, cx.now)? {
                Some(check) => {
                    self.unchecked.entry(peer).or_default().verdicts += 1;
                    cx.outbox.execute(check);
                }
                None => self.certificate = download.record().map(|it| it.certified.clone()),
            }
        }
        if self.mending.needs(item) {
            self.mending.receive(chunk, answer, &self.chain, cx)?;
        }
        if matches!(item, Item::Record(height) | Item::Header(height) if height > tip) {
            self.heights.receive(chunk, answer, &self.chain)?;
        }
        Ok(())
    }

    fn note_lacking(&mut self, peer: ValidatorId, item: Item, claimed: Height) {
        self.untried.remove(peer);
        if let Some(download) = self.download().filter(|download| download.needs(item)) {
            download.note_lacking(peer);
            self.turned_to_heights.insert(peer);
        } else if let Item::Record(height) | Item::Header(height) = item
            && height <= self.named.min(claimed)
        {
            let highest = self.pruned.entry(peer).or_default();
            *highest = height.max(*highest);
        }
    }

    fn take_verdict(&mut self, peer: ValidatorId, is_true: bool, now: Duration) {
        let unchecked = self.unchecked.get_mut(&peer).expect("each verdict is awaited");
        unchecked.verdicts -= 1;
        if !is_true {
            unchecked.worth = Worth::False;
        }
        self.close_if_checked(peer, now);
    }

    fn close_if_checked(&mut self, peer: ValidatorId, now: Duration) {
        let Unchecked { worth, verdicts: 0 } = self.unchecked[&peer] else { return };
        if worth == Worth::False {
            tracing::debug!(seat = %peer, "a peer served false history");
        }
        self.unchecked.remove(&peer);
        self.oversize.checked(peer, worth == Worth::False);
        self.fetcher.close(peer, worth, now);
    }
}
