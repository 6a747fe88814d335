//! Which leaders this validator would like replaced. A majority of such **complaints** replaces a primary,
//! as a quorum of view-change messages does in PBFT.
//!
//! A leader that we waited for has **failed** if its anchor did not come in time to be cited, or if its slot was not
//! committed directly. Whether it lied or was unlucky cannot be told. Its next few slots are already scheduled, and it
//! could use up the wait in each of them, so we also stop waiting for it at once. Its vertices are still cited if they are there.
//!
//! A Byzantine leader can also send every anchor just before the timeout, and so slow the chain without
//! ever failing. It can delay the other primary's rounds as well, so we cannot tell which is at fault.
//! As in Aardvark, a leader is therefore held to a minimum speed, and slow rounds are a complaint
//! against both primaries.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewater_consensus::commit::directly;
use tidewater_consensus::{Graph, Orderer, Slot, Verdict};
use tidewater_types::protocol::{SCHEDULED_ROUNDS, WAVE_ROUNDS};
use tidewater_types::{Round, ValidatorId, ValidatorSet};

/// A complaint lasts until it has been ordered, and the rounds that were scheduled by then have passed.
const COMPLAINT_ROUNDS: u64 = 2 * SCHEDULED_ROUNDS;

#[derive(Default)]
pub(super) struct Complaints {
    /// The slots that we waited for and have yet to judge, oldest first.
    awaited: VecDeque<Slot>,
    /// The round in which each leader last failed, and in which each was last slow.
    failed: BTreeMap<ValidatorId, Round>,
    slow: BTreeMap<ValidatorId, Round>,
    /// The primaries that are being timed, and since which of our proposals.
    timed: Option<(ValidatorSet, Round, Duration)>,
}

impl Complaints {
    /// Judges the slots whose fate should be known before a proposal in `round`.
    pub(super) fn judge(&mut self, graph: &Graph, round: Round) {
        // The late certificates for a slot of round `r` are in `r + 3`, and could be here when we propose in
        // `r + 4`. But nobody waits for certificates, so they are given one more round.
        while let Some(slot) = self.awaited.pop_front_if(|slot| slot.round + WAVE_ROUNDS < round) {
            if slot.round > graph.collected()
                && !matches!(directly(graph, slot), Some(Verdict::Commit(_)))
            {
                self.failed.insert(slot.author, round);
            }
        }
    }

    /// Takes our proposal in `round`, before which we waited for `anchor` of the round before, perhaps `in_vain`.
    pub(super) fn proposed(&mut self, round: Round, anchor: Option<ValidatorId>, in_vain: bool) {
        self.awaited.extend(anchor.map(|author| Slot { round: round - 1, author }));
        self.failed.extend(anchor.filter(|_| in_vain).map(|author| (author, round)));
        for complaints in [&mut self.failed, &mut self.slow] {
            complaints.retain(|_, since| round < *since + COMPLAINT_ROUNDS);
        }
    }

    /// Times the primaries up to our proposal in `round`, against the most that a round should take.
    pub(super) fn time(
        &mut self,
        orderer: &Orderer,
        round: Round,
        slow_round: Duration,
        now: Duration,
    ) {
        let primaries = orderer.primaries();
        if let Some((_, from, since)) = self.timed.filter(|(timed, ..)| *timed == primaries) {
            if round < from + SCHEDULED_ROUNDS {
                return;
            } else if now - since > slow_round * round.since(from) as u32 {
                self.slow.extend(primaries.iter().map(|primary| (primary, round)));
            }
        }
        self.timed = Some((primaries, round, now));
    }

    /// Those who are not waited for.
    pub(super) fn failed(&self) -> ValidatorSet {
        self.failed.keys().copied().collect()
    }

    /// Those of whom our vertices complain.
    pub(super) fn all(&self) -> ValidatorSet {
        self.failed() | self.slow.keys().copied().collect()
    }
}
