//! `tidewater epochs`: the chain's hand-overs, for people and for `--epochs`.

use std::fmt;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use serde::Serialize;
use tidewater_books::Time;
use tidewater_client::Error;
use tidewater_settings::publish;
use tidewater_types::state::Pending;
use tidewater_types::{Ancestry, Digest, Epoch, HandOver, Height, ValidatorId};

use crate::chain::{Caller, Genesis, block_on, client_of, read_timeout};
use crate::files::write_whole;
use crate::output::{Failure, Format};

/// How many heights below the last base are proved unasked. Their digests take 2 MB as JSON.
const USUAL_ANCESTRY: u64 = 1 << 15;

#[derive(clap::Args)]
pub struct Options {
    /// Brings this file of hand-overs up to date, for --epochs. It keeps all that the file proves,
    /// and leaves it as it was if anything fails.
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// With --json or --out, proves the digest of each ended epoch's height from this one on, or fails. By
    /// default it proves what it can of the last 32,768. It keeps all that --epochs proves.
    #[arg(long, value_name = "HEIGHT")]
    ancestry_from: Option<u64>,
    #[command(flatten)]
    genesis: Genesis,
    #[command(flatten)]
    caller: Caller,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
struct Report {
    epoch: Epoch,
    digest: Digest,
    protocol_version: u32,
    first_height: Height,
    validators: Vec<ValidatorId>,
    pending: Option<Pending>,
    /// Whether a quorum of validators has just said that they know of no later hand-over.
    current: bool,
    hand_overs: Vec<Arc<HandOver>>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    ancestry: Vec<Ancestry>,
}

pub fn run(options: &Options) -> ExitCode {
    options.format.finish(block_on(report(options)))
}

async fn report(options: &Options) -> Result<Report, Failure> {
    let given = options.genesis.known.epochs.as_deref();
    // `> FILE` has emptied the file before this runs, and `--out` may be about to make it.
    let is_to_be_made = |path: &Path| match path.metadata() {
        Ok(file) => file.is_file() && file.len() == 0,
        Err(why) => why.kind() == ErrorKind::NotFound && options.out.is_some(),
    };
    let mut files = Vec::from_iter(given.into_iter().chain(options.out.as_deref()));
    files.retain(|path| !is_to_be_made(path));
    let chain = options.genesis.load_with_epochs(&files)?;
    let client = client_of(&chain, options.caller.identity(&chain)?)?;
    let current = match client.ask_for_hand_overs().await {
        Err(Error::Unanswered { .. }) if given.is_some_and(|it| files.contains(&it)) => false,
        answers => answers? >= client.committee().quorum(),
    };
    if let Some(digest) = chain.awaited() {
        return Err(Error::UnknownHandOver(digest).into());
    }
    let chain = chain.latest();
    let first_height = chain.base().map(|base| base.height).unwrap_or_default() + 1;
    let mut pending = None;
    if current && chain.has_council() {
        pending.clone_from(&client.at_least(first_height).council().await?.value.pending);
    }
    if let Some(lowest) = options.ancestry_from {
        client.fetch_ancestry(Height(lowest)).await?;
    } else if current && (options.format.json || options.out.is_some()) {
        let recent = client.fetch_ancestry(chain.base_height() - USUAL_ANCESTRY);
        _ = tokio::time::timeout(read_timeout(), recent).await;
    }
    let report = Report {
        epoch: chain.epoch(),
        digest: chain.epoch_id(),
        protocol_version: chain.version(),
        first_height,
        validators: chain.charter().validators.iter().map(|&(id, _)| id).collect(),
        pending,
        current,
        hand_overs: chain.hand_overs(),
        ancestry: chain.ancestry(),
    };
    if let Some(path) = &options.out {
        let json = serde_json::to_vec(&report).expect("it holds only text, numbers and lists");
        write_whole(path, &json, publish)?;
    }
    Ok(report)
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Epoch       {}, from height {}", self.epoch, self.first_height)?;
        writeln!(f, "Digest      {}", self.digest)?;
        writeln!(f, "Protocol    {}", self.protocol_version)?;
        write!(f, "Validators  {}", self.validators.len())?;
        if let Some(pending) = &self.pending {
            write!(f, "\nPending     decree {}", pending.decree.serial)?;
        }
        for HandOver { plan, .. } in self.hand_overs.iter().map(Arc::as_ref) {
            let (ended, height, time) = (plan.epoch() - 1, plan.base.height, plan.base.timestamp);
            write!(f, "\nEpoch {ended} ended at height {height}, of {}.", Time(time))?;
            if plan.base.epoch() < ended {
                write!(f, " That height is of epoch {}.", plan.base.epoch())?;
            }
            for venue in plan.suspends.iter().chain(plan.suspends_accounts.iter()) {
                write!(f, " Its hand-over suspended venue {venue}.")?;
            }
            if plan.gives_up {
                write!(f, " Any payments above that, or on a fork below it, were GIVEN UP.")?;
            }
        }
        if !self.current {
            write!(
                f,
                "\nFewer than a quorum answered, so this is NOT known to be the newest epoch."
            )?;
        }
        Ok(())
    }
}
