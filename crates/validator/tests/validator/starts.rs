//! Starts in every order that disks, links and peers can cause. A start's states panic on an event
//! that they do not allow, so this looks for one.

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_consensus::Vertex;
use tidewater_validator::{Message, Record};

use crate::network::{Network, plain};

/// Some vertex that `author` has sent, or one that a second user of its key signs for a new round.
fn vertex_of(network: &Network, author: u16, is_new: bool, rng: &mut ChaCha8Rng) -> Option<Vertex> {
    let (top, _) = network.proposed.last_key_value()?;
    let round = top.saturating_sub(*[0, 0, 1, 2, 30].choose(rng)?).max(1);
    let parents = network.proposals(round);
    match is_new && parents.len() >= network.chain.committee().quorum() {
        true => Some(network.vertex(round + 1, author, rng.random(), &parents)),
        false => parents.into_iter().find(|vertex| vertex.author().0 == author),
    }
}

/// Anyone may lose power, links and time. The first `f` may also lose their disks, go back to
/// images, give false answers, and have their keys used twice. Returns how often they forgot.
fn play(seed: u64) -> usize {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let size = *[4, 4, 7].choose(&mut rng).unwrap();
    let (mut network, faulty) = (Network::of(size), (size - 1) / 3);
    network.keeps_logs = true;
    network.salts.extend((0..size).map(|id| (id, rng.random())));
    (0..size).for_each(|id| network.start(id));
    let mut forgettings = 0;
    for _ in 0..150 {
        let (any, bad) = (rng.random_range(0..size), rng.random_range(0..faulty));
        let step = rng.random_range(0..14);
        let starter = [any, bad, bad, bad].get(step).copied();
        if let Some(id) = starter {
            forgettings += network.forgettings(id);
            network.salts.insert(id, rng.random());
        }
        match step {
            0 => network.cut_power(any),
            1 => network.start_holding(bad, &[]),
            2 => {
                let round = network.status(bad).round - rng.random_range(0..4);
                let is_later =
                    |it: &Record| matches!(it, Record::Accepted(it) if it.vertex.round() >= round);
                network.start_on_image(bad, is_later);
            }
            3 => network.start_damaged(bad, |log| {
                let from = rng.random_range(0..=log.len());
                log.drain(from..log.len().min(from + rng.random_range(1..40)));
            }),
            4 => _ = network.slow_disks.insert(any),
            5 => network.finish_one_sync(any),
            6 | 7 => network.slow_disks.clear(),
            8 => network.link(any, false),
            9 => (0..size).for_each(|id| network.link(id, true)),
            10 => network.drop_in_flight(),
            11 => {
                let own = vertex_of(&network, bad, rng.random(), &mut rng);
                let from = (bad + 1 + any % (size - 1)) % size;
                own.into_iter().for_each(|it| network.say(from, bad, Message::Relay(plain(&it))));
            }
            _ if any == bad => {}
            _ => {
                let mine = vertex_of(&network, bad, false, &mut rng).map(|it| plain(&it));
                let yours = vertex_of(&network, any, any < faulty && rng.random(), &mut rng);
                let (challenge, forgotten) = (network.salts[&any], rng.random());
                network.say(bad, any, Message::Answer { challenge, forgotten, mine, yours });
            }
        }
        network.run_ms(*[0, 10, 10, 20, 50, 300].choose(&mut rng).unwrap());
    }
    network.slow_disks.clear();
    (0..size).for_each(|id| network.link(id, true));
    let before = (0..size).map(|id| network.height(id)).max().unwrap();
    let has_resumed = (0..60).any(|_| {
        network.run_ms(1000);
        (faulty..size).all(|id| network.height(id) > before + 5)
    });
    assert!(has_resumed, "seed {seed}: {:?}", network.status(faulty));
    let peers = network.status(faulty).peers;
    assert!(peers[faulty.into()..].iter().all(|peer| !peer.equivocated), "seed {seed}");
    forgettings
}

#[test]
fn no_order_of_starts_answers_and_syncs_stops_a_validator_or_has_a_sound_one_sign_twice() {
    let forgettings: usize = crate::seeds("0..16").map(play).sum();
    assert!(forgettings > 0);
}
