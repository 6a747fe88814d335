//! Which checkpoint peers are offered, what may be pruned for its sake, and the witness on disk.

use std::sync::Arc;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidewater_store::{KeptWitness, Options, Record, Retention, SimulatedDisk, open};
use tidewater_types::Height;

use crate::script::*;

const RIPE_AFTER: u64 = 64;

fn ripening(disk: &SimulatedDisk, retention: Retention) -> Store {
    open(Arc::new(disk.clone()), &Options { ripe_after: RIPE_AFTER, ..options(retention) }).unwrap()
}

/// A peer at any height can go on, from the log or by a checkpoint that it will take.
fn serves_any_peer(store: &Store) -> bool {
    let offered = store.reader.ripe_checkpoint().map_or(0, |(record, _)| record.height().0);
    let last = store.reader.latest().map_or(0, |latest| latest.header.height.0);
    let logged = store.reader.retained().map_or(0, |held| held.end().0);
    (offered == 0 || offered + RIPE_AFTER <= last)
        && (offered + 1..=logged).all(|height| store.reader.height(Height(height)).is_some())
}

#[test]
fn nothing_above_the_newest_ripe_checkpoint_is_pruned_even_across_a_loss_of_power() {
    let (disk, mut rng) = (new_disk(), ChaCha8Rng::seed_from_u64(0));
    let mut store = ripening(&disk, TIGHT);
    for round in 1..=ROUNDS {
        assert_eq!(play(&mut store, round..=round), round);
        let after_a_cut = disk.copy();
        after_a_cut.cut_power(&mut rng);
        assert!(serves_any_peer(&store), "in round {round}");
        assert!(serves_any_peer(&ripening(&after_a_cut, TIGHT)), "after a cut in round {round}");
    }
    assert!(store.reader.height(Height(20)).is_none(), "it does prune");
}

/// So one that has just taken a checkpoint from its peers can offer it in its turn.
#[test]
fn a_witness_outlasts_a_loss_of_power_and_shows_a_checkpoint_to_be_ripe() {
    let disk = new_disk();
    let mut store = ripening(&disk, Retention::Archive);
    assert_eq!(play(&mut store, 1..=20), 20);
    assert_eq!(store.reader.newest_ripe_checkpoint(), None);
    let shown = SCRIPT.scene(CHECKPOINT_HEIGHTS + RIPE_AFTER).height.certified.clone();
    let witness = Some(KeptWitness { shown, ours: None });
    store.log.append(Record::Witness(witness.clone())).unwrap();
    assert_eq!(store.reader.newest_ripe_checkpoint(), Some(Height(CHECKPOINT_HEIGHTS)));
    drop(store);
    disk.cut_power(&mut ChaCha8Rng::seed_from_u64(0));
    let store = ripening(&disk, Retention::Archive);
    assert_eq!(store.recovered.witness, witness);
    assert_eq!(store.reader.newest_ripe_checkpoint(), Some(Height(CHECKPOINT_HEIGHTS)));
}

#[test]
fn a_folder_that_was_pruned_to_an_unripe_checkpoint_offers_that() {
    let store = ripening(&disk_after(60, TIGHT), TIGHT);
    assert!(store.reader.height(Height(1)).is_none());
    assert_eq!(store.reader.newest_ripe_checkpoint(), Some(Height(48)));
}
