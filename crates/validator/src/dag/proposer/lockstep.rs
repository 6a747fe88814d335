//! Lockstep: how rounds are paced once no height has been certified for some of them.
//!
//! A round then lasts for a fixed **pause** after its quorum at least, whatever has come, unless `f + 1` others have signed. If
//! ordering is what stands still, every vertex takes the slow path meanwhile. The pause grows with the rounds.
//!
//! Invariant: the pause depends only on the round and on the last certified height, which every honest validator soon has.
//! So once it is long enough, every honest vertex cites every honest vertex of the round before, and by then it
//! [refuses](super::refusals) none. Any honest anchor is then committed, whoever is thought to lead or to be up.
//!
//! An undecided round cannot be collected, so the pause must grow without end. But whoever ends a
//! stall, by starting or by coming back, makes a link. So a few short rounds follow each link.

use std::time::Duration;

use tidewater_consensus::Orderer;
use tidewater_types::Round;
use tidewater_types::protocol::waits::ROUNDS_BEFORE_LOTS;

use super::Outlook;
use crate::Waits;
use crate::dag::sync::intake::rounds_for_liars;

/// Rounds go in lockstep once they are more than this far past the last certified anchor. Six is usual, and an
/// indirect decision adds three.
const ROUNDS_BEFORE_LOCKSTEP: u64 = ROUNDS_BEFORE_LOTS;

/// For so many rounds of lockstep the leaders are blamed for it. Liars can have honest ones blamed too.
const ROUNDS_OF_BLAME: u64 = 15;

/// A wait grows for this many rounds, to 2.7 s. That outlasts the 2.1 s for which liars can hold
/// back an honest vertex.
pub(super) const ROUNDS_TO_GROW: u64 = 14;

/// The graph is collected only as heights are certified. So when certification is this far behind, and
/// [further](rounds_for_liars) in a large committee, the pause starts to double, once in `ROUNDS_TO_DOUBLE`. That suits a
/// network of any speed.
const ROUNDS_BEFORE_DOUBLING: u64 = 88;
const ROUNDS_TO_DOUBLE: u64 = 4;

/// After so many doublings the pause is 22 s, and doubles only once in `ROUNDS_TO_DOUBLE_LATER`. So a round takes a small part
/// of the time that the stall has lasted, and it would take over a century to reach the last round that the graph may hold.
const QUICK_DOUBLINGS: u64 = 3;
const ROUNDS_TO_DOUBLE_LATER: u64 = 32;

/// So many rounds are hurried after a link has come up. Five decide every earlier slot if their
/// leaders are honest, and a validator that has lost its disk first sits out two.
const ROUNDS_AFTER_A_LINK: u64 = 12;

/// Hurrying puts a stall at most this many rounds ahead of where its pauses would have brought it.
const MOST_ROUNDS_AHEAD: u64 = 2 * ROUNDS_AFTER_A_LINK;

/// An operator can hurry this many rounds for each start, and [more](rounds_for_liars) in a large
/// committee. If the cause has not gone they are lost to the graph, so they are not without end.
const ROUNDS_FOR_AN_OPERATOR: u64 = 24;

/// Says when a pause ends. A long one is **hurried** if the stall's cause may just have gone.
pub(super) struct Lockstep {
    size: usize,
    waits: Waits,
    /// When the last link came up, and the last round that is hurried for it.
    link: Option<(Duration, Round)>,
    /// The last round that is hurried for the operator.
    forced_until: Option<Round>,
}

impl Lockstep {
    pub(super) fn new(size: usize, waits: Waits) -> Self {
        Self { size, waits, link: None, forced_until: None }
    }

    /// When the pause ends of a `round` that has had its quorum since `entered`, if it has one.
    /// `top` is the graph's.
    pub(super) fn end_of_pause(
        &mut self,
        (round, entered): (Round, Duration),
        top: Round,
        Outlook { certified, stalled_for, linked_at, .. }: Outlook,
        now: Duration,
    ) -> Option<Duration> {
        let Self { size, waits, .. } = *self;
        let forced_until = *(self.forced_until)
            .get_or_insert(top + ROUNDS_FOR_AN_OPERATOR + rounds_for_liars(size));
        self.link.take_if(|(at, _)| *at != linked_at);
        let (_, hurried_until) = *self.link.get_or_insert((linked_at, top + ROUNDS_AFTER_A_LINK));

        let pause_of = |round| pause(size, certified, round, waits);
        let (pause, even) = (pause_of(round)?, even_pause(waits));
        if pause <= even || waits.hurries_after_start && round <= forced_until {
            return Some(entered + pause.min(even));
        } else if round > hurried_until {
            return Some(entered + pause);
        }
        // Liars can link as often as they like, so the stall's age sets a limit.
        let paid_for = (certified.0..=(round - MOST_ROUNDS_AHEAD).0).map(Round);
        let least_age: Duration = paid_for.filter_map(pause_of).sum();
        let allowed_from = (now + least_age).saturating_sub(stalled_for);
        Some(allowed_from.clamp(entered + even, entered + pause))
    }
}

/// The one way in which a `wait` grows in a stall: by half for each of the `rounds`, up to a limit.
/// The wait for anchors and votes begins first, and the pause takes over when it has caught up.
pub(super) fn grown(wait: Duration, rounds: u64) -> Duration {
    wait / 2 * (2 + rounds.min(ROUNDS_TO_GROW)) as u32
}

/// Whether the pause of `round` has grown so far that nothing else is waited for.
pub(super) fn has_taken_over(certified: Round, round: Round) -> bool {
    round.since(certified) > ROUNDS_BEFORE_LOCKSTEP + ROUNDS_TO_GROW
}

/// The pause once it has grown, and before it doubles.
fn even_pause(waits: Waits) -> Duration {
    grown(waits.at_least_usual(), ROUNDS_TO_GROW).max(waits.min_round)
}

/// Whether a vertex of `round` may refuse leaders, if the last certified anchor is of round
/// `certified`.
pub(super) fn blames_leaders(certified: Round, round: Round) -> bool {
    round.since(certified) <= ROUNDS_BEFORE_LOCKSTEP + ROUNDS_OF_BLAME
}

/// How long `round` lasts after its quorum, if it is in lockstep. That goes by the round of the
/// last `certified` anchor, since what we have only ordered may be our secret (`estrange`).
pub(super) fn pause(size: usize, certified: Round, round: Round, waits: Waits) -> Option<Duration> {
    let uncertified = round.since(certified);
    let overdue = uncertified.checked_sub(ROUNDS_BEFORE_LOCKSTEP + 1)?;
    let even_until = ROUNDS_BEFORE_DOUBLING + rounds_for_liars(size);
    let quickly = uncertified.saturating_sub(even_until).min(QUICK_DOUBLINGS * ROUNDS_TO_DOUBLE);
    let slowly = uncertified.saturating_sub(even_until + quickly);
    let doublings = quickly / ROUNDS_TO_DOUBLE + slowly / ROUNDS_TO_DOUBLE_LATER;
    Some((grown(waits.at_least_usual(), overdue) * (1 << doublings.min(26))).max(waits.min_round))
}

/// Whether every vertex is echoed during the pause of `round`.
///
/// While heights are being ordered, it is execution that lags, and echoes would only add to the load. If few have ordered them, `f + 1`
/// honest validators have not. Those echo everything, and the rest follow.
pub(super) fn echoes_everything(orderer: &Orderer, round: Round) -> bool {
    round > orderer.round() + ROUNDS_BEFORE_LOCKSTEP
}
