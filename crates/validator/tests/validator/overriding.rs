//! The operators' override for lost disks must restart the chain, whatever is left on the disks.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tidewater_consensus::Vertex;
use tidewater_types::{
    AccountId, CertifiedHeader, Header, Height, Posting, Round, Transaction, Wire,
};
use tidewater_validator::{Message, RIPE_AFTER, Record, Tuning};

use crate::lost_disk::payment;
use crate::network::{Network, plain};

/// A generator that is the same everywhere.
pub struct Dice(pub u64);

impl Dice {
    pub fn below(&mut self, end: u64) -> u64 {
        self.0 = self.0.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.0 >> 33) % end
    }
}

/// The heights go on, everywhere, within `seconds`.
fn resumes(network: &mut Network, seconds: u64) -> bool {
    let ids = 0..network.chain.committee().size() as u16;
    let before = ids.clone().map(|id| network.status(id).ordered_height.0).max().unwrap();
    (0..seconds).any(|_| {
        network.run_ms(1000);
        ids.clone().all(|id| network.height(id) > before + 20)
    })
}

/// Under load, more than `f` validators lose the ends of their logs, or a part near the end, or all of them. Before
/// that all are out of each other's reach for a moment, so that what was on its way is lost too.
fn damaged(size: u16, dice: &mut Dice) -> Network {
    let mut network = Network::of(size);
    (network.keeps_logs, network.world) = (true, dice.below(2) == 0);
    network.tuning.hear_all_within = Tuning::default().hear_all_within;
    (0..size).for_each(|id| network.start(id));
    let postings =
        [(0, -1), (1, 1)].map(|(account, delta)| Posting { account: AccountId(account), delta });
    for nonce in 0..20 + dice.below(150) {
        let batch = network.batch(nonce, u64::MAX, &[Transaction::Settle(postings.into())]);
        network.offer(dice.below(size.into()) as u16, &batch, 0);
        if dice.below(100) == 0 {
            network.without_parcels.insert(dice.below(size.into()) as u16);
        }
        network.run_ms(10 * (1 + dice.below(6)));
    }
    (0..size).for_each(|id| network.link(id, false));
    network.without_parcels.clear();
    network.run_ms(300);

    let intact = dice.below(network.chain.committee().quorum() as u64) as u16;
    let most_lost = u64::from(size) << dice.below(6);
    let has_holes = dice.below(2) == 0;
    let same = (dice.below(3) == 0).then(|| dice.below(most_lost));
    network.trust_forgotten_peers = true;
    for id in intact..size {
        let lost = if dice.below(5) == 0 { u64::MAX } else { dice.below(most_lost) };
        let lost = same.map_or(lost, |same| same + lost % 3);
        let kept = if has_holes { dice.below(most_lost).min(lost) } else { 0 };
        network.start_damaged(id, |log| {
            let before_end = |records: u64| log.len().saturating_sub(records as usize);
            log.drain(before_end(lost)..before_end(kept));
        });
    }
    (0..intact).for_each(|id| network.link(id, true));
    network
}

/// Also when some are started again meanwhile.
fn resumes_and_keeps_every_height_that_is_left(size: u16, seed: u64) -> bool {
    let mut dice = Dice(seed);
    let mut network = damaged(size, &mut dice);
    let furthest = (0..size).max_by_key(|id| network.height(*id)).unwrap();
    let left = headers(&network, furthest);
    for _ in 0..dice.below(4) {
        network.run_ms(10 << dice.below(12));
        network.start_damaged(dice.below(size.into()) as u16, |_| ());
    }
    resumes(&mut network, 900) && keeps(&network, &left)
}

fn headers(network: &Network, id: u16) -> Vec<Header> {
    network.records(id).map(|record| *record.header()).collect()
}

/// Every validator's log begins with `heights`.
fn keeps(network: &Network, heights: &[Header]) -> bool {
    (0..network.chain.committee().size() as u16).all(|id| headers(network, id).starts_with(heights))
}

#[test]
fn the_override_restarts_the_chain_whatever_the_logs_have_lost() {
    let times = std::env::var("TIMES").map_or(1, |times| times.parse().unwrap());
    for (size, seeds) in [(4, 32), (6, 2), (7, 2)] {
        for seed in 0..seeds * times {
            assert!(resumes_and_keeps_every_height_that_is_left(size, seed), "{size}, seed {seed}");
        }
    }
}

/// Four validators that have run for two seconds. Those that start from here on have the override.
fn running() -> Network {
    let mut network = Network::of(4);
    network.keeps_logs = true;
    (0..4).for_each(|id| network.start(id));
    network.run_ms(2000);
    network.tuning.hear_all_within = Tuning::default().hear_all_within;
    network.trust_forgotten_peers = true;
    network
}

fn slot_of(record: &Record) -> Option<(u64, u16)> {
    let (Record::Accepted(hinted) | Record::Signed(hinted)) = record else { return None };
    Some((hinted.vertex.round().0, hinted.vertex.author().0))
}

/// Each is left with just one vertex of the last round, which is by the author that `holds` names.
fn resumes_with_the_last_round_scattered(holds: fn(u16) -> u16) {
    let mut network = running();
    let last = network.status(0).round.0;
    for id in 0..4 {
        let is_kept = |slot: (u64, u16)| slot.0 < last || slot == (last, holds(id));
        network.start_damaged(id, |log| log.retain(|it| slot_of(it).is_none_or(is_kept)));
    }
    assert!(resumes(&mut network, 9));
    assert!((0..4).all(|id| network.status(id).evidence.is_empty()), "nobody signed a twin");
}

#[test]
fn vertices_that_only_their_authors_hold_are_sent_again() {
    resumes_with_the_last_round_scattered(|id| id);
}

#[test]
fn vertices_that_only_one_peer_holds_are_fetched_by_their_authors() {
    resumes_with_the_last_round_scattered(|id| (id + 1) % 4);
}

#[test]
fn rounds_whose_history_is_lost_everywhere_are_signed_again() {
    for (rounds_ago, only_its_own) in [(2, false), (2, true), (24, false), (24, true)] {
        let mut network = running();
        network.run_ms(2000);
        let (lost, before) = (network.status(0).round.0 - rounds_ago, headers(&network, 0));
        for id in 0..4 {
            let is_kept =
                |(round, author)| round < lost || round > lost && (!only_its_own || author == id);
            network.start_damaged(id, |log| log.retain(|it| slot_of(it).is_none_or(is_kept)));
        }
        assert!(resumes(&mut network, 280) && keeps(&network, &before), "{rounds_ago}");
    }
}

/// Validator 3 is a liar, and alone holds the last 24 rounds but the very last. It claims more, and shows one round every 290 s.
#[test]
#[should_panic(expected = "known issue dripped-rounds")]
fn a_liar_that_shows_lost_rounds_one_by_one_delays_the_override_by_five_minutes() {
    let resumes_beside_it = |shows_rounds: bool| {
        let mut network = running();
        network.run_ms(2000);
        let last = network.status(0).round.0;
        let lost = Vec::from_iter((last - 24..last).map(|round| network.proposals(round)));
        let is_kept = |(round, _)| round < last - 24 || round >= last;
        network.muffled.insert(3);
        for id in 0..4 {
            network.start_damaged(id, |log| log.retain(|it| slot_of(it).is_none_or(is_kept)));
        }
        let before = network.height(0);
        for round in &lost[..4] {
            network.tell(3, 0..3, Message::Progress { height: Height(0), round: Round(99_999) });
            if (0..290).any(|_| {
                network.run_ms(1000);
                network.height(0) > before + 20
            }) {
                return true;
            }
            for vertex in round.iter().filter(|_| shows_rounds) {
                network.tell(3, 0..3, Message::Relay(plain(vertex)));
            }
        }
        false
    };
    assert!(resumes_beside_it(false));
    assert!(resumes_beside_it(true), "known issue dripped-rounds");
}

/// Validator 3 alone holds the last 24 rounds but the very last, and sends nothing by itself. Returns those rounds.
/// If they are `with_heights`, the heights that they decided are lost too, and the operators have given those up.
fn beside_the_only_holder_of_rounds(with_heights: bool) -> (Network, Vec<Vec<Vertex>>) {
    let mut network = running();
    network.run_ms(2000);
    let last = network.status(0).round.0;
    let lost = Vec::from_iter((last - 24..last).map(|round| network.proposals(round)));
    let kept_height = Height(if with_heights { last - 28 } else { last });
    let is_kept = |record: &Record| match record {
        Record::Height { record, .. } => record.height() <= kept_height,
        _ => slot_of(record).is_none_or(|(round, _)| round < last - 24 || round >= last),
    };
    network.wait_for_height = with_heights.then_some(kept_height);
    network.muffled.insert(3);
    (0..4).for_each(|id| network.link(id, false));
    network.run_ms(100);
    (0..4).for_each(|id| network.start_damaged(id, |log| log.retain(is_kept)));
    (network, lost)
}

/// Shows so many `rounds` at a time, with a pause of so many seconds before each, and repeats its `claim`. Returns how many
/// seconds it took until the chain went on.
fn drip(
    network: &mut Network,
    lost: &[Vec<Vertex>],
    (rounds, pause): (usize, u64),
    claim: Message,
) -> u64 {
    let mut parts = lost.chunks(rounds);
    let last = *network.proposed.keys().next_back().unwrap();
    let goes_on = |second: &u64| {
        network.tell(3, 0..3, claim.clone());
        network.run_ms(1000);
        let part = second.is_multiple_of(pause).then(|| parts.next()).flatten();
        for vertex in part.into_iter().flatten().flatten() {
            network.tell(3, 0..3, Message::Relay(plain(vertex)));
        }
        network.height(0) > last + 20
    };
    (1..2000).find(goes_on).unwrap_or(u64::MAX)
}

/// Each round may begin the five minutes anew, but a claim of a far height adds nothing to that, and the wait ends with the rounds.
#[test]
fn a_liar_that_drips_rounds_and_claims_a_far_height_gets_five_minutes_after_its_last() {
    for (with_heights, rounds, pause) in [(false, 1, 30), (true, 1, 30), (true, 8, 290)] {
        let (mut network, lost) = beside_the_only_holder_of_rounds(with_heights);
        let claim = Message::Progress { height: Height(99_999), round: Round(99_999) };
        let seconds = drip(&mut network, &lost, (rounds, pause), claim);
        let last_at = (lost.len() / rounds) as u64 * pause;
        assert!(seconds < last_at + 360, "{with_heights}, {pause}: {seconds}");
    }
}

#[test]
fn a_holder_whose_link_brings_sixteen_rounds_in_five_minutes_is_waited_for() {
    for pace in [(1, 18), (16, 290)] {
        let (mut network, lost) = beside_the_only_holder_of_rounds(false);
        let claim = Message::Progress { height: Height(0), round: lost[23][0].round() };
        assert!(drip(&mut network, &lost, pace, claim) < 700, "{pace:?}");
        assert!((0..3).all(|id| network.status(id).evidence.is_empty()), "{pace:?}");
    }
}

/// Nobody lies. No disk has the last heights, or their certificates, but a venue may hold their receipts.
#[test]
fn a_holder_whose_link_brings_a_round_a_minute_is_not_contradicted() {
    let mut whole = running();
    whole.run_ms(2000);
    let (mut network, lost) = beside_the_only_holder_of_rounds(true);
    network.wait_for_height = None;
    (0..4).for_each(|id| network.start_damaged(id, |_| ()));
    let (kept, round) = (network.height(0), lost[23][0].round());
    assert!(
        drip(&mut network, &lost, (1, 60), Message::Progress { height: Height(0), round }) < 1800
    );
    let certified = &headers(&whole, 0)[..kept as usize + 20];
    assert!(headers(&network, 0).starts_with(certified), "a receipt is contradicted");
    assert!((0..3).all(|id| network.status(id).evidence.is_empty()), "nobody signed a twin");
}

/// A claim is remembered though its link goes, so the restart is needed. Once it is let back, the liar shows all that it has,
/// which convicts the others, so their rounds take the slow path.
#[test]
fn operators_end_that_wait_by_blocking_the_peer_and_restarting() {
    let (mut network, lost) = beside_the_only_holder_of_rounds(false);
    network.tell(3, 0..3, Message::Progress { height: Height(0), round: Round(99_999) });
    let before = headers(&network, 0);
    network.run_ms(10_000);
    network.link(3, false);
    network.run_ms(60_000);
    assert_eq!(headers(&network, 0), before);
    for id in 0..3 {
        network.start_damaged(id, |_| ());
        network.link(3, false);
    }
    network.run_ms(30_000);
    assert!(network.height(0) > before.len() as u64 + 20);

    network.link(3, true);
    lost.iter().flatten().for_each(|it| network.tell(3, 0..3, Message::Relay(plain(it))));
    network.run_ms(1000);
    let height = network.height(0);
    network.run_ms(10_000);
    assert!(network.height(0) > height + 20 && headers(&network, 0).starts_with(&before));
}

/// That is what a validator has while it catches up.
#[test]
fn the_chain_goes_on_from_heights_with_no_graph() {
    let mut network = running();
    network.run_ms(5000);
    let before = *network.records(0).next_back().unwrap().header();
    (0..4).for_each(|id| network.start_damaged(id, |log| log.retain(|it| slot_of(it).is_none())));
    assert!(resumes(&mut network, 120));
    assert_eq!(*network.record(3, before.height).header(), before);
    network.submit(0, &payment(&network, 1), 0);
    network.run_ms(3000);
    assert_eq!(network.batches_ordered(3), 1);
}

/// The only disk that is left serves its heights, and no vertex for a minute.
#[test]
fn vertices_that_are_slow_to_come_are_not_given_up() {
    let mut network = running();
    let before = headers(&network, 3);
    network.unanswered.extend(0..3);
    (0..3).for_each(|id| network.start_holding(id, &[]));
    network.run_ms(60_000);
    assert!((0..3).all(|id| network.status(id).proposals == 0));
    network.unanswered.clear();
    assert!(resumes(&mut network, 30) && keeps(&network, &before));
    assert!((0..4).all(|id| network.status(id).evidence.is_empty()), "nobody signed a twin");
}

/// Validators 0 to 2 acknowledge a parcel and then lose their disks, before any has executed it. Validator 3 has their
/// vertices. Returns how many batches the chain has once it has resumed.
fn batches_after_losing_a_parcel(is_held_by_the_last: bool) -> usize {
    let mut network = running();
    network.without_parcels.insert(3);
    network.stuck.extend(0..3);
    let batch = payment(&network, 1);
    network.submit(0, &batch, 0);
    network.run_ms(1500);
    if is_held_by_the_last {
        let mut acks =
            network.proposed.values().flatten().flat_map(|(_, (vertex, _))| vertex.acks());
        let parcel = network.parcel(acks.next().unwrap().slot.round.0, 0, &[batch.bytes().clone()]);
        network.say(0, 3, Message::FetchedParcel(parcel));
    }
    network.run_ms(50);
    (0..3).for_each(|id| network.start_holding(id, &[]));
    (network.without_parcels, network.stuck) = Default::default();
    assert!(resumes(&mut network, 120));
    network.batches_ordered(3)
}

#[test]
fn a_parcel_that_no_acknowledger_still_holds_is_asked_of_the_others() {
    assert_eq!(batches_after_losing_a_parcel(true), 1);
}

#[test]
fn a_parcel_that_is_lost_everywhere_is_given_up() {
    assert_eq!(batches_after_losing_a_parcel(false), 0);
}

/// Validator 3 has the only heights that are left, and no vertex to show the others. It serves nothing for a minute.
#[test]
fn heights_that_only_one_peer_holds_are_not_contradicted() {
    let mut network = running();
    let before = headers(&network, 3);
    (0..4).for_each(|id| network.link(id, false));
    network.run_ms(100);
    network.starved.extend(0..3);
    network.start_damaged(3, |log| log.retain(|it| slot_of(it).is_none()));
    (0..3).for_each(|id| network.start_holding(id, &[]));
    network.submit(0, &payment(&network, 1), 0);
    network.run_ms(60_000);
    network.starved.clear();
    assert!(resumes(&mut network, 120) && keeps(&network, &before));
}

#[test]
fn a_liar_that_claims_more_delays_the_override_by_five_minutes() {
    let mut network = Network::of(4);
    network.trust_forgotten_peers = true;
    (0..3).for_each(|id| network.start_holding(id, &[]));
    for second in 0..305 {
        assert!(second > 300 || network.status(0).proposals == 0);
        [false, true].into_iter().for_each(|up| network.link(3, up));
        let claim =
            Message::Progress { height: Height(1000 + second), round: Round(1000 + second) };
        network.tell(3, 0..3, claim);
        network.run_ms(1000);
    }
    assert!(network.height(0) > 20);
}

/// Validator 3 has had the override for `since_ms`, and is then sent no parcel and no height for a minute. The others
/// execute for `executing_ms` of that. Giving the parcel up would make it diverge.
fn waits_for_a_slow_parcel(since_ms: u64, executing_ms: u64) {
    let mut network = running();
    network.start_damaged(3, |_| ());
    network.run_ms(since_ms);
    network.starved.insert(3);
    network.submit(0, &payment(&network, 1), 0);
    network.run_ms(executing_ms);
    network.stuck.extend(0..3);
    network.run_ms(60_000);
    (network.starved, network.stuck) = Default::default();
    assert!(resumes(&mut network, 120));
    assert_eq!(network.batches_ordered(3), 1);
}

#[test]
fn a_parcel_is_not_given_up_if_a_peer_has_certified_its_height() {
    waits_for_a_slow_parcel(100, 600);
}

#[test]
fn an_override_that_was_left_on_gives_up_no_later_parcel() {
    waits_for_a_slow_parcel(3000, 0);
}

/// Validator 0 has the only disk that is left, and has pruned its first heights. Returns its last.
fn pruned(size: u16, wiped: Range<u16>, configure: impl Fn(&mut Network)) -> (Network, Header) {
    let mut network = Network::of(size);
    network.pruning = true;
    (0..wiped.end).for_each(|id| network.start(id));
    while network.checkpoint(0).is_none_or(|at| (at + RIPE_AFTER).0 > network.height(0)) {
        network.run_ms(1000);
    }
    network.link(0, false);
    network.run_ms(300);
    network.tuning.hear_all_within = Tuning::default().hear_all_within;
    network.trust_forgotten_peers = true;
    configure(&mut network);
    wiped.for_each(|id| network.start_holding(id, &[]));
    let last = *network.records(0).next_back().unwrap().header();
    (network, last)
}

/// Runs for a second in which the `liars` claim more than there is. They answer
/// requests with nonsense, or not at all.
fn run_beside_false_offers(network: &mut Network, liars: Range<u16>, are_silent: bool) {
    for liar in liars.clone() {
        let claim = Message::Progress { height: Height(99_999), round: Round(0) };
        network.tell(liar, 0..liars.start, claim);
    }
    network.run_ms_with(1000, |network| {
        for (from, liar, request) in network.history_requests() {
            if !are_silent {
                network.reply(liar, from, &request, Some(Height(90_000).encode()));
            }
        }
    });
}

/// Whether all the wiped come to the height `last`, and none signs before it has.
fn reach(network: &mut Network, last: Header, liars: Range<u16>, are_silent: bool) -> bool {
    for _ in 0..2000 {
        run_beside_false_offers(network, liars.clone(), are_silent);
        let behind =
            Vec::from_iter((1..liars.start).filter(|id| network.height(*id) < last.height.0));
        if behind.is_empty() || behind.iter().any(|id| network.status(*id).proposals > 0) {
            return behind.is_empty();
        }
    }
    false
}

#[test]
fn archives_do_not_contradict_heights_that_the_only_disk_has_pruned() {
    let (mut network, last) = pruned(4, 1..4, |network| network.archive = true);
    assert!(reach(&mut network, last, 4..4, true) && resumes(&mut network, 30));
    assert_eq!(*network.record(3, last.height).header(), last);
}

#[test]
fn long_timeouts_do_not_use_up_the_wait_for_the_only_disk() {
    let slow = |network: &mut Network| network.tuning.answer_within = Duration::from_secs(40);
    let (mut network, last) = pruned(4, 1..4, slow);
    assert!(reach(&mut network, last, 4..4, true));
}

#[test]
fn a_false_offer_of_a_checkpoint_does_not_hide_the_only_true_one() {
    for are_silent in [true, false] {
        let (mut network, last) = pruned(7, 1..6, |_| ());
        assert!(reach(&mut network, last, 6..7, are_silent));
    }
}

/// Long timeouts stand in for many liars.
#[test]
fn liars_that_take_turns_with_false_offers_do_not_use_up_the_wait_for_the_only_disk() {
    let slow = |network: &mut Network| network.tuning.answer_within = Duration::from_secs(20);
    let (mut network, last) = pruned(10, 1..7, slow);
    assert!(reach(&mut network, last, 7..10, true));
}

/// A bad answer stands in for a late one.
#[test]
fn the_only_disk_is_still_waited_for_after_it_has_failed_its_first_turn() {
    let slow = |network: &mut Network| network.tuning.answer_within = Duration::from_secs(20);
    let (mut network, last) = pruned(10, 1..7, slow);
    (network.forging, network.checkpoints_served) = (true, 0);
    while network.checkpoints_served < 6 {
        run_beside_false_offers(&mut network, 7..10, true);
        assert!((1..7).all(|id| network.status(id).proposals == 0));
    }
    network.forging = false;
    assert!(reach(&mut network, last, 7..10, true));
}

#[test]
fn the_only_disk_is_waited_for_however_many_turns_it_fails() {
    let slow = |network: &mut Network| network.tuning.answer_within = Duration::from_secs(20);
    let (mut network, last) = pruned(10, 1..7, slow);
    (network.forging, network.checkpoints_served) = (true, 0);
    while network.checkpoints_served < 3 * 6 {
        run_beside_false_offers(&mut network, 7..10, true);
        assert!((1..7).all(|id| network.status(id).proposals == 0));
    }
    network.forging = false;
    assert!(reach(&mut network, last, 7..10, true));
}

/// Validator 3 has the only heights that are left. The others are wiped, and nothing that it serves reaches them.
fn beside_a_disk_that_serves_nothing(configure: impl Fn(&mut Network)) -> (Network, Vec<Header>) {
    let mut network = running();
    (0..4).for_each(|id| network.link(id, false));
    network.run_ms(100);
    network.starved.extend(0..3);
    network.start_damaged(3, |log| log.retain(|it| slot_of(it).is_none()));
    configure(&mut network);
    (0..3).for_each(|id| network.start_holding(id, &[]));
    let before = headers(&network, 3);
    (network, before)
}

fn signs_nothing_for_ms(network: &mut Network, ms: u64) -> bool {
    network.run_ms(ms);
    (0..3).all(|id| network.status(id).proposals == 0)
}

fn resumes_with_the_only_disk(network: &mut Network, before: &[Header]) -> bool {
    network.starved.clear();
    network.link(3, true);
    resumes(network, 120) && keeps(network, before)
}

/// Nobody lies.
#[test]
fn the_only_disk_is_waited_for_however_long_it_is_slow_or_away() {
    for is_linked in [true, false] {
        let (mut network, before) = beside_a_disk_that_serves_nothing(|_| ());
        network.run_ms(100);
        network.link(3, is_linked);
        assert!(signs_nothing_for_ms(&mut network, 700_000));
        assert!(resumes_with_the_only_disk(&mut network, &before));
    }
}

/// Asked only once in each stall, it would serve three heights a second.
#[test]
fn the_heights_of_the_only_disk_are_taken_without_pauses() {
    let mut network = running();
    network.run_ms(20_000);
    (0..4).for_each(|id| network.link(id, false));
    network.run_ms(100);
    network.start_damaged(3, |log| log.retain(|it| slot_of(it).is_none()));
    let last = network.height(3);
    (0..3).for_each(|id| network.start_holding(id, &[]));
    network.run_ms(5000);
    assert!(last > 200 && (0..3).all(|id| network.height(id) >= last));
}

/// They start again one at a time while the only disk is away.
#[test]
fn a_certificate_is_passed_on_to_those_that_have_not_seen_it() {
    let (mut network, before) = beside_a_disk_that_serves_nothing(|_| ());
    network.run_ms(100);
    for id in 0..3 {
        network.link(3, false);
        network.start_holding(id, &[]);
        network.link(3, false);
        assert!(signs_nothing_for_ms(&mut network, 10_000));
    }
    assert!(resumes_with_the_only_disk(&mut network, &before));
}

/// The guide has operators restart them all if no height comes within a minute.
#[test]
fn a_certificate_outlives_a_restart_of_all_that_have_seen_it() {
    for is_given_up in [false, true] {
        let (mut network, before) = beside_a_disk_that_serves_nothing(|_| ());
        network.run_ms(100);
        network.link(3, false);
        network.run_ms(1000);
        network.wait_for_height = is_given_up.then_some(Height(0));
        (0..3).for_each(|id| network.start_damaged(id, |_| ()));
        network.link(3, false);
        assert_eq!(signs_nothing_for_ms(&mut network, 10_000), !is_given_up);
        assert!(is_given_up || resumes_with_the_only_disk(&mut network, &before));
    }
}

/// The disk keeps the certificate of a height that was given up. Once the override is off, that holds nobody back.
#[test]
fn a_certificate_that_was_given_up_stops_no_later_start() {
    let (mut network, before) = beside_a_disk_that_serves_nothing(|_| ());
    network.run_ms(100);
    network.link(3, false);
    network.run_ms(1000);
    let restart = |network: &mut Network| {
        (0..3).for_each(|id| network.start_damaged(id, |_| ()));
        network.link(3, false);
    };
    network.wait_for_height = Some(Height(0));
    restart(&mut network);
    while network.height(0) == 0 {
        assert!(network.now_ms() < 60_000, "the chain has not gone on");
        network.run_ms(10);
    }
    assert!(network.height(0) < before.len() as u64);
    (network.trust_forgotten_peers, network.wait_for_height) = (false, None);
    restart(&mut network);
    network.run_ms(15_000);
    assert!(network.height(0) > before.len() as u64 + 20);
}

#[test]
fn a_height_that_the_operators_name_is_waited_for_though_nobody_shows_it() {
    let name = |network: &mut Network| network.wait_for_height = Some(Height(network.height(3)));
    let (mut network, before) = beside_a_disk_that_serves_nothing(name);
    network.link(3, false);
    assert!(signs_nothing_for_ms(&mut network, 400_000));
    assert!(resumes_with_the_only_disk(&mut network, &before));
}

/// Three wiped validators, and the certificate of a height that none of them holds.
fn wiped_and_a_certificate(wait_for_height: Option<Height>) -> (Network, Arc<CertifiedHeader>) {
    let certified = running().records(0).next_back().unwrap().certified.clone();
    let mut network = Network::of(4);
    (network.trust_forgotten_peers, network.wait_for_height) = (true, wait_for_height);
    (0..3).for_each(|id| network.start_holding(id, &[]));
    (network, certified)
}

#[test]
fn a_liar_that_shows_a_height_and_holds_it_back_is_waited_for_until_the_operators_give_it_up() {
    for wait_for_height in [None, Some(Height(0))] {
        let (mut network, certified) = wiped_and_a_certificate(wait_for_height);
        network.tell(3, 0..3, Message::Certificate(certified));
        assert_eq!(resumes_among(&mut network, 400), wait_for_height.is_some());
    }
}

fn resumes_among(network: &mut Network, seconds: u64) -> bool {
    (0..seconds).any(|_| {
        network.run_ms(1000);
        network.height(0) > 20
    })
}

#[test]
fn a_false_certificate_is_not_waited_for() {
    let (mut network, mut certified) = wiped_and_a_certificate(None);
    Arc::make_mut(&mut certified).header.height = Height(99_999);
    network.tell(3, 0..3, Message::Certificate(certified));
    assert!(resumes_among(&mut network, 10));
}

/// The only disk links after the others' first vertices, and before their first height.
#[test]
fn those_that_have_begun_to_sign_stop_when_they_are_shown_a_certificate() {
    let (mut network, certified) = wiped_and_a_certificate(None);
    while (0..3).any(|id| network.status(id).round < Round(2)) {
        network.run_ms(10);
    }
    network.tell(3, 0..3, Message::Certificate(certified));
    network.run_ms(60_000);
    assert_eq!(network.height(0), 0);
}

/// To the wiped this is a chain that never certified a height, beside one dead validator.
#[test]
#[should_panic(expected = "known issue P13")]
fn the_override_waits_for_a_disk_of_which_nobody_has_heard() {
    let (mut network, _) = beside_a_disk_that_serves_nothing(|_| ());
    network.link(3, false);
    assert!(signs_nothing_for_ms(&mut network, 10_000), "known issue P13");
}

#[test]
fn a_liar_with_a_false_offer_does_not_block_the_override() {
    for are_silent in [true, false] {
        let mut network = Network::of(4);
        network.trust_forgotten_peers = true;
        (0..3).for_each(|id| network.start_holding(id, &[]));
        // It says once that it has pruned the first height.
        network.tell(3, 0..3, Message::Progress { height: Height(99_999), round: Round(0) });
        let mut told = BTreeSet::new();
        while told.len() < 3 {
            network.run_ms(10);
            for (from, _, request) in network.history_requests() {
                network.reply(3, from, &request, None);
                told.insert(from);
            }
        }
        (0..350).for_each(|_| run_beside_false_offers(&mut network, 3..4, are_silent));
        assert!(network.height(0) > 20);
    }
}
