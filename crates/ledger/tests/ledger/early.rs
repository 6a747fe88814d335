//! An ordered cycle commits in its order, whatever heights order its batches.

use std::collections::HashMap;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use tidewater_ledger::{Block, Executed, Gathering, State, reference};
use tidewater_types::protocol::early::{EARLY_HEIGHTS, EARLY_WEIGHT};
use tidewater_types::protocol::slices::MAX_NET_WEIGHT;
use tidewater_types::*;

use crate::common::council::decree;
use crate::common::{NOW, batch, block, cosigned, genesis, range, sliced, terms, with_part};

/// A validator that executes each height, beside one that starts again at each checkpoint and only
/// replays the lists.
struct Heights {
    state: State,
    gathering: Gathering,
    replayed: Gathering,
    height: Height,
    now: Time,
    /// How often each batch has been in a list.
    listings: HashMap<Digest, usize>,
}

impl Heights {
    fn new() -> Self {
        Self::of(protocol::VERSION)
    }

    fn of(protocol_version: u32) -> Self {
        let genesis = Genesis { protocol_version, ..genesis(12, 1, 0, vec![range(2, 0, 0, 0)]) };
        Self {
            state: State::genesis(&genesis),
            gathering: Gathering::default(),
            replayed: Gathering::default(),
            height: Height(0),
            now: NOW.into(),
            listings: HashMap::new(),
        }
    }

    fn order(&mut self, ordered: &[Batch]) -> Executed {
        self.next(ordered, false)
    }

    fn next(&mut self, ordered: &[Batch], is_checkpoint: bool) -> Executed {
        let Self { state, gathering, replayed, height, now, listings } = self;
        *height = *height + 1;
        let (mut batches, _) = gathering.complete(
            ordered.into(),
            &Default::default(),
            Default::default(),
            state,
            *now,
        );
        if is_checkpoint {
            batches = gathering.at_checkpoint(batches, state, *now, *height);
            *replayed = Gathering::default();
        }
        batches.iter().for_each(|batch| *listings.entry(batch.digest()).or_default() += 1);
        let block = Block { time: *now, ..block(&batches) };
        let mut executed = reference::execute(state, block);
        gathering.note(block, *height, state, || is_checkpoint, &mut executed.dropped);
        replayed.note(block, *height, state, || is_checkpoint, &mut Vec::new());
        assert!(gathering == replayed, "they differ at height {height}");
        assert!(!ordered.is_empty() || executed.results.is_empty(), "an empty height pays");
        executed
    }

    fn commits(&mut self, ordered: &[Batch]) -> usize {
        self.order(ordered).results.len()
    }

    fn weight_of(&self, venue: u16) -> usize {
        self.gathering.batches().filter(|it| it.terms().venue.0 == venue).map(weight_of).sum()
    }
}

/// The terms of the batch that follows the one that ends just below `nonce`, unless that is a round one.
fn chained(venue: u16, nonce: u64) -> BatchTerms {
    let after = (!nonce.is_multiple_of(CYCLE)).then(|| Nonce(nonce - 1));
    BatchTerms { after, deadline: None, ..terms(venue, nonce) }
}

const CYCLE: u64 = protocol::CYCLE_NONCES;
const NOOP: [Transaction; 1] = [Transaction::Noop {}];

fn chain(venue: u16, id: u64, count: u64, transactions: &[Transaction]) -> Vec<Batch> {
    let nonce = |at| id * CYCLE + at * transactions.len() as u64;
    (0..count).map(|at| batch(chained(venue, nonce(at)), transactions)).collect()
}

/// About 100 kB of weight.
fn wide() -> Transaction {
    Transaction::Settle(
        (0..14_000).map(|at| Posting { account: AccountId(at), delta: 1 }).collect(),
    )
}

fn net_of(trade: Transaction) -> [Transaction; 1] {
    [Net::try_from(vec![Instruction::from(trade)]).unwrap().into()]
}

/// Batches of `noop`s, with nets in slices among them.
fn mixed_cycle(venue: u16, id: u64, rng: &mut StdRng) -> Vec<Batch> {
    let postings = [(0, -5), (1, 5)].map(|(at, delta)| Posting { account: AccountId(at), delta });
    let (net, mut batches) = (net_of(Transaction::Settle(postings.into())), Vec::new());
    for _ in 0..rng.random_range(2..12) {
        let first = batches.last().map_or(id * CYCLE, |last: &Batch| last.nonces().end().0 + 1);
        if rng.random_ratio(1, 4) {
            let count = rng.random_range(2..5);
            let whole = |at| batch(chained(venue, first + u64::from(at)), &net);
            batches.extend((0..count).map(|at| sliced(&whole(at), at, count)));
        } else {
            let noops = vec![Transaction::Noop {}; rng.random_range(1..4)];
            batches.push(batch(chained(venue, first), &noops));
        }
    }
    batches
}

#[test]
fn cycles_commit_whole_and_in_order_whatever_heights_order_their_batches_and_copies() {
    for seed in 0..500 {
        let (rng, mut heights) = (&mut StdRng::seed_from_u64(seed), Heights::new());
        let cycles = [(0, 0), (0, 1), (1, 0)].map(|(venue, id)| mixed_cycle(venue, id, rng));
        let mut sent = [cycles.concat(), cycles[seed as usize % 3].clone()].concat();
        sent.shuffle(rng);
        let mut committed = Vec::new();
        for ordered in sent.chunks(rng.random_range(2..12)).flat_map(|some| [some, &[]]) {
            let Executed { results, dropped } = heights.next(ordered, rng.random_ratio(1, 4));
            committed.extend(results.iter().map(|result| result.batch));
            let is_copy = |(digest, _): &(Digest, DropReason)| committed.contains(digest);
            assert!(dropped.iter().all(is_copy), "seed {seed}: a batch must be sent again");
        }
        for cycle in cycles {
            let digests = Vec::from_iter(cycle.iter().map(Batch::digest));
            assert!(committed.iter().filter(|it| digests.contains(it)).eq(&digests), "seed {seed}");
        }
        assert_eq!(heights.gathering.batches().count(), 0);
    }
}

/// Rival signings, withdrawals and expiries come at random. Whatever is dropped is sent again.
#[test]
fn each_batch_ends_with_an_answer_or_is_stranded_and_none_waits_in_silence() {
    for seed in 0..200 {
        let (rng, mut heights) = (&mut StdRng::seed_from_u64(seed), Heights::new());
        let cycle = mixed_cycle(0, 0, rng);
        let mut sent = cycle.clone();
        for batch in &cycle {
            let deadline = Some((NOW + rng.random_range(0..20)).into());
            let rival = api::BatchJson { deadline, ..batch.into() }.try_into().unwrap();
            sent.extend(rng.random_ratio(1, 2).then_some(rival));
            let withdrawal = terms(0, batch.nonces().end().0);
            sent.extend(rng.random_ratio(1, 20).then(|| self::batch(withdrawal, &NOOP)));
        }
        sent.shuffle(rng);
        let mut untold = Vec::new();
        for ordered in sent.chunks(3).chain(std::iter::repeat_n(&[][..], 1100)) {
            heights.now = heights.now + 1;
            let is_checkpoint = (heights.height.0 + 1).is_multiple_of(16);
            let executed = heights.next(ordered, is_checkpoint);
            untold.extend(ordered.iter().filter(|it| it.slice().is_none()).cloned());
            let used = heights.state.used_nonces(VenueId(0)).unwrap();
            untold.retain(|batch: &Batch| {
                !used.overlaps(batch.nonces())
                    && !batch.terms().has_expired_at(heights.now)
                    && executed.dropped.iter().all(|(digest, _)| *digest != batch.digest())
            });
            assert!(untold.iter().all(|batch| heights.gathering.holds(batch)), "seed {seed}");
        }
        assert_eq!(heights.gathering.batches().count(), 0, "seed {seed}");
    }
}

#[test]
fn batches_of_one_height_are_listed_once_in_any_order() {
    let (mut heights, mut cycle) = (Heights::new(), chain(0, 0, 50, &NOOP));
    cycle.reverse();
    assert_eq!(heights.commits(&cycle), 50);
    assert!(heights.listings.values().all(|&count| count == 1));
}

#[test]
fn a_batch_that_is_always_dropped_does_not_have_its_followers_listed_again() {
    let mut heights = Heights::new();
    let part = |byte| Part { cycle: Digest([byte; 32]), spare: 0, numbers: Vec::new() };
    let of_cycle = |byte, terms| with_part(terms, Some(part(byte)), &[], &NOOP);
    let follower = of_cycle(1, chained(0, 6));
    heights.order(&[of_cycle(1, terms(0, 0)), follower.clone()]);
    for _ in 0..10 {
        assert_eq!(heights.order(&[of_cycle(2, terms(0, 5))]).dropped[0].1, DropReason::OtherCycle);
    }
    assert_eq!(heights.listings[&follower.digest()], 1);
    assert_eq!(heights.commits(&[of_cycle(1, terms(0, 5))]), 2);
}

#[test]
fn a_withdrawal_is_final_although_the_batch_waits() {
    let (mut heights, cycle) = (Heights::new(), chain(0, 0, 2, &NOOP));
    heights.order(&cycle[1..]);
    assert_eq!(heights.commits(&[batch(terms(0, 1), &NOOP)]), 1);
    assert_eq!(heights.commits(&cycle[..1]), 1);
}

/// The chain's time may lag, and only the validators' clocks keep out a parcel that comes too late.
#[test]
fn a_batch_with_a_deadline_is_not_released_by_one_that_may_have_come_after_it() {
    let until = |ms: Option<u64>| ms.map(|ms| Time::from(NOW + ms));
    for (first_until, commits) in [(None, 1), (Some(11), 1), (Some(10), 2)] {
        let mut heights = Heights::new();
        let trade =
            cosigned(BatchTerms { deadline: until(Some(10)), ..chained(0, 1) }, &[1], &NOOP);
        heights.order(std::slice::from_ref(&trade));
        let first = batch(BatchTerms { deadline: until(first_until), ..chained(0, 0) }, &NOOP);
        let executed = heights.next(&[first], true);
        assert_eq!(executed.results.len(), commits);
        assert_eq!(
            executed.dropped.contains(&(trade.digest(), DropReason::AfterUnused)),
            commits == 1
        );
    }
}

/// How many batches commit when one releases a waiting decree, if its own deadline is the decree's,
/// is later, or is none.
fn commits_with_a_waiting_decree(version: u32) -> [usize; 3] {
    let until = |ms: u64| Time::from(NOW + ms);
    [Some(10), Some(11), None].map(|first_until| {
        let mut heights = Heights::of(version);
        let unsigned = decree(heights.state.council().unwrap(), Vec::new(), || 0);
        let line = Transaction::Decree(Decree { deadline: until(10), ..unsigned }.into());
        heights.order(&[batch(chained(0, 1), &[line])]);
        let first = batch(BatchTerms { deadline: first_until.map(until), ..chained(0, 0) }, &NOOP);
        heights.commits(&[first])
    })
}

#[test]
fn from_protocol_13_a_decree_that_has_waited_is_judged_by_its_deadline() {
    assert_eq!(commits_with_a_waiting_decree(13), [2, 1, 1]);
}

/// Its heights must replay as they ran.
#[test]
fn in_protocol_12_any_batch_releases_a_decree() {
    assert_eq!(commits_with_a_waiting_decree(12), [2, 2, 2]);
}

#[test]
fn a_venue_is_told_once_when_its_batch_no_longer_waits_however_often_checkpoints_come() {
    for every in [1, 16, 100, u64::MAX] {
        let (mut heights, cycle) = (Heights::new(), chain(0, 0, 2, &NOOP));
        assert_eq!(heights.order(&cycle[1..]), Executed::default());
        let each = (2..=2 * EARLY_HEIGHTS).map(|at| heights.next(&[], at.is_multiple_of(every)));
        let dropped = Vec::from_iter(each.flat_map(|executed| executed.dropped));
        assert_eq!(dropped, [(cycle[1].digest(), DropReason::AfterUnused)]);
        assert_eq!(heights.commits(&cycle[..1]), 1);
    }
}

#[test]
fn venues_that_fill_the_room_take_nothing_from_one_within_its_share() {
    let mut heights = Heights::new();
    let honest = chain(0, 0, 130, &[wide()]);
    heights.order(&honest[65..]);
    for venue in 1..4 {
        heights.order(&chain(venue, 0, 600, &[wide()])[1..]);
        assert!((0..4).map(|venue| heights.weight_of(venue)).sum::<usize>() <= EARLY_WEIGHT);
    }
    heights.order(&honest[1..65]);
    assert!(heights.weight_of(1) < EARLY_WEIGHT / 3, "the room is full");
    assert_eq!(heights.commits(&honest[..1]), honest.len());
    assert!(heights.commits(&chain(1, 0, 1, &[wide()])) > 100, "it has lost only its last");
}

#[test]
fn nets_that_would_join_wait_only_up_to_the_weight_of_the_largest_net() {
    let mut heights = Heights::new();
    heights.order(&chain(0, 0, 200, &net_of(wide()))[1..]);
    assert!((MAX_NET_WEIGHT / 2..=MAX_NET_WEIGHT).contains(&heights.weight_of(0)));
}
