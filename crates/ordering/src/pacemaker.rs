//! The pacemaker: when to sign, when to wish for the next term (rule 14), and how `T` grows and
//! shrinks (rule 17). Safety depends on none of it.
//!
//! A leader can hardly slow the rounds, since the honest make a quorum without it. So each limit
//! on a leader is in rounds as well as in time, and neither a stall nor a slow network ends a term.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use tidewater_types::{Committee, Round};

use crate::certificate::{kth_highest, majority};
use crate::tuning::{MAX_BACKOFF, MAX_UNCERTIFIED, UNLIKELY_RUN};
use crate::{Complaint, Epoch, Params, Rank};

/// Every wait in the core is one of these fractions of `T`.
#[derive(Clone, Copy)]
pub(crate) enum Wait {
    /// How long a leader waits for parents that it trusts, and how often claims are looked at.
    Patience = 12,
    /// How long a leader may be silent.
    Silence = 6,
    /// How late an anchor may be, and how soon a vertex is repeated.
    Lateness = 4,
    /// How long tickets are waited for, and a new term is spared. A later vertex is a straggler.
    Lot = 3,
    /// How long proofs may stop, and how long a leader waits for anything at all.
    Grace = 2,
    /// How long a round may stay uncommitted.
    Commit = 1,
}

impl Params {
    /// A wait before any backoff.
    pub(crate) fn wait(&self, wait: Wait) -> Duration {
        self.timeout / wait as u32
    }

    /// More rounds than a round takes to be committed, and for that to be known, in a sound term.
    pub(crate) fn commit_rounds(&self) -> u64 {
        4 * self.depth + 4
    }
}

/// What the pacemaker is told before each vertex is signed.
pub(crate) struct Reading {
    /// The round that is about to be signed.
    pub(crate) round: Round,
    /// The round that a quorum's commit marks cover.
    pub(crate) covered: Round,
    /// The round up to which the leader's anchors have come, if this validator has voted.
    pub(crate) anchored: Option<Round>,
    /// Its lock, if it has voted.
    pub(crate) lock: Option<Rank>,
    /// Whether the term has committed.
    pub(crate) is_settled: bool,
}

#[derive(Default)]
pub(crate) struct Pacemaker {
    params: Params,
    max_faulty: u32,
    /// How many times `T` has doubled.
    pub(crate) backoff: u8,
    /// How many terms in a row lasted under `8T`.
    brief_terms: u32,
    /// Whether a vertex has come so late in this term that a longer `T` might help.
    has_straggler: bool,
    entered_at: Duration,
    /// When it first saw a quorum in its term, and in which round. Until then it neither votes nor
    /// complains.
    pub(crate) opened: Option<(Duration, Round)>,
    /// Whether the leader has shown the proof that it builds on.
    has_basis: bool,
    /// Whether this validator has been fetching the proved history since, as the leader and its
    /// holders may have to. Only the commit's timer then runs, and nothing puts that one off.
    pub(crate) awaits_history: bool,
    /// No anchor of this round or below is waited for.
    excused: Round,
    /// The last round in which half of `T` would have been too little.
    slow_round: Round,
    /// When this validator signed each round that a quorum has not committed, oldest first.
    uncommitted: VecDeque<(Round, Duration)>,
    /// The lock that it has had since this time and round, or since its first vote in the term.
    locked: Option<(Rank, Duration, Round)>,
    /// When the round that a quorum had reached last rose, and to what. The oldest is first.
    quorums: VecDeque<(Round, Duration)>,
    /// When the leader was last heard, and the round that a quorum had reached then.
    leader_heard_at: Duration,
    leader_heard_in: Round,
    /// Since when something has waited to be ordered. With `None` the chain is idle.
    awake_since: Option<Duration>,
    pub(crate) wish: Option<Complaint>,
    /// A running mean of how late this validator's timers fire.
    lag: Duration,
}

impl Pacemaker {
    pub(crate) fn new(epoch: &Epoch, now: Duration) -> Self {
        Self {
            params: epoch.params,
            max_faulty: epoch.committee().max_faulty() as u32,
            entered_at: now,
            leader_heard_at: now,
            awake_since: Some(now),
            ..Self::default()
        }
    }

    /// A wait, with the backoff.
    pub(crate) fn wait(&self, wait: Wait) -> Duration {
        self.params.wait(wait) * (1 << self.backoff)
    }

    /// The least time between vertices. It backs off only while commits lag, so that liars cannot
    /// hurry the rounds away from slow votes, and yet the pace is back as soon as commits are.
    pub(crate) fn beat(&self, is_lagging: bool) -> Duration {
        self.params.beat * if is_lagging { 1 << self.backoff } else { 1 }
    }

    /// A timer has fired this late. One long pause says little about the CPU.
    pub(crate) fn see_lag(&mut self, lag: Duration) {
        self.lag = (15 * self.lag + lag.min(self.params.beat)) / 16;
    }

    /// How many rounds to keep in flight. While CPU is short, more than one would only queue.
    pub(crate) fn stride(&self) -> u64 {
        if self.lag > self.params.beat / 16 { 1 } else { self.params.depth }
    }

    fn in_term(&self, now: Duration) -> Duration {
        now.saturating_sub(self.entered_at)
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.awake_since.is_none()
    }

    /// Rests the timers, or starts them afresh. They do not rest while they have a complaint.
    pub(crate) fn set_busy(&mut self, is_busy: bool, now: Duration) {
        if !(is_busy || self.wish.is_some() || self.backoff > 0) {
            self.awake_since = None;
        } else if self.is_idle() {
            self.awake_since = Some(now);
        }
    }

    pub(crate) fn hear_leader(&mut self, now: Duration) {
        self.leader_heard_at = now;
        self.leader_heard_in = self.quorum_round();
    }

    fn quorum_round(&self) -> Round {
        self.quorums.back().map(|(round, _)| *round).unwrap_or_default()
    }

    /// Times the term from now, as when this validator may first sign.
    pub(crate) fn begin(&mut self, now: Duration) {
        (self.entered_at, self.has_straggler) = (now, false);
        (self.has_basis, self.awaits_history) = (false, false);
        (self.opened, self.locked, self.wish) = (None, None, None);
        self.hear_leader(now);
    }

    /// Leaves a term. However many terms that skips, it counts as one.
    pub(crate) fn leave_term(&mut self, now: Duration) {
        let was_brief = self.in_term(now) < 8 * self.wait(Wait::Commit);
        self.brief_terms = if was_brief { self.brief_terms + 1 } else { 0 };
        // A longer `T` is also longer for a lying leader.
        let enough = match self.backoff {
            _ if !self.has_straggler => UNLIKELY_RUN << (2 * self.backoff),
            0 => 2,
            1 | 2 => 1,
            _ => 2 * self.max_faulty + 2,
        };
        if self.brief_terms >= enough {
            self.raise(self.backoff + 1);
        }
        self.begin(now);
    }

    fn raise(&mut self, backoff: u8) {
        if backoff > self.backoff {
            (self.backoff, self.brief_terms) = (backoff.min(MAX_BACKOFF), 0);
        }
    }

    /// Rule 17: takes the backoffs of those who are in the term. So a restart forgets nothing.
    pub(crate) fn adopt(
        &mut self,
        committee: Committee,
        backoffs: Vec<u8>,
        is_settled: bool,
        now: Duration,
    ) {
        if !is_settled || self.is_spared(now) {
            self.raise(kth_highest(committee.one_honest(), backoffs).unwrap_or_default());
        } else if let Some(Reverse(most)) =
            kth_highest(majority(committee), backoffs.into_iter().map(Reverse))
        {
            self.backoff = self.backoff.min(most);
        }
    }

    /// A quorum is in the term, and none of the honest is past `frontier` by more than a round.
    pub(crate) fn open(&mut self, now: Duration, frontier: Round) {
        self.opened.get_or_insert((now, frontier));
    }

    /// The leader has shown a proof from an earlier term. An honest one takes no higher proof once
    /// the honest have entered its term.
    pub(crate) fn await_history(&mut self, now: Duration) {
        let is_early = self.opened.is_none_or(|(at, _)| now < at + self.wait(Wait::Grace));
        self.awaits_history |= !std::mem::replace(&mut self.has_basis, true) || is_early;
    }

    fn is_spared(&self, now: Duration) -> bool {
        self.opened.is_none_or(|(at, _)| now < at + self.wait(Wait::Lot))
    }

    /// Whether the wait for tickets is over, given when anyone who has yet to enter the term was
    /// last heard. Silence shows a validator to be down only while the chain is awake.
    pub(crate) fn has_gathered(&self, heard_at: Option<Duration>, now: Duration) -> bool {
        let Some((opened_at, _)) = self.opened else { return false };
        let since = heard_at.map(|at| at.max(self.awake_since.unwrap_or(now)).min(opened_at));
        since.is_none_or(|since| now >= since + self.wait(Wait::Lot))
    }

    /// A vertex of `round` has come from its author.
    pub(crate) fn see_vertex(&mut self, round: Round, now: Duration) {
        self.has_straggler |=
            self.quorum_at(round).is_some_and(|at| now > at + self.wait(Wait::Lot));
    }

    pub(crate) fn see_quorum(&mut self, round: Round, now: Duration) {
        if self.quorums.back().is_none_or(|(last, _)| *last < round) {
            push_bounded(&mut self.quorums, (round, now));
        }
    }

    /// When a quorum reached `round`, if it has.
    pub(crate) fn quorum_at(&self, round: Round) -> Option<Duration> {
        let at = self.quorums.partition_point(|(reached, _)| *reached < round);
        self.quorums.get(at).map(|(_, at)| *at)
    }

    /// Says whether the vertex that is being signed wishes for the next term.
    pub(crate) fn sign(&mut self, reading: &Reading, now: Duration) -> bool {
        while self.uncommitted.pop_front_if(|(round, _)| *round <= reading.covered).is_some() {}
        if self.locked.map(|(lock, ..)| lock) != reading.lock || self.awaits_history {
            self.locked = reading.lock.map(|lock| (lock, now, reading.round));
        }
        let first_due = self.opened.unwrap_or_default().1 + 1 + self.params.depth;
        if self.is_spared(now)
            || self.awaits_history
            || reading.anchored.is_none() && reading.round <= first_due
        {
            self.excused = self.quorum_round();
        }
        // A lying leader could keep a raised `T` for good by being just slow enough.
        let has_expired = self.backoff > 0 && self.in_term(now) > 16 * self.wait(Wait::Commit);
        self.wish =
            self.complain(reading, now, self.backoff).or(has_expired.then_some(Complaint::Expiry));

        if self.backoff == 0
            || !reading.is_settled
            || self.complain(reading, now, self.backoff - 1).is_some()
        {
            self.slow_round = reading.round;
        } else if reading.round > self.slow_round + 8 * self.params.commit_rounds() {
            (self.backoff, self.slow_round) = (self.backoff - 1, reading.round);
        }
        push_bounded(&mut self.uncommitted, (reading.round, now));
        self.wish.is_some()
    }

    /// How the leader would be too late if `T` had doubled `backoff` times.
    fn complain(&self, reading: &Reading, now: Duration, backoff: u8) -> Option<Complaint> {
        let limit = |wait| self.params.wait(wait) * (1 << backoff);
        let (opened_at, opened_in) = self.opened?;
        let awaited = self.excused.max(reading.anchored.unwrap_or_default()) + 1;
        if self.quorum_at(awaited).is_some_and(|at| now > at + limit(Wait::Lateness)) {
            return Some(Complaint::LateAnchor);
        }
        let timed_from = self.awake_since?.max(opened_at + limit(Wait::Lot));
        let rounds = self.params.commit_rounds();
        let is_overdue = self.uncommitted.front().is_some_and(|&(round, signed_at)| {
            now > signed_at.max(timed_from) + limit(Wait::Commit)
                && reading.round > round.max(opened_in + rounds / 2) + rounds
        });
        // Twins, split votes, invalid anchors and hidden pins all show as proofs that stop.
        let has_stopped = self.locked.is_some_and(|(_, at, round)| {
            now > at.max(timed_from) + limit(Wait::Grace) && reading.round > round + rounds / 2
        });
        // Unless rounds have gone by, it may be this validator that was paused or cut off.
        let is_silent = reading.is_settled
            && now > self.leader_heard_at + limit(Wait::Silence)
            && self.quorum_round() > self.leader_heard_in + self.params.depth;
        (is_silent.then_some(Complaint::Silence))
            .or(has_stopped.then_some(Complaint::NoProof))
            .or(is_overdue.then_some(Complaint::LateCommit))
    }
}

/// By the time that the oldest entry is dropped, the next oldest is long overdue as well.
fn push_bounded(times: &mut VecDeque<(Round, Duration)>, entry: (Round, Duration)) {
    if times.len() as u64 == MAX_UNCERTIFIED {
        times.pop_front();
    }
    times.push_back(entry);
}
