//! A net in slices settles as one, however its slices are ordered.

use std::collections::VecDeque;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use tidewater_ledger::{Executed, Gathering, State, reference};
use tidewater_types::protocol::slices::{WAITING_BYTES, WAITING_HEIGHTS};
use tidewater_types::*;

use super::open_to_all;
use crate::common::{NOW, batch, block, genesis, range, sliced, terms};

/// The ledger, the slices that wait, and how many of its uploads' slices a full room has let go.
struct Heights(State, Gathering, usize);

impl Heights {
    fn new() -> Self {
        let genesis = genesis(12, 1, 0, vec![open_to_all(range(64, 0, 0, 0))]);
        Self(State::genesis(&genesis), Gathering::default(), 0)
    }

    fn has_overflowed(&self) -> bool {
        self.2 > 0
    }

    fn order(&mut self, ordered: &[Batch]) -> Executed {
        let (batches, _) = self.1.complete(
            ordered.into(),
            &Default::default(),
            Default::default(),
            &self.0,
            NOW.into(),
        );
        let mut executed = reference::execute(&mut self.0, block(&batches));
        self.1.note(block(&batches), Height(1), &self.0, || false, &mut executed.dropped);
        executed
    }

    /// A checkpoint that orders these. It gives how many slices wait after it.
    fn checkpoint(&mut self, ordered: &[Batch], sweeps: bool) -> usize {
        let height = Height(if sweeps { WAITING_HEIGHTS } else { 1 });
        let batches = self.1.at_checkpoint(ordered.into(), &self.0, NOW.into(), height);
        assert_eq!(reference::execute(&mut self.0, block(&batches)).results, []);
        let mut restarted = Gathering::default();
        for gathering in [&mut self.1, &mut restarted] {
            gathering.note(block(&batches), height, &self.0, || true, &mut Vec::new());
        }
        assert!(restarted == self.1);
        self.1.batches().count()
    }

    /// How many trades settle in a height that orders these.
    fn settled_by(&mut self, ordered: &[Batch]) -> usize {
        let results = self.order(ordered).results;
        results
            .iter()
            .flat_map(|it| it.outcomes.iter())
            .map(|outcome| match outcome {
                Outcome::Netted(netted) => netted.settled_count(),
                _ => 0,
            })
            .sum()
    }
}

/// A ring of debts among empty accounts, with one trade in each slice.
fn ring(venue: u16, first_nonce: u64, count: u8) -> Vec<Batch> {
    let slice = |index: u8| {
        let posting = |(at, delta): (u8, _)| Posting { account: AccountId(at.into()), delta };
        let postings = [(index, -5), ((index + 1) % count, 5)].map(posting);
        let net = Net::try_from(vec![Instruction::from(Transaction::Settle(postings.into()))]);
        let terms = terms(venue, first_nonce + u64::from(index));
        sliced(&batch(terms, &[net.unwrap().into()]), index, count)
    };
    (0..count).map(slice).collect()
}

#[test]
fn rings_settle_whole_whatever_heights_order_their_slices_and_copies() {
    for seed in 0..200 {
        let (rng, mut heights) = (&mut StdRng::seed_from_u64(seed), Heights::new());
        let mut slices = [ring(0, 0, 9), ring(0, 9, 5), ring(1, 0, 7), ring(0, 0, 9)].concat();
        slices.shuffle(rng);
        let each = slices.chunks(rng.random_range(1..12)).map(|some| heights.settled_by(some));
        assert_eq!(each.sum::<usize>(), 21, "seed {seed}");
    }
}

#[test]
fn no_slice_commits_once_another_has_lost_its_nonce() {
    let (mut heights, ring) = (Heights::new(), ring(0, 0, 3));
    heights.order(&ring[..2]);
    let withdrawal = batch(terms(0, 1), &[Transaction::Noop {}]);
    assert_eq!(heights.order(&[withdrawal, ring[2].clone()]).results.len(), 1);
    assert_eq!(heights.order(&ring).results, []);
}

#[test]
fn a_venue_is_told_to_send_a_slice_again_only_when_it_no_longer_waits() {
    let (mut heights, ring) = (Heights::new(), ring(0, 0, 2));
    assert_eq!(heights.order(&ring[..1]), Executed::default());
    let dropped = Vec::from_iter((0..WAITING_HEIGHTS).flat_map(|_| heights.order(&[]).dropped));
    assert_eq!(dropped, [(ring[0].digest(), DropReason::AfterUnused)]);
    assert_eq!([1, 0].map(|at| heights.settled_by(&ring[at..=at])), [0, 2]);
}

#[test]
fn venues_that_fill_every_place_with_unfinished_nets_keep_no_smaller_net_out() {
    let mut heights = Heights::new();
    heights.order(&[ring(1, 0, 64).remove(0), ring(2, 0, 32).remove(0)]);
    let mut settled = 0;
    for (slice, more) in ring(0, 0, 14).into_iter().zip(1..) {
        settled += heights.settled_by(&[ring(1, more << 8, 64).remove(0), slice]);
    }
    assert_eq!(settled, 14);
}

#[test]
fn of_a_venues_nets_that_do_not_all_fit_the_first_keeps_its_places() {
    let (mut heights, nets) = (Heights::new(), [0, 40, 80].map(|first| ring(0, first, 40)));
    let triples = (0..40).map(|at| nets.each_ref().map(|net| net[at].clone()));
    assert_eq!(triples.map(|triple| heights.settled_by(&triple)).sum::<usize>(), 80);
}

#[test]
fn a_sweep_lets_go_only_of_a_net_that_has_gained_no_slice_since_the_last() {
    let (mut heights, ring) = (Heights::new(), ring(0, 0, 5));
    for at in 0..4 {
        heights.order(&ring[at..=at]);
        assert_eq!([false, true, false].map(|sweeps| heights.checkpoint(&[], sweeps)), [at + 1; 3]);
    }
    let copies = [ring[3].clone(), ring[3].clone()];
    assert_eq!([false, true].map(|sweeps| heights.checkpoint(&copies, sweeps)), [4, 0]);
}

/// A venue that sends a net of full slices, one in every `gap` heights, and again if it is told to.
struct Upload {
    slices: Vec<Batch>,
    unsent: VecDeque<Batch>,
    gap: usize,
}

impl Upload {
    fn new(venue: u16, first_nonce: u64, count: u8, gap: usize) -> Self {
        let postings = [(0, -1 << 60), (1, 1 << 60)]
            .map(|(at, delta)| Posting { account: AccountId(at), delta });
        let reference = Reference::new(&"r".repeat(64)).unwrap();
        let trade = Transaction::Settle(postings.into()).with_reference(reference);
        let net = [Net::try_from(vec![trade; 2800]).unwrap().into()];
        let slice = |at| sliced(&batch(terms(venue, first_nonce + u64::from(at)), &net), at, count);
        let slices = Vec::from_iter((0..count).map(slice));
        Self { unsent: slices.clone().into(), slices, gap }
    }
}

impl Heights {
    /// Runs so many heights, and says which of the `uploads` have committed.
    fn run(&mut self, count: usize, uploads: &mut [Upload]) -> Vec<bool> {
        for height in 0..count {
            let due = uploads.iter_mut().enumerate().filter(|(at, it)| (height + at) % it.gap == 0);
            let ordered = Vec::from_iter(due.filter_map(|(_, it)| it.unsent.pop_front()));
            let dropped = self.order(&ordered).dropped;
            for &(digest, _) in &dropped {
                for Upload { slices, unsent, .. } in &mut *uploads {
                    unsent.extend(slices.iter().find(|it| it.digest() == digest).cloned());
                }
            }
            let held: usize = self.1.batches().map(|it| it.bytes().len()).sum();
            assert!(held <= WAITING_BYTES);
            if ordered.iter().any(|it| held + it.bytes().len() > WAITING_BYTES) {
                self.2 += dropped.len();
            }
        }
        let is_used =
            |it: &Batch| self.0.used_nonces(it.terms().venue).unwrap().overlaps(it.nonces());
        uploads.iter().map(|it| is_used(&it.slices[0])).collect()
    }
}

#[test]
fn abandoned_nets_give_way_to_the_next_of_any_venue() {
    for (sent, venue) in [(1, 0), (1, 1), (48, 0), (48, 1), (53, 0), (53, 1)] {
        let mut heights = Heights::new();
        heights.run(sent, &mut [1, 2, 3, 4].map(|venue| Upload::new(venue, 0, 54, 1)));
        heights.run(20, &mut []);
        assert_eq!(heights.run(90, &mut [Upload::new(venue, 64, 54, 1)]), [true], "{sent} {venue}");
        assert_eq!(heights.has_overflowed(), sent > 1);
    }
}

#[test]
fn a_large_net_on_a_fast_link_does_not_wait_for_smaller_ones_on_slow_links() {
    let mut heights = Heights::new();
    let mut uploads = Vec::from_iter((1..6).map(|venue| Upload::new(venue, 0, 40, 10)));
    heights.run(300, &mut uploads);
    uploads.push(Upload::new(0, 0, 54, 1));
    assert!(heights.run(54, &mut uploads)[5]);
    assert!(heights.has_overflowed());
    assert_eq!(heights.run(400, &mut uploads), [true; 6]);
}

#[test]
fn nets_that_do_not_fit_together_end_no_later_than_if_they_took_turns() {
    for gap in [1, 7] {
        let mut uploads =
            Vec::from_iter((0..6).map(|n| Upload::new(n % 3, 64 * u64::from(n), 54, gap)));
        assert_eq!(Heights::new().run(6 * 54 * gap, &mut uploads), [true; 6]);
    }
}

/// At 0.5 Mbit/s the slow net's last four slices take 340 heights. Here they have 1,080.
#[test]
#[ignore = "slow, so .ci/rust runs it"]
fn a_slow_net_ends_beside_a_venue_that_sends_one_large_net_after_another() {
    let (mut heights, mut uploads) = (Heights::new(), vec![Upload::new(0, 0, 54, 85)]);
    heights.run(50 * 85, &mut uploads);
    let mut has_ended = false;
    for nth in 0..20 {
        uploads.extend((1..4).map(|venue| Upload::new(venue, 64 * nth, 54, 1)));
        has_ended = heights.run(54, &mut uploads)[0];
        uploads.truncate(1);
    }
    assert_eq!(heights.run(1080, &mut uploads), [true], "it ends once the others stop");
    assert!(has_ended);
    assert!(heights.has_overflowed());
}

#[test]
#[ignore = "slow, so .ci/rust runs it"]
fn a_slow_net_has_its_turn_though_fast_ones_keep_the_room_full() {
    let mut heights = Heights::new();
    let mut uploads = Vec::from_iter((1..9).map(|venue| Upload::new(venue, 0, 54, 1)));
    heights.run(40, &mut uploads);
    uploads.push(Upload::new(0, 0, 8, 40));
    let has_ended = (1..30).any(|nth| {
        let ended = heights.run(40, &mut uploads);
        for at in (0..8).filter(|&at| ended[at]) {
            uploads[at] = Upload::new(at as u16 + 1, 64 * nth, 54, 1);
        }
        ended[8]
    });
    assert!(has_ended);
}

#[test]
fn a_checkpoint_in_a_full_room_gives_the_first_nets_turn_to_no_newcomer() {
    let (mut heights, first) = (Heights::new(), Upload::new(9, 0, 54, 1).slices);
    heights.order(&first[..20]);
    for venue in 0..5 {
        heights.checkpoint(&Upload::new(venue, 0, 54, 1).slices[..53], false);
    }
    let held: usize = heights.1.batches().map(|it| it.bytes().len()).sum();
    assert!(WAITING_BYTES - held < first[0].bytes().len() + 64, "the room is full");
    assert_eq!(heights.order(&first[20..]).results.len(), 54);
}

#[test]
fn a_net_whose_slices_expire_and_come_again_does_not_keep_its_turn() {
    let (mut heights, mut first) = (Heights::new(), ring(1, 0, 3));
    first[0] = api::BatchJson { deadline: None, ..(&first[0]).into() }.try_into().unwrap();
    let lasting = |venue, count| {
        let again = |it| api::BatchJson { deadline: None, ..api::BatchJson::from(&it) }.try_into();
        Upload::new(venue, 0, count, 1).slices.into_iter().map(again).map(Result::unwrap).collect()
    };
    let second: Vec<Batch> = lasting(0, 54);
    heights.order(&first[..2]);
    heights.order(&second[..20]);
    for venue in 2..7 {
        let batches = &lasting(venue, 54)[..53];
        let late = tidewater_ledger::Block { time: (NOW + 1).into(), ..block(batches) };
        heights.1.note(late, Height(1), &heights.0, || false, &mut Vec::new());
    }
    assert_eq!(heights.order(&second[20..]).results.len(), 54);
}

#[test]
fn a_checkpoint_with_many_nets_of_one_slice_fits_a_height() {
    let (mut heights, protocol) = (Heights::new(), Protocol::default());
    let firsts =
        |venue| Vec::from_iter((0..40).map(|n| Upload::new(venue, 2 * n, 2, 1).slices.remove(0)));
    (0..4).for_each(|venue| _ = heights.order(&firsts(venue)));
    let ordered = firsts(4);
    assert!(ordered.iter().map(weight_of).sum::<usize>() as u64 <= protocol.height_weight);
    let list = heights.1.at_checkpoint(ordered, &heights.0, NOW.into(), Height(1));
    assert!(
        list.iter().map(|it| it.bytes().len() as u64).sum::<u64>() <= protocol.most_batch_bytes()
    );
}

#[test]
fn nearly_whole_nets_that_once_paused_give_way_when_they_are_abandoned() {
    let mut heights = Heights::new();
    let mut uploads = Vec::from_iter((1..5).map(|venue| Upload::new(venue, 0, 42, 1)));
    heights.run(20, &mut uploads);
    heights.run(130, &mut []);
    heights.run(21, &mut uploads);
    heights.run(130, &mut []);
    assert_eq!(heights.run(54 * 8, &mut [Upload::new(0, 0, 54, 8)]), [true]);
}
