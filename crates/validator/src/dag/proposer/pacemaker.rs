//! When to propose, and in which round: Starfish's pacemaker (ePrint 2025/567).
//!
//! Safety asks only that rounds rise. The rest is for liveness and speed. In particular a round is
//! jumped over only when the slots that it would vote on and certify are decided, since honest
//! validators that jump freely can stall the chain for ever (Qiu, Xiao and Shao, S&P 2026).
//!
//! Liars can cause any wait, so all of a round's waits share one deadline. Nothing that a peer sends can
//! put it off, since a liar can imitate whatever makes an honest anchor late. It grows while an undecided
//! slot holds back the heights, and when more than `f` distinct anchors have failed. Only the wait
//! for votes may outlast it, by a [reserve](super::reserve).
//!
//! Those waits end early on this validator's own opinion of who leads and who may yet come, and liars can
//! sway both. So they only save time. Liveness rests on [lockstep](super::lockstep).

use std::time::Duration;

use tidewater_types::{Committee, Round, ValidatorId, ValidatorSet};

use super::View;
use super::backoff::Backoff;
use super::complaints::Complaints;
use super::lockstep::{self, Lockstep, ROUNDS_TO_GROW};
use super::parents::Parents;
use super::refusals::Refusals;
use super::reserve::Reserve;
use super::suspects::Suspects;
use crate::Waits;
use crate::dag::bounded::Holdup;
use tidewater_consensus::commit::{directly, primary_slots};
use tidewater_consensus::{
    Acknowledgements, Decision, Graph, Hint, Layer, Orderer, Slot, Verdict, Vertex,
};

/// While every slot is decided directly, a proposal is at most this far past the last committed anchor.
const ROUNDS_TO_DECIDE: u64 = 4;

/// A parcel's acknowledgements are usually all cited within half as many rounds of the first.
pub(crate) const ROUNDS_TO_ACKNOWLEDGE: u64 = 6;

/// A validator that has signed nothing for this many waits, 10 s, is [stuck](Holdup::Stuck). Liars can hold up a round for
/// about 4 s. Each time that as long passes again, it excuses another share of twins.
const WAITS_UNTIL_STUCK: u32 = 30;

/// What a validator knows of its peers at first hand. It changes what is waited for and cited,
/// never what is valid.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Outlook {
    /// The round of the last certified anchor of this epoch.
    pub(crate) certified: Round,
    /// How old the last certified height is, in whole seconds.
    pub(crate) stalled_for: Duration,
    /// When a link last came up.
    pub(crate) linked_at: Duration,
    /// Those that are linked, and whose vertices keep coming.
    pub(crate) active: ValidatorSet,
    /// Those that are proved to have lied.
    pub(crate) convicted: ValidatorSet,
    /// Those of them whom an honest peer may just have cited, before it had the proof.
    pub(crate) fresh_convicts: ValidatorSet,
    /// See [`crate::Config::lift_history_bound`].
    pub(crate) is_bound_lifted: bool,
    /// How much of the convicts' history may be cited though it is not public, if more than `f` are proved to have failed.
    pub(crate) bytes_for_convicts: Option<usize>,
    /// Whether a linked peer is many rounds behind. What a validator keeps for a peer is counted in
    /// rounds, so rounds are then no quicker than by default. A liar gains no more than that.
    pub(crate) has_laggards: bool,
    /// See [`Lag::is_heavy`](crate::peers::lag::Lag::is_heavy).
    pub(crate) lags_heavily: bool,
    /// A round lasts at least so many waits, since a parcel needs a holder that is far away.
    pub(crate) waits_for_holders: u32,
    /// Those whose stamps in the parents' round the [clock](crate::clock) doubts.
    pub(crate) doubted: ValidatorSet,
    /// Those whose `ready` note the ledger awaits. They are cited even if they are suspects.
    pub(crate) unheard: ValidatorSet,
}

/// What the pacemaker wants.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Advice {
    /// Propose this now.
    Propose(Proposal),
    /// Ask again by this time, or when the graph grows.
    WaitUntil(Duration),
    /// Nothing can be done before more vertices, or more that may be cited, make a quorum.
    WaitForQuorum,
}

/// The place and the parents of a vertex that is to be signed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Proposal {
    /// Its round.
    pub(crate) round: Round,
    /// Its parents.
    pub(crate) layers: Vec<Layer>,
    /// Which twins those are.
    pub(crate) hints: Vec<Hint>,
    /// The leaders that it complains of.
    pub(crate) complaints: ValidatorSet,
    /// The leaders for whom it is no vote.
    pub(crate) refusals: ValidatorSet,
}

/// One validator's progress through the rounds.
pub(crate) struct Pacemaker {
    committee: Committee,
    me: ValidatorId,
    waits: Waits,
    /// Nothing is signed below this round.
    floor: Round,
    /// When it last proposed, and when it did before that.
    proposed_at: Option<Duration>,
    proposed_before: Option<Duration>,
    /// The round that is being waited in, and since when.
    entered: Option<(Round, Duration)>,
    /// When it was first asked, or last proposed.
    waiting_since: Option<Duration>,
    /// Whether the limit on history has kept the next proposal from citing a quorum, a quorum of votes,
    /// or the anchor that it would vote for.
    is_limited: bool,
    /// How much of the reserve the next proposal may use, since it waits for votes.
    extension: Duration,
    /// The round of its parents, and whom it could last cite there, once the graph has had a quorum for it.
    citable: Option<(Round, ValidatorSet)>,
    /// The round that it last entered, if it echoes everything there.
    echoing: Option<Round>,
    /// The last advice to wait, with the inputs that it depended on. Choosing parents is costly, so it
    /// is not done again until one of those changes.
    last_wait: Option<((Round, u64, Outlook), Advice)>,
    record: Suspects,
    /// Those who are cited in the round that it last entered even if they are suspects, since a parcel waits for them.
    missed: ValidatorSet,
    complaints: Complaints,
    refusals: Refusals,
    backoff: Backoff,
    reserve: Reserve,
    lockstep: Lockstep,
}

impl Pacemaker {
    /// A pacemaker that signs nothing below `floor`.
    pub(crate) fn new(committee: Committee, me: ValidatorId, floor: Round, waits: Waits) -> Self {
        Self {
            committee,
            me,
            waits,
            floor: floor.max(Round(1)),
            proposed_at: None,
            proposed_before: None,
            entered: None,
            waiting_since: None,
            is_limited: false,
            extension: Duration::ZERO,
            citable: None,
            echoing: None,
            last_wait: None,
            record: Suspects::new(committee),
            missed: ValidatorSet::EMPTY,
            complaints: Complaints::default(),
            refusals: Refusals::default(),
            backoff: Backoff::new(committee, waits.round, floor),
            reserve: Reserve::default(),
            lockstep: Lockstep::new(committee.size(), waits),
        }
    }

    /// The round of the next proposal.
    pub(crate) fn next_round(&self, orderer: &Orderer) -> Round {
        match orderer.round() {
            Round(0) => self.floor,
            decided => self.floor.max(decided + 2),
        }
    }

    /// The authors that it would rather not cite.
    pub(crate) fn suspects(&self, convicted: ValidatorSet) -> ValidatorSet {
        let mut suspects = self.record.suspects(self.floor) | convicted;
        suspects.remove(self.me);
        suspects
    }

    /// Who acknowledges each parcel in the history of its last proposal.
    pub(crate) fn cited_acks(&self) -> &Acknowledgements {
        &self.record.acks
    }

    /// By how much the waits have grown.
    pub(crate) fn backoff(&self) -> u32 {
        self.backoff.factor()
    }

    /// Takes the slots of a height.
    pub(crate) fn decided(&mut self, decisions: &[Decision]) {
        let failed =
            primary_slots(decisions).filter(|d| !d.direct || d.verdict == Some(Verdict::Skip));
        failed.for_each(|decision| self.backoff.note_failure(decision.slot.author));
    }

    /// Takes the vertices that our vertex of `round` has added to our history.
    pub(crate) fn cited(&mut self, added: &[&Vertex], round: Round, collected: Round) {
        self.record.learn(added, round, collected);
    }

    /// From when the next proposal is late.
    pub(crate) fn late_from(&self) -> Option<Duration> {
        self.waiting_since.map(|since| since + self.waits.round * self.backoff())
    }

    /// How the next proposal stands, for the slow path.
    pub(crate) fn holdup(&self, now: Duration) -> Holdup {
        let waited = now.saturating_sub(self.waiting_since.unwrap_or(now));
        let shares =
            waited.div_duration_f64(self.waits.at_least_usual() * WAITS_UNTIL_STUCK) as usize;
        if shares > 0 {
            return Holdup::Stuck { shares };
        }
        // Liars can make any vertex uncitable at the last moment, unless it is public by then.
        if let Some(round) = self.echoing {
            return Holdup::Limited { parents: round - 1, cited: ValidatorSet::EMPTY };
        }
        let is_late_by = |more| self.late_from().is_some_and(|from| now >= from + more);
        match self.citable {
            Some((parents, cited))
                if self.is_limited
                    || is_late_by(self.extension) && !self.committee.is_quorum(cited) =>
            {
                Holdup::Limited { parents, cited }
            }
            _ if is_late_by(Duration::ZERO) => Holdup::Late,
            _ => Holdup::None,
        }
    }

    /// A peer that has not been heard from since this time is not waited for. It has been silent for a whole
    /// round and for a whole wait, so leaders that go dark together cost one wait between them.
    pub(crate) fn silent_since(&self, now: Duration) -> Duration {
        let wait_began = now.saturating_sub(self.waits.round * self.backoff());
        self.proposed_before.unwrap_or_default().min(wait_began)
    }

    /// Says whether to propose. If so, the caller must sign, since the pacemaker moves on.
    pub(crate) fn poll(&mut self, view: &View<'_>, now: Duration) -> Advice {
        let View { graph, visibility, orderer, outlook } = *view;
        self.waiting_since.get_or_insert(now);
        let round = self.next_round(orderer);
        if round == Round(1) {
            return self.propose(Proposal { round, ..Proposal::default() }, now);
        }
        if !graph.has_quorum(round - 1) {
            return Advice::WaitForQuorum;
        }
        if self.entered.is_none_or(|(at, _)| at != round) {
            // A parcel that waits for a suspect must still have time to be ordered.
            let patience = ROUNDS_TO_ACKNOWLEDGE.min(orderer.collection_depth() / 4);
            self.missed = orderer.missed(graph, &self.record.acks, round - patience);
        }
        let entered = self.entered.filter(|(at, _)| *at == round).map_or(now, |(_, since)| since);
        self.entered = Some((round, entered));

        // If `f + 1` have proposed in this round, an honest one has already waited, and its vertex's
        // history has brought us what it waited for. So we need not wait again.
        let suspects = self.suspects(outlook.convicted);
        let pause = self.lockstep.end_of_pause((round, entered), graph.top(), outlook, now);
        self.echoing = lockstep::echoes_everything(orderer, round).then_some(round);
        let ahead = graph.authors(round) - pause.map_or(suspects, |_| ValidatorSet::EMPTY);
        let is_behind = ahead.len() >= self.committee.one_honest() || graph.has_quorum(round);
        let least = if outlook.has_laggards { Waits::default().min_round } else { Duration::ZERO };
        let paced = match pause {
            Some(end) => end,
            None => self.proposed_at.map_or(now, |at| at + self.waits.min_round.max(least)),
        };
        let for_holders = self.waits.at_least_usual() * outlook.waits_for_holders;
        let paced = self.proposed_at.map_or(paced, |at| paced.max(at + for_holders));
        if !is_behind && now < paced {
            return Advice::WaitUntil(paced);
        }
        // In the end only the pause counts, or liars could keep us a whole wait behind the others.
        let is_pause_all = lockstep::has_taken_over(outlook.certified, round);
        let deadline = match is_pause_all {
            true => now,
            false => self.deadline(entered, overdue_rounds(graph, orderer, round)),
        };
        let seen = (round, visibility.version(), outlook);
        if let Some((_, advice)) = self.last_wait.as_ref().filter(|(then, _)| *then == seen)
            && (now < deadline + self.extension || *advice == Advice::WaitForQuorum)
        {
            return advice.clone();
        }

        let slot = Slot { round, author: self.me };
        let coming = coming(graph, outlook, slot);
        let (held, leaders) = (graph.authors(round - 1), orderer.leaders_in(graph, round - 1));
        let eligible = held - outlook.convicted;
        self.complaints.judge(graph, round).iter().for_each(|id| self.backoff.note_failure(id));
        let refusals = self.refusals.judge(graph, orderer, outlook.certified, round);
        let given_up = self.complaints.failed() | refusals;
        let failed = given_up | suspects;
        let anchor = first_of(&leaders, eligible | (coming - failed), failed);
        let vote = first_of(&leaders, eligible, failed);
        let hoped = if is_pause_all { ValidatorSet::EMPTY } else { coming & outlook.active };
        let avoided = suspects - self.missed - outlook.unheard;
        let parents = Parents::choose(view, slot, vote, (avoided, hoped));
        // A leader that has failed is not waited for, even if its anchor is here and may not be cited.
        let lacks_vote = vote.is_some_and(|id| !(parents.cited | given_up).contains(id));
        let is_limited = parents.is_limited(hoped) || lacks_vote;
        self.is_limited |= is_limited;
        self.citable = Some((round - 1, parents.cited));
        if anchor.is_some_and(|id| parents.cited.contains(id)) {
            // Nothing is looked at before the quorum, so an anchor may have come long before it.
            let since = self.proposed_at.filter(|_| now > entered).unwrap_or(now);
            self.reserve.has_anchor(now - since, self.waits.round);
        }
        let awaits_votes = !is_pause_all && parents.awaits_votes(hoped);
        self.extension = if awaits_votes { self.reserve.for_votes() } else { Duration::ZERO };
        let deadline = deadline + self.extension;

        // Even when others are ahead, the limit on history may forbid us to cite what they cited. Then
        // we wait for the slow path to make it public.
        let awaits_slow_path = is_limited && !graph.has_quorum(round + 1);
        let awaits_more =
            anchor.is_some_and(|id| coming.contains(id)) || parents.could_improve(hoped);
        let would_wait = awaits_slow_path || awaits_more && !is_behind;
        let knows_the_time = (parents.cited - outlook.doubted).len() >= self.committee.majority();
        let wait = if !self.committee.is_quorum(parents.cited) || !knows_the_time {
            Advice::WaitForQuorum
        } else if now < deadline && would_wait {
            Advice::WaitUntil(deadline)
        } else {
            let took = self.proposed_at.map_or(Duration::ZERO, |at| entered.saturating_sub(at));
            anchor.filter(|_| would_wait).into_iter().for_each(|id| self.backoff.note_timeout(id));
            self.backoff.adapt(round, took);
            self.complaints.proposed(round, anchor);
            self.complaints.time(orderer, round, self.waits.slow_round, now);
            let ((layers, hints), complaints) = (parents.into_layers(), self.complaints.all());
            self.refusals.proposed(round, leaders);
            return self.propose(Proposal { round, layers, hints, complaints, refusals }, now);
        };
        self.last_wait = Some((seen, wait.clone()));
        wait
    }

    fn propose(&mut self, proposal: Proposal, now: Duration) -> Advice {
        (self.floor, self.is_limited, self.citable) = (proposal.round + 1, false, None);
        self.reserve.proposed(now - self.proposed_at.unwrap_or(now), self.waits.round);
        self.extension = Duration::ZERO;
        self.proposed_before = self.proposed_at.replace(now);
        self.waiting_since = Some(now);
        Advice::Propose(proposal)
    }

    fn deadline(&self, entered: Duration, overdue_rounds: u64) -> Duration {
        let Waits { round, grace, .. } = self.waits;
        let (last, wait) = (self.proposed_at.unwrap_or(entered), round * self.backoff());
        // A wait that grew past the pause would fall when that takes over.
        let room = lockstep::grown(round, ROUNDS_TO_GROW).saturating_sub(wait);
        let overtime =
            (lockstep::grown(round, overdue_rounds) - lockstep::grown(round, 0)).min(room);
        (last + wait).max(entered + grace * self.backoff()) + overtime
    }
}

/// The rounds by which an undecided slot has made the next height overdue, as far as they make the
/// wait [grow](lockstep::grown). That ends the stalls of `seesaw` and `spoil` seconds sooner than
/// the pause would.
///
/// Skipped rounds do not count, or silent and refused leaders would make the wait grow, and then use it up.
fn overdue_rounds(graph: &Graph, orderer: &Orderer, round: Round) -> u64 {
    let is_open = |at: &Round| {
        let is_skipped =
            |author| directly(graph, Slot { round: *at, author }) == Some(Verdict::Skip);
        !orderer.leaders_of(*at).into_iter().all(is_skipped)
    };
    let overdue = (orderer.round().0 + 1..=(round - ROUNDS_TO_DECIDE).0).map(Round);
    overdue.filter(is_open).take(ROUNDS_TO_GROW as usize).count() as u64
}

/// The longest that a validator with no backoff waits in `round` after its last vertex, unless that
/// round is in lockstep.
pub(crate) fn longest_wait(
    graph: &Graph,
    orderer: &Orderer,
    certified: Round,
    round: Round,
    waits: Waits,
) -> Option<Duration> {
    let is_free = lockstep::pause(graph.committee().size(), certified, round, waits).is_none();
    is_free.then(|| lockstep::grown(waits.round, overdue_rounds(graph, orderer, round)))
}

/// The first of `among` in `leaders` that is not `passed_over`, or failing that the first.
///
/// A suspect's vertex reaches some and not others, and a slot that splits the votes holds everyone up
/// for three rounds. One that nobody votes for is skipped at once, and the next in line commits.
fn first_of(
    leaders: &[ValidatorId],
    among: ValidatorSet,
    passed_over: ValidatorSet,
) -> Option<ValidatorId> {
    let first = |among: ValidatorSet| leaders.iter().copied().find(|id| among.contains(*id));
    first(among - passed_over).or_else(|| first(among))
}

/// Those whose vertex of the previous round is absent, and may yet come. One that has just lost
/// its link counts for one more round, since its last vertex may come by way of others.
fn coming(graph: &Graph, outlook: Outlook, Slot { round, author: me }: Slot) -> ValidatorSet {
    let mut alive = (outlook.active | graph.authors(round - 2)) - outlook.convicted;
    alive.remove(me);
    alive - graph.authors(round - 1)
}
