//! Times the opening of a large data folder, at the worst point between two checkpoints.
//!
//! `long_log write WORKLOAD FOLDER MILLIONS` gives every account a balance of its own, writes a
//! checkpoint, and then logs so many million transactions, going round the workload's trace.
//! `long_log open WORKLOAD FOLDER THREADS` opens that folder as a start does.
//!
//! See `journal/measurements/where-a-start-goes.md`.

use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, bail};
use rayon::prelude::*;
use tidewater_consensus::Slot;
use tidewater_ledger::State;
use tidewater_store::{CheckpointWrite, Folder, Options, Retention};
use tidewater_types::{
    AccountId, Batch, BatchTerms, Certificate, CertifiedHeader, Chain, HeightRecord, Instruction,
    Kind, Nonce, Round, SecretKey, Time, ValidatorId, VenueId,
};
use tidewater_validator::{Computed, Execution, Parcel, RIPE_AFTER, Record, Store};
use tidewater_workload::Workload;

/// A second at 200,000 transactions has eight heights.
const BATCHES_IN_A_HEIGHT: usize = 50;
const BATCH_TRANSACTIONS: usize = 500;
const BATCHES_IN_A_PARCEL: usize = 5;

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [verb, workload, folder, number] = &arguments[..] else { bail!("see the heading") };
    let (workload, key) = (Workload::open(Path::new(workload))?, SecretKey::from_seed([1; 32]));
    let mut genesis = workload.offline_genesis(&key);
    (genesis.protocol.checkpoint_heights, genesis.protocol.checkpoint_transactions) =
        (u64::MAX, u64::MAX);
    let options = Options {
        chain: Arc::new(Chain::new(genesis)?),
        validator: ValidatorId(0),
        key: key.public(),
        retention: Retention::Archive,
        ripe_after: RIPE_AFTER,
        threads: if verb == "open" { number.parse()? } else { 4 },
    };
    tidewater_node::start_logging();
    let began = Instant::now();
    let store: Store = tidewater_store::open(Arc::new(Folder::lock(Path::new(folder))?), &options)?;
    if verb == "write" {
        return write(store, &options, &workload, &key, number.parse::<u64>()? * 1_000_000);
    }
    let (replayed, seconds) = (store.execution.transactions(), began.elapsed().as_secs_f64());
    println!("replayed {replayed} transactions, and opened in {seconds:.2} s");
    Ok(())
}

fn write(
    Store { mut log, mut checkpoints, execution, .. }: Store,
    Options { chain, threads, .. }: &Options,
    workload: &Workload,
    key: &SecretKey,
    transactions: u64,
) -> Result<()> {
    let certify = |Computed { header, resume, batches, executed, .. }| {
        let signatures = vec![(ValidatorId(0), key.sign(Kind::Header, chain, header.digest()))];
        let certificate = Certificate { descendants: Vec::new(), signatures };
        let certified = Arc::new(CertifiedHeader { header, certificate });
        Arc::new(HeightRecord { certified, resume, batches, results: executed.results })
    };
    let state = with_distinct_balances(execution.into_state());
    let mut execution = Execution::new(chain.clone(), *threads, state, None);
    let record = certify(execution.execute(Time::default(), Vec::new(), Default::default()));
    let (mut state, collected) = (execution.into_state(), Round(0));
    log.append(Record::Height { record: record.clone(), collected })?;
    let manifest = state.begin_checkpoint(record.header());
    checkpoints.write(CheckpointWrite::Begin { record: record.clone(), collected, manifest })?;
    while let Some((index, bytes)) = state.next_piece() {
        checkpoints.write(CheckpointWrite::Piece { index, bytes })?;
    }
    checkpoints.write(CheckpointWrite::Finish(record.height()))?;

    let mut execution = Execution::new(chain.clone(), *threads, state, Some(&record));
    let (contents, mut nonces) = (contents_of(workload)?, vec![0; workload.ledger.venues]);
    for (round, height) in (2..).map(Round).zip(contents.chunks(BATCHES_IN_A_HEIGHT).cycle()) {
        if execution.transactions() >= transactions {
            break;
        }
        let terms = Vec::from_iter(height.iter().map(|&(venue, ref contents)| {
            let first_nonce = Nonce(nonces[venue.index()]);
            nonces[venue.index()] += contents.len() as u64;
            BatchTerms { chain: chain.id(), venue, first_nonce, ..Default::default() }
        }));
        let sign = |(terms, (_, contents)): (_, &(_, Vec<_>))| {
            Batch::draft(chain, key, terms, &[], contents)
        };
        let batches = terms.into_par_iter().zip(height).map(sign).collect::<Result<Vec<_>, _>>()?;
        for share in batches.chunks(BATCHES_IN_A_PARCEL) {
            let slot = Slot { round, author: ValidatorId(0) };
            let parcel = Parcel::sign(chain, key, slot, share.iter().map(Batch::bytes));
            log.append(Record::Parcel(parcel))?;
        }
        let record = certify(execution.execute(Time::default(), batches, Default::default()));
        log.append(Record::Height { record, collected: round - 32 })?;
    }
    Ok(log.sync()?)
}

/// A checkpoint holds only the balances that have changed since the genesis.
fn with_distinct_balances(mut state: State) -> State {
    let (count, (balances, _)) = (state.account_count(), state.accounts_mut());
    for number in 0..count {
        balances.add(AccountId(number), 1 + i64::from(number.wrapping_mul(0x9e37_79b9) >> 6));
    }
    state
}

fn contents_of(workload: &Workload) -> Result<Vec<(VenueId, Vec<Instruction>)>> {
    let trace = workload.trace()?;
    let lines = trace.lines.par_iter().filter(|line| line.cosigners.is_empty());
    let batches = lines.flat_map_iter(|line| {
        let all = line.transactions().unwrap_or_default();
        Vec::from_iter(all.chunks(BATCH_TRANSACTIONS).map(|some| (line.venue, some.to_vec())))
    });
    Ok(batches.collect())
}
