//! `tidewater audit`: replays the log on one thread, from the genesis or from a certified
//! checkpoint, and checks all of it.
//!
//! The log comes through the API, so anyone can audit a validator while it runs, or else from
//! exported files. Either source checks each height's certificate, and its parts against its header.
//! The [`Auditor`] checks the rest.

mod auditor;
mod checkpoint;
mod newest;
#[cfg(test)]
mod tests;

use std::fmt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use indicatif::ProgressBar;
use serde::Serialize;
use tidewater_books::Time;
use tidewater_client::{Class, Client, Fault, LogStart, Remote};
use tidewater_node::{load_chain, opening_state, save_accounts, survey_accounts};
use tidewater_types::api::Code;
use tidewater_types::{AccountsFile, Chain, Digest, Epoch, Height, Timestamp, ValidatorId};

use self::auditor::{Auditor, Difference};
use crate::chain::{Caller, Known, present};
use crate::contribution::api_url;
use crate::council::{Decided, to_carry_over};
use crate::files::refuse_to_replace;
use crate::history_folder::Reader;
use crate::output::{Failure, Format};
use crate::progress;

/// How many requests in a row may bring no height before the audit gives up.
const ATTEMPTS: usize = 3;
const PAUSE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Options {
    /// The genesis file.
    #[arg(long, value_name = "FILE", default_value = "genesis.toml")]
    genesis: PathBuf,
    #[command(flatten)]
    known: Known,
    /// The opening accounts, if the genesis names a file of them.
    #[arg(long, value_name = "FILE", default_value = "accounts.csv")]
    accounts: PathBuf,
    /// The validator whose log to read.
    #[arg(long, value_name = "NUMBER", required_unless_present = "history")]
    validator: Option<u16>,
    #[command(flatten)]
    caller: Caller,
    /// Where to reach it, in place of its URL in the genesis. At its `operator_listen` no key is
    /// needed.
    #[arg(long, value_name = "URL", value_parser = api_url)]
    api: Option<String>,
    /// Reads exported history instead, with no network.
    #[arg(long, value_name = "FOLDER", conflicts_with = "validator")]
    history: Option<PathBuf>,
    /// Where the replay starts. By default an audit starts from the genesis, and an export from a
    /// checkpoint.
    #[arg(long, value_name = "START", conflicts_with = "history")]
    from: Option<Start>,
    /// The last height to check, which a validator is waited for. By default it is the present,
    /// which other validators are asked for too, or the end of the exported history.
    #[arg(long, value_name = "HEIGHT", value_parser = clap::value_parser!(u64).range(1..))]
    to_height: Option<u64>,
    #[command(flatten)]
    format: Format,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Start {
    /// Height 1. The validator must hold every height, as an archive does.
    Genesis,
    /// The validator's newest checkpoint, whose state its certificate vouches for. If it has none at
    /// or below the last height, the genesis.
    Checkpoint,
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
    /// The first height that was replayed. The state before it is a certified checkpoint's, or the
    /// genesis.
    from_height: Height,
    /// The last height.
    heights: Height,
    transactions: u64,
    timestamp: Timestamp,
    header: Digest,
    state_root: Digest,
    /// That of the last height.
    epoch: Epoch,
    /// False if exported history ends before it shows which side of a possible fork it is on,
    /// or if too few validators answered to rule out a hand-over. It is null for exported history
    /// unless `--epochs` ends its epoch, or `--trust` names that epoch or a later one.
    anchored: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    exported: Option<AccountsFile>,
    #[serde(skip_serializing_if = "Option::is_none")]
    council: Option<Decided>,
}

impl fmt::Display for Passed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.from_height > Height(1) {
            let checkpoint = self.from_height - 1;
            writeln!(f, "Heights 1 to {checkpoint} were NOT replayed: their state is certified.")?;
        }
        if self.from_height <= self.heights {
            writeln!(f, "No difference in heights {} to {}.", self.from_height, self.heights)?;
        }
        if self.anchored.is_none() {
            writeln!(
                f,
                "They are NOT KNOWN to be anchored: the files may hide a hand-over that gave them \
                 up, or retired their signers. Pass a later --epochs, or --trust the newest epoch."
            )?;
        } else if self.anchored == Some(false) {
            writeln!(
                f,
                "They are NOT ANCHORED: a hand-over may have given them up. Audit again with a \
                 quorum of validators in reach, or up to the end of their epoch."
            )?;
        }
        writeln!(f, "Up to         {}", Time(self.timestamp))?;
        writeln!(f, "Transactions  {}", self.transactions)?;
        writeln!(f, "Last header   {}", self.header)?;
        write!(f, "State root    {}", self.state_root)?;
        self.council.iter().try_for_each(|decided| write!(f, "\n{decided}"))?;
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

/// What is known of the last height that was audited.
struct Standing {
    /// Its epoch has not ended, or it is shown to lead to the base.
    leads_on: bool,
    /// And no hand-over can be hidden. It is `None` if nobody could be asked.
    anchored: Option<bool>,
}

/// Only a state that has matched its certified root is ever exported.
fn audit(options: &Options, export_to: Option<&Path>) -> Result<Passed, Failure> {
    export_to.map_or(Ok(()), refuse_to_replace)?;
    let chain = options.known.tell(load_chain(&options.genesis)?)?;
    let last = options.to_height.map(Height);
    let (mut auditor, Standing { leads_on, anchored }) = if let Some(folder) = &options.history {
        let mut auditor = from_genesis(&chain, options)?;
        chain.doubt_later_hand_overs();
        let leads_on = audit_files(&mut auditor, &chain, folder, last)?;
        let epoch = auditor.last().expect("at least one height was asked for").epoch();
        (auditor, Standing { leads_on, anchored: chain.placement(epoch, leads_on).anchored })
    } else {
        let usual = if export_to.is_some() { Start::Checkpoint } else { Start::Genesis };
        let id = ValidatorId(options.validator.expect("one of the two is required"));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let runtime = runtime.map_err(|error| Failure::new("system", error))?;
        let start = options.from.unwrap_or(usual);
        runtime.block_on(audit_validator(&chain, id, start, export_to.is_some(), options))?
    };
    if export_to.is_some() {
        auditor.end_ids();
        auditor.retire_numbers();
        auditor.clear_lapsed_pledges();
    }
    let council = Decided::of(&chain, auditor.state(), auditor.last());
    let export = |path| {
        let decisions = to_carry_over(&chain, auditor.state(), auditor.last());
        progress::during("Writing the accounts", || {
            save_accounts(path, auditor.state(), &decisions)?;
            survey_accounts(path).map(|(file, _)| file)
        })
    };
    let header = auditor.last().expect("at least one height was asked for");
    // The file outlives this report, and could not say so itself.
    if export_to.is_some() && !leads_on {
        let message = format!(
            "nothing shows that height {} leads to the end of its epoch, so these \
             balances may never have been the chain's. Export with an archive as --validator",
            header.height
        );
        return Err(Failure::new("unanchored", message));
    }
    Ok(Passed {
        from_height: auditor.first_height(),
        heights: header.height,
        transactions: header.next_position().0,
        timestamp: header.timestamp,
        header: header.digest(),
        state_root: header.state,
        epoch: header.epoch(),
        anchored,
        exported: export_to.map(export).transpose()?,
        council,
    })
}

fn from_genesis<'a>(chain: &'a Chain, options: &Options) -> Result<Auditor<'a>, Failure> {
    progress::during("Reading the opening accounts", || {
        Ok(Auditor::new(chain, opening_state(chain, &options.accounts)?))
    })
}

/// Also says whether the last height [leads on](Standing::leads_on).
fn audit_files(
    auditor: &mut Auditor<'_>,
    chain: &Arc<Chain>,
    folder: &Path,
    last: Option<Height>,
) -> Result<bool, Failure> {
    let mut reader = Reader::open(folder, chain.clone(), Some(Height(1)))?;
    let (held, last) = (reader.last(), last.unwrap_or(reader.last()));
    if held < last {
        return Err(Failure::new("not_held", format!("the history ends at height {held}")));
    }
    let progress = progress::heights(auditor.next_height(), Some(last));
    while auditor.next_height() <= last {
        auditor.check(&reader.next()?.expect("it gives every height up to its last"))?;
        progress.inc(1);
    }
    let header = auditor.last().expect("at least one height was asked for");
    reader.leads_on(*header)
}

async fn audit_validator<'a>(
    chain: &'a Arc<Chain>,
    id: ValidatorId,
    start: Start,
    exports: bool,
    options: &Options,
) -> Result<(Auditor<'a>, Standing), Failure> {
    // A wrong file of accounts is named before any validator is asked.
    let opening = (start == Start::Genesis).then(|| from_genesis(chain, options)).transpose()?;
    crate::chain::find_validator(chain, options.caller.identity(chain)?, id)?;
    let client = connect(chain.clone(), options)?;
    let remote = client.validator(id);
    if let Err(failure) = check_chain(&remote, id, chain.id()).await {
        return Err(unless_it_has_left(failure, id, &client).await);
    }
    client.follow_epochs().await?;
    let is_confirmed = client.knows_newest_epoch()
        || options.api.is_some() && newest::is_running(&remote, chain).await;
    let to_height = options.to_height.map(Height);
    let mut auditor = match opening {
        Some(auditor) => auditor,
        None => match checkpoint::fetch(&remote, chain, to_height).await {
            Ok(Some((header, state))) => Auditor::after(chain, header, state),
            Ok(None) => from_genesis(chain, options)?,
            Err(fault) => return Err(explain_checkpoint(fault, id)),
        },
    };
    let last = match to_height {
        Some(height) => height,
        None => present(&client, "--to-height").await?,
    };

    if exports && !is_confirmed {
        newest::rule_out_a_hand_over(&client).await?;
    }

    let progress = progress::heights(auditor.next_height(), Some(last));
    let mut attempts = 0;
    while auditor.next_height() <= last {
        let from = auditor.next_height();
        let Err(fault) = follow(&remote, &mut auditor, last, &progress).await? else { continue };
        attempts = if auditor.next_height() > from { 1 } else { attempts + 1 };
        if attempts == ATTEMPTS || matches!(fault, Fault::False(_) | Fault::Garbled(_)) {
            return Err(explain(fault, id, auditor.next_height()));
        }
        tokio::time::sleep(PAUSE).await;
    }
    let header = auditor.last().expect("at least one height was asked for");
    let leads_on = match chain.leads_on(header.into()) {
        Some(leads_on) => leads_on,
        None => client.upholds(header).await.unwrap_or(false),
    };
    Ok((auditor, Standing { leads_on, anchored: Some(leads_on && is_confirmed) }))
}

fn connect(chain: Arc<Chain>, options: &Options) -> Result<Client, Failure> {
    let identity = options.caller.identity(&chain)?;
    let urls = options.validator.map(ValidatorId).zip(options.api.clone()).into_iter().collect();
    let options = tidewater_client::Options { identity, urls, ..Default::default() };
    Ok(Client::unsurveyed(chain, options)?)
}

/// A validator that has left is stopped for good, so its silence is no reason to try again.
async fn unless_it_has_left(failure: Failure, id: ValidatorId, client: &Client) -> Failure {
    if failure.code != "unanswered" {
        return failure;
    }
    _ = client.ask_for_hand_overs().await;
    if client.chain().latest().seat_of(id).is_some() {
        return failure;
    }
    let seated = crate::chain::seated(client.chain());
    let message = format!(
        "{failure}. It has no seat any more, so audit one of {seated}",
        failure = failure.message
    );
    Failure { message, class: Some(Class::Person), ..failure }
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
    // No certificate shows whose `operator_listen` it is.
    if let Some(other) = status["validator"].as_u64().filter(|it| *it != u64::from(id.0)) {
        let message = format!("that address is validator {other}'s, and not {id}'s; check --api");
        return Err(Failure::new("wrong_validator", message));
    }
    Ok(())
}

/// Checks the heights of one response. The inner error is worth another request, and the outer not.
async fn follow(
    remote: &Remote,
    auditor: &mut Auditor<'_>,
    last: Height,
    progress: &ProgressBar,
) -> Result<Result<(), Fault>, Difference> {
    let from = auditor.next_height();
    let mut heights = match remote.log(LogStart::Height(from), PAUSE).await {
        Ok(heights) => heights,
        Err(fault) => return Ok(Err(fault)),
    };
    while auditor.next_height() <= last {
        match heights.next().await {
            Ok(Some(record)) => auditor.check(&record)?,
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
            format!(
                "validator {id} does not hold height {height}; audit an archive validator, or pass \
                 `--from checkpoint` to start from this one's newest checkpoint"
            ),
        ),
        Fault::Refused(refusal) if refusal.code == Code::CredentialRequired => {
            Failure::new("credential_required", refusal)
        }
        Fault::Refused(refusal) if refusal.code == Code::NotPermitted => {
            Failure::new("not_permitted", refusal)
        }
        _ => Failure::new("unanswered", format!("validator {id} gave no height {height}: {fault}")),
    }
}

fn explain_checkpoint(fault: Fault, id: ValidatorId) -> Failure {
    let code = match &fault {
        Fault::False(_) | Fault::Garbled(_) => "false_log",
        Fault::Refused(refusal) if refusal.code == Code::CredentialRequired => {
            return Failure::new("credential_required", refusal);
        }
        Fault::Refused(refusal) if refusal.code == Code::NotPermitted => {
            return Failure::new("not_permitted", refusal);
        }
        _ => "unanswered",
    };
    let problem = format!("validator {id} was asked for its checkpoint, and {fault}");
    Failure::new(code, format!("{problem}; try again, or try another"))
}
