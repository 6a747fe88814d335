//! Lockstep: how rounds are paced once no height has been certified for some of them.
//!
//! A round then lasts for a fixed **pause** after its quorum, whatever has come, unless `f + 1` others have signed. If
//! ordering is what stands still, every vertex takes the slow path meanwhile. The pause grows with the rounds.
//!
//! Invariant: the pause depends only on the round and on the last certified height, which every honest validator soon has.
//! So once it is long enough, every honest vertex cites every honest vertex of the round before, and by then it
//! [refuses](super::refusals) none. Any honest anchor is then committed, whoever is thought to lead or to be up.

use std::time::Duration;

use tidewater_consensus::{Graph, Orderer};
use tidewater_types::Round;
use tidewater_types::protocol::waits::ROUNDS_BEFORE_LOTS;

use crate::Waits;
use crate::dag::sync::intake::rounds_for_liars;

/// Rounds go in lockstep once they are more than this far past the last certified anchor. Six is usual, and an
/// indirect decision adds three.
const ROUNDS_BEFORE_LOCKSTEP: u64 = ROUNDS_BEFORE_LOTS;

/// For so many rounds of lockstep the leaders are blamed for it. Liars can have honest ones blamed too.
const ROUNDS_OF_BLAME: u64 = 15;

/// The pause grows from one wait to this many, which outlasts the 2.1 s for which liars can hold back an honest vertex.
const WAITS_IN_A_PAUSE: u64 = 8;

/// The graph is collected only as heights are certified. So when certification is this far behind, and
/// [further](rounds_for_liars) in a large committee, the pause starts to double, once in `ROUNDS_TO_DOUBLE`. That suits a
/// network of any speed.
const ROUNDS_BEFORE_DOUBLING: u64 = 88;
const ROUNDS_TO_DOUBLE: u64 = 4;

/// After so many doublings the pause is 22 s, and doubles only once in `ROUNDS_TO_DOUBLE_LATER`. So a round takes a small part
/// of the time that the stall has lasted, and it would take over a century to reach the last round that the graph may hold.
const QUICK_DOUBLINGS: u64 = 3;
const ROUNDS_TO_DOUBLE_LATER: u64 = 32;

/// An operator can hurry this many rounds for each start, and [more](rounds_for_liars) in a large
/// committee. If the cause has not gone they are lost to the graph, so they are not without end.
const HURRIED_ROUNDS: u64 = 24;

/// The longest pause after `signed` rounds since this start.
pub(super) fn longest_pause(size: usize, signed: u64, waits: Waits) -> Duration {
    let is_hurried = waits.hurries_after_start && signed < HURRIED_ROUNDS + rounds_for_liars(size);
    let even = (waits.at_least_usual() * WAITS_IN_A_PAUSE as u32).max(waits.min_round);
    if is_hurried { even } else { Duration::MAX }
}

/// How far `round` is past the last certified anchor.
fn uncertified(graph: &Graph, orderer: &Orderer, round: Round) -> u64 {
    // The graph's collection round follows the certified height. What we have only ordered may be our secret (`estrange`).
    let depth = orderer.round().since(orderer.collected());
    round.since(graph.collected() + depth)
}

/// Whether a vertex of `round` may refuse leaders.
pub(super) fn blames_leaders(graph: &Graph, orderer: &Orderer, round: Round) -> bool {
    uncertified(graph, orderer, round) <= ROUNDS_BEFORE_LOCKSTEP + ROUNDS_OF_BLAME
}

/// How long `round` lasts after its quorum, if it is in lockstep.
pub(super) fn pause(
    graph: &Graph,
    orderer: &Orderer,
    round: Round,
    waits: Waits,
) -> Option<Duration> {
    let uncertified = uncertified(graph, orderer, round);
    let overdue = uncertified.checked_sub(ROUNDS_BEFORE_LOCKSTEP + 1)?;
    let half_waits = (2 + overdue).min(2 * WAITS_IN_A_PAUSE) as u32;
    let even_until = ROUNDS_BEFORE_DOUBLING + rounds_for_liars(graph.committee().size());
    let quickly = uncertified.saturating_sub(even_until).min(QUICK_DOUBLINGS * ROUNDS_TO_DOUBLE);
    let slowly = uncertified.saturating_sub(even_until + quickly);
    let doublings = quickly / ROUNDS_TO_DOUBLE + slowly / ROUNDS_TO_DOUBLE_LATER;
    let wait = waits.at_least_usual();
    Some((wait / 2 * half_waits * (1 << doublings.min(26))).max(waits.min_round))
}

/// Whether every vertex is echoed during the pause of `round`.
///
/// While heights are being ordered, it is execution that lags, and echoes would only add to the load. If few have ordered them, `f + 1`
/// honest validators have not. Those echo everything, and the rest follow.
pub(super) fn echoes_everything(orderer: &Orderer, round: Round) -> bool {
    round > orderer.round() + ROUNDS_BEFORE_LOCKSTEP
}
