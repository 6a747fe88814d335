//! Which leaders this validator would like replaced. A majority of such **complaints** replaces a primary,
//! as a quorum of view-change messages does in PBFT.
//!
//! A leader that we waited for has **failed** if its slot was not committed directly. Whether it lied or was
//! unlucky cannot be told. Its next few slots are already scheduled, and it could spoil each of them, so we
//! also stop waiting for it at once, and wait for its backup. Its vertices are still cited if they are there.
//!
//! A Byzantine leader can also send every anchor just before the timeout, and so slow the chain without
//! ever failing. It can delay the other primary's rounds as well, so we cannot tell which is at fault.
//! As in Aardvark, a leader is therefore held to a minimum speed, and slow rounds are a complaint
//! against both primaries.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewater_consensus::commit::{abstainers, directly};
use tidewater_consensus::{Graph, Orderer, Slot, Verdict};
use tidewater_types::protocol::SCHEDULED_ROUNDS;
use tidewater_types::{Round, ValidatorId, ValidatorSet};

/// A complaint lasts until it has been ordered, and the rounds that were scheduled by then have passed.
const COMPLAINT_ROUNDS: u64 = 2 * SCHEDULED_ROUNDS;

/// The certificates for a slot of round `r` are in `r + 2`, and could be here when we propose in
/// `r + 3`. But nobody waits for certificates, so they are given two more rounds. With only one
/// more, liars that hurry the rounds could have honest leaders replaced.
pub(super) const ROUNDS_TO_COMMIT: u64 = 5;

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
    /// Judges the slots whose fate should be known before a proposal in `round`. Returns those who failed.
    pub(super) fn judge(&mut self, graph: &Graph, round: Round) -> ValidatorSet {
        let mut failed = ValidatorSet::default();
        self.awaited.retain(|slot| {
            let is_due = slot.round + ROUNDS_TO_COMMIT <= round;
            let has_failed = slot.round > graph.collected()
                && (abstainers(graph, *slot).len() > graph.committee().max_faulty()
                    || is_due && !matches!(directly(graph, *slot), Some(Verdict::Commit(_))));
            if has_failed {
                failed.insert(slot.author);
            }
            !has_failed && !is_due
        });
        self.failed.extend(failed.iter().map(|leader| (leader, round)));
        failed
    }

    /// Takes our proposal in `round`, before which we waited for `anchor` of the round before.
    pub(super) fn proposed(&mut self, round: Round, anchor: Option<ValidatorId>) {
        self.awaited.extend(anchor.map(|author| Slot { round: round - 1, author }));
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
        let primary = |round| orderer.leaders_of(round).first().copied();
        let primaries = [round - 1, round].into_iter().filter_map(primary).collect();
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
