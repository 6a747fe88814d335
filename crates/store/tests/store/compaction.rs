//! What liars have a validator log, and no height orders, does not wait for a checkpoint.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use proptest::prelude::*;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidewater_store::Record;
use tidewater_store::{Disk, Retention, Scrubber, StoreReader};
use tidewater_types::Parcel;
use tidewater_types::{Height, Nonce, VenueId};

use crate::script::*;

pub const LIMIT_BYTES: u64 = 4 << 20;
pub const LIMIT: Retention = Retention::Bytes(LIMIT_BYTES);
/// The only height that is checkpointed here. Liars log three times the limit before it.
pub const CHECKPOINTED: u64 = 64;

/// A liar's parcel of about 200 kB, which is acknowledged here and never ordered.
pub fn lapsing(round: u64) -> Parcel {
    let batches = SCRIPT.scene(ROUNDS).height.batches.iter().cycle().take(200);
    parcel(&SCRIPT.chain, round, 3, &Vec::from_iter(batches.cloned()))
}

pub fn log_lapsing(store: &mut Store, round: u64) -> io::Result<()> {
    store.log.append(Record::Parcel(lapsing(round)))
}

fn log_twins(store: &mut Store, round: u64) -> io::Result<()> {
    let twin = || Record::Core(SCRIPT.scene(round).vertices[0].clone());
    (0..1000).try_for_each(|_| store.log.append(twin()))
}

pub fn play_beside(
    liars: fn(&mut Store, u64) -> io::Result<()>,
    store: &mut Store,
    round: u64,
) -> io::Result<()> {
    let scene = SCRIPT.scene(round);
    liars(store, round)?;
    scene.append_vertices(store)?;
    scene.append_height(store)?;
    store.log.sync()?;
    if round == CHECKPOINTED { scene.write_checkpoint(store) } else { Ok(()) }
}

#[track_caller]
pub fn assert_holds(reader: &StoreReader, round: u64) {
    let (height, record) = (Height(round), &SCRIPT.scene(round).height);
    assert!(reader.height(height).as_ref() == Some(record), "height {height} is not held");
    assert_eq!(reader.height_of_position(record.header().first_position), Some(height));
    let nonce = Nonce(round * ROUND_NONCES - 1);
    assert_eq!(reader.height_of_nonces(VenueId(1), nonce..=nonce), Some(height));
}

#[test]
fn lapsed_parcels_and_twins_do_not_take_the_folder_past_its_size() {
    for liars in [log_lapsing, log_twins] {
        let disk = new_disk();
        let mut store = start(&disk, LIMIT);
        for round in 1..=ROUNDS {
            play_beside(liars, &mut store, round).unwrap();
            let used = disk.used_bytes();
            assert!(used <= LIMIT_BYTES, "{used} bytes in round {round}");
        }
        let store = start(&disk, LIMIT);
        assert_eq!((replayed(&store), last_signed(&store)), (ROUNDS, Some(ROUNDS)));
        (CHECKPOINTED + 1..=ROUNDS).for_each(|round| assert_holds(&store.reader, round));
    }
}

/// A rewritten segment is on the disk beside the old one, before anything has been pruned.
#[test]
fn compacting_needs_no_more_of_the_disk_than_the_folders_size() {
    for liars in [log_lapsing, log_twins] {
        for limit in [LIMIT_BYTES, 3 * LIMIT_BYTES] {
            let disk = new_disk();
            disk.fill(limit - disk.used_bytes());
            let mut store = start(&disk, Retention::Bytes(limit));
            (1..=ROUNDS).for_each(|round| play_beside(liars, &mut store, round).unwrap());
        }
    }
}

#[test]
fn an_archive_keeps_every_height_and_not_the_parcels_that_lapsed() {
    let (disk, segment_bytes) = (new_disk(), Retention::Archive.segment_bytes());
    let mut store = start(&disk, Retention::Archive);
    let in_a_round = 5 * segment_bytes / ROUNDS / lapsing(1).bytes() as u64;
    for round in 1..=ROUNDS {
        let parcel = lapsing(round);
        (0..in_a_round).for_each(|_| store.log.append(Record::Parcel(parcel.clone())).unwrap());
        play_beside(log_lapsing, &mut store, round).unwrap();
        let used = disk.used_bytes();
        assert!(used <= 3 * segment_bytes, "{used} bytes in round {round}");
    }
    let store = start(&disk, Retention::Archive);
    assert_eq!((replayed(&store), last_signed(&store)), (ROUNDS, Some(ROUNDS)));
    (1..=ROUNDS).for_each(|round| assert_holds(&store.reader, round));
}

/// The disk takes writes all along, and nothing on it is damaged.
#[test]
fn reads_that_fail_while_segments_are_compacted_cost_no_height() {
    let disk = new_disk();
    let mut store = start(&disk, LIMIT);
    for round in 1..CHECKPOINTED {
        disk.fail_reads((40..44).contains(&round));
        play_beside(log_lapsing, &mut store, round).unwrap();
    }
    (1..CHECKPOINTED).for_each(|round| assert_holds(&store.reader, round));
    assert!(disk.used_bytes() <= LIMIT_BYTES, "compaction must go on afterwards");
}

/// A search of an index fails, but the segment has all its heights.
#[test]
fn a_damaged_index_costs_no_height_when_its_segment_is_compacted() {
    let disk = new_disk();
    let mut store = start(&disk, LIMIT);
    for round in 1..CHECKPOINTED {
        play_beside(log_lapsing, &mut store, round).unwrap();
        if round == 5 {
            let indexes = disk.list().unwrap().into_iter().filter(|name| name.starts_with("index"));
            disk.open(&Vec::from_iter(indexes)[1]).unwrap().write_at(100, b"scratch").unwrap();
        }
    }
    (1..CHECKPOINTED).for_each(|round| assert_holds(&store.reader, round));
    assert!(disk.used_bytes() <= LIMIT_BYTES, "compaction must go on afterwards");
}

#[test]
fn what_piled_up_while_nothing_was_certified_goes_once_it_is_collected() {
    let disk = new_disk();
    let mut store = start(&disk, LIMIT);
    (1..=40).for_each(|round| log_lapsing(&mut store, round).unwrap());
    store.log.sync().unwrap();
    assert!(disk.used_bytes() > LIMIT_BYTES);
    assert_eq!(start(&disk.copy(), LIMIT).recovered.parcels.len(), 40);

    (1..=40).for_each(|round| SCRIPT.scene(round).append_height(&mut store).unwrap());
    (41..=43).for_each(|round| play_beside(log_lapsing, &mut store, round).unwrap());
    assert!(disk.used_bytes() <= LIMIT_BYTES);
}

#[test]
fn a_folder_within_its_size_is_not_rewritten() {
    let disk = new_disk();
    let mut store = start(&disk, Retention::Bytes(4 * LIMIT_BYTES));
    (1..=40).for_each(|round| play_beside(log_lapsing, &mut store, round).unwrap());
    assert!(disk.used_bytes() > 40 * lapsing(1).bytes() as u64);
}

#[test]
fn readers_and_the_scrubber_see_no_damage_in_a_segment_that_is_being_replaced() {
    let mut store = start(&new_disk(), Retention::Bytes(0));
    let (reader, logged) = (store.reader.clone(), AtomicU64::new(0));
    let mut scrubber = Scrubber::new(reader.clone(), LIMIT);
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for round in 1..CHECKPOINTED {
                play_beside(log_lapsing, &mut store, round).unwrap();
                logged.store(round, Ordering::Release);
            }
        });
        while !writer.is_finished() {
            // These are the heights that are next to be moved.
            let moving = collected(Height(logged.load(Ordering::Acquire))).0;
            (moving.max(3) - 2..=moving).for_each(|round| assert_holds(&reader, round));
            assert_eq!(scrubber.step(), None);
        }
    });
}

#[test]
fn a_height_that_cannot_be_moved_is_mended_and_nothing_above_it_is_released_meanwhile() {
    let disk = new_disk();
    let mut store = start(&disk, LIMIT);
    (1..=4).for_each(|round| play_beside(log_lapsing, &mut store, round).unwrap());
    let logs = disk.list().unwrap().into_iter().filter(|name| name.starts_with("log"));
    // The first is from set-up, and the second has the first height.
    disk.open(&Vec::from_iter(logs)[1]).unwrap().truncate(4096).unwrap();
    (5..=40).for_each(|round| play_beside(log_lapsing, &mut store, round).unwrap());

    let lost = Scrubber::new(store.reader.clone(), LIMIT).step().expect("a height is lost");
    assert!(start(&disk.copy(), LIMIT).recovered.parcels.contains(&lapsing(20)));
    (lost.start().0..=lost.end().0)
        .for_each(|round| SCRIPT.scene(round).append_height(&mut store).unwrap());
    (41..=60).for_each(|round| play_beside(log_lapsing, &mut store, round).unwrap());
    assert!(disk.used_bytes() <= LIMIT_BYTES);
    assert_eq!(replayed(&start(&disk, LIMIT)), 60);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn no_series_of_crashes_while_compacting_loses_a_height_or_an_uncollected_parcel(
        seed: u64,
        lives in prop::collection::vec((0..160u64, any::<bool>()), 4..16),
    ) {
        let (disk, rng) = (new_disk(), &mut ChaCha8Rng::seed_from_u64(seed));
        let mut synced = 0;
        for (operations, power_cut) in lives {
            disk.fail_after(operations);
            if let Ok(mut store) = open(Arc::new(disk.clone()), &options(Retention::Bytes(0))) {
                prop_assert!(last_signed(&store) >= Some(synced) && replayed(&store) >= synced);
                synced = replayed(&store);
                (1..=synced).for_each(|round| assert_holds(&store.reader, round));
                for round in collected(Height(synced)).0 + 1..=synced {
                    prop_assert!(store.recovered.parcels.contains(&lapsing(round)));
                }
                while synced + 1 < CHECKPOINTED
                    && play_beside(log_lapsing, &mut store, synced + 1).is_ok()
                {
                    synced += 1;
                }
            }
            disk.repair();
            if power_cut {
                disk.cut_power(rng);
            }
        }
    }
}

/// All the heights together are a small part of the limit, and the junk several times it.
#[test]
fn what_is_never_ordered_goes_before_any_height_does() {
    for liars in [log_lapsing, log_twins] {
        let disk = new_disk();
        let mut store = start(&disk, LIMIT);
        (1..=ROUNDS).for_each(|round| play_beside(liars, &mut store, round).unwrap());
        (1..=ROUNDS).for_each(|round| assert_holds(&store.reader, round));
    }
}
