//! What a starting validator makes of peers that are on old images themselves, of lost messages, and of heights that come slowly.

use std::collections::BTreeMap;

use tidewater_consensus::Equivocation;
use tidewater_types::{Header, Height, Round, Wire};
use tidewater_validator::{Hinted, Message, Phase, Record, Tuning};

use crate::lost_disk::{payment, relay_first_vertex};
use crate::network::{Network, first_height, plain};

fn patient(size: u16) -> Network {
    let mut network = Network::of(size);
    network.tuning.hear_all_within = Tuning::default().hear_all_within;
    network.keeps_logs = true;
    network
}

/// These have run for eight seconds.
fn earlier(ids: [u16; 3]) -> Network {
    let mut earlier = Network::of(4);
    ids.into_iter().for_each(|id| earlier.start(id));
    earlier.run_ms(8000);
    earlier
}

/// An answer to validator 3.
fn answer(forgotten: bool, mine: Option<Hinted>) -> Message {
    Message::Answer { challenge: [4; 8], forgotten, mine, yours: None }
}

/// Validator 0 loses its disk, 1 goes back to an image, 3 and 4 have seen nothing, and 5 and 6 lie: they start afresh.
/// Validator 2 reaches only 1, and shows it at once that its disk is old. So only the two liars count against safety.
#[test]
fn a_lost_disk_does_not_believe_a_peer_that_has_yet_to_learn_that_its_image_is_old() {
    let mut network = patient(7);
    let [paid, rival] = [1, 2].map(|amount| payment(&network, amount));
    [0, 1, 2, 5, 6].into_iter().for_each(|id| network.start(id));
    network.submit(0, &paid, 0);
    network.run_ms(7000);
    assert_eq!(network.batches_ordered(2), 1);
    let first = *network.record(2, Height(1)).header();

    let rest = [0, 3, 4, 5, 6];
    (0..7).for_each(|id| network.link(id, false));
    network.run_ms(100);
    network.start_holding(0, &[]);
    [1, 3, 4, 5, 6].into_iter().for_each(|id| network.start(id));
    rest.into_iter().for_each(|id| network.cut(id, 2));
    network.far.insert(2, 50);
    network.run_ms(100);
    rest.into_iter().for_each(|id| network.cut(id, 1));
    // That gives round 1 a second quorum.
    relay_first_vertex(&mut network, 5, [0, 3, 4, 6]);
    relay_first_vertex(&mut network, 6, [5]);
    network.submit(3, &rival, 0);
    network.run_ms(10_000);
    assert!(network.forgettings(1) > 0 && network.status(1).proposals == 0);
    assert_eq!(network.batches_ordered(3), 0, "nonce 0 has two receipts");

    (0..5).for_each(|id| network.link(id, true));
    network.run_ms(20_000);
    assert!((0..5).all(|id| network.record(id, Height(1)).header() == &first));
}

/// Validator 3 may have served reads up to round 60. It starts again as a convict, with only the first 40 rounds. Validator 0 lies that it
/// has signed nothing, and of 2 that is true. Validator 1 says where it is, or that it has forgotten, or nothing. Or it has just
/// been started on an image, and believes that it has signed nothing.
#[test]
fn a_convict_serves_no_read_that_goes_back() {
    let earlier = earlier([0, 1, 3]);
    let latest = Some(plain(&earlier.proposed[&60][&1].0));
    for (case, (salt, third)) in [
        ([2; 8], Some(answer(false, latest))),
        ([2; 8], Some(answer(true, None))),
        ([2; 8], None),
        ([9; 8], Some(answer(false, None))),
    ]
    .into_iter()
    .enumerate()
    {
        let mut network = Network::of(4);
        // Its old vertices are not of this start.
        network.salts.insert(3, [5; 8]);
        network
            .start_holding(3, &Vec::from_iter((1..=40).flat_map(|round| earlier.proposals(round))));
        let twins = [1, 2].map(|salt| earlier.vertex(1, 3, salt, &[]));
        network.say(0, 3, Message::Proofs(vec![Equivocation::of(&twins[0], &twins[1])]));
        let honest = Some(answer(false, None));
        for (from, salt, mut answer) in
            [(0, [1; 8], honest.clone()), (2, [3; 8], honest), (1, salt, third)]
        {
            if let Some(Message::Answer { challenge, .. }) = &mut answer {
                *challenge = [5; 8];
            }
            network.say(from, 3, Message::Challenge(salt));
            answer.into_iter().for_each(|answer| network.say(from, 3, answer));
        }
        network.run_ms(1000);
        let status = network.status(3);
        assert!(status.ordered_height.0 > 30 && !status.evidence.is_empty(), "{status:?}");
        assert!(!status.serves_reads, "case {case}");
    }
}

/// Validator 3 is never cited. Validator 0 lies that it is far ahead, and 2 drops what it is sent in the first two seconds.
#[test]
fn a_peer_that_dropped_the_challenge_still_helps_to_open_reads() {
    let (earlier, mut network) = (earlier([0, 1, 2]), Network::of(4));
    network.start(3);
    (0..3).for_each(|from| network.say(from, 3, Message::Challenge([from as u8 + 1; 8])));
    network.say(0, 3, answer(false, Some(plain(&earlier.vertex(99_999, 0, 0, &[])))));
    network.say(1, 3, answer(false, None));
    for round in 1..=60 {
        network.publish(&earlier.proposals(round), 3..4);
        network.run_ms(100);
        for (_, to, message) in network.overhear() {
            if to == 2 && round > 20 && matches!(message, Message::Challenge(_)) {
                network.say(2, 3, answer(false, Some(plain(&earlier.proposed[&round][&2].0))));
            }
        }
    }
    assert!(network.status(3).proposals > 50);
    assert!(network.status(3).serves_reads);
}

/// The peer needs it too, as the salt of this validator's vertices. It may have started again, so each link has its own.
#[test]
fn a_challenge_is_repeated_until_it_is_answered_by_a_peer_that_is_sure() {
    let mut network = Network::of(4);
    (1..4).for_each(|id| network.start(id));
    let challenges = |network: &mut Network| {
        network.run_ms(500);
        network.overhear();
        network.run_ms(5000);
        let heard = network.overhear().into_iter();
        heard.filter(|(from, _, it)| *from == 3 && matches!(it, Message::Challenge(_))).count()
    };
    for _ in 0..2 {
        assert_eq!(challenges(&mut network), 5);
        network.say(0, 3, answer(true, None));
        assert_eq!(challenges(&mut network), 5);
        network.say(0, 3, answer(false, None));
        assert_eq!(challenges(&mut network), 0);
        network.set_link(0, 3, true);
    }
}

/// Only the other end may know that the link was silent, and that end may hold what an image lacks.
#[test]
fn a_peer_that_challenges_again_is_challenged_back_once() {
    let mut network = Network::of(4);
    (1..4).for_each(|id| network.start(id));
    network.run_ms(500);
    let returned = |network: &mut Network| {
        network.say(0, 3, answer(false, None));
        network.run_ms(50);
        network.overhear();
        (0..2).for_each(|_| network.say(0, 3, Message::Challenge([1; 8])));
        network.run_ms(20);
        let said = network.overhear().into_iter().filter_map(|(from, _, it)| match it {
            Message::Challenge(_) if from == 3 => Some("challenge"),
            Message::Answer { .. } if from == 3 => Some("answer"),
            _ => None,
        });
        Vec::from_iter(said)
    };
    assert_eq!(returned(&mut network), ["challenge", "answer", "answer"]);
    assert_eq!(returned(&mut network), ["answer", "answer"], "two could go on so for ever");
    network.run_ms(4000);
    assert_eq!(returned(&mut network), ["challenge", "answer", "answer"]);
}

/// The chain has run, and validator 3 is left with its heights and no vertex. Returns the last of them.
fn beside_a_lone_peer() -> (Network, Header) {
    let mut network = patient(4);
    (0..4).for_each(|id| network.start(id));
    network.run_ms(7000);
    (0..4).for_each(|id| network.link(id, false));
    network.run_ms(1000);
    network.start_damaged(3, |log| log.retain(|it| matches!(it, Record::Height { .. })));
    let last = *network.records(3).next_back().unwrap().header();
    (network, last)
}

/// Whether validators 0 and 1 wait for 20 s in which nothing is served, and then take the heights.
fn wait_for(network: &mut Network, last: Header) -> bool {
    network.run_ms(20_000);
    let have_waited = (0..2).all(|id| network.status(id).phase != Phase::Running);
    network.starved.clear();
    network.run_ms(10_000);
    have_waited && (0..2).all(|id| *network.record(id, last.height).header() == last)
}

/// Validator 2 is a liar, and is quicker than the lone peer.
#[test]
fn a_liar_that_serves_all_but_the_last_heights_does_not_shorten_the_wait_for_those() {
    let (mut network, last) = beside_a_lone_peer();
    let served = last.height - 10;
    let is_served =
        |it: &Record| matches!(it, Record::Height { record, .. } if record.height() <= served);
    network.start_damaged(2, |log| log.retain(is_served));
    (0..2).for_each(|id| network.start(id));
    network.link(3, false);
    network.run_ms(1000);
    assert_eq!(network.height(0), served.0);
    network.starved.extend(0..2);
    (0..2).for_each(|id| network.set_link(id, 3, true));
    assert!(wait_for(&mut network, last));
}

/// The lone peer has answered the challenge. Then its link goes for a moment, or stays and loses what it sends.
#[test]
fn a_certificate_that_does_not_come_is_asked_for_again() {
    for is_linked in [false, true] {
        let (mut network, last) = beside_a_lone_peer();
        network.starved.extend(0..3);
        (0..3).for_each(|id| network.start(id));
        network.run_ms(30);
        network.muffled.insert(3);
        if !is_linked {
            network.link(3, false);
        }
        network.run_ms(500);
        network.muffled.clear();
        if !is_linked {
            network.link(3, true);
        }
        assert!(wait_for(&mut network, last), "{is_linked}");
    }
}

/// Validator 3 alone holds some 70 heights, and serves each of the others one of them every 20 s. Returns them after five minutes.
fn beside_dripped_heights() -> Network {
    let (earlier, mut network) = (earlier([0, 1, 3]), patient(4));
    let certified = earlier.records(3).next_back().unwrap().certified.clone();
    (0..3).for_each(|id| network.start(id));
    let claim = Message::Progress { height: certified.header.height, round: Round(0) };
    network.tell(3, 0..3, claim);
    network.run_ms(100);
    network.tell(3, 0..3, Message::Certificate(certified));
    let mut due_ms = BTreeMap::new();
    network.run_ms_with(300_000, |network| {
        for (to, _, request) in network.history_requests() {
            let (now_ms, due_ms) = (network.now_ms(), due_ms.entry(to).or_insert(0));
            let is_due = |from: &Height| now_ms >= *due_ms && from.0 == network.height(to) + 1;
            let bytes = first_height(&request).filter(is_due).map(|from| {
                *due_ms = now_ms + 20_000;
                earlier.record(3, from).encode()
            });
            network.reply(3, to, &request, bytes);
        }
    });
    assert!(network.height(0) > 10, "{}", network.height(0));
    network
}

/// The heights are certified, so a venue may hold a receipt of the last, even if that peer lies.
#[test]
fn a_start_waits_for_as_long_as_a_lone_peers_heights_come() {
    let network = beside_dripped_heights();
    assert!((0..3).all(|id| network.status(id).proposals == 0));
}

/// Validator 3 is a liar. It has kept its own signatures back, while only 2 executed, so it alone has the certificates.
#[test]
fn heights_that_the_honest_can_order_from_their_own_disks_do_not_stretch_a_start() {
    let mut network = patient(4);
    (0..4).for_each(|id| network.start(id));
    network.run_ms(1000);
    network.muffled.insert(3);
    network.stuck.extend(0..2);
    network.run_ms(12_000);
    let certified = network.records(3).next_back().unwrap().certified.clone();
    assert!((0..3).all(|id| certified.header.height.0 > network.height(id) + 16));
    network.stuck.clear();
    (0..3).for_each(|id| network.start_damaged(id, |_| ()));
    network.run_ms_with(3000, |network| {
        network.tell(
            3,
            0..3,
            Message::Progress { height: certified.header.height, round: Round(0) },
        );
        network.tell(3, 0..3, Message::Certificate(certified.clone()));
    });
    assert!((0..3).all(|id| network.status(id).proposals > 0));
}

/// Images of 0 and 1 are taken as 2 stops, and those two then commit a payment with 3. After `ms`
/// 0 and 1 start on the images, beside 2. Returns the last header that 3 holds.
fn after_an_outage(ms: u64) -> (Network, Header) {
    let mut network = patient(4);
    network.operators_are_hasty = false;
    (0..4).for_each(|id| network.start(id));
    network.run_ms(2000);
    network.link(2, false);
    let imaged = network.status(2).round;
    network.submit(0, &payment(&network, 1), 0);
    network.run_ms(5000);
    network.link(3, false);
    network.run_ms(1000);
    network.drop_in_flight();
    network.freeze_ms(ms);
    for id in 0..3 {
        let is_later =
            |it: &Record| matches!(it, Record::Signed(it) if it.vertex.round() > imaged + 1);
        network.salts.insert(id, [99 + id as u8; 8]);
        network.start_on_image(id, is_later);
    }
    network.link(3, false);
    let last = *network.records(3).next_back().unwrap().header();
    (network, last)
}

/// Links validator 3, and demands that the images have signed nothing until then, and take its log.
fn wait_for_the_current_one(mut network: Network, last: Header) {
    for status in (0..3).map(|id| network.status(id)) {
        assert_eq!(status.proposals, 0);
        assert!(status.start_warning().unwrap().contains("validators [3]"));
    }
    network.link(3, true);
    network.run_ms(10_000);
    assert!((0..3).all(|id| *network.record(id, last.height).header() == last));
}

#[test]
fn images_of_any_age_wait_for_a_current_validator_however_late_it_starts() {
    for outage_ms in [0, 61_000, 3_600_000] {
        let (mut network, last) = after_an_outage(outage_ms);
        network.run_ms(9 * 60_000);
        network.freeze_ms(30 * 24 * 3_600_000);
        network.run_ms(10_000);
        wait_for_the_current_one(network, last);
    }
}

/// Whether images of this age sign, once the only current validator is back with an empty disk.
fn images_sign_beside_an_empty_disk(age_ms: u64) -> bool {
    let (mut network, _) = after_an_outage(age_ms);
    network.may_fork = true;
    network.salts.insert(3, [77; 8]);
    network.start_holding(3, &[]);
    network.run_ms(10_000);
    network.link(3, false);
    network.freeze_ms(3_600_000);
    network.link(3, true);
    network.run_ms(10_000);
    (0..3).any(|id| network.status(id).proposals > 0)
}

#[test]
fn images_ask_their_operators_if_the_current_validator_comes_back_with_an_empty_disk() {
    assert!(!images_sign_beside_an_empty_disk(61_000));
    assert!(!images_sign_beside_an_empty_disk(3_600_000));
}

#[test]
#[should_panic(expected = "known issue an-empty-disk-ends-the-wait")]
fn images_of_under_a_minute_ask_their_operators_beside_an_empty_disk() {
    assert!(!images_sign_beside_an_empty_disk(0), "known issue an-empty-disk-ends-the-wait");
}

#[test]
#[should_panic(expected = "known issue an-empty-disk-ends-the-wait")]
fn images_from_before_the_first_start_ask_their_operators_beside_an_empty_disk() {
    let mut network = patient(4);
    (network.operators_are_hasty, network.may_fork) = (false, true);
    (0..4).for_each(|id| network.start(id));
    network.run_ms(5000);
    network.drop_in_flight();
    network.freeze_ms(3_600_000);
    network.salts.extend((0..4).map(|id| (id, [99 + id as u8; 8])));
    (0..3).for_each(|id| network.start(id));
    network.start_holding(3, &[]);
    network.run_ms(10_000);
    let has_signed = (0..3).any(|id| network.status(id).proposals > 0);
    assert!(!has_signed, "known issue an-empty-disk-ends-the-wait");
}

#[test]
fn a_signal_that_comes_before_the_wait_does_not_end_it() {
    let (mut network, last) = after_an_outage(3_600_000);
    (0..3).for_each(|id| network.stop_waiting(id));
    network.run_ms(20_000);
    wait_for_the_current_one(network, last);
}

#[test]
fn images_from_before_the_first_start_wait_for_every_validator() {
    let mut network = patient(4);
    network.operators_are_hasty = false;
    (0..4).for_each(|id| network.start(id));
    network.run_ms(5000);
    let last = *network.records(3).next_back().unwrap().header();
    network.drop_in_flight();
    for id in 0..3 {
        network.salts.insert(id, [99 + id as u8; 8]);
        network.start(id);
    }
    network.link(3, false);
    network.run_ms(20_000);
    wait_for_the_current_one(network, last);
}

/// All have run. The last `dead` die, the next `lost` go ten seconds later, and after `outage_ms`
/// in which nothing moves the first `restarted` start again.
fn after_losing(size: u16, [dead, lost, restarted]: [u16; 3], outage_ms: u64) -> Network {
    let mut network = patient(size);
    network.operators_are_hasty = false;
    (0..size).for_each(|id| network.start(id));
    network.run_ms(2000);
    (size - dead..size).for_each(|id| network.link(id, false));
    network.run_ms(10_000);
    network.freeze_ms(outage_ms);
    (0..restarted).for_each(|id| network.cut_power(id));
    (size - dead - lost..size).for_each(|id| network.link(id, false));
    network
}

fn resumes_within(network: &mut Network, ms: u64) -> bool {
    let before = network.height(0);
    network.run_ms(ms);
    network.height(0) > before + 10
}

#[test]
fn a_restart_of_all_resumes_by_itself_beside_a_validator_that_was_already_dead() {
    assert!(resumes_within(&mut after_losing(4, [1, 0, 3], 0), 10_000));

    let mut network = after_losing(4, [1, 0, 3], 3_600_000);
    assert!(!resumes_within(&mut network, 590_000));
    assert!(!network.status(0).awaits_operator);
    assert!(resumes_within(&mut network, 20_000));
}

#[test]
fn a_restart_of_all_resumes_by_itself_without_a_quarter_of_f_more() {
    assert!(resumes_within(&mut after_losing(13, [3, 1, 9], 0), 10_000));
}

#[test]
fn a_restart_of_all_that_loses_more_waits_until_its_operators_say_to_go_on() {
    for (size, counts, outage_ms) in [
        (4, [0, 1, 3], 0),
        (4, [0, 1, 3], 3_600_000),
        (4, [1, 0, 3], 3_600_000),
        (13, [1, 2, 10], 0),
    ] {
        let mut network = after_losing(size, counts, outage_ms);
        assert!(!resumes_within(&mut network, 20_000));
        let lost = size - counts[0] - counts[1];
        assert!(
            network.status(0).start_warning().unwrap().contains(&format!("validators [{lost}"))
        );
        (0..=(size - 1) / 3).for_each(|id| network.stop_waiting(id));
        assert!(resumes_within(&mut network, 10_000));
    }
}

/// The operators signal two of three. What those then tell the third is lost.
#[test]
fn a_cold_start_learns_that_its_peers_run_although_their_word_of_it_was_dropped() {
    let mut network = after_losing(4, [0, 1, 3], 0);
    assert!(!resumes_within(&mut network, 5000));
    (0..2).for_each(|id| network.stop_waiting(id));
    network.run_ms_with(100, Network::drop_in_flight);
    assert!(resumes_within(&mut network, 10_000));
}

#[test]
fn a_restart_of_all_that_loses_a_disk_needs_its_operators_only_after_a_long_outage() {
    let with_empty_disk = |size, outage_ms| {
        let mut network = after_losing(size, [0, 1, size - 1], outage_ms);
        network.salts.insert(size - 1, [77; 8]);
        network.start_holding(size - 1, &[]);
        network
    };
    assert!(resumes_within(&mut with_empty_disk(4, 0), 10_000));
    assert!(resumes_within(&mut with_empty_disk(13, 3_600_000), 10_000));

    let mut network = with_empty_disk(4, 3_600_000);
    assert!(!resumes_within(&mut network, 20_000));
    assert!(network.status(0).start_warning().unwrap().contains("validators [3]"));
    (0..2).for_each(|id| network.stop_waiting(id));
    assert!(resumes_within(&mut network, 10_000));
}

#[test]
fn one_that_returns_late_to_running_peers_does_not_wait_for_a_dead_one() {
    assert!(resumes_within(&mut after_losing(4, [0, 1, 1], 3_600_000), 10_000));
}

#[test]
#[should_panic(expected = "known limit fast-clocks-fake-an-outage")]
fn after_an_outage_that_only_fast_clocks_show_the_chain_resumes_at_once() {
    let mut network = after_losing(4, [1, 0, 0], 0);
    network.fast.extend((0..3).map(|id| (id, 3_600_000)));
    (0..3).for_each(|id| network.cut_power(id));
    network.link(3, false);
    assert!(resumes_within(&mut network, 60_000), "known limit fast-clocks-fake-an-outage");
}

/// Of ten, the last `dead` have gone. Validator 0 is away for 2 s, and starts again on its disk.
fn returning_beside(dead: u16) -> Network {
    let mut network = patient(10);
    (0..10).for_each(|id| network.start(id));
    network.run_ms(1000);
    (10 - dead..10).chain([0]).for_each(|id| network.link(id, false));
    network.run_ms(2000);
    network.salts.insert(0, [99; 8]);
    network.cut_power(0);
    (10 - dead..10).for_each(|id| network.link(id, false));
    network
}

#[test]
fn a_start_waits_for_no_silent_peer_once_a_quorum_has_gone_on_without_it() {
    let mut network = returning_beside(2);
    network.run_ms(700);
    let status = network.status(0);
    assert_eq!(status.phase, Phase::Running);
    assert!(status.proposed_round + 1 >= network.status(1).round);
}

#[test]
fn a_start_that_the_chain_needs_still_waits_for_silent_peers() {
    let mut network = returning_beside(3);
    network.run_ms(1900);
    assert_eq!(network.status(0).proposals, 0);
    network.run_ms(200);
    assert!(network.status(0).proposals > 0);
}

/// The chain goes on, but validator 1 of its quorum cannot be heard.
#[test]
fn a_start_waits_for_silent_peers_unless_a_whole_quorum_has_said_that_it_runs() {
    let mut network = returning_beside(2);
    network.cut(0, 1);
    network.run_ms(1900);
    assert!(network.status(0).round + 5 > network.status(1).round);
    assert_eq!(network.status(0).proposals, 0);
    network.run_ms(500);
    assert!(network.status(0).proposals > 0);
}

/// Validator 0 signs a few more rounds, which no running peer is sent, and starts on an image from
/// before those. Validator 6 is silent, and the test speaks for it.
fn on_an_image_that_no_running_peer_exposes() -> (Network, Round) {
    let mut network = patient(7);
    (0..6).for_each(|id| network.start(id));
    network.run_ms(3000);
    let imaged = network.status(0).proposed_round;
    network.muffled.insert(0);
    network.run_ms(800);
    network.muffled.clear();
    let forgotten = network.status(0).proposed_round;
    assert!(forgotten > imaged + 1);
    network.salts.insert(0, [99; 8]);
    network.start_on_image(0, |it| matches!(it, Record::Signed(it) if it.vertex.round() > imaged));
    (network, forgotten)
}

#[test]
fn an_overtaken_image_signs_above_all_that_it_has_forgotten() {
    let (mut network, forgotten) = on_an_image_that_no_running_peer_exposes();
    network.run_ms(1000);
    assert_eq!(network.forgettings(0), 0);
    let own = network.proposed.values().filter_map(|round| round.get(&0));
    let first = own.map(|(vertex, _)| vertex).find(|it| it.salt() == [99; 8]).unwrap();
    assert!(first.round() > forgotten);
}

/// A peer that has lost its disk would otherwise take the image's last vertex for its latest.
#[test]
fn an_overtaken_validator_answers_as_unsure_until_it_has_sent_a_vertex() {
    let (mut network, forgotten) = on_an_image_that_no_running_peer_exposes();
    network.overhear();
    network.slow_disks.insert(0);
    network.run_ms(1000);
    network.say(6, 0, Message::Challenge([7; 8]));
    network.run_ms(50);
    network.slow_disks.clear();
    network.run_ms(50);
    let answers = network.overhear().into_iter().filter_map(|said| match said {
        (0, 6, Message::Answer { forgotten: is_unsure, mine, .. }) => {
            Some((is_unsure, mine.unwrap().vertex.round() > forgotten))
        }
        _ => None,
    });
    assert_eq!(Vec::from_iter(answers), [(true, false), (false, true)]);
}
