//! `garble`: odd values in every field, within what is well formed, so that nobody stops listening.

use rand::RngExt;
use rand::seq::IndexedRandom;
use tidewater_consensus::Statement;
use tidewater_ordering::{
    Anchor, Body, EDGES, Head, Link, Marks, Message, Name, Pin, Progress, Proof, Rounds,
    SignedHead, Twins, Want,
};
use tidewater_types::{Digest, ParcelId, Round, Slot, Timestamp, ValidatorId};

use super::pen::{Pen, wrap};
use super::view::{Face, View};

fn near(usual: u64, pen: &mut Pen) -> u64 {
    let step = pen.random.random_range(0..40);
    let options =
        [0, 1, usual, usual.saturating_sub(step), usual + step, u64::MAX - step, u64::MAX];
    *options.choose(&mut pen.random).expect("there are options")
}

fn member(pen: &mut Pen) -> ValidatorId {
    ValidatorId(pen.random.random_range(0..pen.epoch.committee().size() as u16))
}

/// The name of a recent vertex, or an invented one.
fn name(pen: &mut Pen, view: &View) -> Name {
    let author = view.leader().filter(|_| pen.random.random()).unwrap_or_else(|| member(pen));
    match view.get(view.frontier - pen.random.random_range(0..30), author, Face::First) {
        Some(real) if pen.random.random() => real.head.name(),
        _ => {
            let (term, round) = (near(view.term, pen), Round(near(view.frontier.0, pen)));
            Name { term, round, author, digest: Digest(pen.random.random()) }
        }
    }
}

/// Spoils one part of a vertex that is about to be signed.
pub(super) fn vertex(head: &mut Head, body: &mut Body, pen: &mut Pen, view: &View) {
    let (sound, [odd, other]) = (head.marks, [name(pen, view), name(pen, view)]);
    match pen.random.random_range(0..6) {
        0 => head.marks.commit = odd.rank(),
        1 => head.marks.lock = odd.rank(),
        2 => head.marks = Marks { term: odd.term, vote: Some(odd), hold: other.round, ..sound },
        3 => body.stamp = Face::First.stamp(Timestamp(near(body.stamp.0, pen))),
        4 => body.edges = Rounds((0..EDGES).map(|_| pen.peers()).collect()),
        _ => {
            let mut invent = |_| {
                let author = ValidatorId(near(member(pen).0.into(), pen) as u16);
                let slot = Slot { round: Round(near(head.round.0, pen)), author };
                let (weight, has_deadline) = (near(4096, pen) as u32 >> 1, pen.random.random());
                ParcelId { slot, weight, has_deadline, digest: odd.digest }
            };
            body.payload = Statement { acks: (0..2).map(&mut invent).collect() }.payload();
        }
    }
    if !head.is_well_formed() {
        head.marks = sound;
    }
}

/// Now and then spoils one part of an anchor.
pub(super) fn anchor(head: &Head, draft: &mut (Name, Anchor), pen: &mut Pen, view: &View) {
    let ((previous, anchor), odd) = (draft, name(pen, view));
    if !pen.random.random_ratio(1, if previous.term < view.term { 2 } else { 12 }) {
        return;
    }
    let at = pen.random.random_range(0..anchor.pins.len());
    match pen.random.random_range(0..7) {
        0 if odd.term < head.marks.term && odd.round < head.round => *previous = odd,
        1 => anchor.parents |= [ValidatorId(pen.random.random_range(0..256))].into_iter().collect(),
        2 => anchor.pins[at].author = ValidatorId(near(256, pen) as u16),
        3 => anchor.pins[at] = Pin { round: odd.round, author: odd.author, digest: odd.digest },
        4 => anchor.twins.push(twins(pen, view)),
        5 => anchor.proof = Some(Proof { anchor: odd, links: Vec::new(), heads: Vec::new() }),
        _ => anchor.proof.iter_mut().for_each(|proof| pad(proof, pen)),
    }
}

/// Adds links that nobody voted for, whose signatures hold if the anchor is the liar's own. After an
/// anchor of an odd round, their own votes name strangers.
pub(super) fn pad(proof: &mut Proof, pen: &Pen) {
    while proof.links.len() < 256 {
        let previous = proof.links.last().map_or(proof.anchor, SignedHead::name);
        let vote = Some(Name { author: ValidatorId(u16::MAX), ..previous });
        let vote = vote.filter(|_| proof.anchor.round.0 % 2 == 1);
        let link = Head {
            author: previous.author,
            round: previous.round + 1,
            marks: Marks { term: previous.term, vote, ..Marks::default() },
            link: Some(Link { previous, digest: previous.digest }),
            body: previous.digest,
        };
        proof.links.push(SignedHead::sign(&pen.epoch, &pen.config.key, link));
    }
}

fn twins(pen: &mut Pen, view: &View) -> Twins {
    let head = Head { round: Round(near(view.frontier.0, pen).max(1)), ..Head::default() };
    let sign = |ms| pen.sign(head.clone(), Body { stamp: Timestamp(ms), ..Body::default() }, None);
    Twins { first: sign(0).head, second: sign(2).head }
}

/// Odd requests, and answers that nobody asked for.
pub(super) fn messages(pen: &mut Pen, view: &View) {
    let [odd, other] = [name(pen, view), name(pen, view)];
    let Name { round, digest, .. } = odd;
    let author = ValidatorId(near(odd.author.0.into(), pen) as u16);
    let wants = vec![
        Want::Anchor(Name { author, ..odd }),
        Want::Pin(Pin { round, author, digest }),
        Want::Slot(round, author),
    ];
    let shown = pen.peers().iter().filter_map(|id| view.get(view.frontier - 1, id, Face::First));
    let mut messages = vec![
        Message::Fetch { wants, above: other.rank() },
        Message::AskAbove(Progress { term: odd.term, proved: other.rank(), decided: odd.rank() }),
        Message::Fetched(shown.map(|vertex| vertex.plain()).collect()),
        Message::Challenge(pen.random.random()),
    ];
    if pen.random.random_ratio(1, 100) {
        messages.push(Message::Twins(twins(pen, view)));
    }
    messages.iter().for_each(|message| pen.lie(pen.victims(), &wrap(message)));
}
