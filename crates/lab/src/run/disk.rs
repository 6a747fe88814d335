//! Fitting a run to the disk that it has, or saying before it starts that it will not fit.
//!
//! A validator prunes only what a checkpoint covers, so `retention_mb` alone bounds nothing. When
//! the whole history does not fit, checkpoints are made more frequent until what lies between two
//! of them does. That gives validators more work, never less, and the report shows it.
//!
//! A busy machine makes fewer and larger heights of the same trace. So only
//! `checkpoint_transactions` is trusted to bound the transactions between two checkpoints.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use tidewater_node::{DelayProfile, Emulation, NodeConfig};
use tidewater_sim::{DiskBound, resident_bound_bytes};
use tidewater_store::Retention;
use tidewater_types::protocol::spacing::BALANCE_BYTES;
use tidewater_types::{
    LedgerFile, MAX_BATCH_TRANSACTIONS, Protocol, Spacing, ValidatorId, ValidatorSet,
};
use tidewater_validator::Tuning;
use tidewater_workload::{Action, Line, Trace, Workload};

use super::Options;
use crate::host::{Footprints, size_of_folder};
use crate::venues::Ration;

const MB: f64 = (1 << 20) as f64;
/// The bound on memory covers this many venues. Each further one may add a connection.
const USUAL_VENUES: usize = 60;
const CONNECTION_BYTES: u64 = 64_000;
/// The part of the free disk that a run may fill. The rest allows for errors in the forecast.
const USABLE: f64 = 0.8;
/// Validators run for about this long before the trace and after it.
const AROUND_THE_TRACE_S: f64 = 15.0;
/// With less history than this, the checker could not keep up with the pruning.
const LEAST_INTERVAL_S: f64 = 10.0;
/// Checkpoints that must be made more frequent aim at this many times less than there is room for.
/// On a busy machine standbys send batches again, and the uncollected rounds hold more of them.
const SLACK: f64 = 2.0;
/// From when a parcel is sent until its height is certified.
const ROUNDS_IN_A_TRIP: f64 = 5.0;

// What the log takes beside transactions. `journal/decisions/030-a-lab-that-says-what-it-knows.md` has the runs.
const BYTES_FOR_A_BATCH: f64 = 220.0;
const BYTES_FOR_A_VERTEX: f64 = 220.0;
/// A height's record, and the padding of a round's writes to whole blocks.
const BYTES_FOR_A_ROUND: f64 = 4096.0;

/// The settings under which this machine's part of a run fits.
pub struct Fit {
    pub protocol: Protocol,
    pub retention_mb: u64,
    /// What its honest validators are held to.
    pub footprints: Footprints,
    /// What one transaction adds to all the data folders and the export.
    pub bytes_for_a_transaction: f64,
}

/// Shares the disk of `dir` among the export and `ours`, or says why that cannot be done.
pub fn fit(
    options: &Options,
    workload: &Workload,
    trace: &Trace,
    dir: &Path,
    ours: &[ValidatorId],
) -> Result<Fit> {
    let mut room = Room::in_folder(dir)?;
    // What is there already is this run's own data, from before a loss of power.
    room.bytes += size_of_folder(dir) as f64;
    room.bytes = room.bytes.min(options.disk_mb.map_or(f64::INFINITY, |mb| mb as f64 * MB));
    let mut exported_bytes = 0.0;
    if options.export && options.hosts.share().is_some() {
        let mut out = Room::in_folder(&options.out)?;
        let room = if out.device == room.device { &mut room } else { &mut out };
        exported_bytes = export_bytes(&workload.ledger, trace, workload.trace_bytes()?);
        room.take(
            exported_bytes,
            "the export",
            "put --out on another disk, or leave out --export",
        )?;
    }

    let faults = workload.scenario.faults.iter().filter(|fault| fault.action == Action::Snapshot);
    let copied: ValidatorSet = faults.flat_map(|fault| fault.validators.iter().copied()).collect();
    let folders = ours.len() + ours.iter().filter(|&&id| copied.contains(id)).count();
    let share = room.bytes / folders.max(1) as f64;
    let retention_mb = (share / MB) as u64;
    let config = options.node_config(Emulation::default(), ours.len(), retention_mb)?;
    let forecast = Forecast::new(workload, trace, &config)?;
    let usual = Protocol::default();
    // The intervals are in the genesis, and several machines could not agree on them unaided.
    let (protocol, advice) = match options.hosts.index {
        None => (forecast.fitted(usual, share), "free some, or give another --data"),
        Some(_) => (usual, "lower checkpoint_transactions with --protocol-set"),
    };
    let protocol = options.protocol(protocol)?;
    let bytes = folders as f64 * forecast.folder_bytes(&protocol, &config);
    room.take(bytes, &format!("{folders} data folders"), advice)?;
    eprintln!("the validators' data will take about {:.0} MB", bytes / MB);
    let footprints = footprints(workload, trace, &config, &forecast, &protocol);
    let all_bytes = folders as f64 * forecast.transaction_bytes + exported_bytes;
    let bytes_for_a_transaction = all_bytes / forecast.transactions.max(1.0);
    Ok(Fit { protocol, retention_mb, footprints, bytes_for_a_transaction })
}

/// Ends only if the data in `dir` and the export are about to outgrow `--disk-mb`. No forecast
/// knows how slow the rounds will be, and validators prune nothing of their latest heights.
///
/// Until then, it lets venues have under way only what there is room for.
pub async fn outgrown(
    options: &Options,
    dir: &Path,
    ration: &Ration,
    bytes_for_a_transaction: f64,
) -> anyhow::Error {
    /// The rest is for idle heights, checkpoints, and the validators' own logs.
    const NEARLY: f64 = 0.97;
    /// How long venues may be held back, while pruning might yet make room.
    const LONGEST_HOLD: Duration = Duration::from_secs(10);
    let Some(limit_mb) = options.disk_mb else { return std::future::pending().await };
    let device = |path: &Path| path.metadata().ok().map(|it| it.dev());
    let export = options.out.join("log.jsonl");
    let exported = || {
        let file = export.metadata().ok().filter(|file| Some(file.dev()) == device(dir));
        file.filter(|_| options.export).map_or(0, |file| file.len())
    };
    let taken = || tokio::task::block_in_place(|| size_of_folder(dir) + exported());
    let (mut room_bytes, mut held_since) = (0.0, None::<Instant>);
    while room_bytes >= 0.0 && held_since.is_none_or(|since| since.elapsed() < LONGEST_HOLD) {
        let was_short = ration.grant(|| {
            room_bytes = NEARLY * limit_mb as f64 * MB - taken() as f64;
            (room_bytes / bytes_for_a_transaction) as u64
        });
        held_since = was_short.then(|| held_since.unwrap_or_else(Instant::now));
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    anyhow!("the run was stopped before it outgrew {limit_mb} MB; raise --disk-mb")
}

fn footprints(
    workload: &Workload,
    trace: &Trace,
    config: &NodeConfig,
    forecast: &Forecast,
    protocol: &Protocol,
) -> Footprints {
    let (validators, liars) = (workload.scenario.validators, workload.scenario.liars().len());
    let rate = forecast.transactions as u64 * 1000 / trace.end_ms().max(1000);
    let memory_bytes = resident_bound_bytes(validators, workload.ledger.account_count(), rate)
        + workload.ledger.venues.saturating_sub(USUAL_VENUES) as u64 * CONNECTION_BYTES;
    let limit = Retention::Bytes(config.retention_mb << 20);
    let retention = if config.archive { Retention::Archive } else { limit };
    let graph_bytes = resident_bound_bytes(validators, 0, rate);
    let disk = DiskBound::new((validators, liars), &Tuning::default(), retention, graph_bytes);
    let (history, unprunable) = (forecast.unpruned_bytes(protocol), forecast.least_bytes(protocol));
    // A hostile venue's batches are history too, and it may have a window certified in each trip.
    let is_flooded = workload.scenario.pests.iter().any(|pest| pest.kind.is_a_venue());
    let trips = if is_flooded { forecast.rounds / ROUNDS_IN_A_TRIP } else { 0.0 };
    let history = history + trips * config.venue_window_mb as f64 * MB;
    Footprints::new(memory_bytes, disk, (history as u64, unprunable as u64))
}

/// What one validator will write in a run.
#[derive(Clone, Copy, Debug)]
struct Forecast {
    seconds: f64,
    transactions: f64,
    /// At most, since a busy machine makes fewer.
    rounds: f64,
    /// The log's bytes for all the transactions, and for all the rounds.
    transaction_bytes: f64,
    round_bytes: f64,
    checkpoint_bytes: f64,
    /// What spaces the checkpoints out.
    state_bytes: u64,
    validators: usize,
}

impl Forecast {
    fn new(workload: &Workload, trace: &Trace, config: &NodeConfig) -> Result<Self> {
        let (scenario, delays) = (&workload.scenario, DelayProfile::named(&workload.network())?);
        let sum = |of: fn(&Line) -> usize| trace.lines.iter().map(of).sum::<usize>() as f64;
        let (transactions, encoded) = (sum(|line| line.items), sum(Line::encoded_bytes));
        let batches = sum(|line| {
            line.count.div_ceil(line.max_batch.unwrap_or(MAX_BATCH_TRANSACTIONS).max(1))
        });
        let script_ms = trace.end_ms().max(scenario.last_event_ms());
        let seconds = script_ms as f64 / 1000.0 + AROUND_THE_TRACE_S;
        let pairs = (0..delays.regions()).flat_map(|a| (0..delays.regions()).map(move |b| (a, b)));
        let mean_delay_s = pairs.map(|(a, b)| delays.one_way(a, b).as_secs_f64()).sum::<f64>()
            / delays.regions().pow(2) as f64;
        let min_round = config.timers.tuning(Tuning::default()).waits.min_round;
        let rounds = seconds / mean_delay_s.max(min_round.as_secs_f64()).max(0.01);
        let round_bytes = BYTES_FOR_A_ROUND + scenario.validators as f64 * BYTES_FOR_A_VERTEX;
        Ok(Self {
            seconds,
            transactions,
            rounds,
            // Each transaction has a byte of outcome.
            transaction_bytes: encoded + transactions + batches * BYTES_FOR_A_BATCH,
            round_bytes: rounds * round_bytes,
            // A checkpoint holds a few bytes for each account that has changed since the genesis.
            checkpoint_bytes: (5.0 * workload.ledger.account_count() as f64).min(encoded / 4.0),
            // The profiles of ranges take next to nothing.
            state_bytes: workload.ledger.account_count() * BALANCE_BYTES * 51 / 50,
            validators: scenario.validators,
        })
    }

    /// `protocol`, with the intervals that this state makes of it.
    fn spaced(&self, protocol: &Protocol) -> Protocol {
        /// No transfer weighs less.
        const LEAST_WEIGHT: u64 = 30;
        let spacing = Spacing::for_state(protocol, self.state_bytes, self.validators);
        let checkpoint_transactions = spacing.transactions.min(spacing.weight / LEAST_WEIGHT);
        Protocol { checkpoint_heights: spacing.heights, checkpoint_transactions, ..*protocol }
    }

    fn checkpoints(&self, protocol: &Protocol) -> f64 {
        let protocol = self.spaced(protocol);
        (self.transactions / protocol.checkpoint_transactions as f64)
            + (self.rounds / protocol.checkpoint_heights as f64)
    }

    /// Two checkpoints are kept while a third is written.
    fn unpruned_bytes(&self, protocol: &Protocol) -> f64 {
        let checkpoints = self.checkpoints(protocol).floor().min(3.0);
        self.transaction_bytes + self.round_bytes + checkpoints * self.checkpoint_bytes
    }

    /// The log that lies between two checkpoints, at most.
    fn interval_bytes(&self, protocol: &Protocol) -> f64 {
        let protocol = self.spaced(protocol);
        let transactions = (protocol.checkpoint_transactions as f64 / self.transactions).min(1.0);
        let rounds = (protocol.checkpoint_heights as f64 / self.rounds).min(transactions);
        transactions * self.transaction_bytes + rounds * self.round_bytes
    }

    /// The size below which no `retention_mb` can keep a folder. Half an interval more allows for
    /// the time that a checkpoint takes, and for pruning by whole segments.
    fn least_bytes(&self, protocol: &Protocol) -> f64 {
        let pruned = 1.5 * self.interval_bytes(protocol) + 2.0 * self.checkpoint_bytes;
        pruned.min(self.unpruned_bytes(protocol))
    }

    /// The most that a validator with this config will hold.
    fn folder_bytes(&self, protocol: &Protocol, config: &NodeConfig) -> f64 {
        let limit = if config.archive { f64::INFINITY } else { config.retention_mb as f64 * MB };
        limit.max(self.least_bytes(protocol)).min(self.unpruned_bytes(protocol))
    }

    /// `protocol`, with checkpoints as much more frequent as a folder of `bytes` needs and allows.
    fn fitted(&self, mut protocol: Protocol, bytes: f64) -> Protocol {
        let halved = |interval: u64, in_all: f64| {
            let half = interval.div_ceil(2);
            if half as f64 / in_all * self.seconds >= LEAST_INTERVAL_S { half } else { interval }
        };
        if self.least_bytes(&protocol) <= bytes {
            return protocol;
        }
        while self.least_bytes(&protocol) * SLACK > bytes {
            let oftener = Protocol {
                checkpoint_transactions: halved(
                    protocol.checkpoint_transactions,
                    self.transactions,
                ),
                checkpoint_heights: halved(protocol.checkpoint_heights, self.rounds),
                ..protocol
            };
            if oftener == protocol {
                break;
            }
            protocol = oftener;
        }
        protocol
    }
}

/// The size of `log.jsonl` and `balances.csv`, given that of the trace's file.
fn export_bytes(ledger: &LedgerFile, trace: &Trace, trace_bytes: u64) -> f64 {
    const AROUND_A_TRANSACTION: usize = 90;
    let digits = |number: u64| u64::from(number.max(1).ilog10() + 1);
    let number_bytes = digits(ledger.account_count());
    let balances = (ledger.accounts.iter())
        .map(|range| u64::from(range.count) * (number_bytes + digits(range.balance) + 3));
    let log = trace.lines.iter().map(|line| (line.items * AROUND_A_TRANSACTION) as u64);
    (trace_bytes + log.chain(balances).sum::<u64>()) as f64
}

/// What a run may write on one file system.
struct Room {
    device: u64,
    bytes: f64,
}

impl Room {
    /// The room in `dir`, which is made if there is none.
    fn in_folder(dir: &Path) -> Result<Self> {
        let measure = || -> Result<Self> {
            fs::create_dir_all(dir)?;
            let disk = rustix::fs::statvfs(dir)?;
            let bytes = USABLE * (disk.f_bavail * disk.f_frsize) as f64;
            Ok(Self { device: fs::metadata(dir)?.dev(), bytes })
        };
        measure().with_context(|| format!("measuring {}", dir.display()))
    }

    /// Sets `bytes` aside for `what`, or says what to do about there being too few.
    fn take(&mut self, bytes: f64, what: &str, advice: &str) -> Result<()> {
        let (needed, left) = ((bytes / MB).ceil(), (self.bytes / MB).floor());
        ensure!(
            bytes <= self.bytes,
            "the run would not fit its disk: {what} would take about {needed} MB, and there is \
             room for {left}; {advice}"
        );
        self.bytes -= bytes;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// About that of seven validators at 8,000 transactions a second for 40 s.
    const RUN: Forecast = Forecast {
        seconds: 55.0,
        transactions: 326_000.0,
        rounds: 750.0,
        transaction_bytes: 7.0 * MB,
        round_bytes: 4.0 * MB,
        checkpoint_bytes: 0.1 * MB,
        state_bytes: 100_000,
        validators: 7,
    };

    #[test]
    fn a_run_that_was_fitted_still_fits_when_a_busy_machine_slows_its_rounds() {
        let protocol = RUN.fitted(Protocol::default(), 6.0 * MB);
        for slower in [1.0, 2.0, 3.0, 10.0] {
            let (rounds, round_bytes) = (RUN.rounds / slower, RUN.round_bytes / slower);
            let bytes = Forecast { rounds, round_bytes, ..RUN }.least_bytes(&protocol);
            assert!(bytes <= 6.0 * MB, "{bytes} bytes with rounds {slower} times as long");
        }
    }

    #[test]
    fn fitting_ends_though_nothing_fits_and_the_trace_is_empty() {
        let idle = Forecast { transactions: 0.0, transaction_bytes: 0.0, ..RUN };
        assert_eq!(idle.fitted(Protocol::default(), 0.0).checkpoint_heights, 256);
    }
}
