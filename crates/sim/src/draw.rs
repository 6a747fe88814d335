//! The random generation of a test case, called a plan, from a seed: its settings, its faulty
//! validators and its schedule of faults.

use std::sync::Arc;
use std::time::Duration;

use clap::ValueEnum;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_adversary::{Means, Scheme};
use tidewater_consensus::Orderer;
use tidewater_store::Retention;
use tidewater_types::protocol::MAX_PARCEL_WEIGHT;
use tidewater_types::{Committee, Protocol, Round, ValidatorSet};
use tidewater_validator::Tuning;
use tidewater_workload::Behaviour;

use super::bounds::Bounds;
use super::path::{Links, Map};
use super::plan::{Crash, Fault, Harm, Moment, Plan, Traitor, ms, pick};
use super::serving_fault::ServingFault;

/// How many kinds of incident [`Plan::draw_incident`] knows.
const KINDS: u32 = 16;
const PRELUDE: Duration = Duration::from_secs(8);
/// How long liars may stop the heights. The pauses of lockstep do not shrink on a faster network.
const LONGEST_STALL: Duration = Duration::from_secs(6);

/// How much a seed throws at the protocol, and asks of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Rigour {
    /// Liars only tamper with what an honest validator says, and the bounds are demanded only
    /// where there are no traitors.
    Modest,
    /// Liars of every kind that needs no long preparation, who choose their links, and the bounds in
    /// every run.
    Full,
    /// The same faults, but `f` liars all attack the bounds on history and memory, and are first given
    /// the time to strike.
    Cargo,
    /// The same faults, but `f` liars all try to stop the heights. In half the seeds they are the first
    /// to lead.
    Stalls,
    /// The same faults, and then an outage that is long enough for checkpoints to ripen and heights to
    /// be pruned. The traitors serve history badly.
    Returns,
}

impl Rigour {
    /// What the protocol stands up to. The tests hold it to this, and `sim` does by default.
    pub const MET: Self = Self::Full;
}

/// Timers from half the usual to half as much again, and budgets down to half. A round's waits
/// vary less: the bounds are the targets, and those are set for waits that suit the network.
fn draw_tuning(mut tuning: Tuning, rng: &mut impl Rng) -> Tuning {
    let Tuning {
        waits, tick, stall, check_within, fetch_after, widen_after, parcel_within, ..
    } = &mut tuning;
    // Without this draw, every seed that a test or the journal names would have another plan.
    let unused = &mut Duration::default();
    for timer in [tick, stall, unused, check_within, fetch_after, widen_after, parcel_within] {
        *timer = *timer * pick(rng, &[1, 2, 2, 3]) / 2;
    }
    for wait in [&mut waits.round, &mut waits.grace] {
        *wait = *wait * pick(rng, &[7, 8, 8, 9]) / 8;
    }
    let Tuning { answer_within, accuse_for, ignore_for, acks_within, standby_round, .. } =
        &mut tuning;
    for timer in [answer_within, accuse_for, ignore_for, acks_within, standby_round] {
        *timer = *timer * pick(rng, &[1, 2, 2, 3]) / 2;
    }
    let Tuning { parked_bytes, step_weight, venue_window, executing_bytes, .. } = &mut tuning;
    for budget in [parked_bytes, step_weight, venue_window, executing_bytes] {
        *budget >>= pick(rng, &[0, 0, 1]);
    }
    tuning
}

impl Plan {
    /// The plan of a seed.
    pub fn draw(size: usize, seed: u64, rigour: Rigour) -> Self {
        let mut plan = Self::draw_trouble(size, seed);
        // A stream of its own, so that a seed has the same incidents at either rigour.
        let rng = &mut ChaCha8Rng::seed_from_u64(seed ^ (size as u64) << 48);
        rng.set_stream(1);
        plan.shows_witness = seed.is_multiple_of(2);
        plan.draw_darkness();
        plan.draw_machines(rng);
        plan.protocol.leader_set_size =
            pick(rng, &[1, 3, 8, 8, size]).max(plan.protocol.anchors_per_round);
        plan.protocol.extra_acks_percent = pick(rng, &[0, 0, 0, 10]);
        plan.protocol.height_weight =
            pick(rng, &[MAX_PARCEL_WEIGHT.into(), plan.protocol.height_weight]);
        plan.tuning = draw_tuning(plan.tuning, rng);
        if rng.random_ratio(3, 4) {
            plan.scale_bytes();
        }
        if rigour == Rigour::Full {
            plan.draw_cunning(rng);
        }
        if rigour == Rigour::Cargo {
            plan.draw_smugglers(rng);
        }
        if rigour == Rigour::Stalls {
            plan.draw_stallers(rng);
        }
        if rigour == Rigour::Returns {
            plan.draw_return(rng);
        }
        let needs_time = matches!(rigour, Rigour::Cargo | Rigour::Stalls);
        let is_bounded = rigour != Rigour::Modest || plan.traitors.is_empty();
        if is_bounded && rng.random_ratio(if needs_time { 3 } else { 1 }, 4) {
            plan.put_off_incidents(PRELUDE);
        }
        plan.bounds = is_bounded.then(|| Bounds::of(&plan));
        if let (Rigour::Stalls, Some(bounds)) = (rigour, &mut plan.bounds) {
            bounds.wait = bounds.wait.max(LONGEST_STALL);
        }
        plan
    }

    /// In one seed of five, some validators also go dark, for less or for more than their links last.
    fn draw_darkness(&mut self) {
        let rng = &mut ChaCha8Rng::seed_from_u64(self.seed ^ (self.size as u64) << 48);
        rng.set_stream(2);
        if rng.random_ratio(1, 5) {
            let most = Committee::of(self.size).max_faulty();
            let victims = self.any(pick(rng, &[1, most, most, most + 1]), rng);
            let at = self.calm.mul_f64(rng.random());
            self.add(at, ms(rng.random_range(1..7000)), victims, Fault::Darkness);
        }
    }

    fn draw_machines(&mut self, rng: &mut impl Rng) {
        self.links = Links {
            loss: pick(rng, &[0.0, 0.001, 0.001, 0.01]),
            jitter: ms(pick(rng, &[0, 4, 4, 20])),
            repeats: pick(rng, &[0.0, 0.01, 0.2]),
            uplink_mbit: pick(rng, &[200, 1000, 1000]),
            copies: pick(rng, &[2, 3]),
            ..self.links
        };
        self.execution_threads = pick(rng, &[1, 1, 1, 1, 1, 1, 2, 3]);
        self.rate = pick(rng, &[0, 0, 0, 100]) * self.size as u64;
    }

    /// In half the seeds that have liars, they are of any kind. A plot needs numbers, so often all
    /// the traitors join in one.
    fn draw_cunning(&mut self, rng: &mut impl Rng) {
        let Some(from) = self.traitors.values().find_map(|kind| kind.defects_at()) else { return };
        if rng.random() {
            return;
        }
        let mut draw = || match rng.random_range(0..4) {
            0 => Traitor::Schemer(from),
            _ => Traitor::Liar(pick(rng, Behaviour::without_cargo()), from),
        };
        let (kinds, all_join) = ([draw(), draw(), draw()], rng.random());
        for kind in self.traitors.values_mut() {
            if all_join {
                *kind = kinds[0];
            } else if kind.defects_at().is_some() {
                *kind = pick(rng, &kinds);
            }
        }
        self.scheme = Some(Arc::new(Scheme::draw(Means::Mixed, rng)));
        self.liars_sit = rng.random_ratio(1, 4);
        if rng.random_ratio(1, 4) {
            let honest =
                Committee::of(self.size).members().filter(|id| !self.traitors.contains_key(id));
            let honest = Vec::from_iter(honest);
            let some = rng.random_range(1..honest.len());
            let count = pick(rng, &[some, honest.len() - 1]);
            self.snubbed = honest.sample(rng, count).copied().collect();
        }
    }

    /// These attacks need the whole crew, so the other traitors make way for it.
    fn draw_smugglers(&mut self, rng: &mut impl Rng) {
        let from = ms(rng.random_range(0..1000));
        let kind = match rng.random_range(0..4) {
            0 => Traitor::Schemer(from),
            _ => Traitor::Liar(pick(rng, Behaviour::against_the_bounds()), from),
        };
        let crew = self.any(Committee::of(self.size).max_faulty(), rng);
        self.traitors = crew.iter().map(|id| (id, kind)).collect();
        self.scheme = Some(Arc::new(Scheme::draw(Means::Cargo, rng)));
    }

    /// Some of these plots need both primaries.
    fn draw_stallers(&mut self, rng: &mut impl Rng) {
        let from = ms(rng.random_range(0..1000));
        let kind = Traitor::Liar(pick(rng, Behaviour::against_the_heights()), from);
        let committee = Committee::of(self.size);
        let orderer = Orderer::genesis(committee, self.protocol);
        let primaries = [2, 3].map(|round| orderer.leaders_of(Round(round))[0]);
        let mut crew = ValidatorSet::from_iter(
            primaries.into_iter().take(pick(rng, &[0, committee.max_faulty()])),
        );
        while crew.len() < committee.max_faulty() {
            crew |= self.any(1, rng);
        }
        self.traitors = crew.iter().map(|id| (id, kind)).collect();
    }

    /// In half the seeds more go down just as those return, so that the chain may
    /// wait for them, and makes no more checkpoints.
    fn draw_return(&mut self, rng: &mut impl Rng) {
        let most = Committee::of(self.size).max_faulty();
        let crew = self.any(pick(rng, &[most.saturating_sub(1), most]), rng);
        let source = |id| (id, Traitor::BadSource(pick(rng, ServingFault::value_variants())));
        self.traitors = crew.iter().map(source).collect();
        let (at, lasts) = (self.calm.mul_f64(rng.random()), ms(rng.random_range(8000..20_000)));
        let harm = pick(rng, &[None, Some(Harm::Wipe), Some(Harm::Damage)]);
        let crash = Crash { moment: Moment::Now, power_cut: rng.random(), harm };
        self.add(at, lasts, self.any(pick(rng, &[1, most]), rng), Fault::Crash(crash));
        if rng.random() {
            let victims = self.any(pick(rng, &[1, most, self.size]), rng);
            self.add(
                at + lasts - ms(1),
                ms(2000),
                victims,
                Fault::Crash(Crash { harm: None, ..crash }),
            );
        }
    }

    /// Leaves the liars alone with the chain at first, so that the bounds cover their onset.
    fn put_off_incidents(&mut self, by: Duration) {
        self.incidents.iter_mut().for_each(|incident| incident.at += by);
        self.calm += by;
    }

    /// Each seed draws from only some kinds of fault, so that rare mixtures come up.
    fn draw_trouble(size: usize, seed: u64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed ^ (size as u64) << 48);
        let mut plan = Self {
            protocol: Protocol {
                collection_depth: pick(rng, &[4, 6, 6, 6, 7, 12, 32]),
                anchors_per_round: pick(rng, &[1, 1, 2, 4, size]),
                anchor_pool_percent: pick(rng, &[1, 34, 67, 100]),
                checkpoint_heights: pick(rng, &[3, 8, 16, 16, 4096]),
                checkpoint_transactions: pick(rng, &[500, 8_000_000]),
                ..Protocol::default()
            },
            retention: pick(
                rng,
                &[Retention::Archive, Retention::Bytes(0), Retention::Bytes(1 << 19)],
            ),
            ..Self::quiet(size, seed)
        };
        plan.tuning.waits.min_round = ms(pick(rng, &[40, 70, 100]));
        plan.links.map = Map::Square(ms(pick(rng, &[2, 40, 90, 150])));
        // A round of a large committee is dear, so it gets fewer.
        let spans: &[u64] =
            if size > 32 { &[4000] } else { &[3000, 5000, 5000, 8000, 8000, 20_000] };
        let span_ms = pick(rng, spans);
        plan.draw_traitors(span_ms, rng);

        let kinds: Vec<_> =
            (0..rng.random_range(1..8)).map(|_| rng.random_range(0..KINDS)).collect();
        for _ in 0..rng.random_range(1..4 + span_ms / 700) {
            let at = rng.random_range(0..span_ms);
            let longest = pick(rng, &[200, 1500, span_ms]).min(span_ms - at + 500);
            let lasts = ms(rng.random_range(1..longest));
            plan.draw_incident(pick(rng, &kinds), ms(at), lasts, rng);
        }
        plan
    }

    fn draw_traitors(&mut self, span_ms: u64, rng: &mut impl Rng) {
        let most = Committee::of(self.size).max_faulty();
        let some = rng.random_range(0..=most);
        let count = pick(rng, &[0, some, most.saturating_sub(1), most, most]);
        let mut draw = || match rng.random_range(0..10) {
            0..5 => {
                let behaviour = pick(rng, &Behaviour::TAMPERERS);
                Traitor::Liar(behaviour, ms(rng.random_range(0..span_ms / 2)))
            }
            5..8 => Traitor::Twin,
            8 => Traitor::FalseWitness,
            _ => Traitor::Mortal,
        };
        let kinds = [draw(), draw(), draw()];
        let kinds = &kinds[..rng.random_range(1..=3)];
        for id in self.any(count, rng).iter() {
            self.traitors.insert(id, pick(rng, kinds));
        }
    }

    fn draw_incident(&mut self, kind: u32, at: Duration, mut lasts: Duration, rng: &mut impl Rng) {
        let most = Committee::of(self.size).max_faulty();
        let some = rng.random_range(1..=self.size);
        let count = pick(rng, &[1, 1, most, most + 1, some, self.size]);
        let (mut victims, everyone) = (self.any(count, rng), self.any(self.size, rng));
        let moments =
            [Moment::Now, Moment::Proposal, Moment::DiskOperation(rng.random_range(0..24))];
        let crash = Crash { moment: pick(rng, &moments), power_cut: rng.random(), harm: None };
        let fault = match kind {
            0 => Fault::Cut(everyone - victims),
            1 => Fault::Cut(self.any(rng.random_range(1..=self.size), rng)),
            2 => Fault::Storm {
                loss: pick(rng, &[0.0, 0.0, 0.02, 0.3]),
                jitter: ms(pick(rng, &[100, 400, 2000])),
            },
            3 => Fault::Deafness,
            4 => Fault::Hoarding,
            5 => Fault::Pause,
            6 => Fault::Sloth,
            7 => Fault::Skew(pick(rng, &[-3_600_000, -2000, 2000, 3_600_000])),
            8 => Fault::FullDisk(rng.random_range(0..60_000)),
            9 => Fault::Crash(crash),
            10 => {
                victims = everyone;
                Fault::Crash(Crash { power_cut: true, ..crash })
            }
            11 => {
                // An outage that leaves a quorum up, and is long enough for it to prune.
                (victims, lasts) = (self.any(count.min(most), rng), lasts + ms(2500));
                let moment = Moment::CatchUp(rng.random_range(0..6));
                let again = Fault::Crash(Crash { moment, ..crash });
                self.add(at + lasts - ms(1), ms(rng.random_range(500..1500)), victims, again);
                let harm = pick(rng, &[None, None, Some(Harm::Wipe), Some(Harm::Damage)]);
                Fault::Crash(Crash { moment: Moment::Now, harm, ..crash })
            }
            12 => {
                self.add(at.mul_f64(rng.random::<f64>().sqrt()), ms(0), victims, Fault::Backup);
                Fault::Crash(Crash { harm: Some(Harm::RollBack), ..crash })
            }
            13 => Fault::Crash(Crash { harm: Some(Harm::Damage), ..crash }),
            14 => Fault::Crash(Crash { harm: Some(Harm::Wipe), ..crash }),
            _ => return self.draw_ambush(at, lasts, rng),
        };
        self.add(at, lasts, victims, fault);
    }

    /// The hardest case for coming back. A validator's last vertex is lost on its way, its disk is
    /// wiped, and at first it hears only from some who have not seen the rounds before.
    fn draw_ambush(&mut self, at: Duration, lasts: Duration, rng: &mut impl Rng) {
        let committee = Committee::of(self.size);
        let victim = self.any(1, rng);
        let stale = self.any(committee.max_faulty(), rng) - victim;
        let current = committee.members().collect::<ValidatorSet>() - stale - victim;
        let (unheard, wiped) = (at + ms(500), at + ms(500 + rng.random_range(0..300)));
        let healed = wiped + ms(400) + lasts / 4;
        let wipe = Crash { moment: Moment::Now, power_cut: false, harm: Some(Harm::Wipe) };
        self.add(at, wiped - at, stale, Fault::Cut(victim));
        self.add(at, healed - at + ms(rng.random_range(0..500)), stale, Fault::Cut(current));
        self.add(unheard, wiped - unheard, victim, Fault::Storm { loss: 1.0, jitter: ms(0) });
        self.add(wiped, ms(10), victim, Fault::Crash(wipe));
        self.add(wiped, healed - wiped, victim, Fault::Cut(current));
    }
}
