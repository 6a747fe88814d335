//! Liars keep honest validators from being cited, with no twin and no help from the network.
//!
//! A liar shows one large vertex to its victims alone, who cite it. It shows everyone else another in each round, and the
//! two are more than its share. So nobody can cite the victims until the hidden one is collected.

use std::ops::Range;

use tidewater_consensus::{UnsignedVertex, Vertex};
use tidewater_types::{Batch, Timestamp, Transaction};
use tidewater_validator::Message;

use crate::network::{Network, plain};

const SIZE: u16 = 64;
const LIARS: Range<u16> = 0..21;

struct Scene {
    network: Network,
    /// The honest validators whom the liars leave alone. The rest are victims.
    others: Range<u16>,
    /// The liars' last round, and what they showed everyone in it.
    round: u64,
    shown: Vec<Vertex>,
    /// What they have lately shown only to the victims.
    hidden: Vec<Vertex>,
    /// The rounds that honest parcels have named.
    parcels: Vec<u64>,
}

impl Scene {
    fn with_victims(victims: u16) -> Self {
        let mut network = Network::of(SIZE);
        (LIARS.end..SIZE).for_each(|id| network.start(id));
        let (others, (shown, hidden, parcels)) = (LIARS.end..SIZE - victims, Default::default());
        let mut scene = Self { network, others, round: 0, shown, hidden, parcels };
        scene.wait_for_the_others();
        scene
    }

    /// Runs until they have signed the liars' next round.
    fn wait_for_the_others(&mut self) {
        let Self { network, others, round, parcels, .. } = self;
        let signers = |network: &Network| {
            let signed = network.proposals(*round + 1);
            signed.iter().filter(|vertex| others.contains(&vertex.author().0)).count()
        };
        while signers(network) < others.len() {
            network.run_ms(10);
        }
        network.run_ms(30);
        for (_, to, message) in network.overhear() {
            if let (0, Message::Parcel(parcel)) = (to, message) {
                parcels.push(parcel.slot().round.0);
            }
        }
    }

    /// The liars sign a round. They cite a victim only if they must, and the `hider` shows its vertex to the victims alone.
    fn play(&mut self, hider: Option<u16>) {
        let Self { network, others, round, shown, hidden, .. } = self;
        let mut parents = [std::mem::take(shown), network.proposals(*round)].concat();
        let unshunned = parents.iter().filter(|it| it.author().0 < others.end).count();
        parents.truncate(unshunned.max(network.chain.committee().quorum()));
        *round += 1;
        for liar in LIARS {
            let large = network.loaded_vertex(*round, liar, 0, &parents, network.invented_acks());
            let timestamp = Timestamp(network.now_ms());
            let vertex = network.sign_draft(UnsignedVertex { timestamp, ..large.draft().clone() });
            if hider == Some(liar) { &mut *hidden } else { &mut *shown }.push(vertex);
        }
        hidden.retain(|vertex| vertex.round().0 + 4 > *round);
        network.publish(shown, LIARS.end..SIZE);
        network.publish(hidden, others.end..SIZE);
        self.wait_for_the_others();
    }
}

/// A new vertex is hidden in every other round, so each of the victim's is collected as soon as it could be cited.
#[test]
fn one_that_comes_back_and_is_never_cited_serves_reads() {
    let (mut scene, victim) = (Scene::with_victims(1), SIZE - 1);
    let mut hiders = LIARS.cycle();
    for round in 1..=100 {
        match round {
            4 => scene.network.link(victim, false),
            32 => scene.network.restart(victim),
            _ => {}
        }
        let hides = round > 28 && (round % 2 == 0 || round < 36);
        scene.play(hides.then(|| hiders.next().unwrap()));
    }
    let status = scene.network.status(victim);
    assert!(status.proposals > 60 && status.certified_height.0 > 90, "{status:?}");
    assert!(scene.network.read_height(victim).is_some());
}

/// It may have served reads up to round 60. It starts again, and signs its way through the old rounds, which cite nothing of its own.
/// Validator 0 lies that it has signed nothing, and validator 1 says where it is.
#[test]
fn one_that_is_never_cited_serves_no_read_that_goes_back() {
    let mut earlier = Network::of(4);
    (0..3).for_each(|id| earlier.start(id));
    earlier.run_ms(8000);
    let mut network = Network::of(4);
    network.start(3);
    for (from, mine) in [(0, None), (1, Some(plain(&earlier.proposed[&60][&1].0)))] {
        let answer = Message::Answer { challenge: [4; 8], forgotten: false, mine, yours: None };
        network.say(from, 3, Message::Challenge([from as u8 + 1; 8]));
        network.say(from, 3, answer);
    }
    for round in 1..=64 {
        assert!(!network.status(3).serves_reads, "before round {round}");
        network.publish(&earlier.proposals(round), 3..4);
        network.run_ms(100);
    }
    assert!(network.status(3).serves_reads, "the anchor of round 62 cites what 1 signed later");
}

/// The same, but validator 1 has just been started on an old image, and truly knows of nothing that it has signed.
/// It may hear better from validator 2 a moment later, so the chain need not fork.
#[test]
fn nor_does_it_when_a_peer_answers_from_an_old_image() {
    let mut earlier = Network::of(4);
    (0..3).for_each(|id| earlier.start(id));
    earlier.run_ms(8000);
    let mut network = Network::of(4);
    network.start(3);
    for (from, salt) in [(0, [1; 8]), (1, [9; 8])] {
        let (challenge, mine, yours) = ([4; 8], None, None);
        network.say(from, 3, Message::Challenge(salt));
        network.say(from, 3, Message::Answer { challenge, forgotten: false, mine, yours });
    }
    for round in 1..=60 {
        network.publish(&earlier.proposals(round), 3..4);
        network.run_ms(100);
        assert!(!network.status(3).serves_reads, "after round {round}");
    }
    let status = network.status(3);
    assert!(status.proposals > 50 && status.ordered_height.0 > 40, "{status:?}");
}

/// Both honest peers start again after they have answered, and the liar names a new salt in every round.
#[test]
fn restarts_of_peers_do_not_keep_its_reads_shut() {
    let mut earlier = Network::of(4);
    (0..3).for_each(|id| earlier.start(id));
    earlier.run_ms(8000);
    let mut network = Network::of(4);
    network.start(3);
    for from in 0..3 {
        let (challenge, mine, yours) = ([4; 8], None, None);
        network.say(from, 3, Message::Challenge([9; 8]));
        network.say(from, 3, Message::Answer { challenge, forgotten: false, mine, yours });
    }
    for round in 1..=60 {
        network.say(0, 3, Message::Challenge([100 + round as u8; 8]));
        if round == 50 {
            assert!(!network.status(3).serves_reads);
            (1..3).for_each(|from| network.say(from, 3, Message::Challenge([from as u8 + 1; 8])));
        }
        network.publish(&earlier.proposals(round), 3..4);
        network.run_ms(100);
    }
    assert!(network.status(3).serves_reads);
}

/// With `f` victims a parcel is one acknowledgement short. The liars need them in a round in which they hide a vertex, so
/// they do that only after each parcel has lapsed and before the next is acknowledged. Returns the rounds that the batch waits.
fn rounds_to_order_a_batch(victims_lag_ms: u64) -> Option<u64> {
    let mut scene = Scene::with_victims(LIARS.end);
    scene.network.far.extend((scene.others.end..SIZE).map(|id| (id, victims_lag_ms)));
    // A victim that leads is cited first. By now none does.
    (0..80).for_each(|_| scene.play(None));
    let batch = scene.network.batch(0, u64::MAX, &[Transaction::Noop {}]);
    rounds_to_order(scene, &batch)
}

fn rounds_to_order(mut scene: Scene, batch: &Batch) -> Option<u64> {
    scene.network.submit(scene.others.start, batch, 0);
    scene.play(Some(0));
    (1..=100).find(|_| {
        let has_age = |age| scene.parcels.contains(&(scene.round - age));
        scene.play([(31, 1), (33, 0)].into_iter().find(|(age, _)| has_age(*age)).map(|it| it.1));
        scene.network.batches_ordered(scene.others.start) > 0
    })
}

#[test]
fn a_batch_is_ordered_although_f_who_acknowledge_it_cannot_be_cited() {
    let rounds = rounds_to_order_a_batch(0);
    assert!(rounds.is_some_and(|rounds| rounds < 25), "{rounds:?}");
}

/// Their vertices come too late to be of the last two rounds.
#[test]
fn a_batch_is_ordered_although_those_who_cannot_be_cited_are_also_far_away() {
    let rounds = rounds_to_order_a_batch(200);
    assert!(rounds.is_some_and(|rounds| rounds < 25), "{rounds:?}");
}

#[test]
fn a_draft_is_ordered_although_some_who_acknowledge_it_cannot_be_cited() {
    for (victims, lag_ms) in [(1, 0), (10, 200)] {
        let mut scene = Scene::with_victims(victims);
        scene.network.far.extend((scene.others.end..SIZE).map(|id| (id, lag_ms)));
        (0..80).for_each(|_| scene.play(None));
        let draft = scene.network.draft(0, Timestamp(scene.network.now_ms() + 60_000).into());
        let rounds = rounds_to_order(scene, &draft);
        assert!(rounds.is_some_and(|rounds| rounds < 25), "{victims} victims: {rounds:?}");
    }
}
