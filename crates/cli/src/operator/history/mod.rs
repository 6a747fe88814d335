//! `tidewater history`: certified heights as plain files, which outlive every validator's disk.
//!
//! They hold nothing that a validator has signed for itself, so unlike a data folder they are safe
//! to copy and to restore.

mod peers;
mod restoring;

use std::fmt;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use tidewater_books::Moment;
use tidewater_node::{KeyFile, NodeConfig};
use tidewater_store::Folder;
use tidewater_types::api::Identity;
use tidewater_types::{Chain, Height};

use self::peers::Peers;
pub use self::restoring::{Restored, Span, Target};
use super::setup::validator_of;
use crate::anchored::Anchored;
use crate::chain::{Caller, Genesis, leads_on};
use crate::feed::{Feed, across_hand_overs};
use crate::following::Metrics;
use crate::history_folder::Writer;
use crate::output::{Failure, Format};
use crate::progress::start_logging;
use crate::sink::Sink;
use crate::when::When;

#[derive(clap::Subcommand)]
pub enum Step {
    /// Follows the verified log into compressed files. It can be killed at any moment.
    Export(Export),
    /// Gives a stopped archive validator the heights that it lacks.
    Restore(Restore),
}

#[derive(clap::Args)]
pub struct Export {
    /// The folder. If it holds history, the export goes on from there.
    folder: PathBuf,
    #[command(flatten)]
    genesis: Genesis,
    #[command(flatten)]
    caller: Caller,
    /// Where an empty folder starts.
    #[arg(long, value_name = "HEIGHT", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    from: u64,
    /// Stops once it has passed this height, date or time, or `now`. On a stalled chain, `now` saves
    /// every height that there is, and fails as `not_current`.
    #[arg(long, value_name = "MOMENT")]
    until: Option<When>,
    /// Lets one venue's views follow whole heights. The folder can then be neither audited nor
    /// restored beyond those.
    #[arg(long)]
    views: bool,
    /// The longest that a height waits until its file is finished.
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    #[arg(value_parser = clap::value_parser!(u64).range(..=86_400))]
    file_seconds: u64,
    #[command(flatten)]
    metrics: Metrics,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Args)]
pub struct Restore {
    /// The folder that `export` wrote, or a copy of any unbroken part of it.
    folder: PathBuf,
    /// The validator's config file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Takes files that do not join the heights that it holds. Nothing then shows that they are of the same history.
    #[arg(long)]
    across_gap: bool,
    /// Takes files whose last height no other validator shows. After a fork, they may be of its other side.
    #[arg(long)]
    unconfirmed: bool,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
struct Exported {
    /// The last height in the folder, or 0 if there is none.
    height: Height,
    #[serde(skip_serializing_if = "Anchored::holds")]
    anchored: Anchored,
}

pub fn run(step: &Step) -> ExitCode {
    start_logging();
    match step {
        Step::Export(options) => options.format.finish(export(options)),
        Step::Restore(options) => options.format.finish(restore(options)),
    }
}

fn export(options: &Export) -> Result<Exported, Failure> {
    let chain = options.genesis.load()?;
    let identity = options.caller.identity(&chain)?;
    options.metrics.serve(identity.as_ref())?;
    across_hand_overs(&chain, &identity, || {
        export_known_epochs(options, chain.clone(), identity.clone())
    })
}

fn export_known_epochs(
    options: &Export,
    chain: Arc<Chain>,
    identity: Option<Identity>,
) -> Result<Exported, Failure> {
    let mut writer = Writer::open(&options.folder, &chain, Height(options.from), options.views)?;
    if let Some(When::At(Moment::Height(last))) = options.until
        && writer.is_empty()
        && last < writer.next()
    {
        let message = format!("the export would start at height {}, after --until", options.from);
        return Err(Failure::new("bad_span", message));
    }
    crate::earlier_assets::export(&options.folder, &chain, &identity, options.until.is_none())?;
    let (first, stored) = (writer.next(), writer.witness());
    let feed = Feed {
        chain: chain.clone(),
        venue: identity.as_ref().and_then(|identity| identity.signer().venue()),
        identity: identity.clone(),
        first,
        until: options.until,
        outwaits_a_stall: false,
        history: None,
        booking: None,
    };
    let anchored = feed.pour(&mut writer, Duration::from_secs(options.file_seconds))?;
    if let Some(When::At(until @ Moment::HeightIn(height, epoch))) = options.until
        && let Some(ending) = chain.ending_of(epoch)
        && ending.plan.gives_up
        && ending.plan.base.height < height
    {
        let base = ending.plan.base.height;
        let message = format!("a hand-over has given up {until}, and gone on from height {base}");
        return Err(Failure::new("given_up", message));
    }
    let height = if writer.is_empty() { Height(0) } else { writer.next() - 1 };
    // Only a height from the validators would have shown which side the folder is on.
    let leads_on = match stored.filter(|_| writer.next() == first) {
        Some(last) => leads_on(&chain, identity, &last.header),
        None => Some(true),
    };
    if leads_on == Some(false) {
        let problem = "is on the lost side of a fork; export to a new folder";
        return Err(Failure::new("forked", format!("the exported height {height} {problem}")));
    }
    let anchored = anchored.holds() && leads_on.is_some();
    Ok(Exported { height, anchored: Anchored(anchored || writer.is_empty()) })
}

fn restore(options: &Restore) -> Result<Restored, Failure> {
    let config = NodeConfig::load(&options.config)?;
    if !config.archive {
        let message = "this validator would prune what is restored; set `archive = true` first";
        return Err(Failure::new("not_an_archive", message));
    }
    let chain = Arc::new(config.load_chain()?);
    let secret = KeyFile::load_for(&config.key_file, &chain)?;
    let key = secret.public();
    // It may await its seat, or have left.
    let id = config.number_in(&chain, &key).map_or_else(|| validator_of(&chain, &key), Ok)?;
    let disk = Arc::new(Folder::lock(&config.data_dir)?);
    let span = if options.across_gap { Span::AcrossGap } else { Span::Whole };
    let peers = Some(Peers::of(config.load_chain()?, id, secret, options.unconfirmed));
    Target { config: &options.config, chain, disk, id, key, peers }.restore(&options.folder, span)
}

impl fmt::Display for Exported {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.height == Height(0) {
            return f.write_str("No history is exported yet.");
        }
        write!(f, "History is exported up to height {}.{}", self.height, self.anchored)
    }
}
