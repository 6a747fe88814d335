//! An archive's **lead**: the one peer that it asks for a whole slice from its first missing height on, whoever else
//! has been asked for those.
//!
//! An archive takes no checkpoint, so it comes back only if it fetches heights faster than the chain makes them. Liars
//! that hold them all can serve distant ones at once and the next one at the last moment, and so stay the peers that it prefers.
//!
//! Invariant: a peer stays the lead only while it delivers at [`BYTES_PER_S`], and the place then goes to the next
//! in turn. So an honest peer that holds the heights gets it within one round of the committee, and keeps it.

use std::time::Duration;

use tidewater_types::{Height, ValidatorId};

use super::FAR_BEHIND_HEIGHTS;
use super::requests::Requests;
use crate::Query;
use crate::finality::history::SLICE_BYTES;
use crate::peers::Peers;

/// Three quarters of what a peer serves to each of 150, and half as much again as 40,000 transactions a second make.
const BYTES_PER_S: u64 = 1280 << 10;
/// How long a new lead has for its first answer. Its budget may take over a second to allow the request.
const TRIAL: Duration = Duration::from_secs(2);
/// How far ahead of that rate it can get, which is enough for the longest usual height.
const MOST_CREDIT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Lead {
    peer: Option<ValidatorId>,
    /// How long it may yet keep the archive waiting, and since when it has.
    credit: Duration,
    waited_since: Option<Duration>,
    /// The last request to it, until that is answered.
    pub(super) asked: Option<Query>,
}

impl Lead {
    pub(super) fn peer(&self) -> Option<ValidatorId> {
        self.peer
    }

    /// Asks for the heights from `from` on, unless the last request is still out.
    pub(super) fn ask(
        &mut self,
        (from, last): (Height, Height),
        requests: &mut Requests,
        peers: &mut Peers,
        now: Duration,
    ) {
        let claims = |id: &ValidatorId| peers.get(*id).height >= from;
        let is_late = now >= *self.waited_since.get_or_insert(now) + self.credit;
        if is_late || !self.peer.as_ref().is_some_and(claims) {
            let candidates = || peers.connected().iter().filter(claims);
            let next =
                candidates().find(|id| Some(*id) > self.peer).or_else(|| candidates().next());
            *self = Self { peer: next, credit: TRIAL, waited_since: Some(now), asked: None };
        }
        let count = (last + 1).since(from).min(FAR_BEHIND_HEIGHTS) as u16;
        let (query, lead) = (Query::Heights { from, count }, self.peer);
        if self.asked.is_none()
            && requests.ask_beyond_limit(query, peers, |id, _| Some(id) == lead, now).is_some()
        {
            self.asked = Some(query);
        }
    }

    /// Notes how `peer` has answered `query`: with so many true heights in so many bytes, or with none.
    pub(super) fn note_answer(
        &mut self,
        (peer, query): (ValidatorId, Query),
        (heights, bytes): (usize, usize),
        now: Duration,
    ) {
        let Query::Heights { count, .. } = query else { return };
        if self.peer != Some(peer) || self.asked.take_if(|asked| *asked == query).is_none() {
            return;
        }
        let bytes = if heights == usize::from(count) { bytes.max(SLICE_BYTES) } else { bytes };
        let waited = self.waited_since.take().map_or(Duration::ZERO, |since| now - since);
        let earned = Duration::from_millis(bytes as u64 * 1000 / BYTES_PER_S);
        let credit = (self.credit + earned).saturating_sub(waited).min(MOST_CREDIT);
        self.credit = if heights == 0 { Duration::ZERO } else { credit };
    }
}
