//! The load generator. One machine's venues play the trace through the client library, while probes
//! read from every honest validator and a follower replays the log. The checker then examines all
//! that they recorded.
//!
//! All of it goes through the validators' public API, so they may be on any machine.

mod council;
mod follow;
mod newcomer;
mod outlook;
mod play;
mod probe;
mod ration;
mod tally;
mod tap;
mod viewers;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tidewater_cli::testnet::Testnet;
use tidewater_client::{Escape, Options, Outages, Sender};
use tidewater_node::DelayProfile;
use tidewater_types::{AccountId, Height, Instruction, Timestamp, VenueId};
use tidewater_workload::{Cut, Line, Trace};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::check::{self, Evidence, Export, Replay};
use crate::clock::RunClock;
use crate::pests::Swarm;
use crate::record::{EpochRecord, Run, VenuesRecord};
use crate::run::Share;
use follow::Replayer;
use outlook::Outlook;
use play::Played;
use probe::{Ending, Findings, Probe};
pub use ration::Ration;
use tap::Tap;
use viewers::Viewers;

/// When the scenario ends with no quorum, only answers that are already on their way can come.
const HOPELESS_PATIENCE: Duration = Duration::from_secs(3);
const WATCHED_ACCOUNTS: usize = 32;
const MILESTONE_EVERY: usize = 256;

/// How the venues behave.
#[derive(Clone, Debug, clap::Args)]
pub struct VenueOptions {
    /// How many validators stand by for each part of a cycle.
    #[arg(long, default_value_t = Escape::default().standbys, value_name = "N")]
    pub standbys: usize,
    /// How long each recipient of a part is given to carry it, before the next one does.
    #[arg(long, default_value_t = Escape::default().step.as_millis() as u64, value_name = "MS")]
    pub step_ms: u64,
    /// After the trace and the faults, give up once nothing has come for this long.
    #[arg(long, default_value_t = 60, value_name = "S")]
    pub patience_s: u64,
}

/// This machine's venues and their lines, ready to play.
pub struct Venues {
    testnet: Testnet,
    run: Run,
    share: Share,
    delays: DelayProfile,
    options: VenueOptions,
    lines: Arc<[Played]>,
    watched: Arc<[AccountId]>,
    viewers: Vec<VenueId>,
    replayer: Replayer,
    /// The cuts to imitate, and where every client of this machine learns their times.
    cuts: Vec<Cut>,
    outages: Vec<Outages>,
    /// What they may send.
    pub ration: Arc<Ration>,
}

/// Venues whose clients have found their nearest validators.
pub struct Players(Vec<(VenueId, Sender)>);

impl Venues {
    /// Keeps this machine's share of the trace. With `export`, the log is written in that folder.
    pub fn new(
        testnet: &Testnet,
        run: &Run,
        trace: Trace,
        share: Share,
        delays: DelayProfile,
        options: &VenueOptions,
        export: Option<&Path>,
    ) -> Result<Self> {
        let watched = accounts_to_watch(&trace.lines, run.accounts);
        let export = export.map(Export::create).transpose().context("starting the export")?;
        let ours = trace.lines.into_iter().filter(|line| share.plays(line.venue));
        let venues = (0..testnet.chain().genesis().venues.len()).map(|id| VenueId(id as u16));
        let viewers = check::viewers(&Vec::from_iter(venues.filter(|&id| share.plays(id))));
        Ok(Self {
            testnet: testnet.clone(),
            run: run.clone(),
            share,
            delays,
            options: options.clone(),
            lines: ours.map(|line| Played { line, log: Default::default() }).collect(),
            watched: watched.as_slice().into(),
            replayer: Replayer::start(testnet.chain().clone(), watched, viewers.clone(), export),
            viewers,
            cuts: Vec::new(),
            outages: Vec::new(),
            ration: Arc::default(),
        })
    }

    /// Lets nothing pass between this machine's clients and a validator while it is cut.
    pub fn imitating(self, cuts: Vec<Cut>) -> Self {
        let validators = if cuts.is_empty() { 0 } else { self.run.scenario.with_spares().size() };
        Self { cuts, outages: (0..validators).map(|_| Outages::default()).collect(), ..self }
    }

    fn schedule_outages(&self, clock: RunClock) {
        for Cut { from_ms, until_ms, validators } in &self.cuts {
            let until = until_ms.map_or(Timestamp(u64::MAX), |ms| clock.timestamp(ms));
            for id in validators {
                self.outages[id.index()].add(clock.timestamp(*from_ms)..until);
            }
        }
    }

    /// Gives each venue that has a line a client of its own. None is told who lies.
    pub async fn connect(&self) -> Result<Players> {
        let options = Options {
            escape: Escape {
                standbys: self.options.standbys,
                step: Duration::from_millis(self.options.step_ms),
                ..Escape::default()
            },
            observer: Some(Arc::new(Tap { liars: self.run.scenario.liars() })),
            outages: self.outages.clone(),
            uplink_mbit: self.run.scenario.venue_uplink_mbit.and_then(std::num::NonZero::new),
            ..Options::default()
        };
        let ids: BTreeSet<_> = self.lines.iter().map(|played| played.line.venue).collect();
        let connect = |id| {
            let (testnet, delays, options) =
                (self.testnet.clone(), self.delays.clone(), options.clone());
            let lines = self.lines.iter().map(|played| &played.line);
            let signed = lines.filter(|line| line.venue == id && line.is_well_formed());
            let cosigners: BTreeSet<_> = signed.flat_map(|line| line.cosigners.clone()).collect();
            async move {
                let sender = testnet.connect_venue(id, &delays, options).await?;
                for cosigner in cosigners {
                    sender.add_cosigner(cosigner, testnet.venue_key(cosigner))?;
                }
                Ok((id, sender))
            }
        };
        let connected = ids.into_iter().map(connect).collect::<JoinSet<_>>().join_all().await;
        Ok(Players(connected.into_iter().collect::<Result<_>>()?))
    }

    /// Plays the trace by `clock`, waits for the answers, and checks them.
    pub async fn play(self, Players(players): Players, clock: RunClock) -> Result<VenuesRecord> {
        let (scenario, lines) = (&self.run.scenario, &self.lines);
        self.schedule_outages(clock);
        let outlook = Outlook::new(&self.testnet, self.run.clone(), clock, self.outages.clone());
        let outlook = Arc::new(outlook?);
        let follower = self.replayer.follow(outlook.clone());
        let viewers = Viewers::start(&self.testnet, &self.viewers, &self.outages);
        let (end, ending) = watch::channel(None);
        let (mut probes, mut counters) = (JoinSet::new(), JoinSet::new());
        let ours =
            Vec::from_iter(scenario.with_spares().members().filter(|&id| self.share.watches(id)));
        let founders = &ours[..ours.partition_point(|id| scenario.committee().contains(*id))];
        let swarm = Swarm::start(&self.testnet, scenario, founders, &clock)?;
        let visits = tokio::spawn(newcomer::visit(outlook.clone()));
        for id in ours {
            if !scenario.liars().contains(id) {
                probes.spawn(
                    Probe::new(id, outlook.clone(), self.watched.clone()).run(ending.clone()),
                );
                counters.spawn(probe::counters(id, outlook.clone()));
            }
        }
        let (tell, mut decrees) = tokio::sync::mpsc::unbounded_channel();
        let carrier = players.iter().rev().find(|(id, _)| Some(*id) != outlook.hostile);
        let council = carrier.filter(|_| self.share.part == 0).map(|(_, carrier)| {
            tokio::spawn(council::sit(self.testnet.clone(), carrier.clone(), outlook.clone(), tell))
        });
        let clients = Vec::from_iter(players.iter().map(|(_, venue)| venue.client().clone()));
        let costs_before = Vec::from_iter(clients.iter().flat_map(|client| client.costs()));
        let mut playing: JoinSet<_> = players
            .into_iter()
            .map(|(id, venue)| play::play(id, venue, lines.clone(), clock, self.ration.clone()))
            .collect();

        eprintln!("playing {} lines over {} s", lines.len(), self.run.script_end_ms() / 1000);
        clock.reach(self.run.script_end_ms()).await;
        let has_quorum = !scenario.standing(u64::MAX).with_quorum().is_empty();
        let patience = Duration::from_secs(self.options.patience_s);
        let patience = if has_quorum { patience } else { HOPELESS_PATIENCE };
        let mut record = VenuesRecord::default();
        let mut evidence = outlast(swarm, lines, outlook.hostile, patience, &mut record).await?;
        playing.shutdown().await;
        let before = costs_before.into_iter().map(|(name, n)| (format!("{name}_at_start"), n));
        let in_all = clients.iter().flat_map(|it| it.costs()).map(|(name, n)| (name.into(), n));
        for (name, count) in before.chain(in_all) {
            *record.client.entry(name).or_default() += count;
        }
        drop(clients);
        if let Some(mut council) = council {
            if let Ok(Ok(Err(error))) = timeout(patience, &mut council).await {
                record.warnings.push(format!("the council gave up: {error:#}"));
            }
            council.abort();
        }
        record.decrees.extend(std::iter::from_fn(|| decrees.try_recv().ok()));
        record.epochs = EpochRecord::all_of(outlook.chain());

        record.ended_ms = outlook.now_ms();
        for Played { line, log } in lines.iter() {
            tally::add_line(
                line,
                std::mem::take(&mut log.lock()),
                &outlook,
                &mut record,
                &mut evidence,
            );
        }
        for counters in counters.join_all().await.into_iter().flatten() {
            for (name, tally) in counters {
                *record.protocol.entry(name).or_default() += tally;
            }
        }

        eprintln!("checking {} receipts", evidence.receipts.len());
        let height = evidence.receipts.iter().map(|held| held.height).max().unwrap_or_default();
        let (receipts, deadline) = (evidence.receipts.clone(), Instant::now() + patience);
        end.send_replace(Some(Arc::new(Ending { receipts, height, deadline })));
        add_findings(probes.join_all().await, &mut record, &mut evidence);
        let replay = follower.finish(evidence.highest(), patience).await?;
        evidence.caught.extend(outlook.caught().into_vec());
        let (views, unseen) = viewers.finish(height, patience).await;
        let lines = views.check(replay.views(), &mut evidence.caught);
        judge(&evidence, &replay, &mut record);
        record.unchecked.extend(unseen);
        record.checked.extend(scenario.private.then(|| ("lines_of_views".into(), lines)));
        visits.await?.add_to(&mut record);
        Ok(record)
    }
}

/// Waits for every answer, and gives the evidence that pests hold. Pests go on while any venue but
/// their own is waiting, for `patience` at most: one can let answers trickle for hours.
async fn outlast(
    swarm: Swarm,
    lines: &[Played],
    hostile: Option<VenueId>,
    patience: Duration,
    record: &mut VenuesRecord,
) -> Result<Evidence> {
    if !swarm.is_empty() {
        let others = lines.iter().filter(|played| Some(played.line.venue) != hostile).collect();
        // With twice the patience of its own, so that it ends in time only if all are answered.
        if timeout(patience, play::await_answers(others, 2 * patience)).await.is_err() {
            record.warnings.push("the pests were stopped while venues were still waiting".into());
        }
    }
    let (pests, evidence) = tokio::task::spawn_blocking(|| swarm.stop()).await??;
    record.pests = pests;
    play::await_answers(lines.iter().collect(), patience).await;
    Ok(evidence)
}

fn add_findings(findings: Vec<Findings>, record: &mut VenuesRecord, evidence: &mut Evidence) {
    let mut left_behind = BTreeSet::new();
    for found in findings {
        evidence.absorb(found.evidence);
        record.catch_ups.extend(found.catch_ups);
        left_behind.extend(found.left_behind.map(|id| id.0));
    }
    record.catch_ups.sort_by_key(|catch_up| (catch_up.returned_ms, catch_up.validator));
    if !left_behind.is_empty() {
        record.warnings.push(format!("validators {left_behind:?} were not current at the end"));
    }
}

fn judge(evidence: &Evidence, replay: &Replay, record: &mut VenuesRecord) {
    record.violations = check::check(evidence, replay).into_vec();
    record.unchecked.extend(check::unchecked(evidence, replay));
    record.netting = replay.netting();
    let replayed = replay.height();
    let milestones = (1..=replayed.0).step_by(MILESTONE_EVERY).map(Height);
    record.milestones =
        milestones.filter_map(|height| Some((height, replay.header(height)?))).collect();
    record.checked = [
        ("heights_replayed", replayed.0),
        ("transactions_replayed", replay.transactions().0),
        ("transactions_ordered_and_dropped", replay.dropped()),
        ("receipts", evidence.receipts.len() as u64),
        ("proofs_of_no_commit", evidence.denials.len() as u64),
        ("reads", evidence.reads.len() as u64),
        ("receipts_looked_up_again", evidence.lookups.len() as u64),
    ]
    .map(|(what, count)| (what.to_owned(), count))
    .into();
}

/// Accounts that the trace really changes, so that a stale read would show, and the first that
/// may be opened.
fn accounts_to_watch(lines: &[Line], accounts: u64) -> Vec<AccountId> {
    let mut uses = BTreeMap::<AccountId, usize>::new();
    let sample = lines.iter().step_by(lines.len().div_ceil(WATCHED_ACCOUNTS).max(1));
    for Instruction { transaction, .. } in
        sample.flat_map(|line| line.transactions().unwrap_or_default())
    {
        let mut note = |account| *uses.entry(account).or_default() += 1;
        transaction.as_ref().for_each_account(&mut note);
        transaction.amended_account().into_iter().for_each(note);
    }
    let mut busiest: Vec<_> = uses.into_iter().collect();
    busiest.sort_by_key(|&(_, uses)| std::cmp::Reverse(uses));
    let busiest = busiest.into_iter().take(WATCHED_ACCOUNTS).map(|(account, _)| account);
    busiest.chain([AccountId(accounts as u32)]).collect()
}
