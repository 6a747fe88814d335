//! Who gets a liar's vertex, and when. Other liars always get it at once.

use std::time::Duration;

use tidewater_node::DelayProfile;
use tidewater_ordering::{Message, Vertex};
use tidewater_types::{Round, ValidatorSet, Wire};

use super::pen::{Pen, wrap};
use super::tactic::{Reach, Show, Tactic};
use super::view::{Face, View};

/// A liar that is caught is shunned, so the liars strike one after another, each for so many rounds.
const ROUNDS_IN_A_TURN: u64 = 4;

fn liar_leads(pen: &Pen, view: &View) -> bool {
    view.leader().is_some_and(|leader| pen.liars.contains(leader))
}

fn has_turn(round: Round, pen: &Pen) -> bool {
    (round.0 / ROUNDS_IN_A_TURN) as usize % pen.liars.len() == pen.place()
}

/// The twins to sign in a round.
pub(super) fn faces(tactic: Tactic, round: Round, pen: &Pen, view: &View) -> &'static [Face] {
    let has_twins = match liar_leads(pen, view) {
        true => tactic.reach == Reach::Split,
        false => tactic.show == Show::Twins && has_turn(round, pen),
    };
    if has_twins { &[Face::First, Face::Second] } else { &[Face::First] }
}

/// Sends a vertex as the tactic says, and counts each victim that gets it late or never.
pub(super) fn publish(
    tactic: Tactic,
    vertex: &Vertex,
    face: Face,
    pen: &mut Pen,
    view: &View,
    ride: &mut Ride,
) {
    let (bytes, round) = (wrap(&Message::Vertex(vertex.clone())).encode(), vertex.head.round);
    let (victims, now, timeout) = (pen.victims(), pen.now.elapsed, pen.epoch.params.timeout);
    let (prompt, late, delay) = if tactic.show == Show::Pioneers {
        (pioneers(pen), ValidatorSet::EMPTY, Duration::ZERO)
    } else if tactic.show == Show::Sleepless && !liar_leads(pen, view) {
        (ValidatorSet::EMPTY, pioneers(pen), timeout / 3)
    } else if liar_leads(pen, view) {
        let audience = audience_of_a_liar(tactic.reach, face, pen, view);
        match tactic.rides {
            true => (ValidatorSet::EMPTY, audience, ride.next(round, pen, view)),
            false => (audience, ValidatorSet::EMPTY, Duration::ZERO),
        }
    } else {
        let (none, leader) = (ValidatorSet::EMPTY, ValidatorSet::from_iter(view.leader()));
        let committee = pen.epoch.committee();
        let (prompt, late) = match tactic.show {
            Show::Nobody => (none, none),
            Show::Late => (leader, victims - leader),
            // An author is doubted when a majority omit it, and the liars do not.
            Show::Lure => {
                let lured = victims.len().saturating_sub(committee.size() / 2);
                (view.nearest().take(lured.max(1)).collect(), none)
            }
            Show::Mule if has_turn(round, pen) => (leader, none),
            Show::Ambush if round.0.is_multiple_of(2) => {
                (none, view.nearest().rev().take(committee.max_faulty()).collect())
            }
            Show::Twins if face == Face::Second => (leader, none),
            Show::Twins if has_turn(round, pen) => (victims - leader, none),
            Show::Volley if round.0.is_multiple_of(50) => (leader, none),
            _ => (victims, none),
        };
        (prompt, late, timeout / 8)
    };
    pen.count(victims - prompt);
    if tactic.reach == Reach::Two && liar_leads(pen, view) {
        // The rest vote for a bare head, and cannot begin on its pins until they have fetched it.
        let spends = vertex.anchor.as_ref().is_some_and(|it| (it.parents & pen.liars).len() > 1);
        if spends {
            let rest = view.nearest().skip(2).collect();
            pen.send(rest, &wrap(&Message::Vertex(vertex.plain())).encode());
            return pen.send(pen.peers() - rest, &bytes);
        }
        // With a twin in the slot, no edge says who has the vertex that is pinned.
        let twin = pen.sign((*vertex.head).clone(), Default::default(), None);
        pen.send(victims - prompt, &wrap(&Message::Vertex(twin)).encode());
    }
    pen.send(prompt | pen.liars, &bytes);
    pen.send_at(now + delay, late, &bytes);
}

/// The honest validators that are nearest to one remote region.
pub(super) fn pioneers(pen: &Pen) -> ValidatorSet {
    let (map, mut victims) = (DelayProfile::world(), Vec::from_iter(pen.victims().iter()));
    victims.sort_by_key(|id| map.one_way(7, id.index()));
    let enough = pen.epoch.committee().size() / 2 + 1 - pen.liars.len();
    victims.into_iter().take(enough).collect()
}

fn audience_of_a_liar(reach: Reach, face: Face, pen: &Pen, view: &View) -> ValidatorSet {
    let needed = pen.epoch.committee().quorum() - pen.liars.len();
    let near: ValidatorSet = view.nearest().take(needed).collect();
    match (reach, face) {
        (Reach::All, _) => pen.victims(),
        (Reach::Two, _) if view.leader() == Some(pen.config.id) => pen.victims(),
        (Reach::Two, _) => view.nearest().take(2).collect(),
        (_, Face::First) => near,
        (_, Face::Second) => pen.victims() - near,
    }
}

/// How late the liars' vertices are while one of them leads. An anchor may come a quarter of a
/// timeout after its round's quorum, which the other liars' lateness puts off too. So this starts
/// there, and rises until honest validators begin to wish.
#[derive(Default)]
pub(super) struct Ride {
    term: u64,
    delay: Duration,
}

impl Ride {
    fn next(&mut self, round: Round, pen: &Pen, view: &View) -> Duration {
        let (timeout, depth) = (pen.epoch.params.timeout, pen.epoch.params.depth);
        self.delay = if std::mem::replace(&mut self.term, view.term) != view.term {
            timeout / (3 + depth as u32)
        } else if view.most_wishes_since(round - 2 * depth) > pen.epoch.committee().size() / 8 {
            self.delay.saturating_sub(timeout / 75)
        } else {
            self.delay + timeout / 375 / depth as u32
        };
        self.delay
    }
}
