//! The defence against long-range attacks: an ended epoch's headers are believed only by the chain of
//! hashes that leads down from its hand-over.
//!
//! `f + 1` signatures certify a header, so `f` sitting liars and one retired key could forge one. Once an
//! epoch has been over for [`Tuning::trust_ended_epoch`], its signatures no longer count here. Bare
//! headers are then fetched backwards, from the hand-over to the height that is wanted. Only one digest
//! in [`ANCESTORS`] is kept on the way down, which is 15 MB for an epoch of a year, and the others are
//! fetched again on the way up.
//!
//! [`Tuning::trust_ended_epoch`]: crate::Tuning::trust_ended_epoch

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tidewater_types::{Digest, Epochs, Header, Height, Reader, Timestamp, ValidatorId};

use super::requests::Requests;
use crate::Query;
use crate::finality::history::ANCESTORS;
use crate::peers::{Peer, Peers};

#[derive(Default)]
pub(super) struct Lineage {
    /// Signatures prove nothing up to this height, which is the last of an epoch.
    doubted_through: Height,
    /// The digests of those epochs' last heights, and of the multiples of [`ANCESTORS`] that were passed.
    marks: BTreeMap<Height, Digest>,
    /// The digests that the latest answer proved.
    window: BTreeMap<Height, Digest>,
    wanted: Option<Height>,
    /// The height of a checkpoint that is on offer. It comes first, since older heights may be pruned.
    offered: Option<Height>,
    /// The peer that gave the latest answer, if that was full. It may be the only archive.
    helper: Option<ValidatorId>,
}

impl Lineage {
    /// Stops trusting the keys of every epoch that ended by `time`.
    pub(super) fn doubt_until(&mut self, time: Timestamp, epochs: &Epochs) {
        let lasts = epochs.hand_overs().iter().rev().map(|hand_over| hand_over.header());
        let doubted = self.doubted_through;
        for last in lasts.take_while(|it| it.height > doubted).filter(|it| it.timestamp <= time) {
            self.marks.insert(last.height, last.digest());
            self.doubted_through = self.doubted_through.max(last.height);
        }
    }

    /// Whether a header that has its signatures is true. `None` if that is not known yet.
    pub(super) fn judge(&self, header: &Header) -> Option<bool> {
        if header.height > self.doubted_through {
            return Some(true);
        }
        Some(self.digest(header.height)? == header.digest())
    }

    /// The end of the run of heights from `first` that can be judged, and at most `last`. If `first`
    /// cannot be judged, there is none, and [`Self::ask`] starts on the way down to it.
    pub(super) fn reach(&mut self, first: Height, last: Height) -> Option<Height> {
        if first > self.doubted_through {
            return Some(last);
        }
        if self.digest(first).is_none() {
            self.wanted = Some(first);
            return None;
        }
        let top = self.window.last_key_value().filter(|_| self.window.contains_key(&first));
        Some(top.map_or(first, |(top, _)| *top).min(last))
    }

    /// Starts on the way down to a checkpoint, if that is one answer from a known digest. An epoch's last
    /// checkpoint is skipped if the one before is still being written, and that one may then be the newest.
    pub(super) fn seek_checkpoint(&mut self, height: Height) {
        let is_near = self.marks.range(height..=height + ANCESTORS).next().is_some();
        self.offered =
            self.offered.or((is_near && self.digest(height).is_none()).then_some(height));
    }

    /// Asks for the next headers on the way down, unless that is under way.
    pub(super) fn ask(&mut self, requests: &mut Requests, peers: &mut Peers, now: Duration) {
        let Some(top) = self.next_top() else { return };
        let query = Query::Ancestors(top);
        if requests.under_way(now).all(|asked| asked != query) {
            let (helper, holds) = (self.helper.take(), |_, peer: &Peer| peer.height >= top);
            if !requests.ask(query, peers, |id, _| Some(id) == helper, now) {
                requests.ask(query, peers, holds, now);
            }
        }
    }

    /// A peer lacks the headers. Returns the height that was wanted, which must be asked for anew.
    pub(super) fn give_up(&mut self) -> Option<Height> {
        if self.offered.take().is_some() { None } else { self.wanted.take() }
    }

    /// Takes the headers from `top` downwards. Returns `None` if any is false.
    pub(super) fn receive(&mut self, peer: ValidatorId, top: Height, answer: &Bytes) -> Option<()> {
        if self.next_top() != Some(top) {
            return Some(());
        }
        let (mut reader, mut expected) = (Reader::new(answer), self.digest(top)?);
        let mut proved = BTreeMap::from([(top, expected)]);
        while !reader.is_empty() && proved.len() as u64 <= ANCESTORS {
            let header = reader.take::<Header>().ok().filter(|it| it.digest() == expected)?;
            expected = header.previous;
            proved.insert(header.height - 1, expected);
        }
        self.marks.extend(proved.iter().filter(|(height, _)| height.0.is_multiple_of(ANCESTORS)));
        self.helper = (proved.len() as u64 > ANCESTORS).then_some(peer);
        let offered = self.offered.take_if(|offered| proved.contains_key(offered));
        self.marks.extend(offered.map(|height| (height, proved[&height])));
        self.window = proved;
        self.wanted.take_if(|wanted| self.window.contains_key(wanted));
        Some(())
    }

    fn digest(&self, height: Height) -> Option<Digest> {
        self.window.get(&height).or(self.marks.get(&height)).copied()
    }

    /// The lowest height above the wanted one whose digest is known.
    fn next_top(&self) -> Option<Height> {
        let wanted = self.offered.or(self.wanted)?;
        let above = |known: &BTreeMap<Height, _>| known.range(wanted..).next().map(|(at, _)| *at);
        above(&self.window).into_iter().chain(above(&self.marks)).min()
    }
}
