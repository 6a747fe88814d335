//! Liars that are in the leader set cannot make the wait spiral, nor take the places of the honest.
//!
//! The liars have the lowest numbers. They control no honest link, but they know when honest
//! vertices will arrive, and time their own by that.

use std::collections::BTreeMap;

use tidewater_consensus::{Orderer, Vertex};
use tidewater_types::{Protocol, Round};
use tidewater_validator::Waits;

use crate::network::{Network, world_ms};

/// At this size the second, third and fourth members of the first leader set are liars.
const SIZE: u16 = 67;
const RUN_MS: u64 = 30_000;

#[derive(Clone, Copy, PartialEq)]
enum Plot {
    /// They leave each other's slots one certificate short, by having no link to one validator.
    OpenSlots,
    /// The same, with their anchors as late as is waited for.
    LateOpenSlots,
    /// They are prompt, and vote for no honest anchor.
    Abstain,
}

struct Attack {
    network: Network,
    plot: Plot,
    f: u16,
    victim: u16,
    witness: u16,
    orderer: Orderer,
    /// The liars' latest vertices.
    last: Vec<Vertex>,
    /// For each honest validator, what it is yet to be sent, and whether that is held back.
    unsent: BTreeMap<u16, Vec<(Vertex, bool)>>,
    /// From each of the witness's proposals to its round's certified height.
    waits_ms: Vec<u64>,
    /// Whether a liar has been a primary.
    has_led: bool,
}

impl Attack {
    fn run(plot: Plot, world: bool) -> Self {
        let mut network = Network::of(SIZE);
        network.world = world;
        let (committee, protocol) = (network.chain.committee(), *network.chain.protocol());
        let f = committee.max_faulty() as u16;
        let (victim, witness) = (f.next_multiple_of(8), f.next_multiple_of(8) + 8);
        (f..SIZE).for_each(|id| network.start(id));
        (0..f).filter(|_| plot != Plot::Abstain).for_each(|id| network.cut(id, victim));
        let (orderer, (last, unsent, waits_ms, has_led)) =
            (Orderer::genesis(committee, protocol), Default::default());
        let mut attack =
            Self { network, plot, f, victim, witness, orderer, last, unsent, waits_ms, has_led };
        while attack.network.now_ms() < RUN_MS {
            attack.network.run_ms(10);
            attack.follow();
            attack.write();
            attack.post();
        }
        attack.waits_ms.sort_unstable();
        attack
    }

    fn follow(&mut self) {
        let Some(record) = self.network.records(self.witness).next_back() else { return };
        let after = Orderer::resume(&self.network.chain, &record.resume).unwrap();
        self.has_led |= after.primaries().iter().any(|id| id.0 < self.f);
        for round in
            std::mem::replace(&mut self.orderer, after).round().0 + 1..=self.orderer.round().0
        {
            let sent = self.network.proposed[&round].get(&self.witness).map(|(_, ms)| *ms);
            self.waits_ms
                .extend(sent.filter(|ms| *ms > RUN_MS / 6).map(|ms| self.network.now_ms() - ms));
        }
    }

    fn write(&mut self) {
        let (f, quorum) = (self.f, self.network.chain.committee().quorum());
        let round = self.last.first().map_or(0, |last| last.round().0);
        let mut others = self.network.proposals(round);
        let (anchors, abstains) =
            (self.orderer.leaders_of(Round(round)), self.plot == Plot::Abstain);
        others.retain(|vertex| {
            if abstains {
                !anchors.contains(&vertex.author())
            } else {
                vertex.author().0 != self.victim
            }
        });
        let needed = if abstains { quorum - usize::from(f) } else { quorum - 1 };
        if round > 0 && others.len() < needed {
            return;
        }
        let sign = |id: u16| {
            // Just a quorum, among whom some do not cite each liar: so it is no certificate.
            let left_out = |other: u16| !abstains && [1, 2, 4].contains(&((other + f - id) % f));
            let mut parents = self.last.clone();
            parents.retain(|vertex| !left_out(vertex.author().0));
            let turn = 11 % others.len().max(1);
            others.rotate_left(turn);
            parents.extend(others.iter().take(quorum - parents.len()).cloned());
            self.network.vertex(round + 1, id, 0, &parents)
        };
        self.last = (0..f).map(sign).collect();
        let anchors = self.orderer.leaders_of(Round(round + 1));
        let is_held = |vertex: &Vertex| {
            self.plot == Plot::LateOpenSlots && anchors.contains(&vertex.author())
        };
        for to in f..SIZE {
            self.unsent
                .entry(to)
                .or_default()
                .extend(self.last.iter().map(|v| (v.clone(), is_held(v))));
        }
    }

    /// Abstainers are as quick as can be. The others' vertices come with the last honest one.
    fn post(&mut self) {
        let (now, quorum) = (self.network.now_ms(), self.network.chain.committee().quorum());
        for (&to, queue) in &mut self.unsent {
            let network = &self.network;
            let is_due = |(vertex, held): &mut (Vertex, bool)| {
                let sent =
                    network.proposed.get(&vertex.round().0).filter(|sent| sent.len() == quorum);
                let arrival = |(from, (_, ms)): (&u16, &(Vertex, u64))| {
                    ms + if network.world { world_ms(*from, to) } else { 10 }
                };
                let complete = sent.and_then(|sent| sent.iter().map(arrival).max());
                let delay = if *held { Waits::default().grace.as_millis() as u64 - 20 } else { 0 };
                self.plot == Plot::Abstain || complete.is_some_and(|ms| now + 10 >= ms + delay)
            };
            let ready: Vec<_> = queue.extract_if(.., is_due).map(|(vertex, _)| vertex).collect();
            self.network.publish(&ready, to..to + 1);
        }
    }

    fn median_wait_ms(&self) -> u64 {
        self.waits_ms[self.waits_ms.len() / 2]
    }
}

/// One certificate short was enough to leave a slot undecided before there were late certificates. `straddle`, in the
/// simulator's tests, is the liar that still does so.
#[test]
fn the_wait_does_not_spiral_when_liars_leave_their_slots_a_certificate_short() {
    for (plot, world) in [Plot::OpenSlots, Plot::LateOpenSlots]
        .into_iter()
        .flat_map(|plot| [(plot, false), (plot, true)])
    {
        let attack = Attack::run(plot, world);
        assert!(attack.median_wait_ms() < 1000);
        assert!(attack.waits_ms.last() < Some(&4500));
        assert!(attack.has_led, "no liars led");
        assert_eq!(attack.network.status(attack.witness).anchors_indirect, 0);
    }
}

#[test]
fn prompt_abstainers_unseat_no_honest_anchor() {
    let attack = Attack::run(Plot::Abstain, true);
    assert!(attack.median_wait_ms() < 1000);
    let honest = &attack.orderer.reputations()[usize::from(attack.f)..];
    assert!(honest.iter().all(|reputation| reputation.strikes == 0));
}

/// The network slows whoever is about to lead by more than two waits, and there are no backups. So hardly any anchor
/// has a vote until the waits have grown.
#[test]
fn heights_go_on_though_every_anchor_is_later_than_the_usual_wait() {
    let protocol = Protocol { anchors_per_round: 1, ..Protocol::default() };
    let mut network = Network::with_protocol(7, protocol);
    (0..7).for_each(|id| network.start(id));
    network.run_ms(1000);
    let slow_the_leaders = |network: &mut Network| {
        let furthest = (0..7).max_by_key(|id| network.height(*id)).unwrap();
        let record = network.records(furthest).next_back().unwrap();
        let orderer = Orderer::resume(&network.chain, &record.resume).unwrap();
        let top = *network.proposed.keys().next_back().unwrap();
        let leader = |round: u64| {
            let leader = orderer.leaders_of(Round(round)).first()?.0;
            network.proposed[&(round - 1)].contains_key(&leader).then_some((leader, 700))
        };
        // Its own vote must be late too, since one vote can earn late certificates.
        network.far = (top - 2..=top + 1).filter_map(leader).collect();
    };
    let heights = [(); 4].map(|()| {
        network.run_ms_with(15_000, slow_the_leaders);
        network.height(0)
    });
    assert!(heights.is_sorted_by(|before, after| before < after), "{heights:?}");
    assert!(heights[3] >= heights[0] + 20, "{heights:?}");
}

/// Their links stay up, as when a region loses its network. Each would be waited for until it was idle.
#[test]
fn leaders_that_go_dark_together_are_waited_for_once() {
    let mut network = Network::of(16);
    (0..16).for_each(|id| network.start(id));
    network.run_ms(2000);
    let orderer = Orderer::genesis(network.chain.committee(), *network.chain.protocol());
    let [first, second] = [2, 4].map(|round| orderer.leaders_of(Round(round)));
    let dark = Vec::from_iter(first[..3].iter().chain(&second[..2]).map(|id| id.0));
    network.far.extend(dark.iter().map(|id| (*id, 60_000)));
    network.run_ms(3000);
    let witness = (0..16).find(|id| !dark.contains(id)).unwrap();
    let times_ms = network.proposed.values().filter_map(|round| Some(round.get(&witness)?.1));
    let waits = Vec::from_iter(times_ms).windows(2).filter(|two| two[1] - two[0] > 300).count();
    assert_eq!(waits, 1);
}

/// Those whom its anchor missed must fetch it from the voters, or do without it.
#[test]
fn a_leader_that_dies_while_it_sends_its_anchor_costs_one_wait_at_most() {
    for reached in 0..7 {
        let mut network = Network::of(7);
        (0..7).for_each(|id| network.start(id));
        let orderer = Orderer::genesis(network.chain.committee(), *network.chain.protocol());
        let leader = orderer.leaders_of(Round(4))[0].0; // And so of round 20.
        while !network.proposed.get(&20).is_some_and(|round| round.contains_key(&leader)) {
            network.run_ms(10);
        }
        let others = Vec::from_iter((0..7).filter(|id| *id != leader));
        others[reached..].iter().for_each(|id| network.cut(leader, *id));
        network.run_ms(10);
        network.link(leader, false);
        network.run_ms(3000);
        for id in others {
            let times_ms = network.proposed.values().filter_map(|round| Some(round.get(&id)?.1));
            let times_ms = Vec::from_iter(times_ms);
            let lost_ms: u64 =
                times_ms[19..].windows(2).map(|two| (two[1] - two[0]).saturating_sub(100)).sum();
            let wait_ms = Waits::default().round.as_millis() as u64;
            assert!(
                lost_ms <= wait_ms && network.height(id) >= 40,
                "{reached} reached: {lost_ms} ms"
            );
        }
    }
}
