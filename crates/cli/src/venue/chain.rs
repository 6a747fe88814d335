//! Which chain a command is about, how much of its epochs is known, and who is calling.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidewater_client::{Client, EpochsFile, Error, Options};
use tidewater_node::{KeyFile, load_chain};
use tidewater_types::api::Identity;
use tidewater_types::{Chain, Digest, Epoch, Epochs, HandOver, Height, ProofError, VenueId};

use super::known_venue;
use crate::operator::history::Reader;
use crate::output::Failure;

/// Which chain.
#[derive(Clone, clap::Args)]
pub struct Genesis {
    /// The chain's genesis file, which names the first validators and their keys.
    #[arg(long, value_name = "FILE", default_value = "genesis.toml")]
    genesis: PathBuf,
    #[command(flatten)]
    following: Following,
}

/// Where its hand-overs are, and which is trusted.
#[derive(Clone, clap::Args)]
pub struct Following {
    /// A cache of the hand-overs, which lead from the genesis to the present validators. It is
    /// verified when read, and a command that asks the validators keeps it up to date.
    #[arg(long, value_name = "FILE")]
    epochs: Option<PathBuf>,
    /// The digest of a recent hand-over, from a member whom you trust: see `tidewater epochs`.
    /// Nothing is believed unless the hand-overs lead through it.
    #[arg(long, value_name = "DIGEST", value_parser = digest)]
    trust: Option<Digest>,
}

/// Whether a command that is handed a file may do without the validators.
#[derive(clap::Args)]
pub struct Offline {
    /// Does not ask the validators whether an epoch has ended, so retired keys could have forged what
    /// is shown. A chain with no council has no such keys, and is never asked.
    #[arg(long)]
    offline: bool,
}

/// What a report says if `--offline` has left a check out.
#[derive(Clone, Copy, Default, serde::Serialize)]
pub struct Unchecked {
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub epoch_unconfirmed: bool,
}

impl Offline {
    pub fn unchecked(&self, access: &Access) -> Unchecked {
        Unchecked { epoch_unconfirmed: self.offline && access.has_council() }
    }

    pub fn must_ask(&self, access: &Access) -> bool {
        !self.offline && access.has_council()
    }
}

impl std::fmt::Display for Unchecked {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let warning = "NOT CHECKED: whether retired keys of validators have forged this. Run it without \
                       --offline to find out.\n";
        f.write_str(if self.epoch_unconfirmed { warning } else { "" })
    }
}

/// Who is reading.
#[derive(clap::Args)]
pub struct Caller {
    /// A venue's key file, or a read key's. Without one you are a stranger, who may read only a
    /// test chain, and slowly.
    #[arg(long, value_name = "FILE")]
    pub key: Option<PathBuf>,
}

/// All that is needed to ask a chain's validators.
#[derive(Clone)]
pub struct Access {
    /// It need not reach the trusted digest yet.
    pub known: Epochs,
    pub options: Options,
    key: Option<PathBuf>,
}

impl Genesis {
    /// Epoch 0.
    pub fn load(&self) -> Result<Arc<Chain>, Failure> {
        Ok(Arc::new(load_chain(&self.genesis)?))
    }

    /// The same, with the hand-overs cached at `path` unless another file was named.
    pub fn caching_at(&self, path: PathBuf) -> Self {
        let mut genesis = self.clone();
        genesis.following.epochs.get_or_insert(path);
        genesis
    }

    /// For a command that asks nobody: the cached hand-overs and those that some file has `carried`.
    /// `refuse` words the failure for a false one of those.
    pub fn known_offline(
        &self,
        carried: impl IntoIterator<Item = HandOver>,
        refuse: impl FnOnce(ProofError) -> Failure,
    ) -> Result<Epochs, Failure> {
        let mut access = self.access(None)?;
        access.known.extend(carried).map_err(refuse)?;
        access.check_trusted()?;
        Ok(access.known)
    }

    /// The same where nothing is carried.
    pub fn cached(&self) -> Result<Epochs, Failure> {
        self.known_offline([], |_| unreachable!("there is no hand-over to refuse"))
    }

    /// For a command that calls with `key`, or as a stranger.
    pub fn access(&self, key: Option<&Path>) -> Result<Access, Failure> {
        let (mut known, file) =
            (Epochs::new(self.load()?), self.following.epochs.clone().map(EpochsFile));
        file.iter().try_for_each(|file| file.load_into(&mut known))?;
        let options =
            Options { epochs_file: file, trusted: self.following.trust, ..Options::default() };
        let access = Access { known, options, key: key.map(Path::to_owned) };
        if !access.has_council() {
            access.identity(&access.known)?;
        }
        Ok(access)
    }
}

impl Following {
    /// For a command that finds its genesis file in another way.
    pub fn of(&self, genesis: &Path) -> Genesis {
        Genesis { genesis: genesis.into(), following: self.clone() }
    }
}

impl Caller {
    pub fn access(&self, genesis: &Genesis) -> Result<Access, Failure> {
        genesis.access(self.key.as_deref())
    }
}

impl Access {
    /// Connects to the chain, and does one job with the client.
    pub fn online<T>(
        &self,
        job: impl AsyncFnOnce(Client) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        self.run(async { Client::connect(self.known.clone(), self.options()).await }, job)
    }

    /// The same with a client that dials only whom it must, and whose epochs are `confirmed` first or
    /// else reach the trusted digest.
    pub fn unsurveyed<T>(
        &self,
        confirmed: bool,
        job: impl AsyncFnOnce(Client) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let connect = async {
            let client = Client::unsurveyed(self.known.clone(), self.options())?;
            if confirmed {
                client.confirm_epoch().await?
            } else {
                client.reach_trusted().await?
            }
            Ok(client)
        };
        self.run(connect, job)
    }

    /// A venue that has been admitted. The validators are asked if no known epoch has it.
    pub fn venue(&mut self, number: u16) -> Result<VenueId, Failure> {
        if known_venue(self.known.latest(), number).is_err() && self.has_council() {
            self.known =
                self.unsurveyed(true, async |client| Ok(Epochs::clone(&client.epochs())))?;
        }
        known_venue(self.known.latest(), number)
    }

    /// Exported history, for a command that goes on to ask the validators.
    ///
    /// A folder could leave out the hand-over that shows its heights to be forged. So the validators are
    /// asked which epochs have ended, and for the headers that lead from the folder's end to its hand-over.
    /// A trusted digest is no reason to skip that: it may be old, and says nothing of the heights after it.
    pub fn history(&mut self, folder: &Path, first: Option<Height>) -> Result<Reader, Failure> {
        let mut reader = Reader::open_offline(folder, &self.known, first)?;
        self.known = reader.epochs().clone();
        if self.has_council() {
            let last = reader.last();
            let (known, digest) = self.unsurveyed(true, async |client| {
                Ok((Epochs::clone(&client.epochs()), client.ancestor(last).await?))
            })?;
            reader = Reader::open_offline(folder, &known, first)?.ending_with(digest);
            self.known = known;
        }
        self.check_trusted().map(|()| reader)
    }

    /// Refuses known epochs that do not reach the trusted digest.
    pub fn check_trusted(&self) -> Result<(), Failure> {
        let is_reached = self.options.trusted.is_none_or(|digest| self.known.includes(digest));
        if is_reached { Ok(()) } else { Err(Error::Untrusted.into()) }
    }

    fn run<T>(
        &self,
        connect: impl Future<Output = Result<Client, Error>>,
        job: impl AsyncFnOnce(Client) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        runtime.map_err(|error| Failure::new("system", error))?.block_on(async {
            let client = connect.await?;
            // Only now are the hand-overs known that may have admitted the key, or replaced it.
            if self.options.epochs_file.is_some() && client.chain().epoch() > Epoch(0) {
                client.save_epochs()?;
            }
            self.identity(&client.epochs())?.into_iter().for_each(|it| client.adopt(it));
            let done = job(client.clone()).await;
            // What the job did matters more than a cache.
            if client.chain().epoch() > Epoch(0) {
                _ = client.save_epochs();
            }
            done
        })
    }

    fn options(&self) -> Options {
        Options { identity: self.identity(&self.known).ok().flatten(), ..self.options.clone() }
    }

    fn identity(&self, epochs: &Epochs) -> Result<Option<Identity>, Failure> {
        let Some(path) = &self.key else { return Ok(None) };
        let identity = KeyFile::load_identity(path, epochs.latest());
        if identity.is_err() {
            let key = KeyFile::load_for(path, epochs.latest())?.public();
            let mut venues = (0..=u16::MAX).map(VenueId).take(epochs.latest().venue_count());
            if let Some(venue) = venues.find(|&id| epochs.former_keys(id).contains(&key)) {
                return Err(Error::Rekeyed(venue).into());
            }
        }
        Ok(Some(identity?))
    }

    fn has_council(&self) -> bool {
        self.known.latest().genesis().council.is_some()
    }
}

fn digest(text: &str) -> Result<Digest, &'static str> {
    hex::FromHex::from_hex(text).map(Digest).or(Err("it must be 64 hexadecimal digits"))
}
