//! What a liar has overheard: the latest rounds, the term, its leader, and who is near that leader.
//!
//! Liars share no channel but their links. They act together because each works out the same from
//! the same view. No signature is checked here, since only liars forge, and never to each other.

use std::collections::BTreeMap;

use tidewater_node::DelayProfile;
use tidewater_ordering::{Name, Vertex};
use tidewater_types::{Lot, Round, Timestamp, ValidatorId, ValidatorSet};

use super::pen::Pen;

const REMEMBERED_ROUNDS: u64 = 64;

/// Which of two twins a vertex is. A liar says so to the others in the last bit of its stamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Face {
    First,
    Second,
}

impl Face {
    pub fn stamp(self, now: Timestamp) -> Timestamp {
        Timestamp(now.0 & !1 | self as u64)
    }
}

#[derive(Default)]
struct Row {
    vertices: BTreeMap<(ValidatorId, Face), Vertex>,
    authors: ValidatorSet,
    /// The honest validators that wish for the next term in it.
    wishers: ValidatorSet,
}

#[derive(Default)]
pub(super) struct View {
    rows: BTreeMap<Round, Row>,
    /// The highest round and term of any honest validator.
    pub frontier: Round,
    pub term: u64,
    /// Whom an honest validator has voted for in that term.
    voted: Option<ValidatorId>,
    /// Whose tickets of that term have been seen, and the lowest.
    drawn: ValidatorSet,
    lowest: Option<(Lot, ValidatorId)>,
    /// The honest validators by their distance from a leader, the nearest first.
    by_distance: (Option<ValidatorId>, Vec<ValidatorId>),
}

impl View {
    pub fn note(&mut self, vertex: &Vertex, pen: &Pen) {
        let (head, is_honest) = (&vertex.head, !pen.liars.contains(vertex.head.author));
        if is_honest {
            self.frontier = self.frontier.max(head.round);
            if head.marks.term > self.term {
                self.term = head.marks.term;
                (self.voted, self.drawn, self.lowest) = Default::default();
            }
        }
        if head.marks.term == self.term {
            let vote = head.marks.vote.filter(|_| is_honest);
            self.voted = vote.map(|vote| vote.author).or(self.voted);
            if let Some(ticket) = vertex.body.ticket.filter(|_| self.voted.is_none())
                && self.drawn.insert(head.author)
            {
                let drawn = ticket.lot().map(|lot| (lot, head.author));
                self.lowest = self.lowest.into_iter().chain(drawn).min();
            }
        }
        self.take_bearings(pen);

        let is_second = !is_honest && Face::Second.stamp(vertex.body.stamp) == vertex.body.stamp;
        let face = if is_second { Face::Second } else { Face::First };
        let row = self.rows.entry(head.round).or_default();
        row.authors.insert(head.author);
        row.vertices.entry((head.author, face)).or_insert_with(|| vertex.clone());
        if is_honest && head.marks.wish {
            row.wishers.insert(head.author);
        }
        let floor = self.frontier - REMEMBERED_ROUNDS;
        while self.rows.first_key_value().is_some_and(|(round, _)| *round < floor) {
            self.rows.pop_first();
        }
    }

    /// Enters the next term as soon as the liars' wishes, which they have signed up to `last`, make
    /// a majority with the honest ones.
    pub fn foresee_term(&mut self, last: Round, pen: &Pen) {
        let has_enough = |(_, row): (_, &Row)| {
            let heads = row.vertices.values().map(|vertex| &vertex.head);
            let wishes =
                heads.filter(|it| row.wishers.contains(it.author) && it.marks.term == self.term);
            wishes.count() + pen.liars.len() > pen.epoch.committee().size() / 2
        };
        if self.rows.range(..=last).any(has_enough) {
            self.term += 1;
            (self.voted, self.drawn, self.lowest) = Default::default();
        }
    }

    /// The liars know the map of `internet`. On any other network it is merely an order they share.
    fn take_bearings(&mut self, pen: &Pen) {
        if let Some(leader) = self.leader().filter(|it| self.by_distance.0 != Some(*it)) {
            let (map, mut victims) = (DelayProfile::world(), Vec::from_iter(pen.victims().iter()));
            victims.sort_by_key(|id| (*id != leader, map.one_way(leader.index(), id.index())));
            self.by_distance = (Some(leader), victims);
        }
    }

    pub fn leader(&self) -> Option<ValidatorId> {
        self.voted.or(self.lowest.map(|(_, author)| author))
    }

    /// Whether an honest validator has voted in this term, so that tickets no longer matter.
    pub fn is_seated(&self) -> bool {
        self.voted.is_some()
    }

    /// The honest validators, the nearest to the leader first.
    pub fn nearest(&self) -> impl DoubleEndedIterator<Item = ValidatorId> {
        self.by_distance.1.iter().copied()
    }

    pub fn authors(&self, round: Round) -> ValidatorSet {
        self.rows.get(&round).map(|row| row.authors).unwrap_or_default()
    }

    /// The most honest wishes that any round from `first` on has.
    pub fn most_wishes_since(&self, first: Round) -> usize {
        self.rows.range(first..).map(|(_, row)| row.wishers.len()).max().unwrap_or_default()
    }

    /// The vertex of a slot. Of twins, it is the one with this face.
    pub fn get(&self, round: Round, author: ValidatorId, face: Face) -> Option<&Vertex> {
        let vertices = &self.rows.get(&round)?.vertices;
        let mut faces = [face, Face::First, Face::Second].into_iter();
        faces.find_map(|face| vertices.get(&(author, face)))
    }

    /// The leader's last anchor of this term below `round`.
    pub fn anchor_below(&self, round: Round, face: Face) -> Option<Name> {
        let leader = self.leader()?;
        let rounds = self.rows.range(..round).rev();
        let heads = rounds.filter_map(|(round, _)| Some(&self.get(*round, leader, face)?.head));
        let mut heads = heads.take_while(|head| head.marks.term == self.term);
        heads.find(|head| head.link.is_some()).map(|head| head.name())
    }
}
