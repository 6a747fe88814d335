//! `tidewater audit`: replays the whole log on one thread, and checks all of it.
//!
//! The log comes through the API, so anyone can audit a validator while it runs, or else from
//! exported files. Either source checks each height's certificate, and its parts against its header.
//! It gives a height of an epoch that has ended only once that chains to the hand-over, so what retired
//! keys forge is blamed on the source and not on the chain. The [`Auditor`] checks the rest.

mod auditor;
#[cfg(test)]
mod tests;

use std::fmt;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;
use tidewater_books::Time;
use tidewater_client::{Client, Fault, LogStart, Remote};
use tidewater_node::{opening_state, save_accounts, survey_accounts};
use tidewater_types::api::Code;
use tidewater_types::{AccountsFile, Digest, Epoch, Height, HeightRecord, Timestamp, ValidatorId};

use self::auditor::{Auditor, Difference};
use super::cannot_write;
use super::contribution::api_url;
use super::history::Reader;
use crate::output::{Failure, Format};
use crate::venue::{Caller, Genesis, Offline, Unchecked, present};

/// How many requests in a row may bring no height before the audit gives up.
const ATTEMPTS: usize = 3;
const PAUSE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    genesis: Genesis,
    /// The opening accounts, if the genesis names a file of them.
    #[arg(long, value_name = "FILE", default_value = "accounts.csv")]
    accounts: PathBuf,
    /// The validator whose log to read. It must hold every height, as an archive validator does.
    #[arg(long, value_name = "NUMBER", required_unless_present = "history")]
    validator: Option<u16>,
    #[command(flatten)]
    caller: Caller,
    /// Where to reach it, in place of its URL in the genesis. At its `operator_listen` no key is
    /// needed.
    #[arg(long, value_name = "URL", value_parser = api_url)]
    api: Option<String>,
    /// Reads exported history instead. On a chain with no council, or with `--offline`, that needs no network.
    #[arg(long, value_name = "FOLDER", conflicts_with = "validator")]
    history: Option<PathBuf>,
    /// The last height to check, which a validator is waited for. By default it is the present,
    /// which other validators are asked for too, or the end of the exported history.
    #[arg(long, value_name = "HEIGHT", value_parser = clap::value_parser!(u64).range(1..))]
    to_height: Option<u64>,
    #[command(flatten)]
    offline: Offline,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Args)]
pub struct Export {
    /// The file to write, in the form that `genesis assemble --accounts` takes.
    out: PathBuf,
    #[command(flatten)]
    audit: Options,
}

#[derive(Serialize)]
struct Passed {
    heights: Height,
    /// That of the last height.
    epoch: Epoch,
    transactions: u64,
    timestamp: Timestamp,
    header: Digest,
    state_root: Digest,
    #[serde(flatten)]
    unchecked: Unchecked,
    #[serde(skip_serializing_if = "Option::is_none")]
    exported: Option<AccountsFile>,
}

impl fmt::Display for Passed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}No difference in heights 1 to {}.", self.unchecked, self.heights)?;
        writeln!(f, "Up to         {}", Time(self.timestamp))?;
        writeln!(f, "Transactions  {}", self.transactions)?;
        if self.epoch > Epoch(0) {
            writeln!(f, "Last epoch    {}", self.epoch)?;
        }
        writeln!(f, "Last header   {}", self.header)?;
        write!(f, "State root    {}", self.state_root)?;
        self.exported.iter().try_for_each(|file| write!(f, "\nExported      {file}"))
    }
}

impl From<Difference> for Failure {
    fn from(difference: Difference) -> Self {
        Self::new("audit_difference", difference)
    }
}

pub fn run(options: &Options) -> ExitCode {
    options.format.finish(audit(options, None))
}

pub fn export(options: &Export) -> ExitCode {
    options.audit.format.finish(audit(&options.audit, Some(&options.out)))
}

/// Only a state that has matched its certified root is ever exported.
fn audit(options: &Options, export_to: Option<&Path>) -> Result<Passed, Failure> {
    if let Some(path) = export_to.filter(|path| path.exists()) {
        return Err(cannot_write(path, ErrorKind::AlreadyExists.into()));
    }
    let mut access = options.caller.access(&options.genesis)?;
    let (chain, last) = (access.known.chain_at(Height(0)).clone(), options.to_height.map(Height));
    let mut auditor = Auditor::new(&chain, opening_state(&chain, &options.accounts)?);
    let unchecked = options.offline.unchecked(&access);
    if let Some(folder) = options.history.as_ref().filter(|_| !unchecked.epoch_unconfirmed) {
        audit_files(&mut auditor, access.history(folder, Some(Height(1)))?, last)?;
    } else if let Some(folder) = &options.history {
        let reader = Reader::open_offline(folder, &access.known, Some(Height(1)))?;
        access.known = reader.epochs().clone();
        access.check_trusted()?;
        audit_files(&mut auditor, reader, last)?;
    } else {
        let id = ValidatorId(options.validator.expect("one of the two is required"));
        access.options.urls.extend(options.api.clone().map(|url| (id, url)));
        access.unsurveyed(!unchecked.epoch_unconfirmed, async |client| {
            audit_validator(&mut auditor, &client, id, last, unchecked).await
        })?;
    }

    let export = |path| save_accounts(path, auditor.state()).and_then(|()| survey_accounts(path));
    let header = auditor.last().expect("at least one height was asked for");
    Ok(Passed {
        heights: header.height,
        epoch: header.epoch,
        transactions: header.next_position().0,
        timestamp: header.timestamp,
        header: header.digest(),
        state_root: header.state,
        unchecked,
        exported: export_to.map(export).transpose()?,
    })
}

fn audit_files(
    auditor: &mut Auditor,
    mut reader: Reader,
    last: Option<Height>,
) -> Result<(), Failure> {
    let (held, last) = (reader.last(), last.unwrap_or(reader.last()));
    if held < last {
        return Err(Failure::new("not_held", format!("the history ends at height {held}")));
    }
    let progress = progress_bar(last);
    while auditor.next_height() <= last {
        check(auditor, &reader.next()?.expect("it gives every height up to its last"))?;
        progress.inc(1);
    }
    Ok(())
}

async fn audit_validator(
    auditor: &mut Auditor,
    client: &Client,
    id: ValidatorId,
    last: Option<Height>,
    unchecked: Unchecked,
) -> Result<(), Failure> {
    let chain = client.chain();
    if !chain.committee().contains(id) {
        let message = format!("there is no validator {id} in epoch {}", chain.epoch());
        return Err(Failure::new("not_in_genesis", message));
    }
    let remote = client.validator(id);
    let remote =
        if unchecked.epoch_unconfirmed { remote.without_confirming_the_epoch() } else { remote };
    check_chain(&remote, id, chain.id()).await?;
    let last = match last {
        Some(height) => height,
        None => present(client, "--to-height").await?,
    };

    let progress = progress_bar(last);
    let mut attempts = 0;
    while auditor.next_height() <= last {
        let from = auditor.next_height();
        let Err(fault) = follow(&remote, auditor, last, &progress).await? else { continue };
        attempts = if auditor.next_height() > from { 1 } else { attempts + 1 };
        if attempts == ATTEMPTS || matches!(fault, Fault::False(_) | Fault::Garbled(_)) {
            return Err(explain(fault, id, auditor.next_height()));
        }
        tokio::time::sleep(PAUSE).await;
    }
    Ok(())
}

fn check(auditor: &mut Auditor, record: &HeightRecord) -> Result<(), Failure> {
    if let Some(version) = auditor.lacks_version() {
        let message = format!(
            "there is no difference below height {}, where the chain goes on under version {version} of \
             the protocol, which this program lacks; upgrade it",
            record.height()
        );
        return Err(Failure::new("upgrade_needed", message));
    }
    Ok(auditor.check(record)?)
}

/// So that the wrong genesis is not blamed on the validator. It may keep its status for its operator.
async fn check_chain(remote: &Remote, id: ValidatorId, chain: Digest) -> Result<(), Failure> {
    let status = match remote.status().await {
        Err(fault) if fault.code() == Some(Code::UnknownPath) => return Ok(()),
        status => status.map_err(|fault| explain(fault, id, Height(1)))?,
    };
    if status["chain"] != chain.to_string().as_str() {
        let message = format!("validator {id} is on chain {}; check the genesis", status["chain"]);
        return Err(Failure::new("wrong_chain", message));
    }
    Ok(())
}

/// Checks the heights of one response. The inner error is worth another request, and the outer not.
async fn follow(
    remote: &Remote,
    auditor: &mut Auditor,
    last: Height,
    progress: &ProgressBar,
) -> Result<Result<(), Fault>, Failure> {
    let from = auditor.next_height();
    let mut heights = match remote.log(LogStart::Height(from), PAUSE).await {
        Ok(heights) => heights,
        Err(fault) => return Ok(Err(fault)),
    };
    while auditor.next_height() <= last {
        match heights.next().await {
            Ok(Some(record)) => check(auditor, &record)?,
            Ok(None) if auditor.next_height() > from => break,
            Ok(None) => return Ok(Err(Fault::TimedOut)),
            Err(fault) => return Ok(Err(fault)),
        }
        progress.inc(1);
    }
    Ok(Ok(()))
}

/// None of these is a fault of the chain: only what `f + 1` have signed can be a [`Difference`].
fn explain(fault: Fault, id: ValidatorId, height: Height) -> Failure {
    match fault {
        Fault::False(_) | Fault::Garbled(_) => Failure::new(
            "false_log",
            format!("validator {id} was asked for height {height}, and {fault}; audit another"),
        ),
        _ if fault.code() == Some(Code::NotHeld) => Failure::new(
            "not_held",
            format!("validator {id} does not hold height {height}; audit an archive validator"),
        ),
        Fault::Refused(refusal) if refusal.code == Code::CredentialRequired => {
            Failure::new("credential_required", refusal)
        }
        _ => Failure::new("unanswered", format!("validator {id} gave no height {height}: {fault}")),
    }
}

/// It draws on standard error, and only if that is a terminal.
fn progress_bar(last: Height) -> ProgressBar {
    let style = ProgressStyle::with_template("{wide_bar} height {pos} of {len}, {eta} left");
    ProgressBar::new(last.0).with_style(style.expect("the template is valid"))
}
