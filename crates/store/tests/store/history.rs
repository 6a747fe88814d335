//! What can be read back when nothing goes wrong.

use std::sync::Arc;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_store::Record;
use tidewater_store::{Disk, Retention, StoreError};
use tidewater_types::{Digest, Height, HeightRecord, Nonce, Position, Round, VenueId};

use crate::script::*;

/// Small segments, and room for all of them.
const ROOMY: Retention = Retention::Bytes(4 << 20);

fn files(disk: &impl Disk, kind: &str) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.starts_with(kind)).collect()
}

#[test]
fn a_height_is_readable_as_soon_as_it_is_appended() {
    let mut store = start(&new_disk(), Retention::Archive);
    for round in 1..=ROUNDS {
        SCRIPT.scene(round).append_height(&mut store).unwrap();
        assert_eq!(store.reader.height(Height(round)).unwrap(), SCRIPT.scene(round).height);
        assert_eq!(store.reader.retained(), Some(Height(1)..=Height(round)));
    }
}

#[test]
fn every_height_position_and_nonce_is_found_before_and_after_a_restart() {
    let disk = new_disk();
    let mut store = start(&disk, ROOMY);
    play(&mut store, 1..=ROUNDS);
    store.log.sync().unwrap();
    assert!(files(&disk, "index").len() > 3);

    for reader in [store.reader, start(&disk.copy(), ROOMY).reader] {
        for round in 1..=ROUNDS {
            let (height, record) = (Some(Height(round)), &SCRIPT.scene(round).height);
            assert_eq!(&reader.height(Height(round)).unwrap(), record);
            assert_eq!(reader.height_of_position(record.header().first_position), height);
            assert_eq!(reader.height_of_position(record.header().next_position() - 1), height);
            for nonce in [(round - 1) * ROUND_NONCES, round * ROUND_NONCES - 1].map(Nonce) {
                assert_eq!(reader.height_of_nonces(VenueId(1), nonce..=nonce), height);
            }
        }
        let unused = Nonce(ROUNDS * ROUND_NONCES);
        assert_eq!(
            reader.height_of_nonces(VenueId(0), unused - 1..=unused + 9),
            Some(Height(ROUNDS))
        );
        assert_eq!(reader.height_of_nonces(VenueId(0), unused..=Nonce(u64::MAX)), None);
        assert_eq!(reader.height_of_nonces(VenueId(2), Nonce(0)..=unused), None);
        assert_eq!(reader.height_of_position(Position(2 * unused.0)), None);
        assert_eq!(reader.height(Height(ROUNDS + 1)), None);
    }
}

#[test]
fn a_height_does_not_write_its_batches_again() {
    let size = |with_heights| {
        let disk = new_disk();
        let mut store = start(&disk, Retention::Archive);
        for scene in (1..=ROUNDS).map(|round| SCRIPT.scene(round)) {
            scene.append_vertices(&mut store).unwrap();
            if with_heights {
                scene.append_height(&mut store).unwrap();
            }
        }
        store.log.sync().unwrap();
        disk.used_bytes()
    };
    let batches = (1..=ROUNDS).flat_map(|round| &SCRIPT.scene(round).height.batches);
    let batch_bytes: usize = batches.map(|batch| batch.bytes().len()).sum();
    assert!(size(true) - size(false) < batch_bytes as u64 * 2 / 3);
}

#[test]
fn a_restart_returns_the_height_the_last_vertex_and_the_uncollected_graph() {
    let store = start(&disk_after(40, TIGHT), TIGHT);
    assert_eq!((replayed(&store), last_signed(&store)), (40, Some(40)));
    let uncollected = (41 - COLLECTION_DEPTH..=40).flat_map(|at| SCRIPT.scene(at).vertices.clone());
    assert_eq!(store.recovered.core, uncollected.collect::<Vec<_>>());
}

#[test]
fn a_restart_returns_the_nonces_of_heights_that_are_pruned() {
    let store = start(&disk_after(100, Retention::Bytes(0)), Retention::Bytes(0));
    assert_eq!(store.reader.height_of_nonces(VenueId(0), Nonce(0)..=Nonce(0)), None);
    assert!(store.recovered.nonces[&VenueId(0)].overlaps(Nonce(0)..=Nonce(0)));
}

#[test]
fn the_folder_stays_within_its_size_and_says_what_it_no_longer_holds() {
    let (disk, limit) = (new_disk(), 1 << 20);
    let mut store = start(&disk, Retention::Bytes(limit));
    for round in 1..=ROUNDS {
        play(&mut store, round..=round);
        assert!(disk.used_bytes() <= limit, "{} bytes in round {round}", disk.used_bytes());
    }
    let first = *store.reader.retained().unwrap().start();
    assert!(first > Height(1) && store.reader.height(first).is_some());
    assert_eq!(store.reader.height(first - 1), None);
    assert_eq!(store.reader.height_of_nonces(VenueId(0), Nonce(0)..=Nonce(0)), None);
    assert_eq!(files(&disk, "index").len() + 1, files(&disk, "log").len());
}

#[test]
fn no_size_is_small_enough_to_prune_what_a_restart_needs() {
    for rounds in [10, 32, 47, 100] {
        let disk = disk_after(rounds, Retention::Bytes(0));
        start(&disk, Retention::Bytes(0));
        let store = start(&disk, Retention::Bytes(0));
        assert_eq!((replayed(&store), last_signed(&store)), (rounds, Some(rounds)));
        assert_eq!(store.recovered.core.len() as u64, 4 * COLLECTION_DEPTH);
        assert_eq!(store.recovered.parcels, parcels_of(rounds + 1 - COLLECTION_DEPTH..=rounds));
    }
}

#[test]
fn the_last_own_vertex_outlives_its_segment() {
    let disk = disk_after(3, TIGHT);
    let mut store = start(&disk, TIGHT);
    for scene in (4..=ROUNDS).map(|round| SCRIPT.scene(round)) {
        scene.append_height(&mut store).unwrap();
        scene.write_checkpoint(&mut store).unwrap();
        store.log.sync().unwrap();
    }
    assert_eq!(store.reader.height(Height(3)), None);
    assert_eq!(last_signed(&start(&disk, TIGHT)), Some(3));
}

#[test]
fn the_two_newest_checkpoints_are_served() {
    let reader = start(&disk_after(50, Retention::Archive), Retention::Archive).reader;
    assert_eq!(reader.checkpoint().unwrap().0.height(), Height(48));
    let held = [16, 32, 48].map(|height| reader.piece(Height(height), 0).is_some());
    assert_eq!(held, [false, true, true]);
}

#[test]
fn a_small_checkpoint_is_served_for_a_while_after_it_is_removed() {
    let mut store = start(&disk_after(5, ROOMY), ROOMY);
    let mut is_served_after = |heights: &[u64]| {
        heights
            .iter()
            .for_each(|&height| SCRIPT.scene(height).write_checkpoint(&mut store).unwrap());
        store.reader.piece(Height(16), 0).is_some()
    };
    assert!(is_served_after(&[16, 32, 48, 64]));
    assert!(!is_served_after(&[32; 128]));
}

#[test]
fn a_checkpoint_from_peers_lets_the_log_skip_heights() {
    let disk = disk_after(5, ROOMY);
    let mut store = start(&disk, ROOMY);
    SCRIPT.scene(64).write_checkpoint(&mut store).unwrap();
    play(&mut store, 65..=70);
    store.log.sync().unwrap();
    let store = start(&disk, ROOMY);
    assert_eq!((replayed(&store), store.reader.retained()), (70, Some(Height(65)..=Height(70))));
}

#[test]
fn an_unfinished_checkpoint_is_discarded() {
    let disk = disk_after(15, ROOMY);
    let mut store = start(&disk, ROOMY);
    for step in SCRIPT.scene(16).checkpoint.split_last().unwrap().1 {
        store.checkpoints.write(step.clone()).unwrap();
    }
    assert_eq!(files(&disk, "checkpoint").len(), 1);
    assert_eq!(replayed(&start(&disk, ROOMY)), 15);
    assert!(files(&disk, "checkpoint").is_empty());
}

#[test]
fn a_height_larger_than_a_segment_is_stored_and_read_back() {
    let (disk, true_one) = (new_disk(), &SCRIPT.scene(1).height);
    let batches = true_one.batches.iter().cycle().take(80_000).cloned().collect();
    let record = Arc::new(HeightRecord { batches, ..(**true_one).clone() });
    let mut store = start(&disk, Retention::Archive);
    store.log.append(Record::Height { record: record.clone(), collected: Round(0) }).unwrap();
    SCRIPT.scene(2).append_height(&mut store).unwrap();
    store.log.sync().unwrap();
    assert!(disk.used_bytes() > Retention::Archive.segment_bytes());

    let store = start(&disk, Retention::Archive);
    assert!(replayed(&store) == 2 && store.reader.height(Height(1)) == Some(record));
}

/// A true height, but for the header that it names as the one before.
fn of_another_history(round: u64) -> Record {
    let mut record = (*SCRIPT.scene(round).height).clone();
    Arc::make_mut(&mut record.certified).header.previous = Digest([7; 32]);
    Record::Height { record: record.into(), collected: Round(0) }
}

#[test]
fn an_archive_refuses_only_a_height_that_does_not_follow_whatever_the_order_and_the_damage() {
    let mut refused = 0;
    for seed in 0..20 {
        let (disk, mut rng) = (new_disk(), ChaCha8Rng::seed_from_u64(seed));
        for _ in 0..8 {
            let mut store = start(&disk, Retention::Archive);
            for _ in 0..4 {
                let first = rng.random_range(1..=30);
                for round in first..first + rng.random_range(1..=6) {
                    SCRIPT.scene(round).append_height(&mut store).unwrap();
                }
                if rng.random() {
                    store.log.sync().unwrap();
                }
            }
            let round = rng.random_range(2..=36);
            if store.reader.height(Height(round - 1)).is_some() {
                let error = store.log.append(of_another_history(round)).unwrap_err();
                assert_eq!(StoreError::from(error).code(), "diverged");
                refused += 1;
            }
            drop(store);
            disk.cut_power(&mut rng);
            if rng.random() {
                disk.damage(&mut rng);
            }
        }
    }
    assert!(refused > 50, "{refused}");
}

/// Heights 1, 2, 4 and 5 are held. This height 3 follows 2, and is not the one that 4 names.
#[test]
fn an_archive_refuses_a_height_that_closes_a_gap_and_does_not_lead_to_the_next() {
    let mut store = start(&new_disk(), Retention::Archive);
    for round in [1, 2, 4, 5] {
        SCRIPT.scene(round).append_height(&mut store).unwrap();
    }
    let mut record = (*SCRIPT.scene(3).height).clone();
    Arc::make_mut(&mut record.certified).header.timestamp.0 += 1;
    assert_eq!(record.header().previous, SCRIPT.scene(2).height.header().digest());
    assert_ne!(record.header().digest(), SCRIPT.scene(4).height.header().previous);

    let record = Arc::new(record);
    _ = store.log.append(Record::Height { record: record.clone(), collected: Round(0) });
    assert!(store.reader.height(Height(3)) != Some(record));
}

/// It follows the true height before it, and the true one after it does not follow it.
fn parting_at(round: u64) -> Record {
    let mut record = (*SCRIPT.scene(round).height).clone();
    Arc::make_mut(&mut record.certified).header.timestamp.0 += 1;
    Record::Height { record: record.into(), collected: Round(0) }
}

fn restarted_with(rounds: impl IntoIterator<Item = u64>, retention: Retention) -> Store {
    let disk = new_disk();
    let mut store = start(&disk, retention);
    for scene in rounds.into_iter().map(|round| SCRIPT.scene(round)) {
        scene.append_height(&mut store).unwrap();
        scene.write_checkpoint(&mut store).unwrap();
    }
    store.log.sync().unwrap();
    drop(store);
    start(&disk, retention)
}

#[test]
fn a_gap_below_a_checkpoint_takes_only_the_true_height_after_a_restart() {
    let mut store = restarted_with((1..=14).chain([16]), Retention::Archive);
    let error = store.log.append(parting_at(15)).unwrap_err();
    assert_eq!(StoreError::from(error).code(), "diverged");
    assert_eq!(store.reader.height(Height(15)), None);
    SCRIPT.scene(15).append_height(&mut store).unwrap();
}

/// Height 3 was lost, and old images went on without it and the later ones. To stop here would be to stop at every start.
#[test]
fn heights_that_were_given_up_beyond_a_gap_do_not_stop_the_log() {
    let mut store = restarted_with([1, 2, 4, 5], Retention::Archive);
    assert_eq!(replayed(&store), 2);
    store.log.append(parting_at(3)).unwrap();
}

/// As when `archive` is turned off after a restore.
#[test]
fn a_log_that_prunes_also_refuses_a_height_that_does_not_follow() {
    let disk = new_disk();
    let mut store = start(&disk, Retention::Archive);
    assert_eq!(play(&mut store, 1..=2), 2);
    store.log.sync().unwrap();
    drop(store);

    let mut store = start(&disk, ROOMY);
    _ = store.log.append(of_another_history(3));
    let serves_both = [2, 3].iter().all(|&at| store.reader.height(Height(at)).is_some());
    assert!(!serves_both);
}

/// Small segments are rolled, compacted and pruned meanwhile, and checkpoints skip heights.
#[test]
fn a_log_that_prunes_takes_one_history_whatever_the_order_and_the_damage() {
    for seed in 0..30 {
        let retention = [Retention::Bytes(0), TIGHT, ROOMY][seed as usize % 3];
        let (disk, mut rng) = (new_disk(), ChaCha8Rng::seed_from_u64(seed));
        for _ in 0..6 {
            let mut store = start(&disk, retention);
            for _ in 0..4 {
                let first = rng.random_range(1..=80);
                for scene in (first..first + rng.random_range(1..=12)).map(|at| SCRIPT.scene(at)) {
                    scene.append_vertices(&mut store).unwrap();
                    scene.append_height(&mut store).unwrap();
                    store.log.sync().unwrap();
                    if store.reader.newest_checkpoint() < Some(scene.height.height()) {
                        scene.write_checkpoint(&mut store).unwrap();
                    }
                }
            }
            drop(store);
            disk.cut_power(&mut rng);
            if rng.random() {
                disk.damage(&mut rng);
            }
        }
    }
}
