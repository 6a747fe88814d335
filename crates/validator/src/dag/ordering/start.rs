//! Rollback protection at a start: what a validator still waits for, once enough peers have
//! answered its challenge. [`crate::dag::proposer::rejoin`] has the states of a start, and this
//! module causes the two events that allow and forbid signing.
//!
//! An old image of a whole disk looks intact, and the quickest quorum may be as old as it is. If
//! they signed, they would equivocate and order a second history. So each step looks for the first
//! [`Wait`] that applies, and clears the validator only if there is none:
//!
//! ```text
//! enough answers ─▶ Heights ─▶ Outage ─▶ Stragglers ─▶ Present ─▶ Witness ─▶ cleared
//! ```
//!
//! A start is **cold** while at most `f` peers answer that they are running. Any `f + 1` include
//! one of each quorum that went on without this disk, or one that has had these waits itself.
//!
//! A receipt rests on the synced vertices of a quorum. A cold start contradicts it only if each of
//! them is an image, lies, has lost its disk, or is not heard. [`Wait::Present`] keeps the unheard
//! few.
//!
//! A validator that is [overtaken](crate::dag::proposer::rejoin) does not wait for stragglers. None
//! could show it a vertex in a round that it will sign. And the quorum that overtook it orders
//! without it, so whatever its vertex might help to contradict, they can contradict alone.
//!
//! Invariant: the proposer can sign only while the validator is cleared.

use std::time::Duration;

use tidewater_consensus::Graph;
use tidewater_store::Absentees;
use tidewater_types::{Chain, Header, Height, Round, Timestamp, ValidatorId, ValidatorSet};

use super::Ordering;
use crate::context::Context;
use crate::dag::proposer::rejoin::{Rejoin, State};
use crate::disk::Withheld;
use crate::finality::{Doubt, Finality};
use crate::{Effect, Record, Unsent};

/// After a shorter outage, a peer that was already away gets only `hear_all_within`.
pub const LONG_OUTAGE: Duration = Duration::from_secs(60);

/// A graph of fewer rounds does not show that a peer was away: its vertices may have been on their
/// way.
const ROUNDS_TO_SHOW_ABSENCE: u64 = 8;

/// Why a validator that has enough answers is not yet cleared to sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Wait {
    /// A peer has proved that it is far ahead. This ends when its heights have come, or stop
    /// coming, or the graph leads to them, or the validator is overtaken and has ordered them.
    Heights,
    /// The start is cold after a long outage, and any silent peer may have gone on without this
    /// disk. This ends after `hear_all_after_outage`, or when the operator says so.
    Outage,
    /// Some peer has not answered, or claims to be ahead. This ends after `hear_all_within`, since
    /// `f` may never answer, or when the validator is overtaken.
    Stragglers,
    /// The start is cold, and over a quarter of `f` are silent among the peers that the disk shows
    /// were present, or after a long outage have lost their disks. No clock or timer ends this,
    /// since an image may have any age. The operator can.
    Present,
    /// The graph does not lead to a certified height that was shown. No timer ends this.
    Witness,
}

/// The timers and evidence of the [`Wait`]s. The timers run once in a start, so they have usually
/// expired if a running validator finds that it has forgotten.
#[derive(Default)]
pub(super) struct StartWaits {
    started: Duration,
    /// The wait that was last logged.
    logged: Option<Wait>,
    /// When enough answers first counted.
    answered_at: Option<Duration>,
    /// When [`Wait::Stragglers`] ends. It begins once the waits before it are over, and again when
    /// answers end [`Wait::Present`].
    hear_all_until: Option<Duration>,
    /// The header to which the graph must lead.
    witness: Option<Header>,
    /// The graph's version, the last ordered height and a header's height, when the graph last
    /// fell short of that header. The answer is the same until one of them changes.
    short_at: Option<(u64, Height, Height)>,
    /// See [`expected_in_epoch`].
    expected: ValidatorSet,
    /// The validators that were taking part when the disk was last written.
    present: ValidatorSet,
    /// The silent peers of [`Wait::Outage`].
    awaited_for_a_time: ValidatorSet,
    /// The peers of [`Wait::Present`].
    awaited_for_good: ValidatorSet,
    /// Whether the operator has ended those two waits.
    is_excused: bool,
}

impl StartWaits {
    /// `graph` and `absentees` are what the disk held.
    pub(super) fn new(
        chain: &Chain,
        graph: &Graph,
        absentees: &Absentees,
        started: Duration,
    ) -> Self {
        let expected = expected_in_epoch(chain, absentees);
        Self { started, expected, present: present(chain, graph, expected), ..Self::default() }
    }
}

/// The validators that have a vertex in `graph`, and while it is young the `expected` too.
fn present(chain: &Chain, graph: &Graph, expected: ValidatorSet) -> ValidatorSet {
    let members = chain.committee().members();
    let seen = members.filter(|id| graph.latest(*id) > graph.collected()).collect();
    let rounds = graph.top().since(graph.collected());
    let is_young = rounds < ROUNDS_TO_SHOW_ABSENCE.min(chain.protocol().collection_depth);
    if is_young { expected | seen } else { seen }
}

/// The validators that were expected to take part when this epoch began. An offline hand-over was
/// made to do without those who did not sign it, and a decree passed without the `absentees`.
fn expected_in_epoch(chain: &Chain, absentees: &Absentees) -> ValidatorSet {
    let members = chain.committee().members();
    let began = chain.hand_overs().into_iter().find(|it| it.plan.epoch() == chain.epoch());
    let Some(hand_over) = began else { return members.collect() };
    // Both are named by their seats in the epoch that ended.
    let ended = chain.in_epoch(chain.epoch() - 1).expect("a hand-over ends a known epoch");
    let signers = ValidatorSet::from_iter(hand_over.validators.iter().map(|(seat, _)| *seat));
    let is_absent = |seat: &ValidatorId| match hand_over.plan.online {
        Some(_) => absentees.of(ended.epoch_id()).contains(*seat),
        None => !signers.contains(*seat),
    };
    let absent = ended.committee().members().filter(is_absent);
    let absent = Vec::from_iter(absent.map(|seat| ended.validator_key(seat)));
    members.filter(|seat| !absent.contains(&chain.validator_key(*seat))).collect()
}

impl Ordering {
    /// Clears the validator to sign, if the answers show from which round that is safe and no
    /// [`Wait`] applies. `clock` is the time that a vertex would carry.
    pub(super) fn try_clear(
        &mut self,
        finality: &mut Finality,
        clock: Timestamp,
        cx: &mut Context,
    ) {
        debug_assert_eq!(self.proposer.pacemaker.is_some(), self.rejoin.is_cleared());
        self.rejoin.read_answers_in(&self.intake.graph, self.config.id);
        if !self.rejoin.may_clear(&self.intake.graph) {
            return;
        }
        let doubt = finality.doubt(cx);
        self.update_waits(finality.witness_ahead(), clock, cx.now);
        let is_overtaken = self.rejoin.is_overtaken(self.orderer.round());
        let wait = self.first_wait(doubt, finality.highest_header(), is_overtaken, cx.now);
        if std::mem::replace(&mut self.start.logged, wait) != wait {
            tracing::debug!(?wait, state = ?self.rejoin.state(), "start waits");
        }
        let has_heard_all = self.silent().is_empty();
        let clear = if is_overtaken { Rejoin::try_follow } else { Rejoin::try_clear };
        if wait.is_none()
            && let Some(floor) = clear(&mut self.rejoin, &self.intake.graph)
        {
            tracing::info!(%floor, has_heard_all, is_overtaken, "cleared to sign");
            self.proposer.allow(floor);
            // Every answer of ours so far said "forgotten", and a peer that lost its disk cannot
            // count such a one.
            if let State::Running(_) = self.rejoin.state() {
                self.answer_again(cx);
            }
        }
    }

    /// Takes a correctly signed vertex of our own, which may show that the disk is an old one.
    pub(super) fn saw_own(&mut self, round: Round, cx: &mut Context) {
        if self.rejoin.is_news(round) {
            if !matches!(self.rejoin.state(), State::Forgotten(_)) {
                mark_forgotten(cx);
            }
            self.rejoin.forget(round);
            self.proposer.forbid();
        }
    }

    /// The validators that a start from the present graph would not await for good.
    pub(crate) fn absent(&self) -> ValidatorSet {
        let chain = &self.config.chain;
        let members = ValidatorSet::from_iter(chain.committee().members());
        members - present(chain, &self.intake.graph, self.start.expected)
    }

    /// The operator says to go on without the [awaited peers](Self::awaited_peers).
    pub(crate) fn stop_waiting(&mut self) {
        // An earlier signal would disarm a wait of which the operator has not been told.
        debug_assert!(!self.awaited_peers().is_empty());
        self.start.is_excused = true;
        (self.start.awaited_for_a_time, self.start.awaited_for_good) = Default::default();
    }

    /// The silent peers that a cold start waits for.
    pub(super) fn awaited_peers(&self) -> ValidatorSet {
        let has_answers = self.rejoin.may_clear(&self.intake.graph);
        let awaited = self.start.awaited_for_a_time | self.start.awaited_for_good;
        if has_answers { awaited } else { ValidatorSet::EMPTY }
    }

    /// Whether only their answers or the operator can end that wait.
    pub(super) fn awaits_operator(&self) -> bool {
        !(self.awaited_peers() & self.start.awaited_for_good).is_empty()
    }

    fn first_wait(
        &mut self,
        doubt: Doubt,
        highest: Option<&Header>,
        is_overtaken: bool,
        now: Duration,
    ) -> Option<Wait> {
        // A liar may be the only one that can serve those heights, and at any pace.
        let mut is_reached =
            |it: &Header| is_overtaken && it.height <= self.orderer.height() || self.leads_to(it);
        if doubt == Doubt::Proved && !highest.is_some_and(&mut is_reached) {
            return Some(Wait::Heights);
        }
        if !self.start.awaited_for_a_time.is_empty() {
            return Some(Wait::Outage);
        }
        let within = self.config.tuning.hear_all_within;
        let is_early = now < *self.start.hear_all_until.get_or_insert(now + within);
        if is_early && !is_overtaken && (doubt != Doubt::None || !self.silent().is_empty()) {
            return Some(Wait::Stragglers);
        }
        if !self.start.awaited_for_good.is_empty() {
            return Some(Wait::Present);
        }
        self.is_short_of_witness().then_some(Wait::Witness)
    }

    /// `witness` is the highest header that the validator was shown and has not reached.
    fn update_waits(&mut self, witness: Option<&Header>, clock: Timestamp, now: Duration) {
        let waited = now - *self.start.answered_at.get_or_insert(now);
        // While rounds go on, liars could always show a witness that is a little further ahead. So
        // after `hear_all_within` a new one counts only in a stall.
        if waited <= self.config.tuning.hear_all_within || self.is_stalled(now) {
            self.start.witness = witness.copied();
        }
        let committee = self.config.chain.committee();
        let is_cold = self.challenges.running() < committee.one_honest();
        let awaits = is_cold && !self.start.is_excused;
        let silent = if awaits { self.silent() } else { ValidatorSet::EMPTY };
        let follows_outage = awaits && self.follows_long_outage(clock, now);

        let is_patient = follows_outage && waited < self.config.tuning.hear_all_after_outage;
        self.start.awaited_for_a_time =
            if is_patient { silent & self.may_have_gone_on() } else { ValidatorSet::EMPTY };

        // A lost disk tells no more of later heights than a silent peer does. It is borne after a
        // short outage, since a restart of all that loses one must resume by itself.
        let lost =
            if follows_outage { self.challenges.last_seen_lost } else { ValidatorSet::EMPTY };
        let missing = (silent | lost) & self.start.present;
        if missing.len() > committee.max_faulty() / 4 {
            self.start.awaited_for_good = missing;
        } else if !std::mem::take(&mut self.start.awaited_for_good).is_empty() && is_cold {
            // The peer that has just answered may be the only one with later heights, and needs
            // time to prove them.
            self.start.hear_all_until = None;
        }
    }

    /// The peers that have given no answer that counts.
    fn silent(&self) -> ValidatorSet {
        let peers = self.config.chain.committee().members().filter(|id| *id != self.config.id);
        peers.collect::<ValidatorSet>() - self.rejoin.counted(&self.intake.graph)
    }

    /// The peers that are worth [`Wait::Outage`].
    fn may_have_gone_on(&self) -> ValidatorSet {
        match self.proposer.last_sent() {
            Some(_) => self.config.chain.committee().members().collect(),
            None => expected_in_epoch(&self.config.chain, &Absentees::default()),
        }
    }

    /// The outage is measured from our last vertex, so an image seems to have been down for as long
    /// as its age.
    fn follows_long_outage(&self, clock: Timestamp, now: Duration) -> bool {
        let (chain, last) = (&self.config.chain, self.proposer.last_sent());
        let base = chain.base().map(|base| base.timestamp);
        let Some(since) = last.map(|it| it.vertex.timestamp()).or(base) else {
            return false;
        };
        let age = Duration::from_millis(clock.since(since));
        age.saturating_sub(now - self.start.started) >= LONG_OUTAGE
    }

    /// Whether the graph fails to lead to the witness.
    ///
    /// After a mere loss of power some honest peer has a certificate for the witness's anchor, so
    /// the closing rule soon gets there. If it never does, the rounds that decided that height are
    /// on no disk in reach.
    ///
    /// A validator that has forgotten does not wait for this, since it signs in no old round
    /// anyway.
    fn is_short_of_witness(&mut self) -> bool {
        let Some(witness) = self.start.witness else { return false };
        !self.rejoin.has_forgotten()
            && witness.height > self.orderer.height()
            && !self.leads_to(&witness)
    }

    /// Whether the closing rule makes from the graph a `header` that is not yet ordered here.
    fn leads_to(&mut self, header: &Header) -> bool {
        let seen = Some((self.intake.visibility.version(), self.orderer.height(), header.height));
        let is_short = self.start.short_at == seen || {
            let mut heights = self.orderer.clone().close(&self.intake.graph);
            let reached = heights.find(|commit| commit.height == header.height);
            reached.is_none_or(|commit| Header::resume_digest(&commit.resume) != header.resume)
        };
        self.start.short_at = if is_short { seen } else { self.start.short_at };
        !is_short
    }
}

/// Puts on disk that the validator has forgotten. The vertex that proved it may not be shown again
/// after a restart, and the old disk would then pass for a current one.
pub(super) fn mark_forgotten(cx: &mut Context) {
    tracing::warn!("this validator has forgotten what it signed, and waits until it is safe");
    cx.outbox.push(Effect::Append(Record::Forgotten));
    cx.outbox.push(Effect::Sync(Unsent::new(Withheld::Nothing)));
}
