//! `tidewater epochs`, and what every command that verifies may be told of hand-overs.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, thread};

use serde::Serialize;
use tidewater_books::Time;
use tidewater_client::{Client, Error};
use tidewater_settings::{KeyFile, load_epochs};
use tidewater_types::api::Identity;
use tidewater_types::state::Pending;
use tidewater_types::{
    Ancestry, Chain, Digest, Epoch, HandOver, Header, Height, ProofError, ValidatorId, VenueId,
};

use crate::output::{Failure, Format};
use crate::venue::{Caller, Genesis, block_on, known_venue};

/// How many heights below the last base are proved unasked. Their digests take 2 MB as JSON.
const USUAL_ANCESTRY: u64 = 1 << 15;

/// What is known of hand-overs before any validator is asked.
#[derive(clap::Args)]
pub struct Known {
    /// The chain's hand-overs, as `tidewater epochs --json` prints them. They are verified. Only a
    /// command that reaches no validator needs this.
    #[arg(long, value_name = "FILE")]
    epochs: Option<PathBuf>,
    /// Believes only the history that has the hand-over with this digest.
    #[arg(long, value_name = "DIGEST", value_parser = parse_digest)]
    trust: Option<Digest>,
}

fn parse_digest(text: &str) -> Result<Digest, &'static str> {
    serde_json::from_value(text.trim().into()).or(Err("a digest is 64 hexadecimal digits"))
}

impl Known {
    /// Tells a chain that has only its genesis.
    pub fn tell(&self, chain: Chain) -> Result<Arc<Chain>, Failure> {
        self.trust.into_iter().for_each(|digest| chain.trust(digest));
        self.epochs.iter().try_for_each(|path| load_epochs(path, &chain))?;
        Ok(Arc::new(chain))
    }
}

/// Has `chain` follow the hand-overs of whichever validators can be reached.
pub fn follow(chain: &Arc<Chain>, identity: Option<Identity>) -> Result<(), Failure> {
    block_on(async { Ok(client_of(chain, identity)?.follow_epochs().await?) })
}

/// Reads a venue's key or a read key. If `chain` does not have it, a later epoch may.
pub fn load_identity(path: &Path, chain: &Chain) -> Result<Identity, Failure> {
    follow_for_key(path, chain, read_timeout())?;
    Ok(KeyFile::load_identity(path, chain)?)
}

/// Asks for hand-overs, unless the key in this file is known already. In an outage it goes on asking
/// for `patience`.
pub fn follow_for_key(path: &Path, chain: &Chain, patience: Duration) -> Result<(), Failure> {
    let file = KeyFile::load(path)?;
    let identity = Identity::unplaced(file.key.clone(), file.delegation.clone());
    let is_known = || !file.suits(chain) || file.clone().identity(chain).is_some();
    follow_until(is_known, &path.display().to_string(), chain, Some(identity), patience)
}

/// The venue with this number. If `chain` does not have it, a later epoch may.
pub fn find_venue(
    chain: &Chain,
    identity: Option<Identity>,
    venue: u16,
) -> Result<VenueId, Failure> {
    let is_known = || known_venue(chain, venue).is_ok();
    follow_until(is_known, &format!("venue {venue}"), chain, identity, read_timeout())?;
    known_venue(chain, venue)
}

/// How long a command that has no `--timeout` waits for validators.
pub fn read_timeout() -> Duration {
    tidewater_client::Options::default().read_timeout
}

/// Asks for hand-overs until `what` is known, or a quorum has shown that none brings it in.
fn follow_until(
    is_known: impl Fn() -> bool + Sync,
    what: &str,
    chain: &Chain,
    identity: Option<Identity>,
    patience: Duration,
) -> Result<(), Failure> {
    if is_known() {
        return Ok(());
    }
    let latest = chain.latest().into();
    let ask = async {
        match client_of(&latest, identity)?.follow_until(&is_known, patience).await {
            Err(why @ (Error::Unanswered { .. } | Error::NoQuorum(_))) => {
                let message = format!(
                    "{what} is not in the genesis, and the validators could not say whether a \
                     hand-over has brought it in ({why}). Try again, or pass --epochs"
                );
                Err(Failure::new(why.code(), message))
            }
            // If it is still unknown, the caller says so.
            asked => Ok(asked?),
        }
    };
    // Some commands read their key inside a runtime, and one thread cannot run two.
    thread::scope(|scope| scope.spawn(|| block_on(ask)).join()).expect("asking does not panic")
}

/// Asks the validators whether a verified header is of the chain's history.
pub fn upholds(
    chain: &Arc<Chain>,
    identity: Option<Identity>,
    header: &Header,
) -> Result<bool, Failure> {
    block_on(async {
        let client = client_of(chain, identity)?;
        // With no network this fails at once, where a read would go on trying.
        client.ask_for_hand_overs().await?;
        Ok(client.upholds(header).await?)
    })
}

/// [`Chain::leads_on`], or else what the validators can show.
pub fn leads_on(chain: &Arc<Chain>, identity: Option<Identity>, header: &Header) -> Option<bool> {
    chain.leads_on(header.into()).or_else(|| upholds(chain, identity, header).ok())
}

/// A client that dials only the validators that it asks.
pub fn client_of(chain: &Arc<Chain>, identity: Option<Identity>) -> Result<Client, Error> {
    Client::unsurveyed(chain.clone(), tidewater_client::Options { identity, ..Default::default() })
}

/// The failure for a proof in a file, if hand-overs are why it does not count.
pub fn explain(file: impl fmt::Display, why: ProofError) -> Option<Failure> {
    let code = why.hand_over_code()?;
    let advice = match why {
        ProofError::GivenUp { .. } => "Nothing that it shows is of the chain's history",
        ProofError::Unanchored(_) => "Make it again",
        ProofError::RivalHandOver(_) => "Ask its operators which to pass as --trust",
        ProofError::Refutes(_) => "Keep it, and show it to the chain's operators",
        _ => "Pass --epochs, with what `tidewater epochs --json` prints",
    };
    Some(Failure::new(code, format!("{file} does not count, since {why}. {advice}")))
}

#[derive(clap::Args)]
pub struct Options {
    /// With --json, proves the digest of each ended epoch's height from this one on, or fails. By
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
    let chain = options.genesis.load()?;
    let client = client_of(&chain, options.caller.identity(&chain)?)?;
    let current = match client.ask_for_hand_overs().await {
        Err(Error::Unanswered { .. }) if options.genesis.known.epochs.is_some() => false,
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
    } else if current && options.format.json {
        let recent = client.fetch_ancestry(chain.base_height() - USUAL_ANCESTRY);
        _ = tokio::time::timeout(read_timeout(), recent).await;
    }
    Ok(Report {
        epoch: chain.epoch(),
        digest: chain.epoch_id(),
        protocol_version: chain.version(),
        first_height,
        validators: chain.charter().validators.iter().map(|&(id, _)| id).collect(),
        pending,
        current,
        hand_overs: chain.hand_overs(),
        ancestry: chain.ancestry(),
    })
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
