//! A failure detector: which validators are up, and how far away they are.
//!
//! A machine that loses its network closes no connection, so only silence shows it. The client
//! stays connected to its [panel]. It checks one member after another in rotation, and also checks
//! each one that it sends a part to. A validator is **down** from when a check is about two round
//! trips late until it answers.
//!
//! The rest of the committee is only **knocked** at, and rarely: a socket is opened and closed. That
//! tells the distance, and costs neither end a handshake.
//!
//! Validators fail together, and the client is not told which share a region or a provider. So
//! when any one goes down or comes back, it checks the whole panel: a **sweep**.
//!
//! Where validators or the venue are short of CPU, some check is always late, and sweeps would take
//! much of what CPU is left. So checks are given longer while most answers come late.
//!
//! Whatever validators do, each has at most one check under way, and there is at most one sweep
//! in each [`CHECK_TIMEOUT`]. A usual panel so gets 17 checks a second at most, beside those for parts.

mod panel;

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_types::{MAX_VALIDATORS, ValidatorId, ValidatorSet};
use tokio::time::Instant;

pub(crate) use self::panel::NEAREST;
pub use self::panel::PANEL;
use self::panel::Panel;

/// After this long a validator is down, whatever else might explain its silence.
pub const CHECK_TIMEOUT: Duration = Duration::from_secs(2);
/// The gap between two validators' turns in the rotation. If one region in eight goes dark, the
/// rotation meets it in about eight checks.
const ROTATION_GAP: Duration = Duration::from_millis(100);
/// The least time for one lap, in a committee that is larger than its panel.
const LAP: Duration = Duration::from_secs(15);
/// A client that has sent nothing for a lap checks a member that is up in one of so many. Validators
/// close a connection that has been idle for four.
const IDLE_LAPS: usize = 3;
/// A client that is working checks one of its next carriers this often, so that it seldom sends a
/// cycle to a region that has just gone dark.
const WATCH_GAP: Duration = Duration::from_millis(300);
/// One that is outside the panel is knocked at in one of so many laps, or if it is down of so many.
const LAPS_FOR_A_KNOCK: [usize; 2] = [32, 4];
/// The most checks a second that all venues' rotations together give one validator. That is about
/// 2% of a thread, where 2,000 venues would otherwise fill all that one of four validators allows.
const CHECKS_OF_ALL_VENUES_PER_S: u32 = 250;
/// What is allowed for a check beyond two round trips, for queues and scheduling at both ends.
const SLACK: Duration = Duration::from_millis(50);
/// The slack grows by this many times the median lateness of the answers. The slowest of a
/// thousand is about ten times as late as the median, and the usual round trips allow for the rest.
const SLACK_FOR_LATENESS: u32 = 8;
const MOST_SLACK: Duration = Duration::from_secs(1);
/// While most answers are late, a large committee's sweeps are up to ten seconds apart.
const SWEEP_GAP_FOR_DELAY: u32 = 8;
/// How many round trips are remembered for each validator.
const SAMPLES: usize = 8;
/// This many are taken at once, since the first are slowed by all the other handshakes.
const FIRST_SAMPLES: usize = 3;
/// What TCP sends in its first round trip after a pause. Each further one sends twice as much.
const FIRST_WINDOW_BYTES: usize = 14_480;

/// What one client knows of whether each validator answers.
pub struct Health {
    /// By number. Only the `members` are checked and counted.
    peers: Vec<Peer>,
    members: ValidatorSet,
    down: ValidatorSet,
    /// Those to check as soon as they have no check under way.
    wanted: ValidatorSet,
    panel: Panel,
    /// The next turn of the rotation, counting from the `first`, and its time.
    rotation: (usize, Instant),
    first: usize,
    /// The turn in which a part was last sent.
    sent_in_turn: Option<usize>,
    /// How many checks of the nearest there have been, and when the next is due.
    watch: (usize, Instant),
    rotation_gap: Duration,
    slack: Duration,
    /// Until then any check may be queued behind a large cycle.
    uplink_free_at: Instant,
    wants_sweep: bool,
    next_sweep_at: Instant,
}

#[derive(Clone, Default)]
struct Peer {
    round_trips: VecDeque<Duration>,
    /// Their median, and by how much the last exceeded the least.
    usual: Option<Duration>,
    lateness: Duration,
    /// Unlike the least of the recent ones it settles, and so does the panel.
    least_ever: Option<Duration>,
    distrusted_until: Option<Instant>,
    /// Whether the check that is under way is only a knock.
    is_knocked_at: bool,
    /// Whether it is down only since the check that is under way is late.
    is_only_late: bool,
    /// When the check that is under way began.
    asked_at: Option<Instant>,
    /// How many bytes of parts that check, or the next, may be queued behind.
    uploaded_bytes: usize,
}

impl Peer {
    /// When its check will be late. Nothing is expected of one that has never answered.
    fn late_at(&self, slack: Duration, uplink_free_at: Instant) -> Option<Instant> {
        let asked_at = uplink_free_at.clamp(self.asked_at?, self.asked_at? + MOST_SLACK);
        let round_trips = flights(self.uploaded_bytes) + 1;
        Some(asked_at + round_trips * self.usual? + slack)
    }

    fn measured(&mut self, round_trip: Duration) {
        remember(&mut self.round_trips, round_trip, SAMPLES);
        self.least_ever = Some(self.least_ever.map_or(round_trip, |least| least.min(round_trip)));
        self.usual = median(&self.round_trips);
        self.lateness =
            round_trip - self.round_trips.iter().copied().fold(round_trip, Duration::min);
    }
}

impl Health {
    /// Starts with a check of every validator due. The rotation begins at `first`.
    pub(super) fn new(validators: usize, first: usize, now: Instant) -> Self {
        let mut health = Self {
            peers: vec![Peer::default(); validators],
            members: ValidatorSet::below(validators),
            down: ValidatorSet::default(),
            wanted: (0..validators as u16).map(ValidatorId).collect(),
            panel: Panel::new(first, now),
            rotation: (0, now + ROTATION_GAP),
            first: first % validators,
            sent_in_turn: None,
            watch: (0, now),
            rotation_gap: ROTATION_GAP,
            slack: SLACK,
            uplink_free_at: now,
            wants_sweep: false,
            next_sweep_at: now,
        };
        health.fill_panel();
        health
    }

    /// Takes the committee's numbers, and says whether they have changed.
    pub(super) fn seat(&mut self, members: ValidatorSet) -> bool {
        let before = std::mem::replace(&mut self.members, members);
        if before != members {
            self.peers.resize(MAX_VALIDATORS, Peer::default());
            self.wanted |= members - before;
            self.down = self.down & members;
            self.wanted = self.wanted & members;
            self.fill_panel();
        }
        before != members
    }

    /// Those who are late with a check, failed their last one, or have failed a request since.
    pub fn down(&self) -> ValidatorSet {
        self.down
    }

    /// Those who are down, unless most of the panel is. Then the fault is in this venue's own network or in the
    /// whole chain, and sending to other validators would only make copies.
    pub(super) fn worth_replacing(&self) -> ValidatorSet {
        let is_most = 2 * (self.down & self.panel()).len() > self.panel().len();
        if is_most { ValidatorSet::default() } else { self.down }
    }

    /// The least of the recent round trips, since load and queues only ever add to one.
    pub fn round_trip(&self, id: ValidatorId) -> Option<Duration> {
        self.peers[id.index()].round_trips.iter().min().copied()
    }

    /// How many of the panel are up and well measured, and how many may yet turn out so.
    pub(crate) fn census(&self) -> (usize, usize) {
        let up = self.panel() - self.down;
        let may_join = self.ids().filter(|id| self.peers[id.index()].least_ever.is_none());
        let hopeful = (up | may_join.collect()) - self.down;
        let measured = |id: &ValidatorId| self.peers[id.index()].round_trips.len() >= FIRST_SAMPLES;
        (up.iter().filter(measured).count(), hopeful.len())
    }

    /// Notes who is late, and says whom to check now: by a knock, unless it is in the panel.
    /// Call it after anything else that changes this, and at its [deadline](Health::deadline).
    pub fn start_checks(&mut self, now: Instant) -> ValidatorSet {
        for id in self.ids() {
            if !self.down.contains(id)
                && self.peers[id.index()]
                    .late_at(self.slack, self.uplink_free_at)
                    .is_some_and(|at| at <= now)
            {
                self.set_up(id, false);
                self.peers[id.index()].is_only_late = true;
            }
        }
        if self.wants_sweep && self.next_sweep_at <= now {
            let delay = if self.members.len() > PANEL { self.delay() } else { Duration::ZERO };
            self.next_sweep_at = now + CHECK_TIMEOUT + SWEEP_GAP_FOR_DELAY * delay;
            self.wants_sweep = false;
            self.wanted |= self.panel();
        }
        self.review_panel(now);
        if self.rotation.1 <= now {
            self.rotate(now);
        }
        if self.watches_at().is_some_and(|at| at <= now) {
            let mut up = Vec::from_iter((self.panel() - self.down).iter());
            up.sort_by_key(|&id| self.round_trip(id).unwrap_or(Duration::MAX));
            self.wanted |= up.into_iter().skip(self.watch.0 % NEAREST).take(1).collect();
            self.watch = (self.watch.0 + 1, now + WATCH_GAP + self.delay());
        }
        let wanted = std::mem::take(&mut self.wanted).iter();
        let checks: ValidatorSet =
            wanted.filter(|id| self.peers[id.index()].asked_at.is_none()).collect();
        for id in checks.iter() {
            let peer = &mut self.peers[id.index()];
            (peer.asked_at, peer.is_knocked_at) = (Some(now), !self.panel.members.contains(id));
        }
        checks
    }

    /// Whether it has sent a part within the last lap.
    fn is_working(&self) -> bool {
        self.sent_in_turn.is_some_and(|sent| self.rotation.0 <= sent + self.members.len())
    }

    /// When one of the nearest is next checked. A panel of everyone has a quick rotation instead.
    fn watches_at(&self) -> Option<Instant> {
        (self.is_working() && self.panel() != self.members).then_some(self.watch.1)
    }

    /// Takes the turn that is due, and passes over those in which there is nothing to do.
    fn rotate(&mut self, now: Instant) {
        let (ids, turn) = (Vec::from_iter(self.ids()), self.rotation.0);
        let id_of = |turn: usize| ids[(self.first + turn) % ids.len()];
        let is_idle =
            ids.len() > PANEL && self.rotation_gap * ids.len() as u32 <= LAP && !self.is_working();
        let is_taken = |turn: usize| {
            let (id, lap) = (id_of(turn), turn / ids.len());
            let laps = LAPS_FOR_A_KNOCK[usize::from(self.down.contains(id))];
            let laps = match self.panel().contains(id) {
                true if is_idle && !self.down.contains(id) => IDLE_LAPS,
                true => 1,
                false => laps,
            };
            // The first knocks were all at once, and so may have made each other late.
            lap == 0 || (lap + id.index()) % laps == 0
        };
        let turns =
            (1..).find(|more| is_taken(turn + more)).expect("each is knocked at in the end");
        self.wanted.insert(id_of(turn));
        self.rotation = (turn + turns, now + self.rotation_gap * turns as u32);
    }

    /// When to call [`Health::start_checks`] if nothing happens first.
    pub fn deadline(&self) -> Instant {
        let up = self.ids().filter(|&id| !self.down.contains(id));
        let late =
            up.filter_map(|id| self.peers[id.index()].late_at(self.slack, self.uplink_free_at));
        late.chain(self.wants_sweep.then_some(self.next_sweep_at))
            .chain(self.watches_at())
            .fold(self.rotation.1, Instant::min)
    }

    /// Slows the rotation, if so many venues would otherwise burden each validator.
    pub fn share_with(&mut self, venues: usize) {
        let checks_per_s = CHECKS_OF_ALL_VENUES_PER_S * self.members.len() as u32;
        let size = self.members.len();
        let least = if size > PANEL { LAP / size as u32 } else { Duration::ZERO };
        self.rotation_gap =
            ROTATION_GAP.max(least).max(Duration::from_secs(venues as u64) / checks_per_s);
    }

    /// A part is being sent to a validator, so it joins the panel, and a check of it is due.
    pub fn sending(&mut self, id: ValidatorId, bytes: usize) {
        self.peers[id.index()].uploaded_bytes += bytes;
        self.sent_in_turn = Some(self.rotation.0);
        self.panel.members |= self.members & ValidatorSet::from_iter([id]);
        self.wanted.insert(id);
    }

    /// The venue's uplink may be full until then, so a check that is late meanwhile shows nothing.
    /// One that is never answered still ends at its timeout.
    pub fn uplink_is_full_until(&mut self, until: Instant) {
        self.uplink_free_at = self.uplink_free_at.max(until);
    }

    /// A validator has answered its check, and says whether it is fit to carry.
    pub fn answered(&mut self, id: ValidatorId, round_trip: Duration, is_fit: bool) {
        let peer = &self.peers[id.index()];
        // Whoever was late together with it has a check under way too, so a sweep would find nothing.
        if is_fit && peer.is_only_late {
            self.down.remove(id);
        }
        self.set_up(id, is_fit);
        let peer = &mut self.peers[id.index()];
        peer.asked_at = None;
        if peer.least_ever.is_none() {
            self.panel.reviewed_at = None;
        }
        // A check that waited behind an upload says nothing about distance.
        if std::mem::take(&mut peer.uploaded_bytes) == 0 {
            peer.measured(round_trip);
        }
        let is_unsure = peer.is_knocked_at || peer.round_trips.len() < FIRST_SAMPLES;
        if is_unsure && self.panel().contains(id) {
            self.wanted.insert(id);
        }
        self.slack = MOST_SLACK.min(SLACK + SLACK_FOR_LATENESS * self.median_lateness());
    }

    /// How much longer than usual to allow an answer, since most have been late.
    pub(crate) fn delay(&self) -> Duration {
        self.slack - SLACK
    }

    /// Liars are too few to raise it beyond an honest validator's.
    fn median_lateness(&self) -> Duration {
        let mut all = Vec::from_iter(self.panel().iter().map(|id| self.peers[id.index()].lateness));
        if all.is_empty() {
            return Duration::ZERO;
        }
        let middle = (all.len() - 1) / 2;
        *all.select_nth_unstable(middle).1
    }

    /// A check has failed, or has been given up.
    pub fn unanswered(&mut self, id: ValidatorId) {
        let peer = &mut self.peers[id.index()];
        (peer.asked_at, peer.uploaded_bytes) = (None, 0);
        self.set_up(id, false);
    }

    /// A connection to a validator has broken, or a request to it has timed out.
    pub fn lost(&mut self, id: ValidatorId) {
        self.set_up(id, false);
    }

    fn set_up(&mut self, id: ValidatorId, is_up: bool) {
        if !self.members.contains(id) {
            return;
        }
        self.peers[id.index()].is_only_late = false;
        self.wants_sweep |= is_up == self.down.contains(id);
        if is_up {
            self.down.remove(id);
        } else {
            self.down.insert(id);
        }
    }

    pub(super) fn ids(&self) -> impl Iterator<Item = ValidatorId> + use<> {
        self.members.iter()
    }
}

/// How many windows TCP takes to send these bytes after a pause, a round trip apart.
pub fn flights(bytes: usize) -> u32 {
    bytes.div_ceil(FIRST_WINDOW_BYTES).max(1).ilog2() + 1
}

pub(super) fn remember(samples: &mut VecDeque<Duration>, sample: Duration, most: usize) {
    if samples.len() == most {
        samples.pop_front();
    }
    samples.push_back(sample);
}

pub(super) fn median(samples: &VecDeque<Duration>) -> Option<Duration> {
    let mut sorted = Vec::from(samples.clone());
    sorted.sort_unstable();
    sorted.get(sorted.len() / 2).copied()
}

#[cfg(test)]
mod tests {
    use super::super::fixture::{ms, round_trip, set, virginia};
    use super::*;

    /// Runs the checks for a while, with all but the `dark` answering at once. Says how many began.
    fn run(health: &mut Health, now: &mut Instant, lasts: Duration, dark: ValidatorSet) -> usize {
        let (end, mut begun) = (*now + lasts, 0);
        while *now <= end {
            let checks = health.start_checks(*now);
            (checks - dark).iter().for_each(|id| health.answered(id, round_trip(id), true));
            begun += checks.len();
            *now = health.deadline().max(*now);
        }
        *now = end;
        begun
    }

    #[test]
    fn one_quiet_carrier_gives_away_every_dark_region_within_a_few_round_trips() {
        let mut now = Instant::now();
        let mut health = virginia(150, now).health;
        let dark = set((0..150).filter(|id| [0, 2].contains(&(id % 8))));
        health.sending(ValidatorId(16), 22_000);
        run(&mut health, &mut now, ms(54), dark);
        assert_eq!(health.down(), set([16]));
        run(&mut health, &mut now, ms(2 * 68 + 50), dark);
        assert_eq!(health.down(), dark);
    }

    #[test]
    fn a_check_that_waits_behind_the_venues_own_upload_is_not_late() {
        let mut now = Instant::now();
        let mut health = virginia(150, now).health;
        health.uplink_is_full_until(now + ms(700));
        health.sending(ValidatorId(16), 22_000);
        run(&mut health, &mut now, ms(700), set([16]));
        assert_eq!(health.down(), set([]));
        run(&mut health, &mut now, ms(100), set([16]));
        assert_eq!(health.down(), set([16]));
    }

    /// Runs for 20 s, while each answer takes `late_ms` longer than usual. Says how many checks began.
    fn run_late(
        health: &mut Health,
        now: &mut Instant,
        mut late_ms: impl FnMut(u16) -> u64,
    ) -> usize {
        let (mut answers, mut begun) = (Vec::new(), 0);
        for _ in 0..20_000 {
            for id in health.start_checks(*now).iter() {
                let takes = round_trip(id) + ms(late_ms(id.0));
                answers.push((*now + takes, id, takes));
                begun += 1;
            }
            *now += ms(1);
            for (_, id, takes) in answers.extract_if(.., |(at, ..)| *at <= *now) {
                health.answered(id, takes, true);
            }
        }
        begun
    }

    #[test]
    fn a_committee_that_is_short_of_cpu_is_not_swept_again_and_again() {
        let (mut now, mut turns) = (Instant::now(), 0..);
        let mut health = virginia(150, now).health;
        let late_ms = |_| [5, 40, 10, 30, 200, 20, 80][turns.next().unwrap() % 7];
        let (checks, rotation) = (run_late(&mut health, &mut now, late_ms), 200);
        assert!(checks <= rotation + 2 * 150, "{checks}");
    }

    #[test]
    fn liars_that_answer_late_do_not_hide_a_validator_that_goes_dark() {
        let mut now = Instant::now();
        let mut health = virginia(150, now).health;
        run_late(&mut health, &mut now, |id| if id > 100 { 1500 } else { 0 });
        health.sending(ValidatorId(16), 22_000);
        run(&mut health, &mut now, ms(54), set([16]));
        assert!(health.down().contains(ValidatorId(16)));
    }

    #[test]
    fn more_idle_venues_give_a_validator_no_more_checks() {
        let checks_of = |venues| {
            let mut now = Instant::now();
            let mut health = virginia(4, now).health;
            health.share_with(venues);
            venues * run(&mut health, &mut now, ms(100_000), set([]))
        };
        assert!(checks_of(2000) <= checks_of(200) * 11 / 10);
    }

    #[test]
    fn a_venue_that_sends_nothing_finds_a_dark_region_and_later_finds_it_back() {
        let mut now = Instant::now();
        let mut health = virginia(150, now).health;
        let dark = set((0..150).filter(|id| id % 8 == 7));
        run(&mut health, &mut now, ms(1500), dark);
        assert_eq!(health.down(), dark);
        dark.iter().for_each(|id| health.unanswered(id));
        run(&mut health, &mut now, ms(3000), set([]));
        assert_eq!(health.down(), set([]));
    }

    #[test]
    fn a_check_behind_a_large_upload_has_longer_and_does_not_count_as_distance() {
        let (mut now, far) = (Instant::now(), ValidatorId(5));
        let mut health = virginia(8, now).health;
        for _ in 0..SAMPLES {
            health.sending(far, 64_000);
            run(&mut health, &mut now, ms(800), set([5]));
            assert_eq!(health.down(), set([]));
            health.answered(far, ms(800), true);
        }
        assert_eq!(health.round_trip(far), Some(ms(201)));
    }

    #[test]
    fn a_liar_that_comes_and_goes_causes_no_more_than_a_sweep_in_two_seconds() {
        let mut now = Instant::now();
        let mut health = virginia(150, now).health;
        let flap = |_| {
            health.lost(ValidatorId(3));
            health.answered(ValidatorId(3), ms(110), true);
            run(&mut health, &mut now, ms(100), set([]))
        };
        assert!((0..199).map(flap).sum::<usize>() <= 85 * 20);
    }
}
