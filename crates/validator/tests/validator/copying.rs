//! A venue chooses who is handed its batches, and so can have every honest carrier carry the same ones.

use tidewater_types::{
    AccountId, Batch, BatchTerms, Nonce, Posting, Timestamp, Transaction, VenueId,
};
use tidewater_validator::Tuning;

use crate::network::{Network, cosigner_key};

const CYCLES: u64 = 10;
const BATCHES_IN_A_CYCLE: u64 = 8;

/// What venue 1 hands to validators.
#[derive(Clone, Copy)]
struct Flood {
    /// Whether they all get the same batches, or each gets different ones.
    are_the_same: bool,
    /// How many validators get them. Those are the ones that venue 0 uses first.
    carriers: u16,
    batches: usize,
    every_ms: u64,
    /// In each of a batch's two transactions.
    postings: u32,
    has_deadline: bool,
}

const HEAVY: Flood = Flood {
    are_the_same: true,
    carriers: u16::MAX,
    batches: 4,
    every_ms: 2000,
    postings: 16_384,
    has_deadline: false,
};

/// How long each of venue 0's cycles takes beside that flood, shortest first. No validator lies.
fn cycles_ms(size: u16, flood: Flood) -> Vec<u64> {
    let mut network = Network::of(size);
    (network.world, network.tuning) = (true, Tuning::default());
    (0..size).for_each(|id| network.start(id));
    network.run_ms(3000);
    let posting = |account| Posting { account: AccountId(account), delta: 1 << 20 };
    let wide = vec![Transaction::Settle((0..flood.postings).map(posting).collect()); 2];
    let trades = vec![Transaction::Settle((70_000..70_004).map(posting).collect()); 1024];
    let (chain, mut nonces) = (network.chain.clone(), (0..).step_by(2));
    let deadline = flood.has_deadline.then(|| Timestamp(network.now_ms() + 100_000).into());
    let mut sign = || {
        let venue = VenueId(1);
        let first_nonce = Nonce(nonces.next().unwrap());
        let terms = BatchTerms { chain: chain.id(), venue, first_nonce, deadline, after: None };
        Batch::sign(&chain, &cosigner_key(), terms, &wide).unwrap()
    };
    let mut seen = network.height(0);
    let mut committed_at = vec![None; (CYCLES * BATCHES_IN_A_CYCLE) as usize];
    for now in (0..1000 * CYCLES + 60_000).step_by(10) {
        for _ in (0..flood.batches).filter(|_| now % flood.every_ms == 0) {
            let shared = sign();
            for id in 0..size.min(flood.carriers) {
                network.offer(id, &if flood.are_the_same { shared.clone() } else { sign() }, 0);
            }
        }
        let cycle = now / 1000;
        for number in (0..BATCHES_IN_A_CYCLE).filter(|_| now % 1000 == 500 && cycle < CYCLES) {
            let nonce = (cycle * BATCHES_IN_A_CYCLE + number) * 1024;
            let batch = network.batch(nonce, u64::MAX, &trades);
            for (id, hold_ms) in (cycle as u16..).zip([0, 200, 400, 300, 500]) {
                network.offer(id % size, &batch, hold_ms);
            }
        }
        network.run_ms(10);
        for record in network.records(0).filter(|record| record.height().0 > seen) {
            for result in record.results.iter().filter(|result| result.venue == VenueId(0)) {
                committed_at[result.first_nonce.0 as usize / 1024] = Some(now);
            }
        }
        seen = network.height(0);
        if committed_at.iter().all(Option::is_some) {
            break;
        }
    }
    let took = |(cycle, batches): (u64, &[Option<u64>])| {
        let last = batches.iter().map(|at| at.expect("every batch commits")).max();
        last.unwrap() - (1000 * cycle + 500)
    };
    let mut cycles =
        Vec::from_iter((0..).zip(committed_at.chunks(BATCHES_IN_A_CYCLE as usize)).map(took));
    cycles.sort();
    cycles
}

#[test]
fn different_batches_at_every_carrier_delay_no_other_venue() {
    let cycles = cycles_ms(16, Flood { are_the_same: false, ..HEAVY });
    assert!(cycles.iter().all(|ms| *ms < 1000), "{cycles:?}");
}

/// All carry them before they see each other's parcels, and the fifth copy and later ones are charged to their carriers as waste.
#[test]
fn nor_do_the_same_batches_at_every_carrier() {
    let cycles = cycles_ms(16, HEAVY);
    assert!(cycles.iter().all(|ms| *ms < 1000), "{cycles:?}");
}

#[test]
fn the_same_batches_with_deadlines_delay_no_other_venue() {
    let cycles = cycles_ms(16, Flood { has_deadline: true, ..HEAVY });
    assert!(cycles.iter().all(|ms| *ms < 1000), "{cycles:?}");
}

/// These come in every round, so a carrier has some to pack whenever an honest batch comes.
#[test]
fn a_stream_of_the_same_batches_at_another_venues_carriers_does_not_delay_it() {
    let stream = Flood { carriers: 12, batches: 1, every_ms: 100, postings: 2048, ..HEAVY };
    let cycles = cycles_ms(31, stream);
    assert!(cycles.iter().all(|ms| *ms < 1000), "{cycles:?}");
}
