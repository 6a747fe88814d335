//! A venue chooses who is handed its batches, and so can have every honest carrier carry the same ones.

use tidewater_types::{AccountId, Batch, BatchTerms, Nonce, Posting, Transaction, VenueId};
use tidewater_validator::Tuning;

use crate::network::{Network, cosigner_key};

const CYCLES: u64 = 10;
const BATCHES_IN_A_CYCLE: u64 = 8;

/// How long each of venue 0's cycles takes, shortest first, while venue 1 hands every validator four heavy batches
/// every 2 s. They are the same four for all, or different ones for each. No validator lies.
fn cycles_ms(size: u16, are_the_same: bool) -> Vec<u64> {
    let mut network = Network::of(size);
    (network.world, network.tuning) = (true, Tuning::default());
    (0..size).for_each(|id| network.start(id));
    network.run_ms(3000);
    let posting = |account| Posting { account: AccountId(account), delta: 1 << 20 };
    let wide = vec![Transaction::Settle((0..16_384).map(posting).collect()); 2];
    let trades = vec![Transaction::Settle((70_000..70_004).map(posting).collect()); 1024];
    let (chain, mut nonces) = (network.chain.clone(), (0..).step_by(2));
    let mut sign = || {
        let venue = VenueId(1);
        let first_nonce = Nonce(nonces.next().unwrap());
        let terms =
            BatchTerms { chain: chain.id(), venue, first_nonce, deadline: None, after: None };
        Batch::sign(&chain, &cosigner_key(), terms, &wide).unwrap()
    };
    let mut seen = network.height(0);
    let mut committed_at = vec![None; (CYCLES * BATCHES_IN_A_CYCLE) as usize];
    for now in (0..1000 * CYCLES + 60_000).step_by(10) {
        for _ in (0..4).filter(|_| now % 2000 == 0) {
            let shared = sign();
            for id in 0..size {
                network.offer(id, &if are_the_same { shared.clone() } else { sign() }, 0);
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
    let cycles = cycles_ms(16, false);
    assert!(cycles.iter().all(|ms| *ms < 1000), "{cycles:?}");
}

/// All carry them before they see each other's parcels, and the fifth copy and later ones are charged to their carriers as waste.
#[test]
#[should_panic(expected = "known issue one-batch-indebts-every-carrier")]
fn nor_do_the_same_batches_at_every_carrier() {
    let cycles = cycles_ms(16, true);
    let is_quick = cycles.iter().all(|ms| *ms < 1000);
    assert!(is_quick, "known issue one-batch-indebts-every-carrier: {cycles:?}");
}
