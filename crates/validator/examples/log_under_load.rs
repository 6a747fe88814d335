//! Writes a minute of one validator's log at 40,000 tx/s, as fast as it can, and then reads it
//! back. See `journal/decisions/016-log-layout.md`.
//!
//! `cargo run --release -p tidewater-validator --example log_under_load -- DIR TRANSACTIONS_IN_A_BATCH`
//!
//! Two more numbers, `RETENTION_MB LAPSING_KB`, have liars add so much each round that is never
//! ordered. See `journal/decisions/045-what-is-never-ordered.md`. With `INLINE=1` in the environment, the log
//! itself prunes and compacts, between its appends. See `journal/decisions/067-maintenance-off-the-log.md`.
//!
//! The store checks no signature or result as it writes, so those are made up, at their true sizes.

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_consensus::{Layer, Slot, UnsignedVertex, Vertex};
use tidewater_store::{Folder, Maintenance, Options, Retention, open};
use tidewater_types::*;
use tidewater_validator::{Hinted, Parcel, Record, Store};

const SECONDS: u64 = 60;
const ROUNDS: u64 = 10 * SECONDS;
const ROUND_TRANSACTIONS: u64 = 4000;
const VALIDATORS: usize = 150;
const VENUES: u64 = 60;
/// About this many venues end a cycle in one round.
const ROUND_PARCELS: usize = 6;

fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<String> = std::env::args().collect();
    let (dir, size, retention, lapsing_kb) = match &args[1..] {
        [dir, size] => (dir, size, Retention::Archive, 0),
        [dir, size, mb, kb] => (dir, size, Retention::Bytes(mb.parse::<u64>()? << 20), kb.parse()?),
        _ => return Err("give a folder and a batch size".into()),
    };
    let (dir, size) = (Path::new(dir).join("log-under-load"), size.parse::<u64>()?);
    let key = SecretKey::from_seed([1; 32]);
    let chain = Arc::new(Chain::new(genesis(&key))?);
    let options = Options {
        chain,
        validator: ValidatorId(0),
        key: key.public(),
        retention,
        ripe_after: 64,
        threads: 1,
    };
    let mut store: Store = open(Arc::new(Folder::lock(&dir)?), &options)?;
    let maintenance = std::env::var_os("INLINE").is_none().then(|| store.log.detach_maintenance());
    let maintenance = std::thread::spawn(|| maintenance.map(Maintenance::run));

    let (per_round, mut batch_bytes) = (ROUND_TRANSACTIONS / size, 0);
    let (mut appending, mut longest) = (Duration::ZERO, Duration::ZERO);
    let (mut largest, mut previous) = (0, options.chain.id());
    for round in 1..=ROUNDS {
        let numbers = (round - 1) * per_round..round * per_round;
        let batches: Vec<_> = numbers.map(|number| batch(number, size)).collect();
        batch_bytes += batches.iter().map(|batch| batch.bytes().len()).sum::<usize>();
        let mut records = parcels_and_vertices(&options.chain, &key, Round(round), &batches);
        records.extend(lapsing(&options.chain, &key, Round(round), lapsing_kb));
        records.push(height(round, batches, &mut previous));
        let began = Instant::now();
        records.into_iter().try_for_each(|record| store.log.append(record))?;
        store.log.sync()?;
        appending += began.elapsed();
        longest = longest.max(began.elapsed());
        let sizes = std::fs::read_dir(&dir)?.flatten().flat_map(|file| file.metadata());
        largest = largest.max(sizes.map(|metadata| metadata.len()).sum());
    }
    let [batch_rate, disk_rate] = [batch_bytes as u64, largest].map(|all| all / SECONDS / 1000);
    println!("{batch_rate} kB/s of batches take {disk_rate} kB/s of disk, {} MiB", largest >> 20);
    println!("a round takes {:?}, and the longest {longest:?}", appending / ROUNDS as u32);

    let (reader, used) = (&store.reader, ROUNDS * ROUND_TRANSACTIONS / VENUES);
    let nonce = |at| reader.height_of_nonces(VenueId(7), Nonce(at)..=Nonce(at));
    time("an unused nonce", |step| assert!(nonce(2 * used + step).is_none()));
    time("an old nonce", |step| assert!(nonce(step * 37).is_some()));
    time("an old height", |step| assert!(reader.height(Height(step + 1)).is_some()));
    drop(store.log);
    maintenance.join().expect("it does not panic");
    Ok(std::fs::remove_dir_all(dir)?)
}

fn time(what: &str, look_up: impl Fn(u64)) {
    let began = Instant::now();
    (0..300).for_each(look_up);
    println!("looking up {what} takes {:?}", began.elapsed() / 300);
}

fn genesis(key: &SecretKey) -> Genesis {
    let validator = ValidatorEntry { key: key.public(), address: "".into(), api: "".into() };
    Genesis {
        name: "load".into(),
        test: true,
        open_quota: 0,
        assets: vec!["USD".into()],
        venues: vec![key.public()],
        protocol: Protocol::default(),
        validators: vec![validator],
        accounts: Vec::new(),
        ..Genesis::default()
    }
}

fn batch(number: u64, size: u64) -> Batch {
    let terms = BatchTerms {
        chain: Digest::default(),
        venue: VenueId((number % VENUES) as u16),
        first_nonce: Nonce(number / VENUES * size),
        deadline: Some(Timestamp(1 << 41).into()),
        after: None,
    };
    let posting = |at: u32| Posting { account: AccountId(9_000_000 + at), delta: 50_000 };
    let transactions = vec![Transaction::Settle((0..4).map(posting).collect()); size as usize];
    let signature = Domain::new("made up").hash_value(&number);
    Batch::parse(((terms, transactions), (signature, signature)).encode()).expect("well-formed")
}

fn parcels_and_vertices(
    chain: &Chain,
    key: &SecretKey,
    round: Round,
    batches: &[Batch],
) -> Vec<Record> {
    let authors: ValidatorSet = Committee::of(VALIDATORS).members().collect();
    let pack = |(author, share): (_, &[Batch])| {
        Parcel::sign(chain, key, Slot { round, author }, share.iter().map(Batch::bytes))
    };
    let shares = batches.chunks(batches.len().div_ceil(ROUND_PARCELS));
    let parcels: Vec<_> = authors.iter().zip(shares).map(pack).collect();
    let draft = UnsignedVertex {
        timestamp: Timestamp(1 << 41),
        layers: vec![Layer { round, authors, digest: Digest::default() }; 2],
        acks: parcels.iter().map(|parcel| parcel.id().expect("within its weight")).collect(),
        ..UnsignedVertex::default()
    };
    let vertex = |author| {
        let vertex = Vertex::sign(
            chain,
            key,
            UnsignedVertex { slot: Slot { round, author }, ..draft.clone() },
        );
        Record::Accepted(Hinted { hints: Vec::new(), vertex })
    };
    parcels.into_iter().map(Record::Parcel).chain(authors.iter().map(vertex)).collect()
}

/// Parcels of about 90 kB each.
fn lapsing(chain: &Chain, key: &SecretKey, round: Round, kb: usize) -> Vec<Record> {
    let batch = batch(u64::from(u32::MAX), 1000);
    let pack = |author| Parcel::sign(chain, key, Slot { round, author }, [batch.bytes(); 3]);
    Committee::of(VALIDATORS).members().take(kb / 90).map(pack).map(Record::Parcel).collect()
}

fn height(round: u64, batches: Vec<Batch>, previous: &mut Digest) -> Record {
    let (any, first_position) = (Digest::default(), Position((round - 1) * ROUND_TRANSACTIONS));
    let result = |batch: &Batch| BatchResult {
        batch: batch.digest(),
        venue: batch.terms().venue,
        first_nonce: batch.terms().first_nonce,
        spare: 0,
        numbers: Vec::new(),
        first_position,
        outcomes: vec![Outcome::Ok; batch.count()].into(),
        salt: None,
    };
    let header = Header {
        height: Height(round),
        previous: *previous,
        timestamp: Timestamp(1 << 41),
        first_position,
        transactions: ROUND_TRANSACTIONS,
        order: any,
        results: any,
        state: any,
        resume: any,
        extension: None,
    };
    *previous = header.digest();
    let signatures = vec![(ValidatorId(0), Signature([0; 64])); 50];
    let certificate = Certificate { descendants: Vec::new(), signatures };
    let record = HeightRecord {
        certified: Arc::new(CertifiedHeader { header, certificate }),
        resume: vec![0; 1600].into(),
        results: batches.iter().map(result).collect(),
        batches,
    };
    Record::Height { record: Arc::new(record), collected: Round(round) - 32 }
}
