//! Liars and a hostile venue put an honest carrier in debt for waste, with peers who are shown copies that it never sees.

use std::ops::Range;

use tidewater_consensus::ParcelId;
use tidewater_types::{AccountId, Batch, BatchTerms, Nonce, Posting, Transaction, VenueId};
use tidewater_validator::Message;
use tidewater_validator::thresholds::HONEST_COPIES;

use crate::liars::Liars;
use crate::network::{Network, cosigner_key};

const CARRIER: u16 = 0;

struct Scene {
    network: Network,
    liars: Liars,
    /// The honest validators that are shown the copies. They are too few to order those, and the rest too few to order the carrier's.
    creditors: Range<u16>,
    /// How many copies have been shown. The liars take turns.
    copies: u64,
    nonce: u64,
    /// The carrier's parcels that the liars have yet to acknowledge.
    acks: Vec<ParcelId>,
}

/// Transactions of 84 kB each.
fn wide(count: usize) -> Vec<Transaction> {
    let posting = |account| Posting { account: AccountId(account), delta: i64::MAX };
    vec![Transaction::Settle((0..7000).map(posting).collect()); count]
}

impl Scene {
    fn of(size: u16) -> Self {
        let mut network = Network::of(size);
        let (faulty, quorum) = ((size - 1) / 3, size - (size - 1) / 3);
        (0..quorum).for_each(|id| network.start(id));
        let (liars, creditors) = (Liars::new(quorum..size), quorum - faulty..quorum);
        let mut scene = Self { network, liars, creditors, copies: 0, nonce: 0, acks: Vec::new() };
        scene.run_ms(1000);
        scene
    }

    /// The liars acknowledge those of the carrier's parcels that hold only the hostile venue's batches.
    fn run_ms(&mut self, ms: u64) {
        let Self { network, liars, acks, .. } = self;
        network.run_ms_with(ms, |network| {
            for (_, to, message) in network.overhear() {
                if let (true, Message::Parcel(parcel)) = (to == liars.ids.start, message) {
                    let mut batches = parcel.batches().unwrap().into_iter();
                    if batches.all(|it| Batch::parse(it).unwrap().terms().venue == VenueId(1)) {
                        acks.extend(parcel.id());
                    }
                }
            }
            let due =
                Vec::from_iter(acks.iter().copied().filter(|it| it.slot.round.0 <= liars.round));
            if liars.propose(network, 0..liars.ids.start, &due) {
                acks.retain(|it| !due.contains(it));
            }
        });
    }

    /// Four liars show the creditors a batch.
    fn show_copies(&mut self, batch: &Batch) {
        for _ in 0..HONEST_COPIES {
            self.copies += 1;
            let liar = self.liars.ids.start + (self.copies % self.liars.ids.len() as u64) as u16;
            let parcel = self.network.parcel(self.liars.round, liar, &[batch.bytes().clone()]);
            self.network.tell(liar, self.creditors.clone(), Message::Parcel(parcel));
        }
    }

    /// The hostile venue's next batch.
    fn hostile(&mut self, transactions: &[Transaction]) -> Batch {
        let (chain, first_nonce) = (&self.network.chain, Nonce(self.nonce));
        let venue = VenueId(1);
        let terms =
            BatchTerms { chain: chain.id(), venue, first_nonce, deadline: None, after: None };
        let batch = Batch::sign(chain, &cosigner_key(), terms, transactions).unwrap();
        self.nonce += transactions.len() as u64;
        batch
    }

    /// For one round, the hostile venue hands the carrier a batch that the creditors have just been shown.
    fn run_up_debt(&mut self, transactions: &[Transaction]) {
        let batch = self.hostile(transactions);
        self.show_copies(&batch);
        self.network.offer(CARRIER, &batch, 0);
        self.run_ms(100);
    }

    fn has_ordered(&self, batch: &Batch) -> bool {
        let mut ordered = self.network.records(CARRIER).flat_map(|record| &record.batches);
        ordered.any(|it| it.digest() == batch.digest())
    }
}

/// Whether the carrier orders an honest venue's batch within 3 s, while it is in debt and the liars do `meanwhile` in each round.
fn is_ordered_in_debt(
    transactions: &[Transaction],
    meanwhile: impl Fn(&mut Scene, &Batch),
) -> bool {
    let mut scene = Scene::of(16);
    (0..30).for_each(|_| scene.run_up_debt(&wide(3)));
    scene.run_ms(1000);
    let batch = scene.network.batch(0, u64::MAX, transactions);
    scene.network.submit(CARRIER, &batch, 0);
    (0..30).for_each(|_| meanwhile(&mut scene, &batch));
    scene.has_ordered(&batch)
}

#[test]
fn a_large_batch_is_ordered_although_its_carrier_is_kept_in_debt() {
    assert!(is_ordered_in_debt(&wide(1), |scene, _| scene.run_ms(100)));
}

#[test]
fn so_is_a_small_one_that_liars_keep_showing_to_the_creditors() {
    assert!(is_ordered_in_debt(&[Transaction::Noop {}], |scene, batch| {
        scene.show_copies(batch);
        scene.run_ms(100);
    }));
}

#[test]
fn so_is_one_that_shares_its_parcel_with_waste() {
    assert!(is_ordered_in_debt(&[Transaction::Noop {}], |scene, _| scene.run_up_debt(&wide(1))));
}

/// In each round every liar shows the creditors a parcel that is a whole step's work, and is about to lapse.
#[test]
fn so_is_one_whose_creditors_have_no_step_to_spare() {
    let mut scene = Scene::of(64);
    (0..30).for_each(|_| scene.run_up_debt(&wide(3)));
    scene.run_ms(1000);
    let batch = scene.network.batch(0, u64::MAX, &wide(1));
    let (heavy, mut round) = (wide(3), 0);
    let is_ordered = (0..400).any(|tick| {
        if std::mem::replace(&mut round, scene.liars.round) < round {
            for liar in scene.liars.ids.clone() {
                let filler = [(); 2].map(|()| scene.hostile(&heavy).bytes().clone());
                let parcel = scene.network.parcel(round - 32, liar, &filler);
                scene.network.tell(liar, scene.creditors.clone(), Message::Parcel(parcel));
            }
        }
        if tick == 20 {
            scene.network.submit(CARRIER, &batch, 0);
        }
        scene.run_ms(10);
        scene.has_ordered(&batch)
    });
    assert!(is_ordered);
}
