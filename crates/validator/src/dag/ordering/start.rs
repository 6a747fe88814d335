//! Rollback protection at a start: what a validator still waits for, once enough peers have
//! answered its challenge.
//!
//! An old image of a whole disk looks intact, and the quickest quorum may be as old as it is. If
//! they signed, they would equivocate and order a second history. So nothing is signed while:
//!
//! - the validator was shown a certified height to which its graph does not lead, or
//! - some peer is silent, after nearly all were down for long. This wait ends by itself.

use std::time::Duration;

use tidewater_types::{Header, Height, Timestamp, ValidatorSet};

use super::Ordering;
use crate::dag::sync::HORIZON_ROUNDS;

/// After a shorter outage, silent peers get only `hear_all_within`.
pub const LONG_OUTAGE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct StartWaits {
    started: Duration,
    /// When it first had the answers that it cannot do without.
    answered_at: Option<Duration>,
    /// The header to which the graph must lead.
    witness: Option<Header>,
    /// The graph's version, the last ordered height and the witness's, when it last did not.
    short_at: Option<(u64, Height, Height)>,
    /// The silent peers that are waited for after an outage.
    pub(super) awaited: ValidatorSet,
    /// Whether the operator has ended that wait.
    pub(super) is_excused: bool,
}

impl StartWaits {
    pub(super) fn new(started: Duration) -> Self {
        Self { started, ..Self::default() }
    }
}

impl Ordering {
    /// For a validator that [may be cleared](Self::may_clear). `witness` is the highest
    /// header that it was shown and has not reached.
    pub(super) fn update_waits(
        &mut self,
        witness: Option<&Header>,
        clock: Timestamp,
        now: Duration,
    ) {
        let waited = now - *self.start.answered_at.get_or_insert(now);
        // While rounds go on, liars could always show a later one that is a little ahead.
        if waited <= self.config.tuning.hear_all_within || self.is_stalled(now) {
            self.start.witness = witness.copied();
        }
        let is_patient = waited < self.wait_after_outage(clock, now);
        self.start.awaited =
            if is_patient { self.silent() & self.may_have_gone_on() } else { ValidatorSet::EMPTY };
    }

    pub(super) fn silent(&self) -> ValidatorSet {
        let peers = self.config.chain.committee().members().filter(|id| *id != self.config.id);
        peers.collect::<ValidatorSet>() - self.rejoin.counted(&self.intake.graph)
    }

    /// Those who are worth a long wait. Before its first vertex of an epoch that is only the
    /// hand-over's signers, or every recovery would wait for those whom it was made to do without.
    /// An online hand-over does without nobody.
    fn may_have_gone_on(&self) -> ValidatorSet {
        let chain = &self.config.chain;
        let began = chain.hand_overs().into_iter().find(|it| it.plan.epoch() == chain.epoch());
        match began.filter(|_| self.proposer.last_sent().is_none() && chain.online().is_none()) {
            Some(hand_over) => hand_over.validators.iter().map(|(seat, _)| *seat).collect(),
            None => chain.committee().members().collect(),
        }
    }

    /// How long silent peers are waited for. An image seems to have been down for as long as its age.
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
        let are_others_up = self.answered_in.len() >= self.config.chain.committee().one_honest();
        if outage < LONG_OUTAGE || are_others_up || self.start.is_excused || self.is_hurried() {
            return Duration::ZERO;
        }
        self.config.tuning.hear_all_after_outage
    }

    /// Whether the operator has restarted it to end a long stall, in which vertices are hours apart.
    /// Outside one, a setting that was left in the config ends no wait.
    fn is_hurried(&self) -> bool {
        let rounds = self.top().since(self.intake.graph.collected());
        self.config.tuning.waits.hurries_after_start
            && rounds > self.config.chain.protocol().collection_depth + HORIZON_ROUNDS
    }

    /// After a mere loss of power some honest peer has a certificate for the witness's anchor, so
    /// the closing rule soon gets there. If it never does, the rounds that decided that height are
    /// on no disk in reach.
    ///
    /// One that has forgotten signs in no old round anyway.
    pub(super) fn is_short_of_witness(&mut self) -> bool {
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
