//! Test networks of real validator processes: what `localnet`, `demo` and the lab set up alike.
//!
//! Every key follows from the network's name, so machines that are told the same name, ledger and
//! endpoints arrive at the same chain without copying a file. Such keys work on test chains only.

mod council;
mod fleet;
mod local;
mod past;
mod ports;
mod scratch;

use std::fs;
use std::io;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidewater_client::{Client, Options, Packets, Remote, Sender};
use tidewater_node::{DelayProfile, KeyFile, NodeConfig, load_chain, save_genesis};
use tidewater_store::Folder;
use tidewater_types::api::{Delegation, Identity};
use tidewater_types::{
    Chain, Domain, LedgerFile, Nonce, SecretKey, Timestamp, ValidatorEntry, ValidatorId, VenueId,
};
use tokio::task::JoinSet;

pub use council::{CouncilSize, Founding};
pub use fleet::{Exit, Fleet, Signal, asks_for_signal, until_interrupted};
pub use local::LocalNetwork;
pub use past::{ARCHIVE, PAST_ID};
pub use ports::Ports;
pub use scratch::Scratch;

const TEST_KEY: Domain = Domain::new("tidewater/test-key");

/// Where one validator listens.
#[derive(Clone, Debug)]
pub struct Endpoint {
    /// The name or address by which others reach it.
    pub host: String,
    /// The address that it binds.
    pub listen: IpAddr,
    /// Its port for other validators. The API is on the next one.
    pub port: u16,
}

/// A test chain, and the folder that holds its files on this machine.
#[derive(Clone, Debug)]
pub struct Testnet {
    chain: Arc<Chain>,
    endpoints: Vec<Endpoint>,
    dir: PathBuf,
}

impl Testnet {
    /// Derives the chain, and writes its genesis in `dir`.
    pub fn create(
        dir: &Path,
        name: &str,
        ledger: &LedgerFile,
        founding: impl Into<Founding>,
        endpoints: Vec<Endpoint>,
    ) -> Result<Self> {
        let entry = |(number, Endpoint { host, port, .. }): (usize, &Endpoint)| ValidatorEntry {
            key: test_key(name, "validator", number).public(),
            address: format!("{host}:{port}"),
            api: format!("http://{host}:{}", port + 1),
        };
        let founding = founding.into();
        let validators =
            endpoints[..endpoints.len() - founding.spares].iter().enumerate().map(entry).collect();
        let venues = (0..ledger.venues).map(|number| test_key(name, "venue", number).public());
        let mut genesis = ledger.test_genesis(name, venues.collect(), validators);
        founding.write_into(&mut genesis);
        let earlier = load_chain(&dir.join("genesis.toml")).ok();
        // A chain keeps its genesis for life, whichever protocol it has since been migrated to.
        if let Some(earlier) = &earlier {
            genesis.protocol_version = earlier.genesis().protocol_version;
            genesis.protocol.preview = earlier.genesis().protocol.preview;
        }
        let chain = Arc::new(Chain::new(genesis)?);

        let dir = (fs::create_dir_all(dir).and_then(|()| dir.canonicalize()))
            .with_context(|| format!("creating {}", dir.display()))?;
        let testnet = Self { chain, endpoints, dir };
        ensure!(
            earlier.is_none_or(|old| old.id() == testnet.chain.id()),
            "{} holds a network with other validators, or another ledger or council; choose another folder",
            testnet.dir.display()
        );
        save_genesis(&testnet.genesis_file(), testnet.chain.genesis())?;
        Ok(testnet)
    }

    /// The same chain, with every API reached by TLS.
    pub fn with_tls(self) -> Result<Self> {
        let mut genesis = self.chain.genesis().clone();
        for validator in &mut genesis.validators {
            validator.api = validator.api.replacen("http:", "https:", 1);
        }
        save_genesis(&self.genesis_file(), &genesis)?;
        Ok(Self { chain: Arc::new(Chain::new(genesis)?), ..self })
    }

    /// The chain.
    pub fn chain(&self) -> &Arc<Chain> {
        &self.chain
    }

    /// The folder, as an absolute path.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// The genesis file.
    pub fn genesis_file(&self) -> PathBuf {
        self.dir.join("genesis.toml")
    }

    /// The folder that holds one validator's config, key and data.
    pub fn home(&self, id: ValidatorId) -> PathBuf {
        self.dir.join(format!("validator-{id}"))
    }

    /// One validator's config file.
    pub fn config_file(&self, id: ValidatorId) -> PathBuf {
        self.home(id).join("config.toml")
    }

    /// One validator's data folder.
    pub fn data_dir(&self, id: ValidatorId) -> PathBuf {
        self.home(id).join("data")
    }

    /// The port of one validator's API.
    pub fn api_port(&self, id: ValidatorId) -> u16 {
        self.endpoints[id.index()].port + 1
    }

    /// A venue's key.
    pub fn venue_key(&self, venue: VenueId) -> SecretKey {
        test_key(&self.chain.genesis().name, "venue", venue.index())
    }

    /// A read key of a venue's, which never expires.
    pub fn reader(&self, venue: VenueId) -> Identity {
        let key = test_key(&self.chain.genesis().name, "reader", venue.index());
        let by = (venue, &self.venue_key(venue));
        let delegation = Delegation::sign(&self.chain, by, key.public(), Timestamp(u64::MAX));
        Identity::reader(&self.chain, key, delegation).expect("it has just been signed")
    }

    /// Connects a venue from its place in `delays`. It numbers its nonces from 0.
    pub async fn connect_venue(
        &self,
        id: VenueId,
        delays: &DelayProfile,
        options: Options,
    ) -> Result<Sender> {
        fleet::raise_open_file_limit();
        let packets = venue_packets(delays);
        let delays =
            (0..self.endpoints.len()).map(|validator| delays.one_way(id.index(), validator));
        let identity = Identity::venue(&self.chain, self.venue_key(id));
        let options = Options { identity, delays: delays.collect(), packets, ..options };
        let client = Client::connect(self.chain.clone(), options).await?;
        Ok(Sender::new(client, id, self.venue_key(id), Nonce(0))?)
    }

    /// Writes a venue's key file, and says where.
    pub fn save_venue_key(&self, venue: VenueId) -> Result<PathBuf> {
        let path = self.dir.join("venues").join(format!("venue-{venue}.key"));
        replace_key(&path, self.venue_key(venue))?;
        Ok(path)
    }

    /// Where [`Self::share_key`] puts a validator's key.
    pub fn shared_key_file(&self, id: ValidatorId) -> PathBuf {
        self.dir.join("shared-keys").join(format!("validator-{id}.key"))
    }

    /// Writes a copy of a validator's key for others to use, on whichever machine that validator runs.
    pub fn share_key(&self, id: ValidatorId) -> Result<()> {
        let key = test_key(&self.chain.genesis().name, "validator", id.index());
        replace_key(&self.shared_key_file(id), key)
    }

    /// Writes a validator's key, and a config that is `settings` but for paths and addresses.
    ///
    /// A data folder that is already there is left alone: calling a used disk new could make its
    /// validator sign twice.
    pub fn install(&self, id: ValidatorId, settings: &NodeConfig) -> Result<()> {
        let Endpoint { listen, port, .. } = self.endpoints[id.index()];
        let config = NodeConfig {
            genesis: self.genesis_file(),
            key_file: self.home(id).join("validator.key"),
            number: self.spares().find(|spare| *spare == id),
            data_dir: self.data_dir(id),
            peer_listen: (listen, port).into(),
            api_listen: (listen, port + 1).into(),
            ..settings.clone()
        };
        replace_key(
            &config.key_file,
            test_key(&self.chain.genesis().name, "validator", id.index()),
        )?;
        config.save(&self.config_file(id))?;
        if !config.data_dir.exists() {
            tidewater_store::initialise(&Folder::lock(&config.data_dir)?, &self.chain, id)?;
        }
        Ok(())
    }

    /// The argument list that starts a validator, given the `tidewater` program.
    pub fn node_command(&self, program: &Path, id: ValidatorId) -> Vec<String> {
        let config = self.config_file(id).display().to_string();
        vec![program.display().to_string(), "node".into(), "--config".into(), config]
    }
}

/// Waits until every validator has committed a vertex of its own, and so serves reads.
pub async fn ready(chain: &Arc<Chain>) -> Result<()> {
    ready_for(chain, None).await
}

async fn ready_for(chain: &Arc<Chain>, identity: Option<Identity>) -> Result<()> {
    let client = Client::unsurveyed(chain.clone(), Options { identity, ..Options::default() })?;
    let serves = |validator: Remote| async move {
        while validator.latest_header().await.is_err() {
            tokio::time::sleep(Duration::from_millis(250)).await;
        }
    };
    // All at once: across the world, a new connection to each of 150 in turn takes most of a minute.
    let validators = client.validators().iter().map(|id| client.validator(id));
    validators.map(serves).collect::<JoinSet<_>>().join_all().await;
    Ok(())
}

/// A delay profile's name in a form that means the same from any folder.
pub fn portable_profile(name: &str) -> Result<String> {
    DelayProfile::named(name)?;
    Ok(if DelayProfile::is_built_in(name) {
        name.into()
    } else {
        std::path::absolute(name)?.display().to_string()
    })
}

/// How a venue's packets fare under a profile, unless it has delays and nothing else.
pub fn venue_packets(&DelayProfile { jitter, loss_percent, .. }: &DelayProfile) -> Option<Packets> {
    (loss_percent > 0.0 || !jitter.is_zero()).then_some(Packets { jitter, loss_percent })
}

/// What a validator should be told of its uplink, when its peers are on the same machine.
pub fn local_uplink_mbit(profile: &DelayProfile) -> u64 {
    const LOOPBACK_MBIT: u64 = 10_000;
    profile.uplink_mbit.unwrap_or(LOOPBACK_MBIT)
}

fn test_key(network: &str, role: &str, number: usize) -> SecretKey {
    SecretKey::from_seed(TEST_KEY.hash(format!("{role} {number} of {network}").as_bytes()).0)
}

fn replace_key(path: &Path, key: SecretKey) -> Result<()> {
    let make_room = || -> io::Result<()> {
        fs::create_dir_all(path.parent().expect("a key file is in a folder"))?;
        if path.exists() { fs::remove_file(path) } else { Ok(()) }
    };
    make_room().with_context(|| format!("writing {}", path.display()))?;
    Ok(KeyFile::test(key).save(path)?)
}
