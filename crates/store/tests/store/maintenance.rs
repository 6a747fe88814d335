//! Indexing, pruning and compaction on a thread of their own, while the log goes on.

use std::io;
use std::sync::{Arc, Mutex};
use std::thread::{self, ThreadId};

use proptest::prelude::*;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidewater_store::Record;
use tidewater_store::{Disk, File, Retention, Scrubber, SimulatedDisk, StoreError};
use tidewater_types::Height;

use crate::compaction::{
    CHECKPOINTED, LIMIT, LIMIT_BYTES, assert_holds, lapsing, log_lapsing, play_beside,
};
use crate::script::*;

/// A disk that notes which thread makes and removes each file.
struct Watched {
    disk: SimulatedDisk,
    calls: Mutex<Vec<(ThreadId, String)>>,
}

impl Watched {
    fn note(&self, call: &str, name: &str) {
        let kind = name.split('-').next().unwrap();
        self.calls.lock().unwrap().push((thread::current().id(), format!("{call} {kind}")));
    }
}

impl Disk for Watched {
    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.note("create", name);
        self.disk.create(name)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.disk.open(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.note("remove", name);
        self.disk.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.sync()
    }
}

/// Runs `work` with maintenance on another thread, and waits for that to end.
fn with_maintenance<T>(mut store: Store, work: impl FnOnce(&mut Store) -> T) -> T {
    let maintenance = store.log.detach_maintenance();
    thread::scope(|scope| {
        scope.spawn(|| maintenance.run());
        let mut store = store;
        work(&mut store)
    })
}

#[test]
fn the_logs_thread_removes_no_file_and_writes_no_index_and_the_folder_keeps_its_size() {
    let disk = new_disk();
    let watched = Arc::new(Watched { disk: disk.clone(), calls: Mutex::default() });
    let store = open(watched.clone(), &options(LIMIT)).unwrap();
    watched.calls.lock().unwrap().clear();
    let mut scrubber = Scrubber::new(store.reader.clone(), LIMIT);
    with_maintenance(store, |store| {
        for round in 1..=ROUNDS {
            play_beside(log_lapsing, store, round).unwrap();
            assert!(disk.used_bytes() <= LIMIT_BYTES, "in round {round}");
            assert_holds(&store.reader, round);
            assert_eq!(scrubber.step(), None);
        }
    });
    let calls = watched.calls.lock().unwrap();
    for slow in ["remove log", "remove index", "create index"] {
        let mut threads = calls.iter().filter(|(_, call)| call == slow).peekable();
        assert!(threads.peek().is_some(), "nobody had to {slow}");
        assert!(threads.all(|(thread, _)| *thread != thread::current().id()), "{slow}");
    }
}

/// Logs small rounds until a segment has been sealed, and returns the last of them.
fn fill_a_segment(store: &mut Store, disk: &SimulatedDisk) -> u64 {
    let segments = || disk.list().unwrap().iter().filter(|name| name.starts_with("log")).count();
    let before = segments();
    let has_sealed = |&round: &u64| play(store, round..=round) == round && segments() > before;
    (1..=ROUNDS).find(has_sealed).unwrap()
}

#[test]
fn rounds_go_on_and_history_is_found_while_maintenance_is_stuck() {
    let disk = new_disk();
    let mut store = start(&disk, LIMIT);
    let _never_run = store.log.detach_maintenance();
    let last = fill_a_segment(&mut store, &disk) + 2;
    assert_eq!(play(&mut store, last - 1..=last), last);
    store.log.sync().unwrap();
    (1..=last).for_each(|round| assert_holds(&store.reader, round));

    let restarted = start(&disk.copy(), LIMIT);
    assert_eq!((replayed(&restarted), last_signed(&restarted)), (last, Some(last)));
    (1..=last).for_each(|round| assert_holds(&restarted.reader, round));
}

#[test]
fn a_failure_of_maintenance_stops_the_log() {
    let disk = new_disk();
    let mut store = start(&disk, LIMIT);
    let maintenance = store.log.detach_maintenance();
    fill_a_segment(&mut store, &disk);
    disk.fill(0);
    thread::scope(|scope| {
        scope.spawn(|| maintenance.run());
        // The job begins with an index, which has failed once its empty file is there.
        while !disk.list().unwrap().iter().any(|name| name.ends_with("unfinished")) {
            thread::yield_now();
        }
        let mut log = store.log;
        let refusal =
            std::iter::repeat_with(|| log.append(Record::Forgotten).err()).flatten().next();
        assert_eq!(StoreError::from(refusal.unwrap()).code(), "disk_full");
    });
}

/// The mended height closes a gap, but only in memory. If compaction counted on it, a loss of power
/// would leave the gap, and none of the parcels from which its heights are ordered again.
#[test]
fn a_height_that_is_not_synced_releases_nothing() {
    let disk = new_disk();
    let mut store = start(&disk, LIMIT);
    SCRIPT.scene(1).append_height(&mut store).unwrap();
    (3..=40).for_each(|round| play_beside(log_lapsing, &mut store, round).unwrap());
    drop(store);

    let mut store = start(&disk, LIMIT);
    let maintenance = store.log.detach_maintenance();
    let open_segment = crate::faults::newest(&disk, "log");
    while crate::faults::newest(&disk, "log") == open_segment {
        store.log.append(Record::Core(SCRIPT.scene(40).vertices[0].clone())).unwrap();
    }
    SCRIPT.scene(2).append_height(&mut store).unwrap();
    drop(store);
    maintenance.run();

    let restarted = start(&disk, LIMIT);
    assert_eq!(replayed(&restarted), 1);
    assert!((3..=40).all(|round| restarted.recovered.parcels.contains(&lapsing(round))));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// The two threads share the disk's operations, so a life ends at some point in each of them.
    #[test]
    fn no_series_of_crashes_loses_a_height_or_an_uncollected_parcel(
        seed: u64,
        lives in prop::collection::vec((0..160u64, any::<bool>()), 4..16),
    ) {
        let (disk, rng) = (new_disk(), &mut ChaCha8Rng::seed_from_u64(seed));
        let mut synced = 0;
        for (operations, power_cut) in lives {
            disk.fail_after(operations);
            if let Ok(store) = open(Arc::new(disk.clone()), &options(Retention::Bytes(0))) {
                prop_assert!(last_signed(&store) >= Some(synced) && replayed(&store) >= synced);
                synced = replayed(&store);
                (1..=synced).for_each(|round| assert_holds(&store.reader, round));
                for round in collected(Height(synced)).0 + 1..=synced {
                    prop_assert!(store.recovered.parcels.contains(&lapsing(round)));
                }
                with_maintenance(store, |store| {
                    while synced + 1 < CHECKPOINTED && play_beside(log_lapsing, store, synced + 1).is_ok() {
                        synced += 1;
                    }
                });
            }
            disk.repair();
            if power_cut {
                disk.cut_power(rng);
            }
        }
    }
}
