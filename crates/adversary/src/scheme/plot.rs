//! The interpreter of schemes: a plot that applies a scheme's rules in each round.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::SliceRandom;
use tidewater_types::{Round, ValidatorId, ValidatorSet};

use super::shipping::{Consignment, Hold, Shipment};
use super::{Authors, Choice, Rule, Scheme, Until, Victims, When, Who, Whose};
use crate::{Acks, Canvass, Pact, Pen, Pitch, Plot, Recipe, Stuffing, Word};

/// One liar of a crew that follows a scheme.
pub struct Schemer {
    scheme: Arc<Scheme>,
    /// How each of its recent vertices is let out.
    releases: BTreeMap<Round, Release>,
    /// As the last round that it played has them.
    unlinked: ValidatorSet,
    helped: ValidatorSet,
    pitches: Vec<Pitch>,
    canvass: Canvass,
    hold: Hold,
}

#[derive(Clone, Copy)]
struct Release {
    favoured: ValidatorSet,
    first: Until,
    rest: Until,
}

/// What the rules make of one round.
struct Turn {
    draft: Recipe,
    passes: bool,
    wait: Option<Duration>,
    release: Release,
    twinned: ValidatorSet,
    unlinked: ValidatorSet,
    helped: ValidatorSet,
    dangling: (ValidatorSet, u8),
    forged: ValidatorSet,
    shipments: Vec<Shipment>,
    consignment: Option<Consignment>,
    cites_cargo: bool,
    relayed: ValidatorSet,
    pitches: Vec<Pitch>,
}

impl Turn {
    fn honest(draft: Recipe) -> Self {
        let nobody = ValidatorSet::default();
        Self {
            draft,
            passes: false,
            wait: None,
            release: Release { favoured: nobody, first: Until::Now, rest: Until::Now },
            twinned: nobody,
            unlinked: nobody,
            helped: nobody,
            dangling: (nobody, 0),
            forged: nobody,
            shipments: Vec::new(),
            consignment: None,
            cites_cargo: false,
            relayed: nobody,
            pitches: Vec::new(),
        }
    }
}

impl Schemer {
    /// A liar that has yet to write.
    pub fn new(scheme: Arc<Scheme>) -> Self {
        let (releases, unlinked, helped, pitches, canvass, hold) = Default::default();
        Self { scheme, releases, unlinked, helped, pitches, canvass, hold }
    }

    /// Which period a round is in, and its place there.
    fn place(&self, round: Round) -> (u64, u8) {
        let period = u64::from(self.scheme.period.max(1));
        (round.0 / period, (round.0 % period) as u8)
    }

    fn applies(&self, rule: &Rule, pen: &Pen<'_>, round: Round) -> bool {
        let ((period, place), me, pact) = (self.place(round), pen.me(), pen.pact());
        let rank = pact.crew.iter().take_while(|&id| id != me).count();
        let is_meant = match rule.who {
            Who::All => true,
            Who::Leader => pact.leader() == Some(me),
            Who::Followers => pact.leader() != Some(me),
            Who::Half => rank.is_multiple_of(2),
            Who::OneInTurn => period as usize % pact.crew.len() == rank,
        };
        let is_time = || match rule.when {
            When::Always => true,
            When::Anchor => pen.anchors(round).contains(me),
            When::Backup => pen.leaders_of(round).iter().skip(1).any(|id| *id == me),
            When::NextAnchor => pen.anchors(round + 1).contains(me),
            When::NoAnchor => !pen.anchors(round).contains(me),
            When::Voter => !(pen.anchors(round - 1) & pact.crew).is_empty(),
        };
        is_meant && (rule.rounds.0..rule.rounds.1).contains(&place) && is_time()
    }

    fn victims(&self, which: Victims, pen: &Pen<'_>, round: Round) -> ValidatorSet {
        let (pact, (period, _)) = (pen.pact(), self.place(round));
        let mut all = Vec::from_iter(pact.victims.iter());
        let share = match which {
            Victims::One => return pact.victim(0).into_iter().collect(),
            Victims::OneInTurn => return pact.victim(period).into_iter().collect(),
            Victims::NextAnchor => return pen.anchors(round + 1) & pact.victims,
            Victims::BareQuorum => return pen.bare_quorum(),
            Victims::Nearest(share) => {
                all.sort_by_key(|&id| pen.view().delay(id));
                share
            }
            Victims::Same(share) | Victims::Apart(share) => {
                let seed =
                    if matches!(which, Victims::Same(_)) { u64::MAX } else { pen.me().0.into() };
                all.shuffle(&mut Pact::dice(seed, Round(period)));
                share
            }
        };
        let count = (all.len() * usize::from(share) + 50) / 100;
        all.into_iter().take(count).collect()
    }

    fn turn(&self, pen: &Pen<'_>, round: Round) -> Turn {
        let nobody = ValidatorSet::default();
        let mut turn = Turn::honest(pen.draft(round));
        let victims = |which| self.victims(which, pen, round);
        let bytes = |kb| usize::from(kb) << 10;
        let pitch = |word, whose, which| {
            let others = if whose == Whose::Ours { nobody } else { pen.peers() };
            Pitch { word, of: pen.pact().crew | others, to: victims(which) }
        };
        for rule in self.scheme.rules.iter().filter(|rule| self.applies(rule, pen, round)) {
            let Turn { draft, release, shipments, .. } = &mut turn;
            match rule.choice {
                Choice::Pass => turn.passes = true,
                Choice::Wait(ms) => turn.wait = Some(Duration::from_millis(ms.into())),
                Choice::Shun(authors) => draft.parents = without(authors, draft, pen),
                Choice::CiteLate => draft.late = pen.accomplices(),
                Choice::Sit => draft.carries = false,
                Choice::StuffBytes(kb) => draft.stuffing = Stuffing::Bytes(bytes(kb)),
                Choice::StuffSignatures(kb) => draft.stuffing = Stuffing::Signatures(bytes(kb)),
                Choice::AckNothing => draft.acks = Acks::Nothing,
                Choice::AckInvented => draft.acks = Acks::Invented,
                Choice::Accuse(which) => draft.accusations |= victims(which),
                Choice::Parcels(load, which, count) => {
                    shipments.push(Shipment { load, to: victims(which), count, twinned: false })
                }
                Choice::TwinParcels(load, which) => {
                    shipments.push(Shipment { load, to: victims(which), count: 1, twinned: true })
                }
                Choice::Delay(rest) => *release = Release { favoured: nobody, first: rest, rest },
                Choice::Favour(which, first, rest) => {
                    *release = Release { favoured: victims(which), first, rest }
                }
                Choice::Twin(which) => turn.twinned = victims(which),
                Choice::Link(which) => turn.unlinked = pen.pact().victims - victims(which),
                Choice::Help(which) => turn.helped = victims(which),
                Choice::Dangle(which, count) => turn.dangling = (victims(which), count),
                Choice::Forge(which) => turn.forged = victims(which),
                Choice::Cargo(shape, signers, which) => {
                    turn.consignment = Some(Consignment { shape, signers, to: victims(which) })
                }
                Choice::CiteCargo => {
                    turn.cites_cargo =
                        self.hold.courier.is_done() && !self.hold.signers().is_empty()
                }
                Choice::CiteCargoEarly => turn.cites_cargo = true,
                Choice::CiteHonest => {
                    draft.parents = draft.parents - (pen.accomplices() & pen.peers())
                }
                Choice::AckShare(count) => draft.acks = Acks::PartOfAShare(count.into()),
                Choice::Echo(whose, which) => turn.pitches.push(pitch(Word::Echo, whose, which)),
                Choice::Vouch(whose, which) => turn.pitches.push(pitch(Word::Vouch, whose, which)),
                Choice::Relay(which) => turn.relayed = victims(which),
            }
        }
        turn
    }

    fn write(&mut self, pen: &mut Pen<'_>, turn: Turn) {
        let Turn { mut draft, release, twinned, cites_cargo, .. } = turn;
        let cargo = if cites_cargo { self.hold.take() } else { Vec::new() };
        let is_sent =
            |id: &ValidatorId| pen.accomplices().contains(*id) || release.to(*id) != Until::Never;
        draft.to = draft.to.iter().filter(is_sent).collect();
        pen.write_on(Recipe { to: draft.to - twinned, ..draft }, &cargo);
        if !twinned.is_empty() {
            let parents = without(Authors::Honest, &draft, pen);
            pen.write(Recipe { to: draft.to & twinned, parents, ..draft });
        }
        self.releases.insert(draft.round, release);
        self.releases = self.releases.split_off(&pen.view().floor());
    }

    fn has_come(&self, until: Until, peer: ValidatorId, pen: &Pen<'_>, round: Round) -> bool {
        let arrives_after = |wait: Duration, ms: u16| {
            let aim = wait + Duration::from_millis(ms.into());
            pen.since_quorum(round).is_some_and(|waited| waited + pen.view().delay(peer) >= aim)
        };
        match until {
            Until::Now | Until::Never => true,
            Until::Ms(ms) => arrives_after(Duration::ZERO, ms),
            Until::MsPastGrace(ms) => arrives_after(pen.grace(round), ms),
            Until::Rounds(rounds) => pen.view().top() >= round + u64::from(rounds),
            Until::NextPeriod => self.place(pen.view().top()).0 > self.place(round).0,
        }
    }
}

impl Release {
    fn to(self, peer: ValidatorId) -> Until {
        if self.favoured.contains(peer) { self.first } else { self.rest }
    }
}

/// A draft's parents, less as many of `authors` as a quorum can spare.
fn without(authors: Authors, draft: &Recipe, pen: &Pen<'_>) -> ValidatorSet {
    let (anchors, honest) = (pen.anchors(draft.round - 1), pen.pact().victims);
    let (first, then) = match authors {
        Authors::HonestAnchors => (anchors & honest, ValidatorSet::default()),
        Authors::HonestDeputies => (
            honest & pen.leaders_of(draft.round - 1).into_iter().skip(1).collect(),
            ValidatorSet::default(),
        ),
        Authors::Honest => (anchors & honest, honest - anchors),
        Authors::OurAnchors => (anchors - honest, ValidatorSet::default()),
        Authors::Accomplices => (pen.accomplices() & pen.peers(), ValidatorSet::default()),
    };
    let mut then = Vec::from_iter((then & draft.parents).iter());
    then.shuffle(&mut Pact::dice(pen.me().0.into(), draft.round));
    let spare = draft.parents.len().saturating_sub(pen.committee().quorum());
    draft.parents - (first & draft.parents).iter().chain(then).take(spare).collect()
}

impl Plot for Schemer {
    fn play(&mut self, pen: &mut Pen<'_>, round: Round) -> Option<()> {
        let mut turn = self.turn(pen, round);
        let is_ready = match turn.wait {
            Some(wait) => pen.since_quorum(round - 1)? >= wait,
            None => pen.timely_draft(round).is_some(),
        };
        if turn.cites_cargo {
            // A vertex cites each author once, so it must do without the signers' open vertices.
            let signing = turn.consignment.map(|consignment| consignment.signers(pen));
            turn.draft.parents =
                turn.draft.parents - self.hold.signers() - signing.unwrap_or_default();
        }
        (is_ready && pen.committee().is_quorum(turn.draft.parents)).then_some(())?;
        (self.unlinked, self.helped) = (turn.unlinked, turn.helped);
        self.pitches = std::mem::take(&mut turn.pitches);
        let (dangled, count) = turn.dangling;
        (0..count).for_each(|ahead| pen.send_dangling(round + 1 + u64::from(ahead), dangled));
        if !turn.forged.is_empty() {
            pen.send_false_signatures(turn.forged);
        }
        turn.shipments.iter().for_each(|shipment| shipment.send(pen));
        pen.relay_accomplices(turn.relayed);
        if let Some(consignment) = turn.consignment {
            self.hold.load(pen, round, consignment);
        }
        if !turn.passes {
            self.write(pen, turn);
        }
        Some(())
    }

    fn act(&mut self, pen: &mut Pen<'_>) -> Option<Duration> {
        let words = (!self.pitches.is_empty()).then(|| self.canvass.speak(pen, &self.pitches));
        self.hold.courier.deliver(pen).into_iter().chain(words).min()
    }

    fn audience(&self, pen: &Pen<'_>, round: Round) -> ValidatorSet {
        let Some(release) = self.releases.get(&round) else { return pen.peers() };
        let is_due = |peer: &ValidatorId| self.has_come(release.to(*peer), *peer, pen, round);
        pen.accomplices() | pen.pact().victims.iter().filter(is_due).collect()
    }

    fn links(&self, pen: &Pen<'_>) -> ValidatorSet {
        pen.peers() - self.unlinked
    }

    fn helps(&self, pen: &Pen<'_>) -> ValidatorSet {
        pen.accomplices() | self.helped
    }
}
