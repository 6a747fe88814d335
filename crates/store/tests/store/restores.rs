//! Ways to put a backup back that keep the times of birth of files whose names have changed since.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_store::{Disk, Folder, Retention, SimulatedDisk, initialise};

use crate::faults::{BORN, newest, scratch};
use crate::folder::write_over;
use crate::script::*;

fn contents(disk: &SimulatedDisk, name: &str) -> Vec<u8> {
    let file = disk.open(name).unwrap();
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(0, &mut bytes).map(|()| bytes).unwrap()
}

/// As `rclone sync --track-renames` does: a file that would be removed is renamed if it has the bytes of a missing one.
fn restore_tracking_renames(disk: &SimulatedDisk, backup: &SimulatedDisk) {
    let names = backup.list().unwrap();
    for later in disk.list().unwrap().iter().filter(|name| !names.contains(name)) {
        let is_like = |name: &&String| {
            disk.open(name).is_err() && contents(backup, name) == contents(disk, later)
        };
        match names.iter().find(is_like) {
            Some(name) => disk.rename(later, name).unwrap(),
            None => disk.remove(later).unwrap(),
        }
    }
    for name in &names {
        let to = disk.open(name).or_else(|_| disk.create(name)).unwrap();
        to.truncate(0).and_then(|()| to.write_at(0, &contents(backup, name))).unwrap();
    }
}

#[test]
fn a_backup_that_is_restored_by_tracking_renames_after_a_loss_of_power_has_forgotten() {
    for seed in 0..20 {
        let disk = new_disk();
        disk.keep_births(BORN);
        let mut store = start(&disk, Retention::Archive);
        play(&mut store, 1..=5);
        // The system writes everything back, as it does now and then, and for a snapshot.
        disk.list().unwrap().iter().for_each(|name| disk.open(name).unwrap().sync().unwrap());
        let backup = disk.copy();
        assert_eq!(play(&mut store, 6..=20), 20);
        drop(store);
        disk.cut_power(&mut ChaCha8Rng::seed_from_u64(seed));
        restore_tracking_renames(&disk, &backup);
        assert_eq!(last_signed(&start(&disk, Retention::Archive)), None, "{seed}");
    }
}

/// The backup links some files, and copies the log and the watermark a few rounds later.
#[test]
fn so_has_one_that_is_part_links_and_part_later_copies() {
    let (parent, options) = (tempfile::tempdir().unwrap(), options(Retention::Archive));
    let [path, backup] = ["data", "backup"].map(|name| parent.path().join(name));
    let names = |folder: &Path, are_copied: bool| -> Vec<String> {
        let all = fs::read_dir(folder).unwrap().map(|it| it.unwrap().file_name());
        let is_copied = |name: &str| name == "watermark" || name.starts_with("log-");
        all.map(|it| it.into_string().unwrap()).filter(|it| is_copied(it) == are_copied).collect()
    };
    let start = || open(Arc::new(Folder::lock(&path).unwrap()), &options).unwrap();
    fs::create_dir(&backup).unwrap();
    initialise(&Folder::lock(&path).unwrap(), &SCRIPT.chain, ME).unwrap();
    let mut store = start();
    play(&mut store, 1..=3);
    for name in names(&path, false) {
        fs::hard_link(path.join(&name), backup.join(&name)).unwrap();
    }
    play(&mut store, 4..=5);
    for name in names(&path, true) {
        fs::copy(path.join(&name), backup.join(&name)).unwrap();
    }
    // A file's time of birth moves in steps of a few milliseconds.
    std::thread::sleep(std::time::Duration::from_millis(50));
    assert_eq!(play(&mut store, 6..=20), 20);
    drop(store);

    names(&path, false).iter().for_each(|name| fs::remove_file(path.join(name)).unwrap());
    for name in names(&backup, false) {
        fs::rename(backup.join(&name), path.join(&name)).unwrap();
    }
    for name in names(&backup, true) {
        fs::copy(backup.join(&name), path.join(&name)).unwrap();
    }
    assert_eq!(last_signed(&start()), None);
}

/// The first fuses of a start are made within one step of the file system's clock.
#[test]
fn tracking_renames_revives_no_fuse_even_where_all_have_one_time_of_birth() {
    for syncs in 1..=3 {
        let disk = new_disk();
        disk.keep_births(BORN);
        let mut store = start(&disk, Retention::Archive);
        let backup = disk.copy();
        assert_eq!(play(&mut store, 1..=syncs), syncs);
        drop(store);
        // A time of birth that is lost is believed, like one that is equal.
        disk.garble_births(0);
        restore_tracking_renames(&disk, &backup);
        assert_eq!(last_signed(&start(&disk, Retention::Archive)), None, "{syncs}");
    }
}

/// Each file of the folder is put back as it was in one of two rounds, or is left as it is.
#[test]
fn no_mix_of_old_and_new_files_passes_with_an_old_vertex() {
    for seed in 0..200 {
        let (disk, mut random) = (new_disk(), ChaCha8Rng::seed_from_u64(seed));
        disk.keep_births(BORN);
        let (mut store, mut round) = (start(&disk, TIGHT), 0);
        let backups = [(); 3].map(|()| {
            let (backup, more) = (disk.copy(), [1, 1, 2, 9][random.random_range(0..4)]);
            round = play(&mut store, round + 1..=round + more);
            backup
        });
        drop(store);
        disk.cut_power(&mut random);
        let mix = disk.copy();
        for backup in &backups[1..] {
            for name in backup.list().unwrap().iter().filter(|_| random.random_bool(0.4)) {
                mix.create(name).unwrap().write_at(0, &contents(backup, name)).unwrap();
            }
        }
        write_over(&disk, &mix);
        let believed = last_signed(&start(&disk, TIGHT));
        assert!(believed.is_none_or(|it| it == round), "{seed}: {believed:?} of {round}");
    }
}

/// Only a fuse speaks for the last write here, since the watermark is as old as the segment.
#[test]
fn a_last_write_that_is_damaged_or_lost_after_a_loss_of_power_is_noticed_by_its_fuse() {
    for (seed, rounds) in (0..24).zip([1, 2, 9].into_iter().cycle()) {
        let disk = new_disk();
        disk.keep_births(BORN);
        let mut store = start(&disk, Retention::Archive);
        play(&mut store, 1..=rounds - 1);
        let log = disk.open(&newest(&disk, "log")).unwrap();
        let before = log.size().unwrap();
        SCRIPT.scene(rounds).append_vertices(&mut store).unwrap();
        store.log.sync().unwrap();
        disk.cut_power(&mut ChaCha8Rng::seed_from_u64(seed));
        match seed % 2 {
            0 => scratch(&disk, &newest(&disk, "log"), 100),
            _ => log.truncate(before).unwrap(),
        }
        for _restart in 0..2 {
            assert_eq!(last_signed(&start(&disk, Retention::Archive)), None, "seed {seed}");
        }
    }
}
