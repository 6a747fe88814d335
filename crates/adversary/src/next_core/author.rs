//! Writes a liar's own vertices, in the place of its real validator's and at a pace of its own.

use std::time::Duration;

use bytes::Bytes;
use tidewater_consensus::Statement;
use tidewater_ordering::{Body, EDGES, Head, Marks, Rounds, Vertex};
use tidewater_types::{Digest, ParcelId, Round, Slot, Ticket, ValidatorId, ValidatorSet, Wire};

use super::lead::Lead;
use super::pen::Pen;
use super::show::{self, Ride};
use super::tactic::{Acks, Anchors, Ballot, Tactic};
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
            let faces = show::faces(tactic, round, pen, view);
            let leads = view.leader() == Some(pen.config.id) && tactic.anchors != Anchors::None;
            let anchors = faces.iter().map(|face| {
                leads.then(|| self.lead.draft(tactic.anchors, round, *face, pen, view)).flatten()
            });
            let anchors = Vec::from_iter(anchors);
            let may_wait = round + EDGES / 2 > view.frontier;
            if leads && anchors[0].is_none() && self.lead.has_begun(view.term) && may_wait {
                return;
            }
            for (face, anchor) in faces.iter().copied().zip(anchors) {
                let head =
                    Head { round, marks: marks(tactic, round, face, pen, view), ..Head::default() };
                let body = self.body(tactic, round, face, pen, view);
                let vertex = pen.sign(head, body, anchor);
                self.lead.extend(&vertex, face, pen, view);
                view.note(&vertex, pen);
                pen.count(pen.victims());
                show::publish(tactic, &vertex, face, pen, view, &mut self.ride);
            }
            self.last = round;
            self.acks.clear();
            self.coded.ranges.clear();
        }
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
            if is_fair {
                view.authors(round - back)
            } else {
                view.authors(round - back) & pen.liars
            }
        };
        self.ticket.take_if(|(term, _)| *term != view.term);
        let draw = || (view.term, Ticket::draw(&pen.config.key, pen.epoch.lot_of(view.term)));
        let ticket = (!view.is_seated()).then(|| self.ticket.get_or_insert_with(draw).1);
        let stamp = face.stamp(pen.now.timestamp);
        Body { stamp, ticket, payload, edges: Rounds((1..=EDGES).map(cited).collect()) }
    }
}

fn marks(tactic: Tactic, round: Round, face: Face, pen: &Pen, view: &View) -> Marks {
    let blank = Marks { term: view.term, ..Marks::default() };
    let liar_leads = view.leader().is_some_and(|leader| pen.liars.contains(leader));
    match tactic.ballot {
        Ballot::Blank => blank,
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
