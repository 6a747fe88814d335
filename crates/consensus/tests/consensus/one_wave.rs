//! An exhaustive check of the commit rule: every wave that four validators can build, one of them a liar, as
//! every validator could see it. The real [`decide`] judges each view, and all must agree.
//!
//! The anchor is in round 1, the votes are in round 2, and so on up to the judge in round 5. Three things keep
//! the number of waves small.
//!
//! - Vertices of one [`Kind`] are interchangeable, so one choice of parents stands for each kind.
//! - A vertex need not cite its own author's last, so within a round the honest are interchangeable too. So
//!   are the anchor's two twins.
//! - The liar signs a twin of every kind in every round. One that signs fewer is a view that lacks the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use tidewater_consensus::testing::{Built, Fixture, all_anchors, slot};
use tidewater_consensus::{Decision, Graph, Verdict, Vertex, decide};
use tidewater_types::{Round, ValidatorId};

const LIAR: usize = 0;
const HONEST: [usize; 3] = [1, 2, 3];
const QUORUM: usize = 3;
const ONE_HONEST: usize = 2;
const JUDGES_ROUND: u64 = 5;

/// Vertices of one wave, as bits. Parents have lower numbers than their children.
type Set = u32;

fn members(set: Set) -> impl DoubleEndedIterator<Item = usize> {
    (0..Set::BITS as usize).filter(move |number| set >> number & 1 == 1)
}

/// What a vertex is to the two twins of the anchor, in the words of `docs/protocol.md`. It only chooses the waves,
/// and plays no part in a verdict.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Kind {
    /// It is the twin, or votes for it, or cites a vote for it.
    reaches: [bool; 2],
    /// It is a certificate, or has one in its history.
    certifies: [bool; 2],
    /// The same for late certificates.
    certifies_late: [bool; 2],
}

#[derive(Clone)]
struct Signed {
    built: Built,
    kind: Kind,
    parents: Set,
}

#[derive(Clone)]
struct Wave<'a> {
    fixture: &'a Fixture,
    leader: usize,
    vertices: Vec<Signed>,
}

/// How much was explored. The check proves nothing about a verdict that it never meets.
#[derive(Debug, Default)]
struct Coverage {
    waves: u64,
    views: u64,
    /// Whether it was direct, and whether it was a commit.
    verdicts: BTreeSet<(bool, bool)>,
    /// Views in which `f + 1` honest votes, and no more, had to commit the anchor.
    forced: u64,
}

impl Coverage {
    fn add(&mut self, other: Self) {
        self.waves += other.waves;
        self.views += other.views;
        self.verdicts.extend(other.verdicts);
        self.forced += other.forced;
    }
}

impl<'a> Wave<'a> {
    fn begin(fixture: &'a Fixture, leader: usize) -> Self {
        let mut wave = Self { fixture, leader, vertices: Vec::new() };
        for (author, twin) in HONEST.map(|id| (id, 0)).into_iter().chain([(LIAR, 0), (LIAR, 1)]) {
            let reaches = [0, 1].map(|which| author == leader && twin == which);
            wave.sign(1, author, twin, Kind { reaches, ..Kind::default() }, 0);
        }
        wave
    }

    fn sign(&mut self, round: u64, author: usize, twin: u8, kind: Kind, parents: Set) {
        let built = self.fixture.build(slot(round, author), twin, self.cite(parents));
        self.vertices.push(Signed { built, kind, parents });
    }

    fn cite(&self, parents: Set) -> Vec<Vertex> {
        members(parents).map(|at| self.vertices[at].built.vertex().clone()).collect()
    }

    fn place(&self, number: usize) -> (u64, usize) {
        let vertex = self.vertices[number].built.vertex();
        (vertex.round().0, vertex.author().index())
    }

    fn round(&self, round: u64) -> Set {
        (0..self.vertices.len()).filter(|at| self.place(*at).0 == round).map(|at| 1 << at).sum()
    }

    fn authors(&self, set: Set) -> usize {
        BTreeSet::from_iter(members(set).map(|at| self.place(at).1)).len()
    }

    fn honest_votes(&self, twin: usize) -> usize {
        let honest = members(self.round(2)).filter(|at| self.place(*at).1 != LIAR);
        honest.filter(|at| self.vertices[*at].kind.reaches[twin]).count()
    }

    /// Every kind that a valid vertex of `round` can be of, each with parents that make it so.
    fn kinds(&self, round: u64) -> Vec<(Kind, Set)> {
        let valid = subsets(self.round(round - 1)).filter(|set| {
            set.count_ones() as usize >= QUORUM && set.count_ones() as usize == self.authors(*set)
        });
        Vec::from_iter(BTreeMap::from_iter(valid.map(|set| (self.kind(round, set), set))))
    }

    fn kind(&self, round: u64, parents: Set) -> Kind {
        let count = |counts: &dyn Fn(Kind) -> bool| {
            members(parents).filter(|at| counts(self.vertices[*at].kind)).count()
        };
        let mut kind = Kind::default();
        for twin in [0, 1] {
            let reaching = count(&|parent| parent.reaches[twin]);
            let supporters = count(&|parent| parent.reaches[twin] && !parent.reaches[1 - twin]);
            kind.reaches[twin] = round < 4 && reaching > 0;
            kind.certifies[twin] =
                round == 3 && reaching >= QUORUM || count(&|parent| parent.certifies[twin]) > 0;
            kind.certifies_late[twin] = round == 4 && supporters >= QUORUM
                || count(&|parent| parent.certifies_late[twin]) > 0;
        }
        kind
    }

    /// Every way of adding `round`.
    fn continuations(&self, round: u64) -> Vec<Self> {
        let (kinds, mut lies) = (self.kinds(round), self.clone());
        for (twin, (kind, parents)) in kinds.iter().enumerate() {
            lies.sign(round, LIAR, twin as u8, *kind, *parents);
        }
        let add_honest = |choice: [usize; 3]| {
            let mut wave = lies.clone();
            for (author, (kind, parents)) in HONEST.into_iter().zip(choice.map(|at| kinds[at])) {
                wave.sign(round, author, 0, kind, parents);
            }
            wave
        };
        let n = kinds.len();
        let choices = (0..n).flat_map(|a| (a..n).flat_map(move |b| (b..n).map(move |c| [a, b, c])));
        choices.map(add_honest).collect()
    }

    /// Every part of the wave that holds the parents of all its vertices, and a quorum of round 3, without which
    /// nothing is decided.
    fn views(&self) -> Vec<Set> {
        let mut views = vec![0];
        for round in [4, 3, 2] {
            let widen = |view: Set| {
                let view = members(view).fold(view, |view, at| view | self.vertices[at].parents);
                subsets(self.round(round) & !view).map(move |more| view | more)
            };
            views = views.into_iter().flat_map(widen).collect();
            views.retain(|view| round > 3 || self.authors(view & self.round(3)) >= QUORUM);
        }
        views.into_iter().map(|view| view | self.round(1)).collect()
    }

    /// A judge with these parents, and two rounds that commit it. They add nothing of the wave to its history.
    fn judge(&self, parents: Set) -> Vec<Built> {
        let (mut all, mut parents) = (Vec::new(), self.cite(parents));
        for round in JUDGES_ROUND..JUDGES_ROUND + 3 {
            let built = HONEST.map(|id| self.fixture.build(slot(round, id), 0, parents.clone()));
            parents = built.iter().map(|built| built.vertex().clone()).collect();
            all.extend(built);
        }
        all
    }

    /// What a validator decides of the anchor's slot, when twins reach it in one order and in the opposite one. The
    /// liar leads round 4, which is too early to judge.
    fn decisions(&self, view: Set, later: &[Built]) -> [Decision; 2] {
        let leaders = |round: Round| match round.0 {
            1 => vec![ValidatorId(self.leader as u16)],
            4 => vec![ValidatorId(LIAR as u16)],
            JUDGES_ROUND => vec![ValidatorId(HONEST[0] as u16)],
            _ => Vec::new(),
        };
        [1, -1].map(|direction| {
            let mut arrivals = Vec::from_iter(members(view));
            arrivals.sort_by_key(|at| (self.place(*at).0, direction * *at as isize));
            let mut graph = Graph::new(self.fixture.chain.committee());
            for built in arrivals.into_iter().map(|at| &self.vertices[at].built).chain(later) {
                assert!(built.accept(&mut graph));
            }
            decide(&graph, Round(1), Round(JUDGES_ROUND), leaders)[0]
        })
    }

    fn check(&self) -> Coverage {
        let honest_votes = self.honest_votes(0);
        let must_commit = self.leader != LIAR && honest_votes >= ONE_HONEST;
        let views = self.views();
        let mut coverage = Coverage { waves: 1, ..Coverage::default() };

        let mut direct = None;
        for &view in &views {
            for decision in self.decisions(view, &[]) {
                if must_commit && self.authors(view & self.round(4)) >= QUORUM {
                    assert!(decision.committed().is_some(), "no commit in {}", self.show(view));
                    coverage.forced += u64::from(honest_votes == ONE_HONEST);
                }
                self.agree(&mut direct, view, decision, &mut coverage);
            }
        }
        // Only one judge is ever committed, so two judges may differ. Each must agree with every direct decision.
        let mut committed = BTreeSet::new();
        for (_, parents) in self.kinds(JUDGES_ROUND) {
            let (later, mut first) = (self.judge(parents), direct);
            for &view in views.iter().filter(|view| *view & parents == parents) {
                for decision in self.decisions(view, &later) {
                    assert!(decision.verdict.is_some(), "no verdict in {}", self.show(view));
                    committed.extend(decision.committed());
                    self.agree(&mut first, view, decision, &mut coverage);
                }
            }
        }
        assert!(committed.len() <= 1, "two twins are certified in {}", self.show(Set::MAX));
        coverage
    }

    /// Holds a decision to the `first` verdict that any view came to.
    fn agree(
        &self,
        first: &mut Option<(Set, Decision)>,
        view: Set,
        decision: Decision,
        coverage: &mut Coverage,
    ) {
        coverage.views += 1;
        let Some(verdict) = decision.verdict else { return };
        coverage.verdicts.insert((decision.direct, verdict != Verdict::Skip));
        let (other_view, other) = *first.get_or_insert((view, decision));
        assert!(
            other.verdict == decision.verdict,
            "a fork: {other:?} in {}\nand {decision:?} in {}",
            self.show(other_view),
            self.show(view)
        );
    }

    /// A view in the notation of `tests/graphs`.
    fn show(&self, view: Set) -> String {
        let name = |at: usize| {
            let twin = self.vertices[at].built.vertex().salt()[0];
            format!("{}{} ", char::from(b'a' + self.place(at).1 as u8), "'".repeat(twin.into()))
        };
        let line = |at: usize| {
            let parents = String::from_iter(members(self.vertices[at].parents).map(name));
            format!("\nround {}: {}cites {parents}", self.place(at).0, name(at))
        };
        members(view & !self.round(1)).filter(|at| *at < self.vertices.len()).map(line).collect()
    }
}

fn subsets(of: Set) -> impl Iterator<Item = Set> {
    std::iter::successors(Some(of), move |set| Some(set.checked_sub(1)? & of))
}

/// Checks every wave of this leader, with a thread for each way in which the honest can vote.
fn explore(leader: usize) -> Coverage {
    let (fixture, coverage) = (Fixture::new(4, all_anchors(8)), Mutex::new(Coverage::default()));
    let mut votings = Wave::begin(&fixture, leader).continuations(2);
    votings.retain(|wave| wave.honest_votes(0) >= wave.honest_votes(1));
    std::thread::scope(|scope| {
        for voting in &votings {
            scope.spawn(|| {
                for wave in voting.continuations(3).iter().flat_map(|wave| wave.continuations(4)) {
                    let of_wave = wave.check();
                    coverage.lock().unwrap().add(of_wave);
                }
            });
        }
    });
    let coverage = coverage.into_inner().unwrap();
    println!("{coverage:?}");
    assert_eq!(coverage.verdicts.len(), 4, "some way of deciding was never met");
    coverage
}

#[test]
fn all_views_agree_on_a_liars_anchor_with_a_twin() {
    explore(LIAR);
}

#[test]
fn all_views_agree_on_an_honest_anchor_and_f_plus_one_honest_votes_commit_it() {
    assert!(explore(HONEST[0]).forced > 0);
}
