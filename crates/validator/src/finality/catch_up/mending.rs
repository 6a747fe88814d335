//! Repair (*mending*) of the log: fetching again the certified heights that this validator's own disk
//! has lost.
//!
//! The store names a run of them now and then, for as long as any is lacking, so nothing here needs
//! a timer or a retry.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use tidewater_consensus::Resume;
use tidewater_types::{Chain, Height, ValidatorId, ValidatorSet};

use super::FAR_BEHIND_HEIGHTS;
use super::heights::verified;
use super::requests::Requests;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::{Effect, Query, Record};

#[derive(Default)]
pub(super) struct Mending {
    wanted: Option<RangeInclusive<Height>>,
    /// The requests that are out, by peer.
    asked: BTreeMap<ValidatorId, Query>,
    /// The last peer to help. Old heights may be held by one archive among all the peers.
    helper: Option<ValidatorId>,
    /// The peers that have been asked since then.
    tried: ValidatorSet,
}

impl Mending {
    pub(super) fn want(&mut self, heights: RangeInclusive<Height>) {
        self.wanted = Some(heights);
    }

    /// Asks one peer for what is wanted below `next`. The rest comes by catching up.
    pub(super) fn ask(
        &mut self,
        next: Height,
        requests: &mut Requests,
        peers: &mut Peers,
        now: Duration,
    ) {
        let Some((from, last)) = self.wanted.take().map(RangeInclusive::into_inner) else { return };
        let count = next.min(last + 1).since(from).min(FAR_BEHIND_HEIGHTS) as u16;
        if count == 0 {
            return;
        }
        if (peers.connected() - self.tried).is_empty() {
            self.tried = ValidatorSet::default();
        }
        let (query, helper) = (Query::Heights { from, count }, self.helper.take());
        let asked = (requests.ask_whom(query, peers, |peer, _| Some(peer) == helper, now))
            .or_else(|| requests.ask_whom(query, peers, |peer, _| !self.tried.contains(peer), now));
        if let Some(peer) = asked {
            self.tried.insert(peer);
            self.asked.insert(peer, query);
        }
    }

    /// Whether an answer is to a request of this module's.
    pub(super) fn has_asked(&self, peer: ValidatorId, query: Query) -> bool {
        self.asked.get(&peer) == Some(&query)
    }

    /// Logs the records of an answer again. Returns `None` if any is false.
    pub(super) fn receive(
        &mut self,
        peer: ValidatorId,
        (from, count): (Height, u16),
        answer: &Bytes,
        chain: &Chain,
        outbox: &mut Outbox,
    ) -> Option<()> {
        let records = verified(from, count, answer, chain)?;
        self.asked.retain(|_, query| *query != Query::Heights { from, count });
        self.helper = Some(peer);
        tracing::info!(%from, count = records.len(), "mended heights that the disk had lost");
        for (record, _) in records {
            let collected = Resume::of(chain, record.header(), &record.resume).ok()?.collected;
            outbox.push(Effect::Append(Record::Height { record: record.into(), collected }));
        }
        Some(())
    }
}
