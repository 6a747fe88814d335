//! Writes a liar's own vertices, in the place of its real validator's and at a pace of its own.

use std::time::Duration;

use bytes::Bytes;
use tidewater_consensus::Statement;
use tidewater_ordering::{Anchor, Body, EDGES, Head, Marks, Name, Rounds, Vertex};
use tidewater_types::{
    Digest, Note, ParcelId, Round, Slot, Ticket, ValidatorId, ValidatorSet, Wire,
};

use super::garble;
use super::lead::Lead;
use super::pen::{Pen, wrap};
use super::show::{self, Ride};
use super::tactic::{Acks, Anchors, Ballot, Noise, Show, Tactic};
use super::view::{Face, View};

#[derive(Default)]
pub(super) struct Author {
    pub lead: Lead,
    pub ride: Ride,
    /// The last round in which a vertex of this liar's has been sent, by either writer.
    pub last: Round,
    /// What the real validator has acknowledged since then.
    acks: Vec<ParcelId>,
    /// The same under the next data plane.
    coded: tidewater_parcels::Acks,
    ticket: Option<(u64, Ticket)>,
    /// The last term in which it has sent an empty first anchor.
    opened: u64,
}

impl Author {
    /// Takes a vertex of the real validator's that will never be sent.
    pub fn replace(&mut self, unsent: &Vertex) {
        self.acks.extend(Statement::read(&unsent.body.payload, unsent.head.round).acks);
        self.acks.truncate(Statement::MAX_ACKS);
        let coded = tidewater_parcels::Acks::read(&unsent.body.payload);
        self.coded.seen = self.coded.seen.max(coded.seen);
        self.coded.ranges.extend(coded.ranges);
        self.coded.ranges.truncate(tidewater_parcels::Acks::MAX);
    }

    /// Signs each round as soon as any honest validator has, which hurries the others into it.
    /// A leader that has no valid anchor yet waits for one, while the rounds allow.
    pub fn write(&mut self, tactic: Tactic, pen: &mut Pen, view: &mut View) {
        self.last = self.last.max(view.frontier - EDGES);
        while self.last < view.frontier {
            let round = self.last + 1;
            let is_ahead = round == view.frontier && (view.authors(round) - pen.liars).len() < 2;
            if tactic.ballot == Ballot::Ready && is_ahead {
                return;
            }
            if tactic.ballot == Ballot::Early {
                view.foresee_term(self.last, pen);
            }
            let faces = show::faces(tactic, round, pen, view);
            let leads = view.leader() == Some(pen.config.id)
                && (!matches!(tactic.anchors, Anchors::None | Anchors::Stranger)
                    || tactic.ballot == Ballot::Early && view.term == 1);
            let anchors = faces.iter().map(|face| {
                leads.then(|| self.lead.draft(tactic.anchors, round, *face, pen, view)).flatten()
            });
            let anchors = Vec::from_iter(anchors);
            let may_wait = round + EDGES / 2 > view.frontier;
            if leads && anchors[0].is_none() && self.lead.has_begun(view.term) && may_wait {
                return;
            }
            for (face, mut anchor) in faces.iter().copied().zip(anchors) {
                let mut head =
                    Head { round, marks: marks(tactic, round, face, pen, view), ..Head::default() };
                let mut body = self.body(tactic, round, face, pen, view);
                if tactic.noise == Noise::Garble {
                    match &mut anchor {
                        Some(anchor) => garble::anchor(&head, anchor, pen, view),
                        None if body.ticket.is_some() => {}
                        None => garble::vertex(&mut head, &mut body, pen, view),
                    }
                }
                // The pioneers get a twin of a sitting leader's anchor, and so wish before the rest.
                if let Some(anchor) = anchor.take_if(|_| tactic.ballot == Ballot::Early) {
                    let vertex = pen.sign(head.clone(), body.clone(), Some(anchor));
                    self.lead.extend(&vertex, face, pen, view);
                    view.note(&vertex, pen);
                    let message = wrap(&tidewater_ordering::Message::Vertex(vertex));
                    pen.lie(pen.victims() - show::pioneers(pen), &message);
                }
                let hollow = self.hollow_anchor(tactic, round, pen, view);
                let vertex =
                    pen.sign(head, body, anchor.or(hollow.map(|it| (it, Anchor::default()))));
                if hollow.is_none() {
                    self.lead.extend(&vertex, face, pen, view);
                }
                view.note(&vertex, pen);
                pen.count(pen.victims());
                show::publish(tactic, &vertex, face, pen, view, &mut self.ride);
            }
            self.last = round;
            self.acks.clear();
            self.coded.ranges.clear();
        }
    }

    /// What an empty first anchor follows, if one is due. A vote does not wait for a verdict.
    fn hollow_anchor(
        &mut self,
        tactic: Tactic,
        round: Round,
        pen: &Pen,
        view: &View,
    ) -> Option<Name> {
        if tactic.ballot == Ballot::Early {
            return (std::mem::replace(&mut self.opened, view.term) < view.term)
                .then(Name::default);
        }
        if tactic.ballot == Ballot::Ready {
            return Some(Name::default());
        }
        let has_won = view.leader() == Some(pen.config.id) && !view.is_seated();
        (tactic.anchors == Anchors::Stranger && has_won).then(|| Name {
            term: view.term - 1,
            round: round - 1,
            author: ValidatorId(256),
            ..Name::default()
        })
    }

    fn body(&mut self, tactic: Tactic, round: Round, face: Face, pen: &Pen, view: &View) -> Body {
        let payload = match tactic.acks {
            _ if face == Face::Second => invented(round, pen),
            Acks::Honest if pen.config.chain.protocol().preview.parcels => self.coded.payload(),
            Acks::Honest => Statement { acks: self.acks.clone() }.payload(),
            Acks::None => Bytes::new(),
            Acks::Invented => invented(round, pen),
        };
        // Citing no honest vertex puts off the moment when it is owed, and helps to have it doubted.
        // Citing the liars' keeps them from being doubted, and draws fetches that go unanswered.
        let is_fair = tactic.ballot == Ballot::Blank;
        let cited = |back| -> ValidatorSet {
            if tactic.show == Show::Sleepless {
                ValidatorSet::EMPTY
            } else if is_fair {
                view.authors(round - back)
            } else {
                view.authors(round - back) & pen.liars
            }
        };
        let term = term_of(tactic, round, view);
        self.ticket.take_if(|(drawn, _)| *drawn != term);
        let draw = || (term, Ticket::draw(&pen.config.key, pen.epoch.lot_of(term)));
        let shows_ticket =
            !view.is_seated() || matches!(tactic.ballot, Ballot::Early | Ballot::Ready);
        let ticket = shows_ticket.then(|| self.ticket.get_or_insert_with(draw).1);
        let stamp = face.stamp(pen.now.timestamp);
        let payload = Note::add_to_payload(&pen.notes, payload);
        Body { stamp, ticket, payload, edges: Rounds((1..=EDGES).map(cited).collect()) }
    }
}

fn term_of(tactic: Tactic, round: Round, view: &View) -> u64 {
    view.term + u64::from(tactic.ballot == Ballot::Ready && view.most_wishes_since(round) > 0)
}

fn marks(tactic: Tactic, round: Round, face: Face, pen: &Pen, view: &View) -> Marks {
    let blank = Marks { term: term_of(tactic, round, view), ..Marks::default() };
    let liar_leads = view.leader().is_some_and(|leader| pen.liars.contains(leader));
    match tactic.ballot {
        Ballot::Blank | Ballot::Ready => blank,
        Ballot::Early => Marks { wish: true, ..blank },
        Ballot::Partisan if !liar_leads => Marks { wish: true, ..blank },
        _ => view.anchor_below(round, face).map_or(blank, |anchor| {
            let (hold, lock) = (anchor.round, anchor.rank());
            Marks { vote: Some(anchor), hold, lock, commit: lock, ..blank }
        }),
    }
}

/// The largest payload. Each liar invents other parcels, in the names of honest carriers.
pub(super) fn invented(round: Round, pen: &Pen) -> Bytes {
    if pen.config.chain.protocol().preview.parcels {
        return super::pieces::invented(round, pen);
    }
    let carriers = Vec::from_iter(pen.victims().iter());
    let invent = |(number, author): (u8, &ValidatorId)| {
        let mut digest = Digest([number; 32]);
        digest.0[..2].copy_from_slice(&pen.config.id.0.to_le_bytes());
        ParcelId {
            slot: Slot { round, author: *author },
            weight: 1 << 18,
            has_deadline: false,
            digest,
        }
    };
    let acks = (0..Statement::MAX_ACKS as u8).zip(carriers.iter().cycle()).map(invent).collect();
    Statement { acks }.encode()
}

/// A leader pings three times in the sixth of a timeout for which it may be silent.
pub(super) fn ping_interval(pen: &Pen) -> Duration {
    pen.epoch.params.timeout / 18
}
