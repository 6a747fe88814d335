//! A scheduler for fetching chunks from many peers, of which `f` may stall, lie or deny. It knows
//! nothing of what a chunk is, and sends nothing itself.
//!
//! Each peer has at most one request open. An idle peer is given the wanted chunks that the fewest
//! others are being asked for. A chunk that is slow to come is hedged: it may be asked of twice as
//! many peers each time that `hedge_after` passes, up to `f + 1`. One of those is honest, so no
//! request is ever given up, and no peer is ranked. A liar holds up only its own request.
//!
//! ```text
//!            assign           answered
//!   Idle ───────────▶ Asked ───────────▶ Answered
//!    ▲                  │ link or reply lost │ close
//!    └──────────────────┴────────────────────┘
//! ```
//!
//! Links may drop a request or a reply. So a peer that is slow to answer is sent a **probe**, which
//! asks for nothing. Replies come in order, so if the probe's comes first, the other was lost.
//!
//! Vertices and parcels have fetchers of their own. Any peer may hold a chunk, but a vertex is
//! asked only of those who sent something that rests on it, and a parcel of those who acknowledged
//! it.
//!
//! Invariant: a request stays open until its reply has been checked. So whoever uses this holds at
//! most one unchecked reply of each peer.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_types::{Committee, ValidatorId, ValidatorSet};

use crate::Tuning;

/// A request to send.
pub(crate) struct Ask<K> {
    pub(crate) peer: ValidatorId,
    pub(crate) id: u64,
    /// None in a probe.
    pub(crate) chunks: Vec<K>,
    /// What they are likely to come to.
    pub(crate) bytes: usize,
}

/// What a reply was worth.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Worth {
    /// It had none of the chunks.
    #[default]
    Empty,
    Useful,
    /// No honest peer would have sent it.
    False,
}

/// Whom [`ChunkFetcher::assign`] may ask, and for how much.
#[derive(Clone, Copy)]
pub(crate) struct Terms {
    pub(crate) among: ValidatorSet,
    /// Chunks are added to a request until it has about this many bytes, or this many chunks.
    pub(crate) bytes: usize,
    pub(crate) chunks: usize,
    /// Whether anything waits for the chunks. If not, copies would gain nothing, so none is hedged.
    pub(crate) is_urgent: bool,
    /// Nobody is asked while this many requests are open. It must exceed `f`.
    pub(crate) most_open: usize,
}

enum Source<K> {
    Idle { rests_until: Duration },
    Asked { id: u64, chunks: Vec<K>, probe_at: Duration },
    Answered { chunks: Vec<K> },
}

/// A wanted chunk that has been asked for.
#[derive(Clone, Copy, Default)]
struct Sought {
    since: Duration,
    asked: ValidatorSet,
    /// These are asked for it again only if there is nothing else to ask them for.
    lacked: ValidatorSet,
    /// Whether it has been wanted in this step.
    is_wanted: bool,
}

pub(crate) struct ChunkFetcher<K> {
    committee: Committee,
    /// Also how long a peer rests after an empty reply, so that asking it is no busy loop.
    hedge_after: Duration,
    probe_after: Duration,
    rest_after_lying: Duration,
    sources: Vec<Source<K>>,
    sought: BTreeMap<K, Sought>,
    /// The peers whose last reply was not useful.
    unhelpful: ValidatorSet,
    /// The last peer to be asked. The others come first next time.
    last_asked: usize,
    /// Even. A request's probes have the odd number after it.
    last_id: u64,
}

impl<K: Copy + Ord> ChunkFetcher<K> {
    /// `salt` should differ between starts, so that no old reply fits a new request.
    pub(crate) fn new(committee: Committee, tuning: &Tuning, salt: u64) -> Self {
        let idle = |_| Source::Idle { rests_until: Duration::ZERO };
        Self {
            committee,
            hedge_after: tuning.widen_after,
            probe_after: tuning.answer_within,
            rest_after_lying: 2 * tuning.ignore_for,
            sources: committee.members().map(idle).collect(),
            sought: BTreeMap::new(),
            unhelpful: ValidatorSet::default(),
            last_asked: salt as usize % committee.size(),
            last_id: salt & !1,
        }
    }

    /// The peers whose last reply brought nothing.
    pub(crate) fn unhelpful(&self) -> ValidatorSet {
        self.unhelpful
    }

    /// Begins a step. A request goes with its link.
    pub(crate) fn begin_step(&mut self, connected: ValidatorSet, now: Duration) {
        for peer in (ValidatorSet::below(self.sources.len()) - connected).iter() {
            if matches!(self.sources[peer.index()], Source::Asked { .. }) {
                self.release(peer, now);
            }
        }
    }

    /// Shares out chunks among the idle peers that `may_hold` them. Each comes with its likely
    /// bytes, the most urgent first. Every chunk that is still wanted must be listed in each step.
    pub(crate) fn assign(
        &mut self,
        wanted: &[(K, usize)],
        terms: Terms,
        may_hold: impl Fn(ValidatorId, K) -> bool,
        now: Duration,
    ) -> Vec<Ask<K>> {
        assert!(terms.most_open > self.committee.max_faulty(), "liars could hold every request");
        let mut due =
            self.due(wanted, if terms.is_urgent { self.committee.one_honest() } else { 1 }, now);
        let open = self.sources.iter().filter(|it| !matches!(it, Source::Idle { .. })).count();
        let (size, first, mut asks) = (self.sources.len(), self.last_asked + 1, Vec::new());
        for peer in (first..first + size).map(|at| ValidatorId((at % size) as u16)) {
            if due.is_empty() || open + asks.len() >= terms.most_open {
                break;
            }
            if !terms.among.contains(peer) || !self.is_idle(peer, now) {
                continue;
            }
            let rank = |it: &Due<K>| (it.sought.lacked.contains(peer), it.sought.asked.len());
            let Some(best) = due.iter().filter(|it| may_hold(peer, it.chunk)).map(rank).min()
            else {
                continue;
            };
            let (mut chunks, mut bytes) = (Vec::new(), 0);
            due.retain_mut(|it| {
                let has_room = bytes < terms.bytes && chunks.len() < terms.chunks;
                if has_room && rank(it) == best && may_hold(peer, it.chunk) {
                    it.sought.asked.insert(peer);
                    self.sought.insert(it.chunk, it.sought);
                    chunks.push(it.chunk);
                    bytes += it.bytes;
                }
                it.sought.asked.len() < it.copies
            });
            (self.last_asked, self.last_id) = (peer.index(), self.last_id.wrapping_add(2));
            let (id, probe_at) = (self.last_id, now + self.probe_after);
            self.sources[peer.index()] = Source::Asked { id, chunks: chunks.clone(), probe_at };
            asks.push(Ask { peer, id, chunks, bytes });
        }
        asks
    }

    /// Ends a step: forgets the chunks that were not wanted in it, and gives the probes that are
    /// due to peers `among` these.
    pub(crate) fn end_step(&mut self, among: ValidatorSet, now: Duration) -> Vec<Ask<K>> {
        self.sought.retain(|_, sought| std::mem::take(&mut sought.is_wanted));
        let probe = |peer: ValidatorId| match &mut self.sources[peer.index()] {
            Source::Asked { id, probe_at, .. } if now >= *probe_at => {
                *probe_at = now + self.probe_after;
                Some(Ask { peer, id: *id | 1, chunks: Vec::new(), bytes: 0 })
            }
            _ => None,
        };
        among.iter().filter_map(probe).collect()
    }

    /// The chunks of a request that is open, for a reply that is not its last.
    pub(crate) fn asked(&self, peer: ValidatorId, reply: u64) -> Option<Vec<K>> {
        let Source::Asked { id, chunks, .. } = &self.sources[peer.index()] else { return None };
        (reply == *id).then(|| chunks.clone())
    }

    /// Whether a reply is to the probe of a request that is still open.
    pub(crate) fn shows_a_loss(&self, peer: ValidatorId, reply: u64) -> bool {
        matches!(self.sources[peer.index()], Source::Asked { id, .. } if reply == id | 1)
    }

    /// Takes the id of a last reply, and gives the chunks that it answers, if it is awaited. The
    /// caller must then [close](Self::close) the request.
    pub(crate) fn answered(&mut self, peer: ValidatorId, reply: u64) -> Option<Vec<K>> {
        if let Some(chunks) = self.asked(peer, reply) {
            self.sources[peer.index()] = Source::Answered { chunks: chunks.clone() };
            return Some(chunks);
        }
        if self.shows_a_loss(peer, reply) {
            self.release(peer, Duration::ZERO);
        }
        None
    }

    /// Closes a request whose reply has been checked.
    pub(crate) fn close(&mut self, peer: ValidatorId, worth: Worth, now: Duration) {
        let Source::Answered { chunks } = &self.sources[peer.index()] else {
            unreachable!("only an answered request is closed");
        };
        for chunk in chunks.iter().filter(|_| worth == Worth::Empty) {
            self.sought.entry(*chunk).and_modify(|sought| _ = sought.lacked.insert(peer));
        }
        self.unhelpful.insert(peer);
        let rest = match worth {
            Worth::Useful => {
                self.unhelpful.remove(peer);
                Duration::ZERO
            }
            Worth::Empty => self.hedge_after,
            Worth::False => self.rest_after_lying,
        };
        self.release(peer, now + rest);
    }

    fn is_idle(&self, peer: ValidatorId, now: Duration) -> bool {
        matches!(self.sources[peer.index()], Source::Idle { rests_until } if now >= rests_until)
    }

    /// The wanted chunks that may be asked of another peer.
    fn due(&mut self, wanted: &[(K, usize)], most_copies: usize, now: Duration) -> Vec<Due<K>> {
        let due = |&(chunk, bytes): &(K, usize)| {
            let mut fresh = Sought { since: now, ..Sought::default() };
            let sought = self.sought.get_mut(&chunk).unwrap_or(&mut fresh);
            sought.is_wanted = true;
            let doublings = (now - sought.since).div_duration_f32(self.hedge_after) as u32;
            let copies = 2usize.saturating_pow(doublings).min(most_copies);
            (sought.asked.len() < copies).then_some(Due { chunk, bytes, sought: *sought, copies })
        };
        wanted.iter().filter_map(due).collect()
    }

    fn release(&mut self, peer: ValidatorId, rests_until: Duration) {
        let last = std::mem::replace(&mut self.sources[peer.index()], Source::Idle { rests_until });
        if let Source::Asked { chunks, .. } | Source::Answered { chunks } = last {
            for chunk in chunks {
                self.sought.entry(chunk).and_modify(|sought| sought.asked.remove(peer));
            }
        }
    }
}

/// A chunk that may be asked of another peer.
struct Due<K> {
    chunk: K,
    bytes: usize,
    sought: Sought,
    /// Of how many peers it may be asked at once.
    copies: usize,
}
