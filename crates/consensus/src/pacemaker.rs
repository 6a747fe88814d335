//! When to propose, in which round, and what to cite: Starfish's pacemaker (ePrint 2025/567).
//!
//! Safety asks only that rounds rise. The rest is for liveness and speed. In particular a round is
//! jumped over only when the slots that it would vote on and certify are decided, since honest
//! validators that jump freely can stall the chain for ever (Qiu, Xiao and Shao, S&P 2026).

use std::time::Duration;

use tidewater_types::{Committee, Round, ValidatorId, ValidatorSet};

use crate::decide::candidates;
use crate::{Graph, Hint, Layer, MAX_LAYERS, Orderer, Slot};

/// How long to wait for anchors and votes once a quorum is in, while the chain is committing.
const GRACE: Duration = Duration::from_millis(75);
const MAX_GRACE: Duration = Duration::from_secs(5);
/// The extra wait when going on without would cost everybody more than that.
const LONG_GRACE: Duration = Duration::from_millis(175);
/// Citing an equivocator makes every peer repair our vertex, which then comes late, so that they
/// must cite equivocators in turn. Only a long wait breaks that circle.
const GRACE_TO_AVOID_OUTCASTS: Duration = Duration::from_millis(1500);
/// A proposal is this far past the last anchors when each round is decided directly, or nearly.
const USUAL_LEAD: u64 = 4;
/// From this lead on the chain is stalled, and every connected anchor is waited for.
const STALLED_LEAD: u64 = 12;
/// An author whose latest vertex is more than this far below a round is not waited for there.
const MAX_LAG: u64 = 3;

/// What a validator thinks of its peers. It changes what is waited for, never what is valid.
#[derive(Clone, Copy, Debug, Default)]
pub struct Company {
    /// Those that it has a link to, or had a moment ago, and itself.
    pub connected: ValidatorSet,
    /// Those that it would rather not cite.
    pub shunned: ValidatorSet,
    /// The worst of those, who are cited last when some of them must be.
    pub outcast: ValidatorSet,
    /// Those whose vertex in the top round it lacks, and has seen others cite.
    pub sought: ValidatorSet,
    /// Those whose vertex in the top round has come, and waits for its history.
    pub parked: ValidatorSet,
}

/// What the pacemaker wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    /// Propose in this round now.
    Propose(Round),
    /// Ask again by this time, or when the graph grows.
    WaitUntil(Duration),
    /// Nothing can be done before more vertices make a quorum.
    WaitForQuorum,
}

/// One validator's progress through the rounds.
pub struct Pacemaker {
    me: ValidatorId,
    /// Nothing is signed below this round.
    floor: Round,
    proposed_at: Option<Duration>,
    /// The round that is being waited in, and since when.
    entered: Option<(Round, Duration)>,
    /// The latest round in which each author has been cited.
    cited: Vec<Round>,
}

impl Pacemaker {
    /// A pacemaker that signs nothing below `floor`.
    pub fn new(committee: Committee, me: ValidatorId, floor: Round) -> Self {
        let cited = vec![Round(0); committee.size()];
        Self { me, floor: floor.max(Round(1)), proposed_at: None, entered: None, cited }
    }

    /// The round of the next proposal.
    pub fn next_round(&self, orderer: &Orderer) -> Round {
        match orderer.round() {
            Round(0) => self.floor,
            decided => self.floor.max(decided + 2),
        }
    }

    /// Says whether to propose. Proposals are `min_round` apart, unless the others are ahead.
    pub fn poll(
        &mut self,
        graph: &Graph,
        orderer: &Orderer,
        company: Company,
        min_round: Duration,
        now: Duration,
    ) -> Pace {
        let round = self.next_round(orderer);
        if round > Round(1) && !graph.has_quorum(round - 1) {
            return Pace::WaitForQuorum;
        }
        if graph.has_quorum(round) {
            return Pace::Propose(round);
        }
        let entered = self.entered.filter(|(at, _)| *at == round).map_or(now, |(_, since)| since);
        self.entered = Some((round, entered));

        let paced = self.proposed_at.map_or(now, |at| at + min_round);
        let due = paced.max(entered + patience(graph, orderer, company, round));
        if now >= due { Pace::Propose(round) } else { Pace::WaitUntil(due) }
    }

    /// Chooses the parents of the vertex that [`Pace::Propose`] asked for, and moves on.
    pub fn propose(
        &mut self,
        graph: &Graph,
        orderer: &Orderer,
        company: Company,
        round: Round,
        now: Duration,
    ) -> (Vec<Layer>, Vec<Hint>) {
        assert!(round >= self.floor, "a second vertex in one round would be a twin");
        self.floor = round + 1;
        self.proposed_at = Some(now);
        if round == Round(1) {
            return (Vec::new(), Vec::new());
        }

        let mut chosen = vec![(round - 1, previous_round(graph, orderer, company, round))];
        chosen.extend(self.late_parents(graph, company, round));
        let mut hints = Vec::new();
        let cite = |(at, authors): (Round, ValidatorSet)| {
            authors.iter().for_each(|author| self.cited[author.index()] = at);
            graph.cite(at, authors, &mut hints)
        };
        (chosen.into_iter().map(cite).collect(), hints)
    }

    /// The latest vertex of each author that is absent from the previous round, if it is new.
    fn late_parents(
        &self,
        graph: &Graph,
        company: Company,
        round: Round,
    ) -> Vec<(Round, ValidatorSet)> {
        let mut late = Vec::new();
        let mut passed = graph.authors(round - 1) | company.shunned;
        for at in (graph.collected().0 + 1..round.0 - 1).rev().map(Round) {
            let latest = graph.authors(at) - passed;
            passed |= latest;
            let new: ValidatorSet =
                latest.iter().filter(|author| self.cited[author.index()] < at).collect();
            // The last layer is kept free for our own latest vertex.
            if new.contains(self.me) || (!new.is_empty() && late.len() + 2 < MAX_LAYERS) {
                late.push((at, new));
            }
        }
        late.truncate(MAX_LAYERS - 1);
        late
    }
}

/// How long after the quorum of `round - 1` it is still worth waiting for what is missing.
fn patience(graph: &Graph, orderer: &Orderer, company: Company, round: Round) -> Duration {
    let committee = graph.committee();
    let lead = round.since(orderer.round());
    let grace = MAX_GRACE.min(GRACE * (1 << (lead.saturating_sub(USUAL_LEAD) / 2).min(8)));
    let expected: ValidatorSet = if lead >= STALLED_LEAD {
        company.connected
    } else {
        let keeps_up = |id: &ValidatorId| graph.latest(*id) + MAX_LAG >= round - 1;
        (company.connected - company.shunned).iter().filter(keeps_up).collect()
    };
    let held = graph.authors(round - 1);
    let coming = expected - held;

    // Those whose vertices are being repaired are behind in the graph, and coming all the same.
    let needs_outcasts = round > Round(1)
        && !committee.is_quorum(held - company.outcast)
        && committee.is_quorum((held | coming | company.parked) - company.outcast);
    let absent_anchors = orderer.anchors(round - 1) - held;
    let could_certify = |slot| {
        let with = |more| {
            candidates(graph, slot).any(|(_, votes)| committee.is_quorum(votes.firsts | more))
        };
        !with(ValidatorSet::default()) && with(coming)
    };
    // A slot that some vote for and others do not stays undecided for three more rounds.
    let slot_in_balance = !((absent_anchors & company.sought) - company.shunned).is_empty()
        || slots(orderer, round - 2).any(could_certify);

    if needs_outcasts {
        grace + GRACE_TO_AVOID_OUTCASTS
    } else if slot_in_balance {
        grace + LONG_GRACE
    } else if !(absent_anchors & coming).is_empty() {
        grace
    } else {
        Duration::ZERO
    }
}

/// Leaves out the shunned, but never an anchor, the quorum, or the votes that were waited for.
fn previous_round(
    graph: &Graph,
    orderer: &Orderer,
    company: Company,
    round: Round,
) -> ValidatorSet {
    let held = graph.authors(round - 1);
    let is_enough = |cited: &ValidatorSet| {
        let keeps_votes = |slot| has_votes(graph, slot, *cited) || !has_votes(graph, slot, held);
        *cited == held
            || graph.committee().is_quorum(*cited) && slots(orderer, round - 2).all(keeps_votes)
    };
    // Each of the shunned that is cited may cost every peer a fetch, so take no more than it needs.
    let spared = held & (company.shunned - orderer.anchors(round - 1));
    let mut reserves = (spared - company.outcast).iter().chain((spared & company.outcast).iter());
    let mut cited = held - spared;
    while !is_enough(&cited)
        && let Some(author) = reserves.next()
    {
        cited.insert(author);
    }
    cited
}

/// Whether citing the first vertices of `voters` would make a certificate for the slot.
fn has_votes(graph: &Graph, slot: Slot, voters: ValidatorSet) -> bool {
    candidates(graph, slot).any(|(_, votes)| graph.committee().is_quorum(votes.firsts & voters))
}

fn slots(orderer: &Orderer, round: Round) -> impl Iterator<Item = Slot> {
    orderer.anchors(round).iter().map(move |author| Slot { round, author })
}
