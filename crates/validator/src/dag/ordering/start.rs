//! Rollback protection at a start: what a validator still waits for, once enough peers have
//! answered its challenge. [`crate::dag::proposer::rejoin`] has the states of a start, and this
//! module causes the two events that allow and forbid signing.
//!
//! An old image of a whole disk looks intact, and the quickest quorum may be as old as it is. If
//! they signed, they would equivocate and order a second history. So each step looks for the first
//! [`Wait`] that applies, and clears the validator only if there is none:
//!
//! ```text
//! enough answers ─▶ Heights ─▶ Outage ─▶ Stragglers ─▶ Witness ─▶ cleared
//! ```
//!
//! Invariant: the proposer can sign only while the validator is cleared.

use std::time::Duration;

use tidewater_types::{Header, Height, Round, Timestamp, ValidatorSet};

use super::Ordering;
use crate::context::Context;
use crate::dag::proposer::rejoin::State;
use crate::dag::sync::HORIZON_ROUNDS;
use crate::disk::Withheld;
use crate::finality::{Doubt, Finality};
use crate::{Effect, Record, Unsent};

/// After a shorter outage, silent peers get only `hear_all_within`.
pub const LONG_OUTAGE: Duration = Duration::from_secs(60);

/// Why a validator that has enough answers is not yet cleared to sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Wait {
    /// A peer has proved that it is far ahead. This ends when its heights have come, or stop
    /// coming.
    Heights,
    /// Nearly all were down for long, and a silent peer may have gone on without this disk. This
    /// ends after `hear_all_after_outage`, or when the operator says so.
    Outage,
    /// Some peer has not answered, or claims to be ahead. This ends after `hear_all_within`, since
    /// `f` may never answer.
    Stragglers,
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
    /// When [`Wait::Stragglers`] ends. It begins once the waits before it are over.
    hear_all_until: Option<Duration>,
    /// The header to which the graph must lead.
    witness: Option<Header>,
    /// The graph's version, the last ordered height and the witness's height, when the graph last
    /// fell short of the witness. The answer is the same until one of them changes.
    short_at: Option<(u64, Height, Height)>,
    /// The silent peers that are waited for after an outage.
    awaited: ValidatorSet,
    /// Whether the operator has ended that wait.
    is_excused: bool,
}

impl StartWaits {
    pub(super) fn new(started: Duration) -> Self {
        Self { started, ..Self::default() }
    }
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
        let wait = self.first_wait(doubt, cx.now);
        if std::mem::replace(&mut self.start.logged, wait) != wait {
            tracing::debug!(?wait, state = ?self.rejoin.state(), "start waits");
        }
        let has_heard_all = self.silent().is_empty();
        if wait.is_none()
            && let Some(floor) = self.rejoin.try_clear(&self.intake.graph)
        {
            tracing::info!(%floor, has_heard_all, "cleared to sign");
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

    /// The operator has ended the wait for silent peers after an outage.
    pub(crate) fn stop_waiting(&mut self) {
        self.start.is_excused = true;
    }

    /// The silent peers that are being waited for after an outage.
    pub(super) fn awaited_peers(&self) -> ValidatorSet {
        let has_answers = self.rejoin.may_clear(&self.intake.graph);
        if has_answers { self.start.awaited } else { ValidatorSet::EMPTY }
    }

    fn first_wait(&mut self, doubt: Doubt, now: Duration) -> Option<Wait> {
        if doubt == Doubt::Proved {
            return Some(Wait::Heights);
        }
        if !self.start.awaited.is_empty() {
            return Some(Wait::Outage);
        }
        let within = self.config.tuning.hear_all_within;
        let is_early = now < *self.start.hear_all_until.get_or_insert(now + within);
        if is_early && (doubt == Doubt::Claimed || !self.silent().is_empty()) {
            return Some(Wait::Stragglers);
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
        let is_patient = waited < self.wait_after_outage(clock, now);
        self.start.awaited =
            if is_patient { self.silent() & self.may_have_gone_on() } else { ValidatorSet::EMPTY };
    }

    /// The peers that have given no answer that counts.
    fn silent(&self) -> ValidatorSet {
        let peers = self.config.chain.committee().members().filter(|id| *id != self.config.id);
        peers.collect::<ValidatorSet>() - self.rejoin.counted(&self.intake.graph)
    }

    /// The peers that are worth a long wait. Before our first vertex after an offline hand-over,
    /// that is only the hand-over's signers, or every recovery would wait for those whom it was
    /// made to do without. An online hand-over does without nobody.
    fn may_have_gone_on(&self) -> ValidatorSet {
        let chain = &self.config.chain;
        let began = chain.hand_overs().into_iter().find(|it| it.plan.epoch() == chain.epoch());
        match began.filter(|_| self.proposer.last_sent().is_none() && chain.online().is_none()) {
            Some(hand_over) => hand_over.validators.iter().map(|(seat, _)| *seat).collect(),
            None => chain.committee().members().collect(),
        }
    }

    /// How long silent peers are waited for. The outage is measured from our last vertex, so an
    /// image seems to have been down for as long as its age.
    ///
    /// If `f + 1` peers answer that they are signing, one was in any quorum that went on without
    /// this disk, or has had this wait itself.
    fn wait_after_outage(&self, clock: Timestamp, now: Duration) -> Duration {
        let (chain, last) = (&self.config.chain, self.proposer.last_sent());
        let base = chain.base().map(|base| base.timestamp);
        let Some(since) = last.map(|it| it.vertex.timestamp()).or(base) else {
            return Duration::ZERO;
        };
        let age = Duration::from_millis(clock.since(since));
        let outage = age.saturating_sub(now - self.start.started);
        let are_others_up = self.challenges.running() >= self.config.chain.committee().one_honest();
        if outage < LONG_OUTAGE || are_others_up || self.start.is_excused || self.is_hurried() {
            return Duration::ZERO;
        }
        self.config.tuning.hear_all_after_outage
    }

    /// Whether the operator has restarted the validator to end a long stall, in which vertices are
    /// hours apart. Outside such a stall, a setting that was left in the config ends no wait.
    fn is_hurried(&self) -> bool {
        let rounds = self.top().since(self.intake.graph.collected());
        self.config.tuning.waits.hurries_after_start
            && rounds > self.config.chain.protocol().collection_depth + HORIZON_ROUNDS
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
        if self.rejoin.has_forgotten() || witness.height <= self.orderer.height() {
            return false;
        }
        let seen = Some((self.intake.visibility.version(), self.orderer.height(), witness.height));
        let is_short = self.start.short_at == seen || {
            let mut heights = self.orderer.clone().close(&self.intake.graph);
            let reached = heights.find(|commit| commit.height == witness.height);
            reached.is_none_or(|commit| Header::resume_digest(&commit.resume) != witness.resume)
        };
        self.start.short_at = seen.filter(|_| is_short);
        is_short
    }
}

/// Puts on disk that the validator has forgotten. The vertex that proved it may not be shown again
/// after a restart, and the old disk would then pass for a current one.
pub(super) fn mark_forgotten(cx: &mut Context) {
    tracing::warn!("this validator has forgotten what it signed, and waits until it is safe");
    cx.outbox.push(Effect::Append(Record::Forgotten));
    cx.outbox.push(Effect::Sync(Unsent::new(Withheld::Nothing)));
}
