//! An acknowledgement is a promise: the parcel comes back after any restart, until the folder holds
//! a height whose collection round has reached it, and every earlier height or a checkpoint.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidewater_store::{CoreKind, CoreRecord};
use tidewater_store::{Disk, Retention, SimulatedDisk};
use tidewater_store::{Memory, Record};
use tidewater_types::Wire;
use tidewater_types::{Height, Round, ValidatorId};

use crate::faults::{newest, scratch};
use crate::script::*;

/// Prunes all that it may.
const NOTHING: Retention = Retention::Bytes(0);

/// Goes on acknowledging and signing while nothing is certified.
fn stall(store: &mut Store, rounds: std::ops::RangeInclusive<u64>) {
    for round in rounds {
        SCRIPT.scene(round).append_vertices(store).unwrap();
        store.log.sync().unwrap();
    }
}

fn after_power_cut(disk: &SimulatedDisk, seed: u64, retention: Retention) -> Store {
    disk.cut_power(&mut ChaCha8Rng::seed_from_u64(seed));
    start(disk, retention)
}

#[test]
fn a_parcel_is_kept_until_the_height_that_collects_it_is_synced() {
    let mut replays = Vec::new();
    for (seed, is_synced) in (0..8).zip([false, true].into_iter().cycle()) {
        let disk = new_disk();
        let mut store = start(&disk, NOTHING);
        play(&mut store, 1..=20);
        if is_synced {
            store.log.sync().unwrap();
        }
        let store = after_power_cut(&disk, seed, NOTHING);
        let first = collected(Height(replayed(&store))).0 + 1;
        assert_eq!(store.recovered.parcels, parcels_of(first..=20));
        replays.push(replayed(&store));
    }
    assert_eq!(replays, [19, 20].repeat(4));
}

#[test]
fn no_parcel_is_pruned_however_long_nothing_is_certified() {
    let disk = disk_after(40, NOTHING);
    stall(&mut start(&disk, NOTHING), 41..=ROUNDS);
    for seed in 0..2 {
        let store = after_power_cut(&disk, seed, NOTHING);
        assert_eq!(store.reader.height(Height(1)), None);
        assert_eq!(store.recovered.parcels, parcels_of(41 - COLLECTION_DEPTH..=ROUNDS));
    }
}

/// A segment is pruned by the rounds in it, and its parcels may name later ones than its vertices.
#[test]
fn a_parcel_that_names_a_later_round_outlives_the_vertices_around_it() {
    let disk = new_disk();
    let mut store = start(&disk, NOTHING);
    let early = parcel(&SCRIPT.chain, 45, 3, &SCRIPT.scene(45).height.batches);
    store.log.append(Record::Parcel(early.clone())).unwrap();
    play(&mut store, 1..=49);
    store.log.sync().unwrap();
    assert!(start(&disk, NOTHING).recovered.parcels.contains(&early));
}

/// A liar can serve a checkpoint that it alone has seen certified. Those who took it may then be
/// the only honest holders of the parcels and the vertices from which its heights are derived.
#[test]
fn a_checkpoint_from_peers_releases_nothing_until_it_is_finished() {
    for (is_finished, height, first) in [(false, 10, 5), (true, 112, 107)] {
        let disk = disk_after(10, NOTHING);
        let mut store = start(&disk, NOTHING);
        stall(&mut store, 11..=112);
        let (finish, steps) = SCRIPT.scene(112).checkpoint.split_last().unwrap();
        steps.iter().for_each(|step| store.checkpoints.write(step.clone()).unwrap());
        SCRIPT.scene(112).append_height(&mut store).unwrap();
        play(&mut store, 113..=ROUNDS);
        store.log.sync().unwrap();
        if is_finished {
            store.checkpoints.write(finish.clone()).unwrap();
        }

        let store = after_power_cut(&disk, 0, NOTHING);
        let later = if is_finished { ROUNDS - 112 } else { 0 };
        assert_eq!(replayed(&store), height + later);
        let rounds = first + later..=ROUNDS;
        assert!(store.recovered.parcels == parcels_of(rounds.clone()), "parcels are missing");
        assert_eq!(store.recovered.core.len(), 4 * rounds.count());
    }
}

#[test]
fn damage_costs_only_the_parcels_in_the_damaged_write() {
    let disk = disk_after(30, Retention::Archive);
    disk.remove(&newest(&disk, "checkpoint")).unwrap();
    scratch(&disk, &newest(&disk, "log"), 200_000);
    let store = start(&disk, Retention::Archive);
    let first = collected(Height(replayed(&store))).0 + 1;
    assert!(replayed(&store) < 30 - COLLECTION_DEPTH);

    let mut lost = parcels_of(first..=30);
    lost.retain(|parcel| !store.recovered.parcels.contains(parcel));
    assert!(lost.windows(2).all(|two| two[0].slot().round == two[1].slot().round), "{lost:?}");
}

#[test]
fn a_batch_that_several_parcels_hold_is_not_written_again_for_any_height() {
    let batches = &SCRIPT.scene(1).height.batches;
    let growth = |copies: u16| {
        let disk = new_disk();
        let mut store = start(&disk, Retention::Archive);
        for carrier in 0..copies {
            store.log.append(Record::Parcel(parcel(&SCRIPT.chain, 1, carrier, batches))).unwrap();
        }
        store.log.sync().unwrap();
        let before = disk.used_bytes();
        (0..4).for_each(|_| SCRIPT.scene(1).append_height(&mut store).unwrap());
        store.log.sync().unwrap();
        let grown = disk.used_bytes() - before;
        let restarted = start(&disk, Retention::Archive);
        assert_eq!(restarted.reader.height(Height(1)).unwrap(), SCRIPT.scene(1).height);
        grown
    };
    // A parcel that was fetched is not logged, so its height holds its batches.
    let bytes: usize = batches.iter().map(|batch| batch.bytes().len()).sum();
    assert!(growth(0) - growth(4) > 3 * bytes as u64);
}

/// Damage far back must not have a start load all the log since.
#[test]
fn far_past_a_gap_only_what_the_last_logged_height_has_not_collected_is_loaded() {
    let disk = disk_after(1, Retention::Archive);
    let mut store = start(&disk, Retention::Archive);
    for round in 3..=ROUNDS {
        let scene = SCRIPT.scene(round);
        // Nearly 2 MB a round, so about three segments in all.
        let batches = Vec::from_iter(scene.height.batches.iter().cycle().take(800).cloned());
        for carrier in [2, 3] {
            let heavy = parcel(&SCRIPT.chain, round, carrier, &batches);
            store.log.append(Record::Parcel(heavy)).unwrap();
        }
        scene.append_height(&mut store).unwrap();
    }
    store.log.sync().unwrap();

    let store = start(&disk, Retention::Archive);
    assert_eq!(replayed(&store), 1);
    let loaded = store.recovered.parcels.iter().filter(|parcel| parcel.slot().author.0 >= 2);
    let (uncollected, older): (Vec<_>, Vec<_>) =
        loaded.partition(|parcel| parcel.slot().round > collected(Height(ROUNDS)));
    assert_eq!(uncollected.len() as u64, 2 * COLLECTION_DEPTH);
    assert_eq!(older[0].slot().round.0, 3);
    let older_mib = older.iter().map(|parcel| parcel.bytes()).sum::<usize>() >> 20;
    assert!((120..=136).contains(&older_mib), "{older_mib} of {} MiB", disk.used_bytes() >> 20);
    assert!(disk.used_bytes() > 180 << 20);
}

#[test]
fn the_cores_records_come_back_in_order_until_their_round_is_collected() {
    let disk = new_disk();
    let mut store = start(&disk, NOTHING);
    play(&mut store, 1..=20);
    let peer = Some(ValidatorId(2));
    let charges = [(1, peer), (20, peer), (20, None)].map(|(round, sender)| CoreRecord {
        kind: CoreKind::Charge,
        round: Round(round),
        bytes: sender.encode(),
    });
    charges.iter().for_each(|charge| store.log.append(Record::Core(charge.clone())).unwrap());
    store.log.sync().unwrap();
    let recovered = after_power_cut(&disk, 0, NOTHING).recovered;
    let found = recovered.core.into_iter().filter(|record| record.kind == CoreKind::Charge);
    assert_eq!(Vec::from_iter(found), charges[1..]);
    assert!(matches!(recovered.memory, Memory::LastSigned(_)));
}
