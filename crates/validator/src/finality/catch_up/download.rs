//! Fetching one checkpoint: its record and manifest from a sponsor, then pieces from many peers.
//!
//! Execution checks each piece against the certified state root. This keeps track of which are in, and
//! of who has failed to bring any. A download that `f + 1` peers may hold has no overall timeout, since liars
//! could use that up by answering slowly. It is abandoned as hopeless only once every peer has failed it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_types::{Committee, Height, HeightRecord, ValidatorId, ValidatorSet};

use super::offers::Offer;
use super::requests::Requests;
use crate::Query;
use crate::finality::execution::Task;
use crate::outbox::Outbox;
use crate::peers::Peers;

/// The most pieces that may wait for execution to check them.
const MAX_BEING_CHECKED: usize = 32;

pub(super) struct Download {
    pub(super) height: Height,
    /// The peers that have said they hold it.
    pub(super) sponsors: ValidatorSet,
    stage: Stage,
    /// The peers that have since said they do not.
    lacking: ValidatorSet,
    /// The peers that were late or false since the last good piece.
    failed: ValidatorSet,
    /// The peers whose link has gone during a request since then.
    interrupted: ValidatorSet,
    /// When its pace was first looked at, and since when it has been in doubt and had a rival.
    began: Option<Duration>,
    contested_since: Option<Duration>,
}

enum Stage {
    AwaitingManifest,
    /// Execution is checking the manifest that this peer sent.
    CheckingManifest(Arc<HeightRecord>, ValidatorId),
    Pieces {
        record: Arc<HeightRecord>,
        count: u32,
        missing: BTreeSet<u32>,
        being_checked: BTreeMap<u32, ValidatorId>,
    },
}

impl Download {
    pub(super) fn new(Offer { height, sponsors }: Offer) -> Self {
        let (lacking, failed, interrupted, began, contested_since) = Default::default();
        let stage = Stage::AwaitingManifest;
        Self { height, sponsors, stage, lacking, failed, interrupted, began, contested_since }
    }

    /// The download of the later checkpoint that `from` has sent in its place. What the other peers have failed still
    /// counts, or two liars could supersede each other's false manifests for ever.
    pub(super) fn successor(&self, height: Height, from: ValidatorId) -> Self {
        let sponsors = [from].into_iter().collect();
        let (failed, contested_since) = (self.failed - sponsors, self.contested_since);
        Self { failed, contested_since, ..Self::new(Offer { height, sponsors }) }
    }

    pub(super) fn awaits_manifest(&self) -> bool {
        matches!(self.stage, Stage::AwaitingManifest)
    }

    /// Its verified record, while a manifest for that stands.
    pub(super) fn record(&self) -> Option<&Arc<HeightRecord>> {
        match &self.stage {
            Stage::AwaitingManifest => None,
            Stage::CheckingManifest(record, _) | Stage::Pieces { record, .. } => Some(record),
        }
    }

    /// Its record, once every piece is in.
    pub(super) fn complete(&self) -> Option<&Arc<HeightRecord>> {
        let Stage::Pieces { record, missing, .. } = &self.stage else { return None };
        missing.is_empty().then_some(record)
    }

    /// Whether it may be that only liars hold it. They cannot make this so of a checkpoint that
    /// `f + 1` honest peers hold.
    pub(super) fn is_doubtful(&self, committee: Committee, connected: ValidatorSet) -> bool {
        (self.sources(connected) - self.lacking).len() < committee.one_honest()
    }

    /// Whether all its sponsors, or `f + 1` of them and so an honest one, now lack it or have failed.
    /// Other peers do not count, or liars could stand in for a few honest sponsors.
    pub(super) fn is_superseded(&self, committee: Committee) -> bool {
        let gone = (self.lacking | self.failed) & self.sponsors;
        gone.len() >= self.sponsors.len().min(committee.one_honest())
    }

    /// Whether there is nobody left to ask. With no links at all, the pieces so far are kept.
    pub(super) fn is_hopeless(&self, connected: ValidatorSet) -> bool {
        let is_checking = match &self.stage {
            Stage::AwaitingManifest => false,
            Stage::CheckingManifest(..) => true,
            Stage::Pieces { missing, being_checked, .. } => {
                missing.is_empty() || !being_checked.is_empty()
            }
        };
        !is_checking
            && !connected.is_empty()
            && (self.sources(connected) - self.lacking - self.failed).is_empty()
    }

    /// Whether it is more than an eighth of its `turn` behind the pace that would finish in that time. So one
    /// that is much too slow ends early, and little is thrown away. It has no turn while it is not contested.
    ///
    /// The turn grows to twice the time that it had run until then. Otherwise a liar could make its offer when
    /// a long download is nearly done, and do so again for each doubling.
    pub(super) fn falls_behind(&mut self, turn: Option<&mut Duration>, now: Duration) -> bool {
        let began = *self.began.get_or_insert(now);
        self.contested_since = turn.is_some().then(|| self.contested_since.unwrap_or(now));
        let Some((turn, since)) = turn.zip(self.contested_since) else { return false };
        *turn = (*turn).max(2 * since.saturating_sub(began));
        let earned = match &self.stage {
            Stage::Pieces { missing, .. } if missing.is_empty() => return false,
            Stage::Pieces { count, missing, .. } => *turn / *count * (count - missing.len() as u32),
            _ => Duration::ZERO,
        };
        now.saturating_sub(since) > earned + *turn / 8
    }

    /// Whether some peer lacks it and has never offered it. That peer may only have been slower to write it.
    pub(super) fn was_asked_too_soon(&self) -> bool {
        !(self.lacking - self.sponsors).is_empty()
    }

    /// Each peer is believed once, so that liars cannot keep a download alive by changing their word.
    pub(super) fn add_sponsor(&mut self, peer: ValidatorId) {
        if self.sponsors.insert(peer) {
            self.lacking.remove(peer);
        }
    }

    /// Asks peers `among` these for what is missing and not on its way.
    ///
    /// The more peers have been slow since the last good piece, the more are asked at once, as far as there is
    /// room. Otherwise `f` liars in a row could each sit on the manifest, or on the last piece, for a second.
    pub(super) fn ask(
        &self,
        among: ValidatorSet,
        requests: &mut Requests,
        peers: &mut Peers,
        now: Duration,
    ) {
        let (height, under_way) = (self.height, Vec::from_iter(requests.under_way(now)));
        let wanted: Vec<_> = match &self.stage {
            Stage::AwaitingManifest => vec![Query::Checkpoint(height)],
            Stage::CheckingManifest(..) => Vec::new(),
            Stage::Pieces { missing, being_checked, .. } => (missing.iter())
                .filter(|index| !being_checked.contains_key(index))
                .take(MAX_BEING_CHECKED.saturating_sub(being_checked.len()))
                .map(|&index| Query::Piece { height, index })
                .collect(),
        };
        let untried = self.sources(peers.connected() & among) - self.lacking - self.failed;
        let due = wanted.iter().filter(|query| !under_way.contains(query));
        let copies = 1 + self.failed.len() / wanted.len().max(1);
        for &query in (0..copies).flat_map(|_| due.clone()) {
            if !requests.ask(query, peers, |peer, _| untried.contains(peer), now) {
                break;
            }
        }
    }

    pub(super) fn note_lacking(&mut self, peer: ValidatorId) {
        self.lacking.insert(peer);
    }

    pub(super) fn note_failure(&mut self, peer: ValidatorId) {
        self.failed.insert(peer);
    }

    /// The first may be the fault of our own network. If none counted, two liars could drop their links in turn for ever.
    pub(super) fn note_interruption(&mut self, peer: ValidatorId) {
        if !self.interrupted.insert(peer) {
            self.note_failure(peer);
        }
    }

    /// Execution has been given the manifest that `from` sent with this verified record.
    pub(super) fn receive_manifest(&mut self, from: ValidatorId, record: Arc<HeightRecord>) {
        assert!(self.awaits_manifest() && record.height() == self.height);
        self.stage = Stage::CheckingManifest(record, from);
    }

    /// Takes execution's verdict on the manifest, and returns who sent it if it was false.
    pub(super) fn manifest_checked(&mut self, pieces: Option<u32>) -> Option<ValidatorId> {
        let Stage::CheckingManifest(record, source) = &self.stage else { return None };
        let (record, source) = (record.clone(), *source);
        self.stage = pieces.map_or(Stage::AwaitingManifest, |pieces| Stage::Pieces {
            record,
            count: pieces,
            missing: (0..pieces).collect(),
            being_checked: BTreeMap::new(),
        });
        pieces.is_none().then_some(source)
    }

    pub(super) fn receive_piece(
        &mut self,
        from: ValidatorId,
        index: u32,
        bytes: Bytes,
        outbox: &mut Outbox,
    ) {
        if let Stage::Pieces { missing, being_checked, .. } = &mut self.stage
            && missing.contains(&index)
            && !being_checked.contains_key(&index)
        {
            being_checked.insert(index, from);
            outbox.execute(Task::Piece { height: self.height, index, bytes });
        }
    }

    /// Takes execution's verdict on a piece, and returns who sent it if it was false.
    pub(super) fn piece_checked(&mut self, index: u32, good: bool) -> Option<ValidatorId> {
        let Stage::Pieces { missing, being_checked, .. } = &mut self.stage else { return None };
        let source = being_checked.remove(&index)?;
        if good {
            missing.remove(&index);
            (self.failed, self.interrupted) = Default::default();
        }
        (!good).then_some(source)
    }

    /// A peer that has written a newer checkpoint still serves the pieces of this one.
    fn sources(&self, connected: ValidatorSet) -> ValidatorSet {
        if self.awaits_manifest() { connected & self.sponsors } else { connected }
    }
}
