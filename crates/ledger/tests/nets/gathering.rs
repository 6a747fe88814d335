//! A net in slices settles as one, however its slices are ordered.

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use tidewater_ledger::{Executed, Gathering, State, reference};
use tidewater_types::protocol::slices::WAITING_HEIGHTS;
use tidewater_types::*;

use crate::common::{NOW, batch, block, range, sliced, terms};
use crate::{ledger, open_to_all};

struct Heights(State, Gathering);

impl Heights {
    fn new() -> Self {
        Self(ledger(vec![open_to_all(range(64, 0, 0, 0))]), Gathering::default())
    }

    fn order(&mut self, ordered: &[Batch]) -> Executed {
        let batches = self.1.complete(ordered.into(), &self.0, NOW.into());
        let mut executed = reference::execute(&mut self.0, block(&batches));
        self.1.note(block(&batches), &self.0, || false, &mut executed.dropped);
        executed
    }

    /// A checkpoint that orders these. It gives how many slices wait after it.
    fn checkpoint(&mut self, ordered: &[Batch], sweeps: bool) -> usize {
        let batches = self.1.at_checkpoint(ordered, &self.0, NOW.into(), sweeps).unwrap();
        assert_eq!(reference::execute(&mut self.0, block(&batches)).results, []);
        let mut restarted = Gathering::default();
        for gathering in [&mut self.1, &mut restarted] {
            gathering.note(block(&batches), &self.0, || true, &mut Vec::new());
        }
        assert_eq!(restarted.encode(), self.1.encode());
        self.1.slices().len()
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
    let (mut heights, first, second) = (Heights::new(), ring(0, 0, 40), ring(0, 40, 40));
    let pairs = first.into_iter().zip(second).map(<[_; 2]>::from);
    assert_eq!(pairs.map(|pair| heights.settled_by(&pair)).sum::<usize>(), 40);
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

#[test]
fn a_checkpoint_gives_no_nets_places_to_a_newcomer() {
    let (mut heights, first) = (Heights::new(), ring(0, 40, 40));
    heights.order(&first[..1]);
    heights.checkpoint(&ring(0, 0, 40)[..9], false);
    assert_eq!(heights.settled_by(&first[1..]), 40);
}
