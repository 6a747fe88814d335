//! The data folder that the fixed history leaves: every kind of file, and every kind of entry.

use std::sync::Arc;

use serde_json::{Value, json};
use tidewater_consensus::Citation;
use tidewater_ledger::{Block, State, reference};
use tidewater_store::{Disk, Options, Retention, SimulatedDisk, initialise, open};
use tidewater_types::{Domain, Height, HeightRecord, Round, ValidatorId, Versioned};
use tidewater_validator::{CheckpointWrite, EquivocationCharge, Memory, Record, Store, Words};

use super::history::HISTORY;
use super::pin_to_version;

const FILE: Domain = Domain::new("tidewater/vectors-file");
const CHECKPOINT: Height = Height(40);

fn start(disk: &SimulatedDisk) -> Store {
    let (chain, validator) = (HISTORY.chain.clone(), ValidatorId(0));
    let (key, retention) = (chain.entry(validator).key.clone(), Retention::Archive);
    let options = Options { chain, validator, key, retention, ripe_after: 64, threads: 1 };
    open(Arc::new(disk.clone()), &options).unwrap()
}

fn write_checkpoint(store: &mut Store, record: &Arc<HeightRecord>, collected: Round) {
    let mut state = State::genesis(HISTORY.chain.genesis());
    let mut last = None;
    for record in HISTORY.heights().take_while(|earlier| earlier.height() <= record.height()) {
        state.leave_header(last.replace(record.header()));
        reference::execute(&mut state, Block::of(record));
    }
    assert_eq!(state.root(), record.header().state);
    let mut write = |step| store.checkpoints.write(step).unwrap();
    let manifest = state.begin_checkpoint(record.header());
    write(CheckpointWrite::Begin { record: record.clone(), collected, manifest });
    while let Some((index, bytes)) = state.next_piece() {
        write(CheckpointWrite::Piece { index, bytes });
    }
    write(CheckpointWrite::Finish(record.height()));
}

fn describe(disk: &SimulatedDisk, name: &str) -> Value {
    let file = disk.open(name).unwrap();
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    let begins = hex::encode(&bytes[..bytes.len().min(56)]);
    json!({"name": name, "size": bytes.len(), "begins": begins, "digest": FILE.hash(&bytes)})
}

#[test]
fn data_folder() {
    let disk = SimulatedDisk::default();
    initialise(&disk, &HISTORY.chain, ValidatorId(0)).unwrap();
    // A restart parts some heights from the parcels that carried their batches.
    for life in HISTORY.log.chunks(HISTORY.log.len() / 2 + 1) {
        let mut store = start(&disk);
        store.log.append(Record::Forgotten).unwrap();
        let echoes = vec![Citation::before(Round(1000))];
        store.log.append(Record::Said(Words { echoes, vouches: Vec::new() })).unwrap();
        for sender in [None, Some(ValidatorId(1))] {
            let twin = Citation::before(Round(1000));
            store.log.append(Record::Charge(EquivocationCharge { twin, sender })).unwrap();
        }
        for record in life {
            store.log.append(record.clone()).unwrap();
            match record {
                Record::Signed(_) => store.log.sync().unwrap(),
                Record::Height { record, collected } if record.height() == CHECKPOINT => {
                    write_checkpoint(&mut store, record, *collected);
                }
                _ => {}
            }
        }
        store.log.sync().unwrap();
    }

    let recovered = start(&disk).recovered;
    assert!(matches!(recovered.memory, Memory::LastSigned(_)));
    assert_eq!(recovered.height.as_ref(), HISTORY.heights().last());
    let files = disk.list().unwrap().iter().map(|name| describe(&disk, name)).collect();
    pin_to_version("data-folder", Versioned::DataFolder, files);
}
