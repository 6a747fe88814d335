//! A model of the carriers alone. A round takes 100 ms and certifies a height. A parcel is seen by
//! the others some rounds after it is sent. It is common two rounds after that, and certified after two
//! more if the chain has room.

use std::collections::VecDeque;

use tidewater_types::ValidatorId;

use super::*;
use crate::fixture::config;

const MB: usize = 1 << 20;
/// About a full batch of settles, and the widest.
const FULL: usize = 50 << 10;
const WIDE: usize = 140 << 10;
const HONEST: std::ops::Range<u16> = 50..60;

struct Model {
    limiters: Vec<RateLimiter>,
    round: u64,
    unseen_rounds: u64,
    /// The weight that the chain can certify in a round.
    capacity: usize,
    /// What ten honest venues have carried in a second, through a carrier of their own.
    honest: usize,
    /// The parcels that are not yet certified, oldest first.
    parcels: VecDeque<(Slot, Vec<(VenueId, usize)>)>,
    /// The weight that each carrier has waiting for each venue, in batches of `batch`.
    waiting: Vec<BTreeMap<VenueId, usize>>,
    batch: usize,
}

impl Model {
    fn new(validators: u16, honest: usize, adjust: fn(&mut Config)) -> Self {
        let mut config = config(validators);
        adjust(&mut config);
        let own = |id| RateLimiter::new(&Config { id: ValidatorId(id), ..config.clone() });
        let mut model = Self {
            limiters: (0..validators).map(own).collect(),
            round: 0,
            unseen_rounds: 1,
            capacity: usize::MAX,
            honest,
            parcels: VecDeque::new(),
            waiting: vec![BTreeMap::new(); validators.into()],
            batch: FULL,
        };
        model.run(50);
        model
    }

    /// Gives each of so many carriers this much for a venue.
    fn hand(&mut self, venue: u16, carriers: usize, weight: usize) {
        for waiting in self.waiting.iter_mut().take(carriers) {
            *waiting.entry(VenueId(venue)).or_default() += weight;
        }
    }

    /// What the carriers send in each of so many rounds.
    fn run(&mut self, rounds: usize) -> Vec<usize> {
        (0..rounds).map(|_| self.step()).collect()
    }

    fn step(&mut self) -> usize {
        self.round += 1;
        let (round, height, mut done) = (self.round, Height(self.round), 0);
        let is_due = |slot: &Slot| slot.round.0 + self.unseen_rounds + 4 <= round;
        while let Some((slot, charges)) =
            self.parcels.pop_front_if(|it| done < self.capacity && is_due(&it.0))
        {
            done += charges.iter().map(|(_, weight)| weight).sum::<usize>();
            self.limiters.iter_mut().for_each(|limiter| limiter.ordered(slot, height));
        }
        for (id, limiter) in self.limiters.iter_mut().enumerate() {
            let took =
                Duration::from_millis(100).mul_f64(done as f64 / self.capacity.max(1) as f64);
            limiter.executed(height, 0, took, Duration::from_millis(100 * round));
            limiter.certified(height, Round(0), Duration::from_millis(100 * round));
            limiter.enter(Round(round));
            let seen = self.parcels.iter().filter(|(slot, _)| {
                slot.round.0 + self.unseen_rounds == round && slot.author.index() != id
            });
            for (slot, charges) in seen {
                charges.iter().for_each(|&(venue, weight)| limiter.charge(*slot, venue, weight));
            }
            let common = self.parcels.iter().map(|(slot, _)| *slot);
            let common = common.filter(|slot| slot.round.0 + self.unseen_rounds + 2 == round);
            common.for_each(|slot| limiter.note_sure(slot));
        }
        let slot = |id| Slot { round: Round(round), author: ValidatorId(id as u16) };
        let honest = HONEST.map(|venue| (VenueId(venue), self.honest / 100));
        self.parcels.push_back((slot(self.limiters.len()), honest.collect()));
        (0..self.limiters.len()).map(|id| self.pack(slot(id))).sum()
    }

    fn pack(&mut self, slot: Slot) -> usize {
        let (limiter, batch) = (&mut self.limiters[slot.author.index()], self.batch);
        let (waiting, mut charges) = (&mut self.waiting[slot.author.index()], Vec::new());
        loop {
            let ready = waiting
                .iter_mut()
                .filter(|it| *it.1 >= batch && limiter.allows(*it.0, batch, *it.1));
            let Some((&venue, left)) = ready.min_by_key(|it| limiter.place(*it.0, batch, 0)) else {
                break;
            };
            *left -= batch;
            limiter.carry(slot, venue, batch);
            charges.push((venue, batch));
        }
        waiting.iter().filter(|it| *it.1 >= batch).for_each(|(&venue, _)| limiter.refused(venue));
        let weight = charges.len() * batch;
        self.parcels.extend((weight > 0).then_some((slot, charges)));
        weight
    }

    /// Liars show every carrier this much of a venue's in a parcel that lapses, and again in one that is never ordered.
    fn hoard(&mut self, venue: u16, weight: usize) {
        for limiter in &mut self.limiters {
            for round in [Round(0), Round(u64::MAX)] {
                limiter.charge(Slot { round, author: ValidatorId(0) }, VenueId(venue), weight);
            }
        }
    }

    /// What goes in each round for 20 s, while so many venues keep every carrier's queue full.
    fn flooded_by(&mut self, venues: u16) -> Vec<usize> {
        (0..venues).for_each(|venue| self.hand(venue, usize::MAX, 1 << 40));
        self.run(200)
    }

    /// How many rounds a cycle takes to leave, the first included.
    fn rounds_for(&mut self, venue: u16, carriers: usize, weight: usize) -> usize {
        self.hand(venue, carriers, (weight / carriers).next_multiple_of(self.batch));
        let has_left = |_: &usize| {
            self.step();
            self.waiting.iter().all(|it| it.get(&VenueId(venue)).is_none_or(|left| *left == 0))
        };
        (1..1000).find(has_left).expect("it leaves")
    }
}

/// In the second half, to the nearest.
fn mb_per_s(carried: &[usize]) -> usize {
    (carried[100..].iter().sum::<usize>() / 10 + MB / 2) / MB
}

fn worst_second(carried: &[usize]) -> usize {
    carried.windows(10).map(|second| second.iter().sum()).max().unwrap()
}

#[test]
fn a_venue_that_floods_every_carrier_gets_the_same_rate_however_many_there_are() {
    for validators in [1, 7, 150] {
        let carried = Model::new(validators, 2 * MB, |_| {}).flooded_by(1);
        assert_eq!(mb_per_s(&carried), 4, "{validators}");
        // Its limit is 13 MB.
        assert!(worst_second(&carried) < 14 * MB, "at {validators}: {carried:?}");
    }
}

#[test]
fn wide_batches_that_are_slow_to_be_seen_do_not_leave_in_waves() {
    let mut model = Model::new(150, 2 * MB, |_| {});
    (model.batch, model.unseen_rounds) = (WIDE, 5);
    let carried = model.flooded_by(1);
    assert!(
        worst_second(&carried[100..]) < 14 * MB,
        "three and a half times its rate: {carried:?}"
    );
}

#[test]
fn a_flood_grows_with_the_honest_load_and_its_share_but_two_do_not_lift_each_other_far() {
    let flood =
        |venues, honest, adjust| mb_per_s(&Model::new(7, honest, adjust).flooded_by(venues));
    // A limit of 8 MB and 2.4 s of the others' load, less their 0.5 s under way, in every 2.9 s.
    for honest in [4, 20] {
        assert!(flood(1, honest * MB, |_| {}).abs_diff((80 + 19 * honest) / 29) <= 2);
    }
    assert!(flood(1, 4 * MB, |config| _ = config.shares.insert(VenueId(0), 2)) >= 11);
    assert!(flood(2, 2 * MB, |_| {}) <= 13);
}

#[test]
fn a_venue_that_is_alone_has_its_whole_window_in_every_trip() {
    assert_eq!(mb_per_s(&Model::new(1, 0, |_| {}).flooded_by(1)), 8 * 10 / 5);
}

/// The largest venue has a fifth of the load, and sends a cycle every four seconds.
#[test]
fn the_largest_cycle_goes_at_once_whether_or_not_its_venue_is_known() {
    for (transactions_per_s, carriers) in [(40_000, 19), (400_000, 100), (1_000_000, 150)] {
        let mut model = Model::new(150, transactions_per_s * 40, |_| {});
        for _ in 0..3 {
            assert_eq!(model.rounds_for(0, carriers, transactions_per_s * 40), 1);
            model.run(39);
        }
    }
}

#[test]
fn the_largest_usual_cycle_goes_at_once_although_liars_have_used_up_its_limit() {
    let mut model = Model::new(150, 40_000 * 40, |_| {});
    model.hoard(0, 100 * MB);
    assert_eq!(model.rounds_for(0, 34, 40_000 * 40), 1);
}

#[test]
fn a_flood_keeps_to_its_rate_when_only_its_sure_parcels_count() {
    for validators in [7, 31, 150] {
        let mut model = Model::new(validators, 2 * MB, |_| {});
        model.hoard(0, 100 * MB);
        let carried = model.flooded_by(1);
        assert!((2..=4).contains(&mb_per_s(&carried)), "at {validators}: {carried:?}");
        assert!(worst_second(&carried) < 15 * MB, "at {validators}: {carried:?}");
    }
}

/// Its limit is 13 MB, and a liar lets a parcel lapse whenever the last is forgotten.
#[test]
fn on_a_full_chain_a_flood_has_at_most_two_limits_under_way() {
    for validators in [4, 31] {
        let mut model = Model::new(validators, 2 * MB, |_| {});
        model.capacity = 300 << 10;
        for limiter in &mut model.limiters {
            limiter.wary_until.insert(VenueId(0), Round(u64::MAX));
        }
        model.hand(0, usize::MAX, 1 << 40);
        for round in 0..1200 {
            model.step();
            let under_way = model.limiters[0].usage(VenueId(0)).under_way.all;
            assert!(under_way < 26 * MB, "at {validators}, in round {round}: {under_way}");
        }
    }
}

#[test]
fn a_batch_that_is_heavier_than_a_carriers_part_is_not_held_back_by_liars() {
    let mut model = Model::new(150, 40_000 * 40, |_| {});
    model.batch = WIDE;
    model.hoard(0, 100 * MB);
    model.hand(0, 10, WIDE);
    assert!(model.run(32).iter().sum::<usize>() > 0);
}

#[test]
fn liars_hold_back_no_batch_before_their_first_parcel_lapses() {
    let mut model = Model::new(150, 40_000 * 40, |_| {});
    let slot = Slot { round: Round(model.round), author: ValidatorId(149) };
    model.limiters.iter_mut().for_each(|limiter| limiter.charge(slot, VenueId(0), 100 * MB));
    model.hand(0, 10, FULL);
    assert!(model.run(32).iter().sum::<usize>() > 0);
}

#[test]
fn a_flood_of_batches_that_are_heavier_than_a_part_keeps_to_its_rate() {
    for batch in [WIDE, MB] {
        let mut model = Model::new(150, 2 * MB, |_| {});
        model.batch = batch;
        model.hoard(0, 100 * MB);
        let carried = model.flooded_by(1);
        assert!((1..=4).contains(&mb_per_s(&carried)), "{batch}: {carried:?}");
    }
}

#[test]
fn a_cycle_of_a_million_leaves_within_a_trip_once_a_minute_and_the_next_usual_one_at_once() {
    for validators in [4, 31, 150] {
        let (mut model, carriers) = (Model::new(validators, 2 * MB, |_| {}), validators.into());
        for _ in 0..2 {
            let first = model.rounds_for(0, carriers, 48 * MB);
            assert!(first <= 5, "{first} at {validators}");
            model.run(10);
            assert_eq!(model.rounds_for(0, carriers.min(19), 2 * MB), 1, "at {validators}");
            // No parcel of the model is ever full, so four carriers can each send a quarter unseen.
            let more = [(); 2].map(|()| model.rounds_for(0, carriers, 48 * MB));
            assert!((more[0] > 30 || validators == 4) && more[1] > 30, "{more:?} at {validators}");
            model.run(700);
        }
    }
}

/// It never shows a carrier a backlog, and so passes for a burst.
#[test]
fn a_flood_that_looks_like_a_burst_has_the_allowance_once_and_gains_nothing_by_resting() {
    let carried_in_two_minutes = |sends_for: usize| {
        let mut model = Model::new(7, 2 * MB, |_| {});
        let mut round = |round: usize| {
            let backlog = if round % 300 < sends_for { MB } else { 0 };
            model.waiting.iter_mut().for_each(|it| _ = it.insert(VenueId(0), backlog));
            model.step()
        };
        Vec::from_iter((0..1500).map(&mut round)).split_off(300).iter().sum::<usize>() / MB
    };
    let steady = carried_in_two_minutes(300);
    assert!(steady <= 120 * 9 / 2, "{steady} MB");
    assert!([10, 50, 150].map(carried_in_two_minutes).iter().all(|&mb| mb < steady));
}

#[test]
fn the_first_cycle_on_a_quiet_chain_goes_at_once() {
    for (validators, carriers, weight) in [(150, 100, 17 * MB), (4, 1, 7 * MB)] {
        assert_eq!(Model::new(validators, 0, |_| {}).rounds_for(0, carriers, weight), 1);
    }
}

#[test]
fn a_long_chained_cycle_at_one_carrier_waits_for_one_trip() {
    assert_eq!(Model::new(150, 2 * MB, |_| {}).rounds_for(0, 1, 2 * MB), 6);
}

/// An earlier limiter held such a batch for seconds, since every parcel of another carrier began its
/// wait again.
#[test]
fn a_batch_is_not_held_back_long_after_its_venue_has_repaid_a_burst() {
    let (mut limiter, venue, weight) = (RateLimiter::new(&config(150)), VenueId(0), 64 << 10);
    let slot = |round: u32| Slot { round: Round(round.into()), author: ValidatorId(1) };
    limiter.charge(slot(0), venue, 4 << 20);
    // Others go on carrying for it, at a sixth of the main job's rate.
    let is_held = |tenth: &u32| {
        limiter.enter(Round((*tenth).into()));
        limiter.charge(slot(*tenth), venue, LEAST_PARCEL_CHARGE);
        limiter.certified(
            Height((*tenth).into()),
            Round(tenth.saturating_sub(32).into()),
            Duration::from_millis(100) * *tenth,
        );
        *tenth >= 50 && !limiter.allows(venue, weight, weight)
    };
    assert_eq!((0..250).filter(is_held).count(), 0, "tenths of a second, from 5 s to 25 s");
}

#[test]
fn a_full_chain_stays_full_with_a_short_backlog_and_a_small_venue_does_not_wait() {
    for validators in [7, 150] {
        let mut model = Model::new(validators, 0, |_| {});
        model.capacity = 4 * MB;
        assert!(mb_per_s(&model.flooded_by(20)) >= 40);
        assert!(model.round - model.parcels[0].0.round.0 <= 12);
        assert_eq!(model.rounds_for(40, 1, FULL), 1);
    }
}

/// Liars keep parcels of many hostile venues before every carrier, and never let them be ordered.
#[test]
fn liars_cannot_use_up_the_room_that_execution_has() {
    for (validators, carriers) in [(7, 7), (150, 34)] {
        let mut model = Model::new(validators, 40_000 * 40, |_| {});
        (1..4).for_each(|venue| model.hoard(venue, 100 * MB));
        assert_eq!(model.rounds_for(0, carriers, 40_000 * 40), 1, "at {validators}");
    }
}

/// As if the machine had been paused for a minute, in the middle of a height.
#[test]
fn one_slow_height_does_not_hold_back_the_usual_load() {
    let mut model = Model::new(31, 40_000 * 40, |_| {});
    let (pause, now) = (Duration::from_secs(60), Duration::from_millis(100 * model.round));
    model.limiters.iter_mut().for_each(|limiter| limiter.speed.executed(MB, pause, now));
    assert!(model.rounds_for(0, 8, 40_000 * 20) <= 2);
}

/// The `k`th venue to flood gets a `k`th of a window, so forty have 4.3 windows between them.
#[test]
fn while_nothing_is_executed_all_venues_together_have_only_a_few_windows_carried() {
    for validators in [1, 7, 150] {
        let mut model = Model::new(validators, 0, |_| {});
        model.capacity = 0;
        let mut carried = 0;
        for venue in 0..40 {
            model.hand(venue, usize::MAX, 1 << 40);
            carried += model.run(5).iter().sum::<usize>();
        }
        assert!(carried < 5 * 8 * MB, "{} MB at {validators}", carried / MB);
    }
}

/// The same load is certified in heights of 100 ms, and of 2 s.
#[test]
fn slow_heights_do_not_raise_the_limit() {
    let [quick, slow] = [100, 2000].map(|every_ms: u64| {
        let mut limiter = RateLimiter::new(&config(7));
        for height in 1..200 {
            let slot = Slot { round: Round(height), author: ValidatorId(1) };
            limiter.charge(slot, VenueId(0), every_ms as usize * 1000);
            limiter.ordered(slot, Height(height));
            limiter.certified(Height(height), Round(0), Duration::from_millis(height * every_ms));
        }
        limiter.carried(VenueId(0))
    });
    assert!(slow < 2 * quick, "{quick} and {slow}");
}

#[test]
fn nothing_is_kept_of_a_venue_that_has_gone_quiet() {
    let mut model = Model::new(7, 0, |_| {});
    model.rounds_for(0, 7, 4 * MB);
    model.run(450);
    assert!(model.limiters.iter().all(|limiter| !limiter.venues.contains_key(&VenueId(0))));
}

#[test]
fn liars_hold_back_no_carriers_heaviest_batch() {
    let mut model = Model::new(150, 40_000 * 40, |config| config.tuning.burst_windows = 0);
    model.batch = MB;
    model.hoard(0, 100 * MB);
    model.hand(0, 5, MB);
    let carried: usize = model.run(32).iter().sum();
    assert_eq!(carried, 5 * MB);
}
