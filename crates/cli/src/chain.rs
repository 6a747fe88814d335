//! How a command finds its chain: the genesis, the hand-overs since, who is asking, and a client.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, thread};

use tidewater_client::{Class, Client, Error, Options};
use tidewater_node::load_chain;
use tidewater_settings::{KeyFile, load_epochs};
use tidewater_types::api::Identity;
use tidewater_types::{Chain, Digest, Header, Height, ProofError, ValidatorId, VenueId};

use crate::output::Failure;

/// Which chain.
#[derive(clap::Args)]
pub struct Genesis {
    /// The chain's genesis file, which names the validators and their keys.
    #[arg(long, value_name = "FILE", default_value = "genesis.toml")]
    genesis: PathBuf,
    #[command(flatten)]
    pub known: Known,
}

impl Genesis {
    pub fn load(&self) -> Result<Arc<Chain>, Failure> {
        self.load_with_epochs(&Vec::from_iter(self.known.epochs.as_deref()))
    }

    /// The same with these files in place of `--epochs`.
    pub fn load_with_epochs(&self, files: &[&Path]) -> Result<Arc<Chain>, Failure> {
        let chain = load_chain(&self.genesis).map_err(|error| match self.genesis.try_exists() {
            Ok(false) => Failure::new(error.code(), format!("{error}; name it with `--genesis`")),
            _ => error.into(),
        })?;
        self.known.tell_from(files, chain)
    }

    /// The same for a command that asks nobody. It also follows any `epochs.json` beside the genesis.
    pub fn load_offline(&self) -> Result<Arc<Chain>, Failure> {
        let (chain, beside) = (self.load()?, self.genesis.with_file_name("epochs.json"));
        match beside.exists().then(|| load_epochs(&beside, &chain)) {
            Some(Err(rival)) if rival.code() == "forked" => return Err(rival.into()),
            // Nobody has asked for it, and an answer says which epochs it rests on.
            Some(Err(why)) => _ = writeln!(io::stderr(), "warning: {why}. It is passed over"),
            Some(Ok(())) | None => {}
        }
        Ok(chain)
    }
}

/// Who is reading.
#[derive(clap::Args)]
pub struct Caller {
    /// The file of a venue's key, a read key or an auditor's. Without one you are a stranger, who
    /// may read only a test chain, and slowly.
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
}

impl Caller {
    pub fn identity(&self, chain: &Chain) -> Result<Option<Identity>, Failure> {
        self.key.as_ref().map(|path| load_identity(path, chain)).transpose()
    }
}

/// Connects to the chain, and does one job with the client.
pub fn with_client<T>(
    chain: Arc<Chain>,
    identity: Option<Identity>,
    job: impl AsyncFnOnce(Client) -> Result<T, Failure>,
) -> Result<T, Failure> {
    let options = Options { identity, ..Options::default() };
    block_on(async { job(Client::connect(chain, options).await?).await })
}

/// The height of the present. `flag` is how the command can be given a height instead.
pub async fn present(client: &Client, flag: &str) -> Result<Height, Failure> {
    let latest = client.latest_header().await.map_err(|error| {
        Failure::new(
            error.code(),
            format!("{error}. To stop at a height of your choice, pass {flag}"),
        )
    })?;
    Ok(latest.header.height)
}

pub fn block_on<T>(job: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let runtime = runtime.map_err(|error| Failure::new("system", error))?;
    let ending = runtime.block_on(job);
    // Dropping it would wait for ever for a disk that hangs, and the failure would never be told.
    runtime.shutdown_timeout(Duration::from_secs(2));
    ending
}

pub fn known_venue(chain: &Chain, venue: u16) -> Result<VenueId, Failure> {
    let unknown = || {
        Failure::new(
            "unknown_venue",
            format!("venue {venue} is not in the genesis; if it was admitted later, pass --epochs"),
        )
    };
    chain
        .latest()
        .charter()
        .venues
        .get(usize::from(venue))
        .map(|_| VenueId(venue))
        .ok_or_else(unknown)
}

/// What is known of hand-overs before any validator is asked.
#[derive(clap::Args)]
pub struct Known {
    /// The chain's hand-overs, as `tidewater epochs --out` saves them. They are verified. Only a
    /// command that reaches no validator needs this.
    #[arg(long, value_name = "FILE")]
    pub epochs: Option<PathBuf>,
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
        self.tell_from(&Vec::from_iter(self.epochs.as_deref()), chain)
    }

    fn tell_from(&self, files: &[&Path], chain: Chain) -> Result<Arc<Chain>, Failure> {
        self.trust.into_iter().for_each(|digest| chain.trust(digest));
        files.iter().try_for_each(|path| load_epochs(path, &chain))?;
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

/// Fails unless some epoch has had a validator with this number. One that `chain` lacks may.
pub fn find_validator(
    chain: &Chain,
    identity: Option<Identity>,
    id: ValidatorId,
) -> Result<(), Failure> {
    let is_known = || chain.last_entry(id).is_some();
    follow_until(is_known, &format!("validator {id}"), chain, identity, Duration::ZERO)?;
    known_validator(chain, id)
}

/// The same, without asking anyone.
pub fn known_validator(chain: &Chain, id: ValidatorId) -> Result<(), Failure> {
    chain.last_entry(id).map(drop).ok_or_else(|| {
        let seated = seated(chain);
        let message = format!(
            "there is no validator {id}; they are {seated}, and a later one needs --epochs"
        );
        Failure::new("not_in_genesis", message)
    })
}

/// The numbers of the latest known committee, for a message.
pub fn seated(chain: &Chain) -> String {
    Vec::from_iter(chain.latest().entries().map(|(id, _)| id.to_string())).join(", ")
}

/// How long a command that has no `--timeout` waits for validators.
pub fn read_timeout() -> Duration {
    Options::default().read_timeout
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
    Client::unsurveyed(chain.clone(), Options { identity, ..Default::default() })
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

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let class = Some(error.class()).filter(|&class| class != Class::of(error.code()));
        Self { class, ..Self::new(error.code(), error) }
    }
}
