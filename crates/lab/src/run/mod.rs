//! `tidewater-lab run`: a workload on real processes, on one machine or as one of several.
//!
//! A machine holds validators ([`crate::host`]), plays venues ([`crate::venues`]), or does both.
//! Either way it ends with a [`HostRecord`], and the report is made from those.

mod cuts;
mod disk;
mod hosts;
mod leaders;
mod options;
mod presence;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use tidewater_cli::testnet::{self, CouncilSize, Endpoint, Founding, Ports, Scratch, Testnet};
use tidewater_node::{Emulation, NodeConfig, wall_clock};
use tidewater_types::{Timestamp, ValidatorId, VenueId};
use tidewater_workload::{Action, Cut, Trace, Workload};

use crate::clock::RunClock;
use crate::host::{self, Footprints, Programs, Supervisor, Validators, meter};
use crate::record::{HostRecord, HostUsage, Run, Setup, VenuesRecord};
use crate::report;
use crate::venues::Venues;
pub use hosts::{Hosts, Share};
pub use options::Options;

/// From when the network is ready until the trace starts: time to read the timetable.
const LEAD_MS: u64 = 300;
/// A machine that holds validators may lose power, so it saves its record this often.
const SAVE_EVERY: Duration = Duration::from_secs(2);
const COUNCIL: CouncilSize = CouncilSize { threshold: 3, size: 5 };
const LATE: &str = "the network was not ready at --start-at; set it later";

/// Runs a workload, or this machine's part of one, and says whether it passed.
pub fn run(options: &Options) -> Result<bool> {
    options.hosts.check()?;
    let workload = Workload::open(&options.dir)?;
    ensure!(!options.past || workload.scenario.validators >= 4, "a past needs four validators");
    let workload = if options.past { workload.with_a_past() } else { workload };
    if options.print_cuts || options.real_cuts {
        ensure!(
            workload.scenario.cast_at_ms().is_none(),
            "real cuts are planned before the leaders are known; leave out `with_leader` and \
             `without_leader`, or imitate the cuts"
        );
        let cuts = cuts::plan(&workload.scenario, &options.hosts)?;
        if options.print_cuts {
            println!("{}", serde_json::to_string(&cuts)?);
            return Ok(true);
        }
    }
    let trace = workload.trace()?;
    fs::create_dir_all(&options.out)
        .with_context(|| format!("creating {}", options.out.display()))?;

    let passed = testnet::until_interrupted(async {
        match options.hosts.start_at {
            None => run_alone(options, &workload, trace).await,
            Some(start_s) => run_part(options, &workload, trace, Timestamp(start_s * 1000)).await,
        }
    });
    passed?.context("the run was interrupted")
}

/// Everything on this machine.
async fn run_alone(options: &Options, workload: &Workload, trace: Trace) -> Result<bool> {
    let name = format!("lab-{}-{}", wall_clock(), std::process::id());
    let ports = Ports::claim(workload.scenario.with_spares().size())?;
    let dir = options.data.as_ref().unwrap_or(&options.out).join(&name);
    let scratch = Scratch::new(&dir)?;
    let mut site = Site::new(options, workload, &trace, &dir, &name, ports.endpoints())?;
    fs::remove_dir_all(site.logs()).ok();

    let mut validators = site.validators()?;
    validators.start(&site.ours)?;
    eprintln!("waiting for {} validators to commit", site.ours.len());
    if site.run.scenario.cast_at_ms().is_some() {
        validators.until_ready().await?;
        site.cast().await?;
        validators.cast(&site.run.scenario)?;
    }
    let venues = site.venues(trace, Share { part: 0, parts: 1 })?;
    validators.until_ready().await?;
    let players = venues.connect().await?;

    let clock = RunClock::starting_at(wall_clock() + LEAD_MS);
    validators.publish_timetable(&clock, &site.imitated_cuts())?;
    let metering = site.meter(clock, validators.roster());
    let mut supervisor = validators.follow_scenario(clock, 0)?;
    let miscast = site.confirm_cast(clock);
    let ration = venues.ration.clone();
    let mut played = tokio::select! {
        played = venues.play(players, clock) => played?,
        error = disk::outgrown(options, &dir, &ration, site.bytes_for_a_transaction) => return Err(error),
    };
    played.warnings.extend(ration.warning());
    played.unchecked.extend(miscast.await?);
    metering.await?;
    supervisor.stop();
    drop(scratch);

    let record = site.record(Some(&supervisor), Some(played));
    if options.keep_logs {
        save(&record, &site.logs().join(format!("host-0{}", report::RECORD_SUFFIX)))?;
    }
    let passed = report::publish(vec![record], &options.out)?;
    if passed && !options.keep_logs {
        fs::remove_dir_all(site.logs()).ok();
    }
    Ok(passed)
}

/// One machine of several. Run again after a loss of power, it carries on with the data it finds.
async fn run_part(
    options: &Options,
    workload: &Workload,
    trace: Trace,
    start: Timestamp,
) -> Result<bool> {
    let (hosts, clock) = (&options.hosts, RunClock::starting_at(start));
    let (name, index) = (format!("lab-{start}"), hosts.index.unwrap_or(0));
    let dir = options.data.as_ref().unwrap_or(&options.out).join(format!("{name}-host-{index}"));
    // No sweeper here: the data must outlive a crash of this program, and only an orderly end
    // deletes it.
    let _tidy = Tidy(dir.clone());
    let endpoints = hosts.endpoints(workload.scenario.with_spares());
    let mut site = Site::new(options, workload, &trace, &dir, &name, endpoints)?;
    let path = options.out.join(format!("host-{index}-{}{}", wall_clock(), report::RECORD_SUFFIX));
    match hosts.share() {
        Some(share) => {
            let (_, port) = hosts.presence_addresses(workload.scenario.with_spares())[share.part];
            let _present = presence::show(port).await?;
            site.cast().await?;
            play_venues(&site, site.venues(trace, share)?, clock, &path).await
        }
        None => {
            drop(trace);
            hold_validators(&mut site, clock, &path).await
        }
    }
}

async fn play_venues(
    site: &Site<'_>,
    venues: Venues,
    clock: RunClock,
    path: &Path,
) -> Result<bool> {
    let ready = tokio::time::timeout(clock.until(0), testnet::ready(site.testnet.chain())).await;
    let players = venues.connect().await?;
    let late = ready.ok().transpose()?.is_none() || clock.until(0).is_zero();
    if late {
        eprintln!("{LATE}");
    }
    let metering = site.meter(clock, meter::Roster::default());
    let miscast = site.confirm_cast(clock);
    let mut played = venues.play(players, clock).await?;
    played.unchecked.extend(miscast.await?);
    metering.await?;
    if late {
        played.warnings.push(LATE.into());
    }
    let (passed, unchecked) = (played.violations.is_empty(), played.unchecked.clone());
    save(&site.record(None, Some(played)), path)?;
    eprintln!("wrote {}; give every host's record to `tidewater-lab merge`", path.display());
    report::conclude(passed, &unchecked)
}

async fn hold_validators(site: &mut Site<'_>, clock: RunClock, path: &Path) -> Result<bool> {
    let mut validators = site.validators()?;
    validators.until_folders_are_free().await;
    let mut waiting = site.ours.clone();
    if site.run.scenario.cast_at_ms().is_some() {
        if !site.cast_file().exists() {
            validators.start(&std::mem::take(&mut waiting))?;
        }
        site.cast().await?;
        validators.cast(&site.run.scenario)?;
    }
    validators.publish_timetable(&clock, &site.imitated_cuts())?;
    // Faults that fell due while this machine was down are over, but the dead stay dead.
    let next_ms = clock.now_ms().max(0.0).ceil() as u64;
    let dead =
        next_ms.checked_sub(1).map(|ms| site.run.scenario.standing(ms).dead).unwrap_or_default();
    waiting.retain(|id| !dead.contains(*id));
    validators.start(&waiting)?;

    site.meter(clock, validators.roster());
    let supervisor = validators.follow_scenario(clock, next_ms)?;
    let stop_ms = site.run.script_end_ms() + site.options.hosts.linger_s * 1000;
    let venues = site.options.hosts.presence_addresses(site.run.scenario.with_spares());
    while !clock.until(stop_ms).is_zero() || presence::any(&venues).await {
        tokio::time::sleep(SAVE_EVERY).await;
        save(&site.record(Some(&supervisor), None), path)?;
    }
    let record = supervisor.record();
    report::conclude(record.violations.is_empty(), &record.unchecked)
}

fn save(record: &HostRecord, path: &Path) -> Result<()> {
    let draft = path.with_extension("draft");
    (fs::write(&draft, serde_json::to_vec(record)?).and_then(|()| fs::rename(&draft, path)))
        .with_context(|| format!("writing {}", path.display()))
}

/// Deletes a folder when dropped.
struct Tidy(PathBuf);

impl Drop for Tidy {
    fn drop(&mut self) {
        fs::remove_dir_all(&self.0).ok();
    }
}

/// This machine's view of a run.
struct Site<'a> {
    options: &'a Options,
    run: Run,
    testnet: Testnet,
    /// The imitated network, without its partitions.
    network: Emulation,
    ours: Vec<ValidatorId>,
    workload: String,
    retention_mb: u64,
    footprints: Footprints,
    bytes_for_a_transaction: f64,
    setup: OnceLock<Setup>,
    usage: Arc<Mutex<HostUsage>>,
}

impl<'a> Site<'a> {
    fn new(
        options: &'a Options,
        workload: &Workload,
        trace: &Trace,
        dir: &Path,
        name: &str,
        endpoints: Vec<Endpoint>,
    ) -> Result<Self> {
        let ours = options.hosts.validators(workload.scenario.with_spares());
        let disk::Fit { protocol, retention_mb, footprints, bytes_for_a_transaction } =
            disk::fit(options, workload, trace, dir, &ours)?;
        let council = (!workload.scenario.decrees.is_empty()).then_some(COUNCIL);
        let (private, spares) = (workload.scenario.private, workload.scenario.spares);
        let founding = Founding { council, private, spares, ..protocol.into() };
        let testnet = Testnet::create(dir, name, &workload.ledger, founding, endpoints)?;
        let testnet = if options.tls { testnet.with_tls()? } else { testnet };
        // So that a command from outside, such as `tidewater index`, can follow the run as a venue.
        testnet.save_venue_key(VenueId((workload.ledger.venues - 1) as u16))?;
        let run = Run {
            chain: testnet.chain().id(),
            scenario: workload.scenario.clone(),
            accounts: workload.ledger.account_count(),
            end_ms: trace.end_ms(),
            protocol,
            hosts: options.hosts.all(workload.scenario.with_spares()),
        };
        let network = Emulation {
            network: Some(testnet::portable_profile(&workload.network())?),
            ..run.scenario.emulation()
        };
        Ok(Self {
            options,
            network,
            ours,
            workload: workload.name(),
            retention_mb,
            footprints,
            bytes_for_a_transaction,
            setup: OnceLock::new(),
            run,
            testnet,
            usage: Arc::default(),
        })
    }

    /// Puts the leaders where the scenario asks for them. Every machine finds the same ones, and
    /// one that has lost power goes by what it found before.
    async fn cast(&mut self) -> Result<()> {
        if self.run.scenario.cast_at_ms().is_none() {
            return Ok(());
        }
        if let Ok(Ok(saved)) = fs::read(self.cast_file()).map(|it| serde_json::from_slice(&it)) {
            self.run.scenario = saved;
            return Ok(());
        }
        let leaders = leaders::find(self.testnet.chain()).await?;
        self.run.scenario = self.run.scenario.clone().cast(&leaders);
        Ok(fs::write(self.cast_file(), serde_json::to_vec(&self.run.scenario)?)?)
    }

    fn cast_file(&self) -> PathBuf {
        self.testnet.dir().join("cast.json")
    }

    fn confirm_cast(&self, clock: RunClock) -> tokio::task::JoinHandle<Option<String>> {
        let chain = self.testnet.chain().clone();
        tokio::spawn(leaders::confirm(chain, self.run.scenario.clone(), clock))
    }

    fn imitated_cuts(&self) -> Vec<Cut> {
        if self.options.real_cuts { Vec::new() } else { self.run.scenario.cuts() }
    }

    fn logs(&self) -> PathBuf {
        self.options.out.join("logs")
    }

    /// Installs this machine's validators, ready to start.
    fn validators(&self) -> Result<Validators> {
        let lab = std::env::current_exe()?;
        let node = self.options.node_program.clone().unwrap_or(lab.with_file_name("tidewater"));
        ensure!(node.is_file(), "there is no {}; build the whole workspace", node.display());

        let scenario = &self.run.scenario;
        let next = self.options.next_program.clone();
        if let Some(next) = &next {
            ensure!(next.is_file(), "there is no {}", next.display());
        }
        let has_partitions = scenario.faults.iter().any(|fault| fault.action == Action::Partition)
            || !self.imitated_cuts().is_empty();
        let emulation = Emulation {
            partitions: has_partitions.then(|| host::partitions_file(&self.testnet)),
            ..self.network.clone()
        };
        let config = self.options.node_config(emulation, self.ours.len(), self.retention_mb)?;
        self.ours.par_iter().try_for_each(|&id| self.testnet.install(id, &config))?;
        let NodeConfig { execution_threads, retention_mb, fast_signatures, .. } = config;
        let programs = Programs { node, next, lab, lab_hosts_all: fast_signatures };
        self.setup.get_or_init(|| Setup {
            commit: programs.commit(),
            execution_threads,
            retention_mb,
            fast_signatures,
        });
        Validators::new(
            &self.testnet,
            scenario,
            &self.ours,
            programs,
            &self.logs(),
            self.footprints.clone(),
        )
    }

    fn venues(&self, trace: Trace, share: Share) -> Result<Venues> {
        let delays = self.network.profile()?;
        let export = self.options.export.then_some(self.options.out.as_path());
        Venues::new(&self.testnet, &self.run, trace, share, delays, &self.options.venues, export)
            .map(|venues| venues.imitating(self.imitated_cuts()))
    }

    fn meter(&self, clock: RunClock, roster: meter::Roster) -> tokio::task::JoinHandle<()> {
        tokio::spawn(meter::run(clock, self.run.timed(), roster, self.usage.clone()))
    }

    fn record(&self, supervisor: Option<&Supervisor>, venues: Option<VenuesRecord>) -> HostRecord {
        HostRecord {
            run: self.run.clone(),
            host: self.options.hosts.index.unwrap_or(0),
            workload: self.workload.clone(),
            cores: tidewater_settings::cores(),
            machine: host::describe_machine(tidewater_settings::cores()),
            setup: self.setup.get().cloned(),
            usage: self.usage.lock().expect("no holder panics").clone(),
            validators: supervisor.map(Supervisor::record).unwrap_or_default(),
            venues,
        }
    }
}
