//! What may be pruned beside a checkpoint that is not yet ripe, and the witness on disk.

use std::sync::Arc;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidewater_store::{
    Absentees, Disk, KeptWitness, Options, Record, Retention, SimulatedDisk, open,
};
use tidewater_types::{Digest, Height, ValidatorId};

use crate::script::*;

const RIPE_AFTER: u64 = 64;

fn ripening(disk: &SimulatedDisk, retention: Retention) -> Store {
    open(Arc::new(disk.clone()), &Options { ripe_after: RIPE_AFTER, ..options(retention) }).unwrap()
}

#[test]
fn nothing_above_the_newest_ripe_checkpoint_is_pruned_even_across_a_loss_of_power() {
    let (disk, mut rng) = (new_disk(), ChaCha8Rng::seed_from_u64(0));
    let mut store = ripening(&disk, TIGHT);
    for round in 1..=ROUNDS {
        assert_eq!(play(&mut store, round..=round), round);
        let after_a_cut = disk.copy();
        after_a_cut.cut_power(&mut rng);
        assert!(serves_any_peer(&store, RIPE_AFTER), "in round {round}");
        assert!(
            serves_any_peer(&ripening(&after_a_cut, TIGHT), RIPE_AFTER),
            "after a cut in round {round}"
        );
    }
    assert!(store.reader.height(Height(20)).is_none(), "it does prune");
}

/// So one that has just taken a checkpoint from its peers can show them the header that names it.
#[test]
fn a_witness_outlasts_a_loss_of_power() {
    let disk = new_disk();
    let mut store = ripening(&disk, Retention::Archive);
    assert_eq!(play(&mut store, 1..=20), 20);
    let shown = SCRIPT.scene(CHECKPOINT_HEIGHTS + RIPE_AFTER).height.certified.clone();
    let witness = Some(KeptWitness { shown, ours: None });
    store.log.append(Record::Witness(witness.clone())).unwrap();
    drop(store);
    disk.cut_power(&mut ChaCha8Rng::seed_from_u64(0));
    let store = ripening(&disk, Retention::Archive);
    assert_eq!(store.recovered.witness, witness);
}

#[test]
fn an_epochs_absentees_outlast_a_loss_of_power() {
    let disk = new_disk();
    let mut store = ripening(&disk, Retention::Archive);
    assert_eq!(store.recovered.absentees, Absentees::default());
    let absentees =
        Absentees { epoch: Digest([7; 32]), seats: [ValidatorId(3)].into_iter().collect() };
    store.log.append(Record::Absentees(absentees)).unwrap();
    drop(store);
    disk.cut_power(&mut ChaCha8Rng::seed_from_u64(0));
    assert_eq!(ripening(&disk, Retention::Archive).recovered.absentees, absentees);
}

#[test]
fn the_older_checkpoint_stays_until_the_next_is_begun_however_small_the_folder() {
    let disk = new_disk();
    let mut store = open(Arc::new(disk.clone()), &options(Retention::Bytes(1))).unwrap();
    let mut has_pruned_between = false;
    for round in 1..=ROUNDS {
        assert_eq!(play(&mut store, round..=round), round);
        let names = disk.list().unwrap();
        let checkpoints = names.iter().filter(|name| name.starts_with("checkpoint-")).count();
        assert!(checkpoints == 2 || round < 3 * CHECKPOINT_HEIGHTS, "in round {round}: {names:?}");
        let older = (round / CHECKPOINT_HEIGHTS).saturating_sub(1) * CHECKPOINT_HEIGHTS;
        has_pruned_between |= older > 0 && store.reader.height(Height(older + 1)).is_none();
    }
    assert!(has_pruned_between, "the older checkpoint must not keep its heights");
}
