//! What a validator of the next core believes at a start, and when it signs and serves reads.

use tidewater_ordering::{Message as Core, SignedHead, Vertex};
use tidewater_validator::{Phase, Tuning};

use crate::liars::Liars;
use crate::network::Network;
use crate::vertices::{unwrap, wrap};

/// Validator `id` is the only real one of four, and has sent its challenge.
fn alone(id: u16) -> Network {
    let mut network = Network::next(4);
    network.start(id);
    network.run_ms(10);
    network
}

/// Validators 0 to 2 have run for eight seconds.
fn earlier() -> Network {
    let mut earlier = Network::next(4);
    (0..3).for_each(|id| earlier.start(id));
    earlier.run_ms(8000);
    earlier
}

/// An old answer says what the validator had signed then. Believing it lets an old disk sign twins.
#[test]
fn an_answer_to_an_earlier_starts_challenge_clears_nobody() {
    let mut network = alone(0);
    for challenge in [[9; 8], network.challenges[&0]] {
        let answer = wrap(Core::Answer { challenge, round: Some(Default::default()), yours: None });
        (1..4).for_each(|peer| network.say(peer, 0, answer.clone()));
        network.run_ms(1000);
        assert_eq!(network.status(0).proposals > 0, challenge != [9; 8]);
    }
}

/// A liar could otherwise keep a validator from signing, with any vertex of a late round.
#[test]
fn only_a_vertex_that_it_signed_itself_shows_a_validator_that_it_has_forgotten() {
    let [own, anothers] = [0, 1].map(|author| Network::next(4).blank(1, author, 0));
    let head = SignedHead::new((*own.head).clone(), anothers.head.signature());
    let spoiled = Vertex { head, ..own.clone() };
    for (yours, is_believed) in [(own, true), (anothers, false), (spoiled, false)] {
        let mut network = alone(0);
        network.answer(1, 0, Some(0), Some(&yours));
        network.run_ms(10);
        assert_eq!(network.status(0).phase == Phase::Forgotten, is_believed);
        assert_eq!(network.forgettings(0), usize::from(is_believed));
    }
}

#[test]
fn a_running_validator_that_meets_a_later_vertex_of_its_own_marks_that_and_signs_above_it() {
    let mut network = Network::next(4);
    (0..4).for_each(|id| network.start(id));
    network.run_ms(1000);
    network.link(0, false);
    network.run_ms(600);
    let (signed, later) = (network.status(0).proposed_round.0, network.status(1).round.0 + 1);
    network.link(0, true);
    network.drop_in_flight();
    network.answer(1, 0, Some(0), Some(&network.blank(later, 0, 0)));
    network.run_ms(10);
    assert_eq!((network.status(0).phase, network.forgettings(0)), (Phase::Forgotten, 1));
    network.run_ms(3000);
    assert!(network.vertices.range(signed + 1..=later).all(|(_, by)| !by.contains_key(&0)));
    assert_eq!(network.status(0).phase, Phase::Running);
}

/// Their answers were enough while its disk seemed sound, and are not once it has forgotten too.
#[test]
fn one_that_finds_out_that_it_has_forgotten_signs_nothing_on_the_word_of_others_that_have() {
    let (mut network, mut others) = (alone(0), Liars::new(1..4));
    (1..4).for_each(|peer| network.answer(peer, 0, None, None));
    network.run_ms(100);
    assert_eq!(network.status(0).proposed_round.0, 1);

    network.answer(1, 0, None, Some(&network.blank(3, 0, 0)));
    network.run_ms(100);
    (1..4).for_each(|peer| network.answer(peer, 0, None, None));
    others.run_ms(&mut network, 500, 0..1, &[]);
    assert!(network.status(0).round.0 > 10 && network.status(0).proposed_round.0 == 1);
}

/// Validator 3 may have served reads up to round 60, and now goes through the old rounds.
/// Validator 0 lies that it has signed nothing. Validator 1 says where it is, or that it has
/// forgotten, as one does that has just been started on an image. Or it says nothing.
#[test]
fn one_that_goes_through_old_rounds_serves_no_read_that_goes_back() {
    let earlier = earlier();
    for second in [Some(Some(60)), Some(None), None] {
        let mut network = alone(3);
        network.answer(0, 3, Some(0), None);
        second.into_iter().for_each(|round| network.answer(1, 3, round, None));
        for round in 1..=70 {
            let is_early = network.status(3).serves_reads && round <= 60;
            assert!(!is_early, "before round {round}, told {second:?}");
            network.show(&earlier.signed_in(round), 3..4);
            network.run_ms(100);
        }
        let status = network.status(3);
        assert!(second.is_none() || status.ordered_height.0 > 40, "{status:?}");
        assert_eq!(status.serves_reads, second == Some(Some(60)), "{second:?}");
    }
}

/// A peer that has yet to hear whether its own disk is old must not pass for sure.
#[test]
fn a_validator_names_its_round_only_once_it_is_cleared() {
    let mut network = alone(0);
    let told = |network: &mut Network| {
        network.say(3, 0, wrap(Core::Challenge([7; 8])));
        network.run_ms(50);
        network.overhear().iter().rev().find_map(|(.., message)| match unwrap(message) {
            Some(Core::Answer { round, .. }) => Some(round.is_some()),
            _ => None,
        })
    };
    assert_eq!(told(&mut network), Some(false));
    (1..4).for_each(|peer| network.answer(peer, 0, None, None));
    network.run_ms(50);
    assert_eq!(told(&mut network), Some(true));
}

/// Validator 3 is never cited. Validator 0 lies that it is far ahead, and 2 drops what it is sent
/// in the first two seconds.
#[test]
fn a_peer_that_dropped_the_challenge_still_helps_to_open_reads() {
    let (earlier, mut network) = (earlier(), alone(3));
    network.answer(0, 3, Some(99_999), None);
    network.answer(1, 3, Some(0), None);
    for round in 1..=60 {
        network.show(&earlier.signed_in(round), 3..4);
        network.run_ms(100);
        for (_, to, message) in network.overhear() {
            if to == 2 && round > 20 && matches!(unwrap(&message), Some(Core::Challenge(_))) {
                network.answer(2, 3, Some(round), None);
            }
        }
    }
    assert!(network.status(3).proposals > 50);
    assert!(network.status(3).serves_reads);
}

#[test]
fn a_challenge_is_repeated_until_it_is_answered_by_a_peer_that_is_sure() {
    let mut network = Network::next(4);
    (1..4).for_each(|id| network.start(id));
    let challenges = |network: &mut Network| {
        network.run_ms(500);
        network.overhear();
        network.run_ms(5000);
        let heard = network.overhear().into_iter().filter(|(from, ..)| *from == 3);
        heard.filter(|(.., it)| matches!(unwrap(it), Some(Core::Challenge(_)))).count()
    };
    assert!(challenges(&mut network) >= 5);
    network.answer(0, 3, None, None);
    assert!(challenges(&mut network) >= 5);
    network.answer(0, 3, Some(0), None);
    assert_eq!(challenges(&mut network), 0);
}

#[test]
fn a_challenger_is_shown_its_own_latest_vertex() {
    let mut network = alone(0);
    let [second, third] = [2, 3].map(|round| network.blank(round, 3, 0));
    network.show(&[third.clone(), second], 0..1);
    network.say(3, 0, wrap(Core::Challenge([7; 8])));
    network.run_ms(20);
    let shown = network.overhear().iter().find_map(|(.., message)| match unwrap(message) {
        Some(Core::Answer { yours, .. }) => yours,
        _ => None,
    });
    assert_eq!(shown, Some(third.head));
}

#[test]
fn a_flood_of_challenges_is_answered_only_up_to_the_allowance() {
    let mut network = Network::next(4);
    (0..3).for_each(|id| network.start(id));
    network.show(&[network.blank(1, 3, 0)], 0..1);
    network.run_ms(1000);
    network.sent.clear();
    (0..50_000).for_each(|_| network.say(3, 0, wrap(Core::Challenge([7; 8]))));
    network.run_ms(20);
    let bytes: usize = network.sent.iter().map(|(_, bytes)| bytes).sum();
    assert!((100..25_000).contains(&network.sent.len()), "{} answers", network.sent.len());
    assert!(bytes < 2 * Tuning::default().serving.burst, "{bytes} bytes");
}

/// Validator 1 has seen all that was signed, and cannot be reached. The liar shows its first few
/// vertices.
#[test]
fn an_old_vertex_does_not_pass_for_an_answer() {
    let mut network = Network::next(4);
    [0, 1, 3].into_iter().for_each(|id| network.start(id));
    network.run_ms(3000);
    network.muffled.insert(1);
    network.start_holding(0, &[]);
    [2, 3].into_iter().for_each(|id| network.start(id));
    network.drop_in_flight();
    (1..=6).for_each(|round| network.show(&network.signed_in(round), 0..1));
    network.run_ms(6000);
    assert!(network.holds(0, 1, 1));
    assert_eq!((network.status(0).phase, network.status(0).proposals), (Phase::Forgotten, 0));
}

/// Validator 3 is back on an image from before its first vertex, which then turns up. Nobody lies.
#[test]
fn one_that_an_old_image_led_to_sign_a_twin_serves_reads_within_a_minute() {
    let mut network = Network::next(4);
    (0..4).for_each(|id| network.start(id));
    while !network.vertices.get(&1).is_some_and(|round| round.contains_key(&3)) {
        network.run_ms(10);
    }
    network.show(&[network.blank(1, 3, 1)], 0..3);
    network.run_ms(60_000);
    assert!(network.status(0).peers[3].equivocated);
    assert!(network.height(3) > 100 && network.height(3) + 5 > network.height(0));
    assert!(network.read_height(3).is_some());
}
