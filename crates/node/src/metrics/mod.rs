//! What `/metrics` shows. Nothing is counted here for each message: a scrape reads totals.

mod attendance;
mod labelled;
mod vitals;

use std::collections::BTreeMap;
use std::f64::consts::SQRT_2;
use std::fs;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use prometheus_client::encoding::text;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tidewater_api::Vitals;
use tidewater_executor::Stats;
use tidewater_store::{Retention, StoreReader};
use tidewater_transport::Greeter;
use tidewater_transport::Traffic;
use tidewater_types::{Chain, Committee, HeightRecord, Outcome, Timestamp, VenueId, Versions};
use tidewater_validator::{PeerStatus, Phase, Status};

use self::labelled::VenueTotals;
pub(crate) use self::vitals::Signs;
use self::vitals::lock;
use crate::{NodeConfig, wall_clock};

/// What the node's threads measure.
pub(crate) struct Metrics {
    pub fsync_seconds: Histogram,
    pub execution_seconds: Histogram,
    /// Copied from the executor after each job.
    pub executed: Mutex<Stats>,
    execution_threads: usize,
    pub steps: AtomicU64,
    pub bulk_microseconds: AtomicU64,
    /// By peer. Copied from the transport whenever the status is.
    pub traffic: Mutex<Vec<Traffic>>,
    pub greeter: Greeter,
    pub signs: Signs,
    chain: Arc<Chain>,
    started: Timestamp,
    /// When the last height was certified, or else the start.
    certified_at: Mutex<Instant>,
    transactions: AtomicU64,
    /// Failed trades, by the failure's name.
    failures: Mutex<BTreeMap<&'static str, u64>>,
    /// By number. It grows when the council admits a venue.
    venues: Mutex<Vec<VenueTotals>>,
    wait_seconds: Histogram,
    data_dir: PathBuf,
    retention: Retention,
}

impl Metrics {
    pub fn new(config: &NodeConfig, chain: &Arc<Chain>, greeter: Greeter) -> Self {
        let seconds = || Histogram::new(exponential_buckets(0.000_25, 2.0, 14));
        Self {
            fsync_seconds: seconds(),
            execution_seconds: seconds(),
            executed: Mutex::default(),
            execution_threads: config.execution_threads,
            steps: AtomicU64::default(),
            bulk_microseconds: AtomicU64::default(),
            traffic: Mutex::new(vec![Traffic::default(); tidewater_types::MAX_VALIDATORS]),
            greeter,
            signs: Signs::default(),
            chain: chain.clone(),
            started: wall_clock(),
            certified_at: Mutex::new(Instant::now()),
            transactions: AtomicU64::default(),
            failures: Mutex::default(),
            venues: Mutex::new(
                chain.charter().venues.iter().map(|_| VenueTotals::default()).collect(),
            ),
            wait_seconds: Histogram::new(exponential_buckets(0.062_5, SQRT_2, 16)),
            data_dir: config.data_dir.clone(),
            retention: tidewater_api::retention(config),
        }
    }

    /// A height's timestamp is about when the vertices that it orders were proposed.
    pub fn certified(&self, record: &HeightRecord) {
        let header = record.header();
        for result in &record.results {
            let venue = &self.venues_up_to(result.venue)[result.venue.index()];
            venue.transactions.fetch_add(result.outcomes.len() as u64, Relaxed);
            venue.batches.fetch_add(1, Relaxed);
            let trades = result.outcomes.items();
            venue.trades.fetch_add(trades.len() as u64, Relaxed);
            let mut failures = lock(&self.failures);
            for failed in trades.iter().filter(|it| matches!(it, Outcome::Failed(_))) {
                venue.trades_failed.fetch_add(1, Relaxed);
                *failures.entry(failed.code()).or_default() += 1;
            }
        }
        *lock(&self.certified_at) = Instant::now();
        self.transactions.fetch_add(header.transactions, Relaxed);
        self.wait_seconds.observe(wall_clock().since(header.timestamp) as f64 / 1e3);
    }

    /// Counts a verified batch for which the queue had no room.
    pub fn refused(&self, venue: VenueId) {
        self.venues_up_to(venue)[venue.index()].batches_refused.fetch_add(1, Relaxed);
    }

    fn venues_up_to(&self, last: VenueId) -> MutexGuard<'_, Vec<VenueTotals>> {
        let mut venues = lock(&self.venues);
        let count = venues.len().max(last.index() + 1);
        venues.resize_with(count, VenueTotals::default);
        venues
    }

    pub fn encode(&self, status: &Status, store: &StoreReader) -> String {
        let mut registry = Registry::with_prefix("tidewater");
        let traffic = lock(&self.traffic).clone();
        let vitals = self.signs.read();
        for (name, help, value) in self.counters(status, traffic.iter().sum()) {
            registry.register(name, help, ConstCounter::new(value));
        }
        for (name, help, value) in
            [self.gauges(status, store), self.liveness(status, &vitals)].concat()
        {
            registry.register(name, help, ConstGauge::new(value));
        }
        registry.register("fsync_seconds", "Syncs of the log", self.fsync_seconds.clone());
        registry.register("execution_seconds", "Jobs of execution", self.execution_seconds.clone());
        registry.register("wait_seconds", "From proposed to certified", self.wait_seconds.clone());
        labelled::register_peers(&mut registry, status, &traffic);
        labelled::register_attendance(&mut registry, status, &vitals.attendance);
        labelled::register_names(&mut registry, self.chain.latest().charter());
        labelled::register_failures(&mut registry, &lock(&self.failures));
        labelled::register_venues(&mut registry, &self.venues_up_to(VenueId(0)));
        let mut out = String::new();
        text::encode(&mut out, &registry).expect("writing to a string cannot fail");
        out
    }

    fn counters(
        &self,
        status: &Status,
        traffic: Traffic,
    ) -> Vec<(&'static str, &'static str, u64)> {
        let total = |count: fn(&VenueTotals) -> &AtomicU64| {
            self.venues_up_to(VenueId(0)).iter().map(|venue| count(venue).load(Relaxed)).sum()
        };
        let refused = total(|venue| &venue.batches_refused);
        let executed = self.executed.lock().map(|stats| *stats).unwrap_or_default();
        let (again, serially) =
            (executed.executions - executed.transactions, executed.finished_serially);
        let dropped = status.transactions_dropped.iter().sum();
        let overhead = status.proposal_overhead_bytes;
        vec![
            ("transactions", "Transactions certified", self.transactions.load(Relaxed)),
            ("trades", "The same, with each trade of a net as one", total(|it| &it.trades)),
            ("trades_failed", "Those that failed", total(|it| &it.trades_failed)),
            ("transactions_dropped", "Transactions ordered here only to be dropped", dropped),
            ("executed", "Transactions executed here, replays included", executed.transactions),
            ("executed_again", "Those that ran again after a wrong guess", again),
            ("executed_serially", "Those whose last run had no other beside it", serially),
            ("batches_refused", "Batches told to retry later", refused),
            ("proposals", "Vertices proposed", status.proposals),
            ("proposal_overhead_bytes", "Size of proposals", overhead),
            ("anchors_committed", "Anchors committed", status.anchors_committed),
            ("anchors_skipped", "Anchor slots skipped", status.anchors_skipped),
            ("anchors_indirect", "Slots decided by a later anchor", status.anchors_indirect),
            ("vertices_fetched", "Vertices that had to be fetched", status.vertices_fetched),
            ("parcels_fetched", "Parcels that had to be fetched", status.parcels_fetched),
            ("parcels_refused", "Parcels over budget", status.parcels_refused),
            ("heights_fetched", "Heights taken from peers", status.heights_fetched),
            ("checkpoints_fetched", "Checkpoints taken from peers", status.checkpoints_fetched),
            ("sent_bytes", "Bytes sent to validators", traffic.sent_bytes),
            ("lost_bytes", "Bytes sent to validators and lost on the way", traffic.lost_bytes),
            ("received_bytes", "Bytes received from validators", traffic.received_bytes),
            ("received_messages", "Messages received from validators", traffic.received_messages),
            ("socket_writes", "Writes to validators' sockets", traffic.writes),
            ("links_lost", "Links to validators that ended", traffic.links_lost),
            ("steps", "Steps of the ordering thread", self.steps.load(Relaxed)),
            ("disk_written_bytes", "Bytes written to storage", disk_written_bytes().unwrap_or(0)),
        ]
    }

    fn gauges(
        &self,
        status: &Status,
        store: &StoreReader,
    ) -> Vec<(&'static str, &'static str, f64)> {
        let peers = |is: fn(&PeerStatus) -> bool| {
            status
                .peers
                .iter()
                .filter(|peer| peer.validator != status.validator && is(peer))
                .count()
        };
        let certified_s = status.certified_timestamp.0 as f64 / 1e3;
        let clock_error_s = status.clock_error_ms as f64 / 1e3;
        let bulk_s = self.bulk_microseconds.load(Relaxed) as f64 / 1e6;
        // A validator that has no seat has no peers.
        let committee = Committee::of(status.peers.len().max(1));
        let own = status.peers.iter().find(|peer| peer.validator == status.validator);
        let strikes = own.map_or(0, |own| own.strikes);
        let (ours, incompatible) = (Versions::OURS, self.greeter.incompatible().len());
        let lacking = store.lacking(self.retention);
        let lacking: u64 = lacking.iter().map(|run| run.end().since(*run.start()) + 1).sum();
        vec![
            ("protocol_version", "Version of the protocol", f64::from(ours.protocol)),
            ("links_version", "Version of the links", f64::from(ours.links)),
            ("data_folder_version", "Version of the data folder", f64::from(ours.data_folder)),
            ("validators", "Size of the committee", committee.size() as f64),
            ("execution_threads", "Threads that may execute", self.execution_threads as f64),
            ("quorum", "Validators that must be up", committee.quorum() as f64),
            ("strikes", "How often it has been replaced as a leader", f64::from(strikes)),
            ("disk_free_bytes", "Space left for the data folder", self.disk_free_bytes()),
            ("running", "1 while proposing", f64::from(status.phase == Phase::Running)),
            ("serves_reads", "1 while serving reads", f64::from(status.serves_reads)),
            ("forked", "1 once a witness has halted it", f64::from(status.fork.is_some())),
            ("round", "Highest round with a quorum", status.round.0 as f64),
            ("proposed_round", "Last round proposed in", status.proposed_round.0 as f64),
            ("ordered_height", "Last height ordered", status.ordered_height.0 as f64),
            ("certified_height", "Last height certified", status.certified_height.0 as f64),
            ("certified_timestamp_seconds", "That height's timestamp", certified_s),
            (
                "setbacks",
                "Times that the chain's time has fallen in this epoch",
                status.setbacks as f64,
            ),
            ("clock_error_seconds", "This clock's lead over most others", clock_error_s),
            ("network_height", "Height that f + 1 peers report", status.network_height.0 as f64),
            ("queued_bytes", "Batches waiting to be ordered", status.queued_bytes as f64),
            (
                "queue_stalled_seconds",
                "Wait of batches while none is ordered",
                status.queue_stalled_ms as f64 / 1e3,
            ),
            ("twin_bytes", "Twins held that few cite", status.twin_bytes as f64),
            ("parked_bytes", "Vertices waiting for parents", status.parked_bytes as f64),
            ("parcel_bytes", "Parcels held or waiting for a check", status.parcel_bytes as f64),
            ("store_bytes", "Full segments and checkpoints on disk", store.disk_bytes() as f64),
            ("heights_lacking", "Heights that the log should hold and has lost", lacking as f64),
            ("peers_connected", "Peers with a link", peers(|peer| peer.connected) as f64),
            ("peers_incompatible", "Peers refused for another version", incompatible as f64),
            ("peers_accused", "Peers that let this one down", peers(|peer| peer.accused) as f64),
            ("peers_suspect", "Peers left uncited", peers(|peer| peer.suspect) as f64),
            (
                "peers_convicted",
                "Peers proved to sign twins",
                peers(|peer| peer.equivocated) as f64,
            ),
            ("bulk_seconds", "How long messages now wait to be handled together", bulk_s),
        ]
    }

    /// Each holds a whole span of time, so that an alert needs only one scrape to see it.
    fn liveness(&self, status: &Status, vitals: &Vitals) -> Vec<(&'static str, &'static str, f64)> {
        let (started, stalled) = (self.started.0 as f64 / 1e3, lock(&self.certified_at).elapsed());
        let age = vitals.last_status.as_ref().map(|(at, _)| at.elapsed()).unwrap_or_default();
        let attendance = vitals.attendance.get(&status.validator.0);
        let attendance = attendance.map_or(f64::NAN, |&percent| f64::from(percent) / 100.0);
        vec![
            ("start_time_seconds", "When this process started", started),
            ("stalled_seconds", "Time since it certified a height", stalled.as_secs_f64()),
            (
                "disk_wait_seconds",
                "Age of the log's unfinished write",
                vitals.disk_wait.as_secs_f64(),
            ),
            ("status_age_seconds", "Time since the ordering thread reported", age.as_secs_f64()),
            ("attendance", "Share of the last minute in which it proposed", attendance),
        ]
    }

    fn disk_free_bytes(&self) -> f64 {
        let disk = rustix::fs::statvfs(&self.data_dir);
        disk.map_or(f64::NAN, |disk| disk.f_bavail as f64 * disk.f_frsize as f64)
    }
}

/// As the kernel counts it, in whole pages. Only Linux says.
fn disk_written_bytes() -> Option<u64> {
    let counts = fs::read_to_string("/proc/self/io").ok()?;
    counts.lines().find_map(|line| line.strip_prefix("write_bytes: "))?.parse().ok()
}
