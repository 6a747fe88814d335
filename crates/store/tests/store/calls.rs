//! Every call to the disk fails in turn: once, for a while, or for good, with and without a loss of power.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidewater_store::Record;
use tidewater_store::{Disk, File, Options, Retention, Scrubber, SimulatedDisk, StoreError};
use tidewater_types::{Height, ValidatorId};

use crate::compaction::log_lapsing;
use crate::faults::{BORN, newest, scratch};
use crate::script::*;

/// Which calls fail after the first that does.
#[derive(Clone, Copy, Debug)]
enum Then {
    /// So many more.
    Next(u64),
    /// All of the same kind.
    Kind,
    /// All of the same kind on the same file.
    File,
}

/// A read is tried twice, and then with the whole file, so outages of a few calls all differ.
const THEN: [Then; 6] =
    [Then::Next(0), Then::Next(1), Then::Next(4), Then::Next(7), Then::Kind, Then::File];

struct Fault {
    at: u64,
    then: Then,
    calls: u64,
    /// The kind of each call.
    kinds: Vec<&'static str>,
    /// While this is set, writing over a block of the log fails, as on a full disk that copies on writing.
    full: Option<io::ErrorKind>,
    first: Option<(&'static str, String)>,
    /// What has been written to each file since its last sync.
    unsynced: BTreeMap<String, Vec<Range<u64>>>,
    /// What a sync failed to write. Linux goes on serving it from memory, and no later sync writes it.
    dropped: BTreeMap<String, Vec<Range<u64>>>,
}

#[derive(Clone)]
struct Failing(SimulatedDisk, Arc<Mutex<Fault>>);

impl Failing {
    fn new(disk: &SimulatedDisk, at: u64, then: Then) -> Self {
        let (kinds, unsynced, dropped) = Default::default();
        let fault = Fault { at, then, calls: 0, kinds, full: None, first: None, unsynced, dropped };
        Self(disk.clone(), Arc::new(Mutex::new(fault)))
    }

    fn call(&self, kind: &'static str, name: &str) -> io::Result<()> {
        let fault = &mut *self.1.lock();
        fault.calls += 1;
        fault.kinds.push(kind);
        let Some(since) = (fault.calls - 1).checked_sub(fault.at) else { return Ok(()) };
        let first = fault.first.get_or_insert((kind, name.into()));
        let fails = match fault.then {
            Then::Next(more) => since <= more,
            Then::Kind => first.0 == kind,
            Then::File => first.0 == kind && first.1 == name,
        };
        if fails { Err(io::Error::other("simulated failure")) } else { Ok(()) }
    }

    fn file(&self, name: &str, file: Box<dyn File>) -> Box<dyn File> {
        let name = name.trim_end_matches(".unfinished").into();
        Box::new(FailingFile { disk: self.clone(), name, file })
    }

    fn open_store(&self, options: &Options) -> Result<Store, StoreError> {
        open(Arc::new(self.clone()), options)
    }

    fn repair(&self) {
        self.1.lock().at = u64::MAX;
    }

    fn cut_power(&self, seed: u64) {
        self.0.cut_power(&mut ChaCha8Rng::seed_from_u64(seed));
        for (name, ranges) in std::mem::take(&mut self.1.lock().dropped) {
            let Ok(file) = self.0.open(&name) else { continue };
            for Range { start, end } in ranges {
                let bytes = end.min(file.size().unwrap()).saturating_sub(start);
                file.write_at(start, &vec![0; bytes as usize]).unwrap();
            }
            file.sync().unwrap();
        }
    }
}

impl Disk for Failing {
    fn list(&self) -> io::Result<Vec<String>> {
        self.call("list", "").and_then(|()| self.0.list())
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.call("create", name)?;
        Ok(self.file(name, self.0.create(name)?))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.call("open", name)?;
        Ok(self.file(name, self.0.open(name)?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.call("rename", to).and_then(|()| self.0.rename(from, to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.call("remove", name).and_then(|()| self.0.remove(name))
    }

    fn sync(&self) -> io::Result<()> {
        self.call("sync", "").and_then(|()| self.0.sync())
    }
}

struct FailingFile {
    disk: Failing,
    name: String,
    file: Box<dyn File>,
}

impl File for FailingFile {
    fn size(&self) -> io::Result<u64> {
        self.disk.call("stat", &self.name).and_then(|()| self.file.size())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.disk.call("read", &self.name).and_then(|()| self.file.read_at(offset, buffer))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if let Some(kind) = self.disk.1.lock().full
            && self.name.starts_with("log")
            && offset < self.file.size()?
        {
            return Err(kind.into());
        }
        let result = self.disk.call("write", &self.name);
        let bytes = if result.is_ok() { bytes } else { &bytes[..bytes.len() / 2] };
        let (fault, range) = (&mut *self.disk.1.lock(), offset..offset + bytes.len() as u64);
        for dropped in fault.dropped.get_mut(&self.name).into_iter().flatten() {
            if range.contains(&dropped.start) {
                dropped.start = range.end;
            }
        }
        fault.unsynced.entry(self.name.clone()).or_default().push(range);
        self.file.write_at(offset, bytes).and(result)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.disk.call("truncate", &self.name).and_then(|()| self.file.truncate(size))
    }

    fn sync(&self) -> io::Result<()> {
        let result = self.disk.call("sync", &self.name);
        let fault = &mut *self.disk.1.lock();
        let unsynced = fault.unsynced.remove(&self.name).unwrap_or_default();
        // The other files have no name until they are synced, but for the watermark, which is written again.
        if result.is_err() && self.name.starts_with("log") && self.disk.0.open(&self.name).is_ok() {
            let is_open_segment = self.name == newest(&self.disk.0, "log");
            fault.dropped.extend(is_open_segment.then(|| (self.name.clone(), unsynced)));
        }
        result.and_then(|()| self.file.sync())
    }

    fn born(&self) -> io::Result<Option<u64>> {
        self.disk.call("stat", &self.name).and_then(|()| self.file.born())
    }
}

/// Runs `play` with each fault, on a new disk, and lists what went wrong.
fn with_each_fault(
    prepare: impl Fn() -> SimulatedDisk,
    play: impl Fn(&Failing, u64) -> Result<(), String>,
) {
    let mut wrong = Vec::new();
    for (number, then) in (0..).zip(THEN) {
        for at in 0.. {
            let disk = Failing::new(&prepare(), at, then);
            let result = play(&disk, at * 7 + number);
            let Some((kind, name)) = disk.1.lock().first.clone() else {
                result.expect("with no fault");
                break;
            };
            let fault = format!("call {at}, {kind} {name}, then {then:?}");
            wrong.extend(result.err().map(|what| format!("{fault}: {what}")));
        }
    }
    assert!(wrong.is_empty(), "{} faults:\n{}", wrong.len(), wrong.join("\n"));
}

fn ensure(holds: bool, what: impl FnOnce() -> String) -> Result<(), String> {
    if holds { Ok(()) } else { Err(what()) }
}

/// A disk with times of birth, on which a liar's parcels have filled some segments.
fn disk_with(rounds: u64, retention: Retention) -> SimulatedDisk {
    disk_made_with(rounds, &options(retention))
}

fn disk_made_with(rounds: u64, options: &Options) -> SimulatedDisk {
    let disk = new_disk();
    disk.keep_births(BORN);
    let mut store = open(Arc::new(disk.clone()), options).unwrap();
    (1..=rounds).for_each(|round| play_round(&mut store, round, &mut 0).unwrap());
    disk
}

fn play_round(store: &mut Store, round: u64, synced: &mut u64) -> io::Result<()> {
    let scene = SCRIPT.scene(round);
    if round % 4 == 3 {
        log_lapsing(store, round)?;
    }
    scene.append_vertices(store)?;
    scene.append_height(store)?;
    store.log.sync()?;
    *synced = round;
    scene.write_checkpoint(store)
}

/// What any start that succeeds must give, if `synced` was the last round to be synced.
fn check_start(store: &Store, synced: u64) -> Result<(), String> {
    let (last, reached) = (last_signed(store), replayed(store));
    ensure(last >= Some(synced), || format!("it last signed {last:?}, not {synced}"))?;
    ensure(reached >= synced, || format!("it starts at height {reached}, not {synced}"))?;
    (collected(Height(reached)).0 + 1..=synced).try_for_each(|round| {
        let (scene, held) = (SCRIPT.scene(round), &store.recovered);
        let has_all = scene.vertices.iter().all(|one| held.core.contains(one))
            && scene.parcels.iter().all(|one| held.parcels.contains(one));
        ensure(has_all, || format!("it lacks some of round {round}"))
    })
}

/// A start, and then load, with the scrubber, a checkpoint of its own and one from peers.
fn no_fault_loses_anything(options: Options, keeps_all: bool, rounds: Range<u64>) {
    let Options { retention, ripe_after, .. } = options;
    let from_peers = (64 + ripe_after).min(ROUNDS) / CHECKPOINT_HEIGHTS * CHECKPOINT_HEIGHTS;
    let life = |disk: &Failing, synced: &mut u64| {
        let Ok(mut store) = disk.open_store(&options) else { return Ok(()) };
        check_start(&store, *synced)?;
        ensure(store.reader.newest_checkpoint().is_some(), || "its checkpoint is lost".into())?;
        let mut scrubber = Scrubber::new(store.reader.clone(), retention);
        let _stopped = (rounds.clone())
            .try_for_each(|round| {
                play_round(&mut store, round, synced).map(|()| scrubber.step()).map(drop)
            })
            .and_then(|()| SCRIPT.scene(from_peers).write_checkpoint(&mut store));
        Ok::<_, String>(())
    };
    let restart = |disk: &Failing, synced: u64| {
        let store = disk.open_store(&options).map_err(|error| error.to_string())?;
        check_start(&store, synced)?;
        let covered = store.reader.newest_checkpoint().filter(|_| !keeps_all).unwrap_or_default();
        ensure(serves_any_peer(&store, ripe_after), || "it has pruned too much".into())?;
        for round in covered.0 + 1..=synced {
            let is_held = store.reader.height(Height(round)).is_some();
            ensure(is_held, || format!("height {round} is lost"))?;
        }
        // What a start returns is sent and served, so it counts as synced.
        Ok::<_, String>(replayed(&store).min(last_signed(&store).unwrap()))
    };
    with_each_fault(
        || disk_made_with(rounds.start - 1, &options),
        |disk, seed| {
            let mut synced = rounds.start - 1;
            life(disk, &mut synced)?;
            disk.repair();
            if seed % 2 == 0 {
                synced = restart(disk, synced).map_err(|what| format!("after a restart {what}"))?;
            }
            disk.cut_power(seed);
            restart(disk, synced).map(drop).map_err(|what| format!("after a power cut {what}"))
        },
    );
}

#[test]
#[ignore = "slow, so .ci/rust runs it"]
fn no_failed_call_costs_a_height_or_a_vertex_while_segments_are_pruned_and_compacted() {
    no_fault_loses_anything(options(Retention::Bytes(0)), false, 26..36);
}

/// The first checkpoint ripens during these rounds, and the fifth is written.
#[test]
#[ignore = "slow, so .ci/rust runs it"]
fn no_failed_call_costs_a_height_or_a_vertex_while_a_checkpoint_ripens() {
    no_fault_loses_anything(ripening(Retention::Bytes(0), 64), false, 79..83);
}

#[test]
fn no_failed_call_costs_a_height_or_a_vertex_where_all_are_kept() {
    no_fault_loses_anything(options(Retention::Bytes(4 << 20)), true, 19..22);
}

/// Speed is never tested by a clock here, so this counts what was measured to cost it.
#[test]
fn a_vertex_waits_for_two_syncs_and_for_no_new_file() {
    let disk = Failing::new(&disk_with(1, Retention::Archive), u64::MAX, Then::Kind);
    let mut store = disk.open_store(&options(Retention::Archive)).unwrap();
    for round in 2..=20 {
        store.log.prepare_sync().unwrap();
        disk.1.lock().kinds.clear();
        SCRIPT.scene(round).append_vertices(&mut store).unwrap();
        store.log.sync().unwrap();
        let count = |kind| disk.1.lock().kinds.iter().filter(|&&it| it == kind).count();
        assert_eq!([count("sync"), count("create")], [2, 0]);
    }
}

/// A start that fails to read must not destroy the sign, either.
#[test]
fn no_failed_call_hides_that_a_folder_cannot_know_what_was_signed() {
    type Harm = fn(&SimulatedDisk);
    let harms: [(&str, Harm); 3] = [
        ("a backup", |disk| disk.garble_births(BORN - 1)),
        ("a damaged last write", |disk| scratch(disk, &newest(disk, "log"), 100)),
        ("a lost last segment", |disk| disk.remove(&newest(disk, "log")).unwrap()),
    ];
    let (retention, options) = (Retention::Archive, options(Retention::Archive));
    for (harm, inflict) in harms {
        let prepare = || {
            let disk = disk_with(1, retention);
            play_round(&mut start(&disk, retention), 2, &mut 0).unwrap();
            inflict(&disk);
            disk
        };
        with_each_fault(prepare, |disk, _| {
            let during = disk.open_store(&options).ok().and_then(|store| last_signed(&store));
            disk.repair();
            let believed = during.or(last_signed(&start(&disk.0, retention)));
            ensure(believed.is_none(), || format!("{harm} is believed"))
        });
    }
}

#[test]
fn no_failed_call_lets_a_validator_take_over_the_folder_of_another() {
    let theirs = Options { validator: ValidatorId(1), ..options(TIGHT) };
    with_each_fault(new_disk, |disk, _| {
        ensure(disk.open_store(&theirs).is_err(), || "it has".into())
    });
}

/// With no peer that holds them, the validator would never execute the later heights.
#[test]
fn a_damaged_index_does_not_stop_a_start_short_of_its_last_height() {
    let disk = disk_after(40, Retention::Archive);
    start(&disk, Retention::Archive);
    disk.open(&newest(&disk, "index")).unwrap().write_at(100, b"scratch").unwrap();
    assert_eq!(replayed(&start(&disk, Retention::Archive)), 40);
}

/// With no watermark, the last write may have been synced and sent. Writing it again could tear it.
#[test]
fn a_start_without_a_watermark_puts_no_sent_vertex_at_risk() {
    let prepare = || {
        let disk = disk_with(2, TIGHT);
        disk.remove("watermark").and_then(|()| disk.sync()).unwrap();
        disk
    };
    with_each_fault(prepare, |disk, seed| {
        drop(disk.open_store(&options(TIGHT)));
        disk.cut_power(seed);
        check_start(&start(&disk.0, TIGHT), 2)
    });
}

/// A block that is not in the file is damage, and no refusal by the disk.
#[test]
fn a_segment_with_no_whole_block_does_not_stop_a_start() {
    let disk = disk_with(2, TIGHT);
    disk.open(&newest(&disk, "log")).unwrap().truncate(100).unwrap();
    assert_eq!(last_signed(&start(&disk, TIGHT)), None);
}

/// A sync has failed for lack of space, so its blocks are only in the system's cache. They cannot be written again.
#[test]
fn a_start_on_a_full_disk_returns_nothing_that_a_power_cut_would_take() {
    for kind in [io::ErrorKind::StorageFull, io::ErrorKind::QuotaExceeded] {
        let options = options(Retention::Archive);
        with_each_fault(
            || disk_with(2, options.retention),
            |disk, seed| {
                let mut synced = 2;
                if let Ok(mut store) = disk.open_store(&options) {
                    let _stopped = play_round(&mut store, 3, &mut synced);
                }
                disk.repair();
                disk.1.lock().full = Some(kind);
                let store = disk.open_store(&options).map_err(|error| error.to_string())?;
                check_start(&store, synced)?;
                let returned = replayed(&store).min(last_signed(&store).unwrap());
                drop(store);
                disk.cut_power(seed);
                check_start(&start(&disk.0, options.retention), returned)
            },
        );
    }
}

/// Among 150, a vertex that acknowledges over 100 parcels takes two blocks, and so does the entry that begins a segment.
/// Here that entry is all that a start wrote before it failed. It was synced, and the next must neither cut nor tear it.
#[test]
fn a_start_keeps_a_large_last_vertex_that_the_watermark_does_not_cover() {
    let prepare = || {
        let disk = new_disk();
        let mut store = start(&disk, TIGHT);
        let batches = &SCRIPT.scene(1).height.batches[..1];
        let parcels = Vec::from_iter((0..150).map(|by| parcel(&SCRIPT.chain, 1, by, batches)));
        store.log.append(Record::Core(vertex(&SCRIPT.chain, 1, ME.0, &parcels))).unwrap();
        store.log.sync().unwrap();
        let mut noted = [0; 24];
        disk.open("watermark").unwrap().read_at(0, &mut noted).unwrap();
        drop(store);
        drop(start(&disk, TIGHT));
        let watermark = disk.open("watermark").unwrap();
        watermark.write_at(0, &noted).and_then(|()| watermark.sync()).unwrap();
        disk
    };
    for full in [Some(io::ErrorKind::StorageFull), None] {
        with_each_fault(prepare, |disk, seed| {
            disk.1.lock().full = full;
            drop(disk.open_store(&options(TIGHT)));
            disk.cut_power(seed);
            ensure(last_signed(&start(&disk.0, TIGHT)) == Some(1), || "it has forgotten".into())
        });
    }
}

/// Each call fails in turn while such vertices fill segments. What the next start returns may be sent.
#[test]
fn no_power_cut_takes_a_large_vertex_that_a_start_has_returned() {
    let batches = &SCRIPT.scene(1).height.batches[..1];
    let parcels = Vec::from_iter((0..150).map(|by| parcel(&SCRIPT.chain, 1, by, batches)));
    let vertices = Vec::from_iter((1..=20).map(|at| vertex(&SCRIPT.chain, at, ME.0, &parcels)));
    for full in [Some(io::ErrorKind::StorageFull), None] {
        with_each_fault(new_disk, |disk, seed| {
            let mut synced = 0;
            if let Ok(Store { mut log, .. }) = disk.open_store(&options(TIGHT)) {
                let _stopped = vertices.iter().try_for_each(|own| {
                    log.append(Record::Core(own.clone()))?;
                    log.sync().map(|()| synced += 1)
                });
            }
            disk.repair();
            disk.1.lock().full = full;
            let held = |store: Store| (last_signed(&store), store.recovered.core.len());
            let returned = held(disk.open_store(&options(TIGHT)).unwrap());
            disk.cut_power(seed);
            let kept = held(start(&disk.0, TIGHT));
            ensure(Some(synced) <= returned.0 && returned == kept, || {
                format!("synced {synced}, returned {returned:?}, kept {kept:?}")
            })
        });
    }
}

/// Nothing tells such a sector from an outage, so the start stops. What the operator then does must be safe.
#[test]
fn a_bad_sector_that_stops_a_start_is_named_and_its_file_can_be_removed() {
    for is_watermark in [false, true] {
        let disk = disk_with(2, TIGHT);
        drop(start(&disk, TIGHT));
        let name = if is_watermark { "watermark".into() } else { newest(&disk, "log") };
        disk.spoil_sector(&name, 0).unwrap();
        let error = open(Arc::new(disk.clone()), &options(TIGHT)).err().unwrap().to_string();
        assert!(error.contains(&name), "{error}");
        disk.remove(&name).unwrap();
        let store = start(&disk, TIGHT);
        assert_eq!((last_signed(&store), replayed(&store)), (is_watermark.then_some(2), 2));
    }
}
