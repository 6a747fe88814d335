//! The rules by which a number is paid once, one example each, and their limits.

use crate::common::{batch, block, genesis, terms, with_part};
use tidewater_ledger::{Restore, State, reference};
use tidewater_types::DropReason::{NonceUsed, OtherCycle, TooManyRuns};
use tidewater_types::protocol::{CYCLE_NONCES, SPARE_LIMIT};
use tidewater_types::{Batch, Digest, DropReason, Genesis, Nonce, Part, Transaction, VenueId};

const NOOP: [Transaction; 1] = [Transaction::Noop {}];
const LAST_NUMBER: u64 = tidewater_types::protocol::ceilings::FIRST_CEILING - 1;

fn chain() -> Genesis {
    genesis(16, 1, 0, Vec::new())
}

/// Venue 0's transaction `index` of cycle `number`, whose digest is made of the byte `cycle`.
fn part(number: u64, index: u64, cycle: u8, spare: u64) -> Batch {
    let part = Part { cycle: Digest([cycle; 32]), spare, numbers: Vec::new() };
    with_part(terms(0, number * CYCLE_NONCES + index), Some(part), &[], &NOOP)
}

/// A batch that takes the whole of a number of each signer. The first drafts it.
fn trade(signers: &[(u16, u64)]) -> Batch {
    let (cosigners, numbers): (Vec<_>, _) = signers[1..].iter().copied().unzip();
    let part = Part { cycle: Digest::default(), spare: CYCLE_NONCES - 1, numbers };
    with_part(terms(signers[0].0, signers[0].1 * CYCLE_NONCES), Some(part), &cosigners, &NOOP)
}

/// Why the batch is dropped, if it is. It has then changed nothing.
fn offer(state: &mut State, batch: Batch) -> Option<DropReason> {
    let before = state.venues().to_vec();
    let dropped = reference::execute(state, block(&[batch])).dropped.pop();
    dropped.map(|(_, reason)| reason).inspect(|_| assert_eq!(state.venues(), before))
}

fn commit(state: &mut State, batches: impl Iterator<Item = Batch>) {
    assert_eq!(reference::execute(state, block(&Vec::from_iter(batches))).dropped, []);
}

fn runs(state: &State, venue: u16) -> usize {
    state.used_nonces(VenueId(venue)).unwrap().runs().len()
}

#[test]
fn two_cycles_are_never_mixed_under_one_number() {
    let state = &mut State::genesis(&chain());
    assert_eq!(offer(state, part(7, 1, 0xa, CYCLE_NONCES - 2)), None);
    assert_eq!(state.venues()[0].open, [(7, Digest([0xa; 32]))]);
    assert_eq!(offer(state, part(7, 0, 0xb, 0)), Some(OtherCycle));
    assert_eq!(offer(state, part(7, 5, 0xb, 0)), Some(NonceUsed), "a spare nonce is used");
    assert_eq!(offer(state, part(7, 0, 0xa, 0)), None);
    assert_eq!(offer(state, trade(&[(0, 8)])), None);
    assert_eq!((runs(state, 0), state.venues()[0].open.len()), (1, 0));
}

#[test]
fn a_trade_takes_a_number_from_every_signer_or_from_none() {
    let state = &mut State::genesis(&chain());
    assert_eq!(offer(state, trade(&[(0, 1), (1, 5), (2, LAST_NUMBER)])), None);
    assert_eq!(offer(state, trade(&[(0, 2), (1, 5)])), Some(OtherCycle), "under a second number");
    assert_eq!(offer(state, trade(&[(3, 1), (1, 6), (2, LAST_NUMBER)])), Some(OtherCycle));
    assert_eq!(offer(state, trade(&[(1, 5), (0, 2)])), Some(NonceUsed), "with the roles changed");
    assert_eq!(offer(state, trade(&[(1, 6), (0, 1)])), Some(OtherCycle));

    assert_eq!(offer(state, batch(terms(1, 7 * CYCLE_NONCES - 1), &NOOP)), None);
    assert_eq!(offer(state, trade(&[(0, 2), (1, 6)])), Some(OtherCycle), "one nonce is enough");
    assert_eq!(offer(state, part(3, 0, 0xa, 0)), None);
    let part = Part { cycle: Digest([0xb; 32]), spare: 0, numbers: vec![9] };
    let mixed = with_part(terms(0, 3 * CYCLE_NONCES + 1), Some(part), &[1], &NOOP);
    assert_eq!(offer(state, mixed), Some(OtherCycle), "the drafter's own refusal comes last");
    assert_eq!(offer(state, trade(&Vec::from_iter((0..16).map(|venue| (venue, 9))))), None);
}

#[test]
fn a_signer_with_no_room_can_always_close_a_gap() {
    let state = &mut State::genesis(&chain());
    commit(state, (0..4096).map(|run| trade(&[(0, run << 30)])));
    assert_eq!(offer(state, trade(&[(1, 0), (0, 5)])), Some(TooManyRuns));
    assert_eq!(offer(state, trade(&[(0, 5), (1, 0)])), Some(TooManyRuns));
    assert_eq!(offer(state, trade(&[(1, 0), (0, (1 << 30) - 1)])), None, "it touches a run");

    // The runs are about as far apart as they can be, and the gap still takes only 64 batches.
    let (first, last) = (CYCLE_NONCES, ((1 << 30) - 1) * CYCLE_NONCES - 1);
    let close = |from| part(0, from, 0, (last - from).min(SPARE_LIMIT - 1));
    commit(state, (first..=last).step_by(SPARE_LIMIT as usize).map(close));
    assert_eq!(runs(state, 0), 4095);
    assert_eq!(offer(state, trade(&[(1, 1), (0, LAST_NUMBER)])), None);
    assert!(state.used_nonces(VenueId(0)).unwrap().contains(*Nonce::all_of(LAST_NUMBER).end()));
}

#[test]
fn with_256_cycles_open_a_venue_can_finish_one_or_pay_a_whole_one() {
    let state = &mut State::genesis(&chain());
    commit(state, (0..256).map(|number| part(number, 0, 0xa, 0)));
    assert_eq!(offer(state, part(256, 0, 0xa, 0)), Some(TooManyRuns));
    assert_eq!(offer(state, trade(&[(0, 257)])), None);
    assert_eq!(offer(state, trade(&[(1, 0), (0, 258)])), None);
    assert_eq!(offer(state, part(9, 1, 0xa, CYCLE_NONCES - 2)), None);
    assert_eq!(offer(state, part(256, 0, 0xa, 0)), None);
}

#[test]
fn the_fullest_leaves_fit_a_snapshot() {
    let state = &mut State::genesis(&chain());
    let start = |venue, run| {
        let part = Part { cycle: Digest([0xa; 32]), spare: 0, numbers: Vec::new() };
        let terms = terms(venue, (LAST_NUMBER - run) * CYCLE_NONCES);
        with_part(terms, (run < 256).then_some(part), &[], &NOOP)
    };
    commit(state, (0..16).flat_map(|venue| (0..4096).rev().map(move |run| start(venue, run))));
    let mut restore = Restore::new(&chain(), state.root(), &state.begin_snapshot()).unwrap();
    while let Some((index, piece)) = state.next_piece() {
        assert!((piece.len() as u64) < Restore::max_part_bytes(&chain(), chain().venues.len()));
        restore.add(index, &piece).unwrap();
    }
    assert_eq!(restore.finish().unwrap().venues(), state.venues());
}
