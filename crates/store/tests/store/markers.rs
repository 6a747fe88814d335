//! The files that are renamed at each sync, so that a backup shows and a loss of power does not.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidewater_store::{Disk, File, Folder, Retention, SimulatedDisk, Store, initialise, open};
use tidewater_validator::{Log, Record};

use crate::faults::{BORN, newest, scratch};
use crate::folder::{copy_over, link_all, open_at, write_over};
use crate::script::*;

fn markers(disk: &dyn Disk) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.starts_with("synced-")).collect()
}

#[derive(Default)]
struct Seen {
    files_made: u64,
    /// The names that a rename has added since the folder's last sync, and that replaced nothing.
    unsynced_names: Vec<String>,
    /// A copy of the folder from before and after each rename.
    backups: Vec<SimulatedDisk>,
}

/// A disk with times of birth.
struct Watched(SimulatedDisk, Mutex<Seen>);

fn watched(retention: Retention) -> (Arc<Watched>, Store) {
    let disk = Arc::new(Watched(new_disk(), Mutex::default()));
    disk.0.keep_births(BORN);
    let store = open(disk.clone(), &options(retention)).unwrap();
    *disk.1.lock() = Seen::default();
    (disk, store)
}

impl Disk for Watched {
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.1.lock().files_made += 1;
        self.0.create(name)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.0.open(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let (before, is_new) = (self.0.copy(), self.0.open(to).is_err());
        self.0.rename(from, to)?;
        let mut seen = self.1.lock();
        seen.unsynced_names.extend(is_new.then(|| to.into()));
        seen.backups.extend([before, self.0.copy()]);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync().map(|()| self.1.lock().unsynced_names.clear())
    }
}

/// Speed is never tested by a clock here, so this counts what was measured to cost it.
#[test]
fn a_round_makes_no_file() {
    let (disk, mut store) = watched(Retention::Archive);
    for round in 1..=20 {
        SCRIPT.scene(round).append_vertices(&mut store).unwrap();
        store.log.sync().unwrap();
    }
    assert_eq!(disk.1.lock().files_made, 0);
}

/// Each backup is from some step of a sync, and misses any of the markers, as if they were renamed under it. One more
/// vertex is sent, power is lost, and the backup is written over the files in place. Some syncs begin a segment.
#[test]
fn no_backup_from_before_the_last_vertex_passes_even_after_a_loss_of_power() {
    let mut segments = 0;
    for round in 0..=20u64 {
        let run = || {
            let (disk, mut store) = watched(TIGHT);
            play(&mut store, 1..=round.saturating_sub(1));
            disk.1.lock().backups.clear();
            play(&mut store, round.max(1)..=round);
            let mut backups = std::mem::take(&mut disk.1.lock().backups);
            backups.push(disk.0.copy());
            assert_eq!(play(&mut store, round + 1..=round + 1), round + 1);
            (disk.0.clone(), backups)
        };
        for (step, backup) in run().1.iter().enumerate() {
            for (missed, deletes) in (0..4).flat_map(|missed| [(missed, false), (missed, true)]) {
                let (disk, backup) = (run().0, backup.copy());
                segments = segments.max(newest(&disk, "log")[4..16].parse().unwrap());
                disk.cut_power(&mut ChaCha8Rng::seed_from_u64(round + 100 * missed));
                for name in markers(&backup) {
                    if missed & (1 << u64::from(name.ends_with('1'))) != 0 {
                        backup.remove(&name).unwrap();
                    }
                }
                if deletes {
                    write_over(&disk, &backup)
                } else {
                    copy_over(&disk, &backup)
                }
                let last = last_signed(&start(&disk, TIGHT));
                assert_eq!(last, None, "round {round}, step {step}, {missed}, {deletes}");
            }
        }
    }
    assert!(segments > 2, "no sync began a segment");
}

/// On a file system without a journal, the two names of a rename may lie in two blocks, of which only one is written.
#[test]
fn a_loss_of_power_that_takes_both_names_of_a_rename_is_not_forgetting() {
    for operations in 0.. {
        let (disk, mut store) = watched(TIGHT);
        disk.0.fail_after(operations);
        let sent = play(&mut store, 1..=20);
        disk.0.repair();
        disk.1.lock().unsynced_names.iter().for_each(|name| _ = disk.0.remove(name));
        let last = last_signed(&start(&disk.0, TIGHT));
        assert!(last == Some(sent) || last == Some(sent + 1), "{last:?} after {operations}");
        if sent == 20 {
            break;
        }
    }
}

/// The page of the latest note is garbled too, or it is not.
#[test]
fn damage_to_the_last_write_shows_after_a_loss_of_power() {
    for (is_garbled, seed) in (0..10).flat_map(|seed| [(false, seed), (true, seed)]) {
        let (disk, mut store) = watched(Retention::Archive);
        play(&mut store, 1..=8);
        SCRIPT.scene(9).append_vertices(&mut store).unwrap();
        store.log.sync().unwrap();
        disk.0.cut_power(&mut ChaCha8Rng::seed_from_u64(seed));
        if is_garbled {
            scratch(&disk.0, "watermark", 20);
        }
        scratch(&disk.0, &newest(&disk.0, "log"), 100);
        assert_eq!(last_signed(&start(&disk.0, Retention::Archive)), None, "{is_garbled}, {seed}");
    }
}

/// A loss of power may garble the whole of a page that is being written.
#[test]
fn a_note_leaves_the_page_of_the_time_of_birth_alone_and_may_be_garbled() {
    let (disk, mut store) = watched(Retention::Archive);
    let watermark = disk.open("watermark").unwrap();
    let first_page = || {
        let mut page = [0; 4096];
        watermark.read_at(0, &mut page).map(|()| page).unwrap()
    };
    let before = first_page();
    play(&mut store, 1..=5);
    assert_eq!(first_page(), before);
    watermark.write_at(4096, &[0xa7; 24]).unwrap();
    assert_eq!(last_signed(&start(&disk.0, Retention::Archive)), Some(5));
}

/// Or a tool that tracks renames would give it its old name back, with its time of birth.
#[test]
fn a_marker_never_has_the_same_length_twice() {
    let (disk, mut store) = watched(Retention::Archive);
    let mut lengths = BTreeMap::new();
    for round in 1..=9 {
        play(&mut store, round..=round);
        for name in markers(&*disk) {
            let file = disk.open(&name).unwrap();
            let key = (file.born().unwrap(), file.size().unwrap());
            assert_eq!(*lengths.entry(key).or_insert(name.clone()), name);
        }
    }
}

#[test]
fn a_backup_of_hard_links_has_forgotten_after_one_sync() {
    let (parent, options) = (tempfile::tempdir().unwrap(), options(Retention::Archive));
    let [path, backup] = ["data", "backup"].map(|name| parent.path().join(name));
    initialise(&Folder::lock(&path).unwrap(), &SCRIPT.chain, ME).unwrap();
    let mut store = open_at(&path, &options).unwrap();
    assert_eq!(play(&mut store, 1..=5), 5);
    link_all(&path, &backup);
    assert_eq!(play(&mut store, 6..=6), 6);
    drop(store);
    assert_eq!(last_signed(&open_at(&backup, &options).unwrap()), None);
    assert_eq!(last_signed(&open_at(&path, &options).unwrap()), Some(6));
    assert_eq!(markers(&Folder::lock(&path).unwrap()).len(), 2);
}

/// Only the markers are links, and the rest is written over the files in place.
#[test]
fn so_has_one_that_links_only_the_markers() {
    let (parent, options) = (tempfile::tempdir().unwrap(), options(Retention::Archive));
    let [path, backup] = ["data", "backup"].map(|name| parent.path().join(name));
    initialise(&Folder::lock(&path).unwrap(), &SCRIPT.chain, ME).unwrap();
    let mut store = open_at(&path, &options).unwrap();
    assert_eq!(play(&mut store, 1..=5), 5);
    link_all(&path, &backup);
    let names = Folder::lock(&backup).unwrap().list().unwrap();
    let (linked, copied): (Vec<_>, _) = names.iter().partition(|it| it.starts_with("synced-"));
    for name in &copied {
        std::fs::remove_file(backup.join(name)).unwrap();
        std::fs::copy(path.join(name), backup.join(name)).unwrap();
    }
    // A file's time of birth moves in steps of a few milliseconds.
    std::thread::sleep(std::time::Duration::from_millis(50));
    assert_eq!(play(&mut store, 6..=6), 6);
    drop(store);

    let later = markers(&Folder::lock(&path).unwrap());
    later.iter().for_each(|name| std::fs::remove_file(path.join(name)).unwrap());
    linked.iter().for_each(|name| std::fs::rename(backup.join(name), path.join(name)).unwrap());
    copied.iter().for_each(|name| _ = std::fs::copy(backup.join(name), path.join(name)).unwrap());
    assert_eq!(last_signed(&open_at(&path, &options).unwrap()), None);
}

/// Such a folder has a watermark of 40 bytes, and no marker. Every operator may upgrade at once.
#[test]
fn a_folder_from_before_there_were_markers_is_believed() {
    for operations in 0..60 {
        let (disk, mut store) = watched(TIGHT);
        play(&mut store, 1..=3);
        drop((store, start(&disk.0, TIGHT)));
        markers(&disk.0).iter().for_each(|name| disk.0.remove(name).unwrap());
        let watermark = disk.0.open("watermark").unwrap();
        watermark.truncate(40).and_then(|()| watermark.sync()).and_then(|()| disk.sync()).unwrap();

        disk.0.fail_after(operations);
        drop(open(disk.clone(), &options(TIGHT)));
        disk.0.repair();
        disk.0.cut_power(&mut ChaCha8Rng::seed_from_u64(operations));
        assert_eq!(last_signed(&start(&disk.0, TIGHT)), Some(3), "{operations}");
    }
}

#[test]
fn markers_stay_short_however_long_a_validator_runs() {
    let disk = new_disk();
    disk.keep_births(BORN);
    let mut store = start(&disk, Retention::Archive);
    play(&mut store, 1..=1);
    for _ in 0..4200 {
        store.log.append(Record::Accepted(SCRIPT.scene(2).vertices[0].clone())).unwrap();
        store.log.sync().unwrap();
    }
    assert!(markers(&disk).iter().all(|it| disk.open(it).unwrap().size().unwrap() < 200));
    assert_eq!(last_signed(&start(&disk, Retention::Archive)), Some(1));
}
