//! One validator's own settings. The committed order depends on none of them.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tidewater_types::{Flaw, ValidatorId, VenueId};

use super::{DelayProfile, FileError, FileKind, OldConfig, Timers};

pub(crate) const CONFIG: FileKind = FileKind::new("config file", "bad_config");
const UPLINKS_MBIT: RangeInclusive<u64> = 1..=1_000_000;
const USUAL_UPLINK_MBIT: u64 = 1000;
/// This brings in more than one thread can order, so a quicker one raises no limit.
const MOST_USEFUL_UPLINK_MBIT: u64 = 4000;

/// The config file. Every setting has a default, and paths are relative to the file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct NodeConfig {
    /// The genesis file.
    pub genesis: PathBuf,
    /// The opening accounts, if the genesis names a file. It is not read once there is a checkpoint.
    pub accounts_file: PathBuf,
    /// The chain's hand-overs, once it has had any. The validator writes it. It is kept
    /// outside the data folder, so that a validator which loses that still knows its epoch. If
    /// this place is read only, it goes in the data folder all the same.
    pub epochs_file: PathBuf,
    /// The validator's key file. Its key says which validator of the genesis this is.
    pub key_file: PathBuf,
    /// The number that the council is to seat it under, if it is not in the genesis.
    pub number: Option<ValidatorId>,
    /// Set only by `tidewater-lab node --next-version`, with which tests rehearse an upgrade.
    #[serde(skip)]
    pub is_next_program: bool,
    /// The folder for the log and the checkpoints.
    pub data_dir: PathBuf,
    /// Where to listen for other validators.
    pub peer_listen: SocketAddr,
    /// Where to serve the HTTP API.
    pub api_listen: SocketAddr,
    /// Where to serve the status, the metrics and the page, in place of `api_listen`. Whoever
    /// reaches this address may also read everything.
    pub operator_listen: Option<SocketAddr>,
    /// The TCP proxies in front of `api_listen`, which name each caller by the PROXY protocol.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub api_proxies: Vec<IpAddr>,
    /// An ordinary certificate chain for the API, in PEM. Venues need none.
    pub tls_certificate: Option<PathBuf>,
    /// Its private key, in PEM.
    pub tls_key: Option<PathBuf>,
    /// Whether callers with no client certificate may read. Unless set, they may on a test chain only.
    pub strangers_may_read: Option<bool>,
    /// Whether anyone but a batch's signers may hand it in. Unless set, on a test chain only.
    pub strangers_may_submit: Option<bool>,
    /// The venues that count as several when anything is shared out.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub shares: Vec<Share>,
    /// How fast this machine can send to the others. Parcels and history are held to that pace.
    pub uplink_mbit: u64,
    /// How much history to keep.
    pub retention_mb: u64,
    /// Keep all history, whatever `retention_mb` says.
    pub archive: bool,
    /// An archive is healthy only once it holds every height from this one on.
    pub archive_from_height: u64,
    /// How many threads execute transactions, if there are that many cores. Unless set, it follows
    /// from the cores.
    pub execution_threads: usize,
    /// How much weight of venues' batches to hold until they are ordered.
    pub queue_mb: usize,
    /// How much weight a venue may have under way, at all carriers together, however little the others send.
    pub venue_window_mb: usize,
    /// Check signatures by quicker code that has had no review, so that many validators fit one
    /// machine. It is allowed on a test chain only, and only `tidewater-lab node` has that code.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub fast_signatures: bool,
    /// The override for a stall that more than `f` faulty validators have left behind: cite and hold any
    /// amount of history. Read `docs/operators/recovering.md` before setting it.
    pub lift_history_bound: bool,
    /// Ends a long stall whose cause has gone, if liars have used up the quick rounds that follow
    /// a link: the first rounds after this start are not slowed.
    /// Read `docs/operators/recovering.md` before setting it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub hurry_after_start: bool,
    /// The longest round trip, and any timers that do not follow from it.
    #[serde(skip_serializing_if = "Timers::is_empty")]
    pub timers: Timers,
    /// An imitation of a wide-area network, allowed on a test chain only.
    #[serde(skip_serializing_if = "Emulation::is_off")]
    pub emulation: Emulation,
}

/// One venue's share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Share {
    /// The venue.
    pub venue: VenueId,
    /// How many venues it counts as.
    pub share: u32,
}

/// What the transport does to imitate a wide-area network.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Emulation {
    /// `"internet"`, `"world"`, `"none"`, or the path of a [`DelayProfile`].
    pub network: Option<String>,
    /// The imitated uplink, in place of the profile's.
    pub uplink_mbit: Option<u64>,
    /// How many packets in a hundred are lost, in place of the profile's figure.
    pub loss_percent: Option<f64>,
    /// Larger packets are silently dropped, as by a tunnel.
    pub max_packet_bytes: Option<usize>,
    /// A file of [`super::Partitions`]. It may appear or change while the validator runs.
    pub partitions: Option<PathBuf>,
}

impl Emulation {
    /// Whether the network is left as it is.
    pub fn is_off(&self) -> bool {
        *self == Self::default()
    }

    /// The profile that `network` names, with what is set beside it.
    pub fn profile(&self) -> Result<DelayProfile, FileError> {
        let mut profile = DelayProfile::named(self.network.as_deref().unwrap_or("none"))?;
        profile.uplink_mbit = self.uplink_mbit.or(profile.uplink_mbit);
        profile.loss_percent = self.loss_percent.unwrap_or(profile.loss_percent);
        Ok(profile)
    }

    /// Says what is wrong with the numbers, if anything.
    pub fn check(&self) -> Result<(), Flaw> {
        let uplink = |mbit| Flaw::unless_within(UPLINKS_MBIT, "uplink_mbit", mbit);
        self.uplink_mbit.map_or(Ok(()), uplink)?;
        Flaw::unless_within(0.0..=100.0, "loss_percent", self.loss_percent.unwrap_or_default())
    }
}

/// How many cores this process may use, within its affinity and any quota of its container.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// How many threads should execute in each of `validators` that share this machine.
pub fn execution_threads(validators: usize) -> usize {
    threads_for(cores() / validators.max(1))
}

/// One core is left for ordering. Eight threads execute more than that one can order.
fn threads_for(cores: usize) -> usize {
    const MOST_USEFUL: usize = 8;
    cores.saturating_sub(1).clamp(1, MOST_USEFUL)
}

impl Default for NodeConfig {
    fn default() -> Self {
        Self {
            genesis: "genesis.toml".into(),
            accounts_file: "accounts.csv".into(),
            epochs_file: "epochs.json".into(),
            key_file: "validator.key".into(),
            number: None,
            is_next_program: false,
            data_dir: "data".into(),
            peer_listen: ([0, 0, 0, 0], 7400).into(),
            api_listen: ([127, 0, 0, 1], 7401).into(),
            operator_listen: None,
            api_proxies: Vec::new(),
            tls_certificate: None,
            tls_key: None,
            strangers_may_read: None,
            strangers_may_submit: None,
            shares: Vec::new(),
            uplink_mbit: USUAL_UPLINK_MBIT,
            retention_mb: 16 << 10,
            archive: false,
            archive_from_height: 1,
            execution_threads: execution_threads(1),
            queue_mb: 32,
            venue_window_mb: 8,
            fast_signatures: false,
            lift_history_bound: false,
            hurry_after_start: false,
            timers: Timers::default(),
            emulation: Emulation::default(),
        }
    }
}

impl NodeConfig {
    /// Reads and checks a config file, and resolves its paths.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let OldConfig { config, retired, .. } = OldConfig::load(path)?;
        let Some(key) = retired.first() else { return Ok(config) };
        let advice = "remove it, or let `tidewater migrate` do so as it upgrades the chain";
        Err(CONFIG.error(path, format!("`{key}` is no longer a setting; {advice}")))
    }

    pub(crate) fn parse(path: &Path, text: &str) -> Result<Self, FileError> {
        let mut config =
            CONFIG.load_text(path, text, |config: Self| config.check().map(|()| config))?;
        config.resolve(path.parent().unwrap_or(Path::new("")));
        Ok(config)
    }

    /// Writes a config file.
    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        CONFIG.save(path, self)
    }

    /// A limit that suits the default uplink, raised in proportion for a quicker one. The uplink is
    /// the one rate that an operator declares, and bounds how many transactions can come.
    pub fn for_its_uplink(&self, usual: usize) -> usize {
        let mbit = self.uplink_mbit.clamp(USUAL_UPLINK_MBIT, MOST_USEFUL_UPLINK_MBIT);
        (usual as u64 * mbit / USUAL_UPLINK_MBIT) as usize
    }

    /// The share of each venue that has been given one.
    pub fn shares_by_venue(&self) -> BTreeMap<VenueId, u32> {
        self.shares.iter().map(|entry| (entry.venue, entry.share)).collect()
    }

    fn check(&self) -> Result<(), Flaw> {
        let limits = [
            ("uplink_mbit", self.uplink_mbit, UPLINKS_MBIT),
            ("retention_mb", self.retention_mb, 1..=1 << 30),
            ("execution_threads", self.execution_threads as u64, 1..=64),
            ("queue_mb", self.queue_mb as u64, 1..=4096),
            ("venue_window_mb", self.venue_window_mb as u64, 1..=4096),
        ];
        for (key, value, range) in limits {
            Flaw::unless_within(range, key, value)?;
        }
        for (at, entry) in self.shares.iter().enumerate() {
            let is_first = self.shares[..at].iter().all(|earlier| earlier.venue != entry.venue);
            Flaw::unless(is_first, format!("shares.{at}.venue"), "already has a share")?;
            Flaw::unless_within(1..=64, format!("shares.{at}.share"), entry.share)?;
        }
        let paired = self.tls_certificate.is_some() == self.tls_key.is_some();
        Flaw::unless(paired, "tls_key", "must be set together with `tls_certificate`")?;
        let within = |table, flaw: Flaw| Flaw { key: format!("{table}.{}", flaw.key), ..flaw };
        self.timers.check().map_err(|flaw| within("timers", flaw))?;
        self.emulation.check().map_err(|flaw| within("emulation", flaw))
    }

    /// Takes its relative paths as relative to `folder`.
    pub fn resolve(&mut self, folder: &Path) {
        let files = [
            &mut self.genesis,
            &mut self.accounts_file,
            &mut self.epochs_file,
            &mut self.key_file,
            &mut self.data_dir,
        ];
        let optional =
            [&mut self.tls_certificate, &mut self.tls_key, &mut self.emulation.partitions];
        for path in files.into_iter().chain(optional.into_iter().flatten()) {
            *path = folder.join(&path);
        }
        if let Some(network) = &mut self.emulation.network
            && !DelayProfile::is_built_in(network)
        {
            *network = folder.join(&network).to_string_lossy().into_owned();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_validator_executes_on_the_cores_that_it_can_spare() {
        assert_eq!([0, 1, 2, 3, 4, 8, 9, 64].map(threads_for), [1, 1, 1, 2, 3, 7, 8, 8]);
        let unset: NodeConfig = toml::from_str("").unwrap();
        assert_eq!(unset.execution_threads, threads_for(cores()));
    }

    #[test]
    fn an_empty_file_is_not_taken_for_a_validator_that_prunes() {
        let file = tempfile::NamedTempFile::new().unwrap();
        assert!(NodeConfig::load(file.path()).is_err_and(|why| why.to_string().contains("empty")));
        std::fs::write(&file, "archive = false").unwrap();
        assert!(NodeConfig::load(file.path()).is_ok());
    }
}
