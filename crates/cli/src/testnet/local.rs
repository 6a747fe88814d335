//! A whole test network on this machine's loopback.

use std::fs::File;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tidewater_node::{Emulation, NodeConfig, load_chain};
use tidewater_settings::load_epochs;
use tidewater_types::{Chain, LedgerFile, MAX_VALIDATORS, Protocol, ValidatorId, VenueId};

use super::{
    ARCHIVE, Fleet, Founding, Ports, Testnet, local_uplink_mbit, portable_profile, ready_for,
};
use crate::UNDER_WAY;

/// Validators that have all committed. Dropping this kills them.
#[derive(Debug)]
pub struct LocalNetwork {
    /// Their processes.
    pub fleet: Fleet,
    /// Their chain and their files.
    pub testnet: Testnet,
    _ports: Ports,
    _lock: File,
}

impl LocalNetwork {
    /// Starts `validators` processes of `program` in `dir`, on the data there if there is any.
    pub async fn start(
        program: &Path,
        dir: &Path,
        validators: usize,
        ledger: &LedgerFile,
        profile: &str,
    ) -> Result<Self> {
        let (base, protocol) = (NodeConfig::default(), Protocol::default());
        Self::start_from(base, protocol, program, dir, validators, ledger, profile).await
    }

    /// As [`Self::start`], on a chain with this `founding`, and with `base` for every setting that
    /// a local network does not decide.
    pub async fn start_from(
        base: NodeConfig,
        founding: impl Into<Founding>,
        program: &Path,
        dir: &Path,
        validators: usize,
        ledger: &LedgerFile,
        profile: &str,
    ) -> Result<Self> {
        let founding = founding.into();
        ensure!(
            (1..=MAX_VALIDATORS.saturating_sub(founding.spares)).contains(&validators),
            "--validators must be 1 to {MAX_VALIDATORS}, with any spares"
        );
        let network = Some(portable_profile(profile)?);
        let emulation = Emulation { network, ..Emulation::default() };
        let settings = NodeConfig {
            uplink_mbit: local_uplink_mbit(&emulation.profile()?),
            execution_threads: tidewater_settings::execution_threads(validators),
            emulation,
            ..base
        };
        let lock = (std::fs::create_dir_all(dir).and_then(|()| File::open(dir)))
            .with_context(|| format!("creating {}", dir.display()))?;
        ensure!(
            lock.try_lock().is_ok(),
            "a network is running in {}; stop it, or choose another folder",
            dir.display()
        );
        // One left by a network that was killed would pass for this one's.
        std::fs::remove_file(dir.join("localnet.json")).ok();
        let name = match load_chain(&dir.join("genesis.toml")) {
            Ok(earlier) => earlier.genesis().name.clone(),
            Err(_) => format!("localnet-{:016x}", rand::random::<u64>()),
        };

        let ports = Ports::claim(validators + founding.spares)?;
        let mut testnet = Testnet::create(dir, &name, ledger, founding, ports.endpoints())?;
        let mut reader = None;
        if settings.strangers_may_read == Some(false) {
            testnet = testnet.with_tls()?;
            reader = match founding.has_past {
                true => testnet.auditor(),
                false => Some(testnet.reader(VenueId(0))),
            };
        }
        if founding.has_past && !testnet.data_dir(testnet.heir()).exists() {
            testnet.live_past(program, &settings, founding).await?;
        }
        for id in testnet.chain().committee().members().chain(testnet.spares()) {
            let archive = settings.archive || founding.has_past && id == ARCHIVE;
            testnet.install(id, &NodeConfig { archive, ..settings.clone() })?;
        }
        migrate_if_old(program, &testnet)?;
        let (latest, mut fleet) = (latest_epoch(&testnet)?, Fleet::new()?);
        for (id, _) in latest.entries() {
            fleet.start(
                id,
                &testnet.node_command(program, id),
                &testnet.home(id).join("log.txt"),
            )?;
        }
        fleet.until_ready(ready_for(&latest, reader)).await?;
        Ok(Self { fleet, testnet, _ports: ports, _lock: lock })
    }

    /// The numbers of the validators in the latest epoch that [`Self::testnet`] knows.
    pub fn validators(&self) -> Vec<ValidatorId> {
        self.testnet.chain().latest().entries().map(|(id, _)| id).collect()
    }
}

/// The chain in the latest epoch that any of the network's validators has saved.
fn latest_epoch(testnet: &Testnet) -> Result<Arc<Chain>> {
    let ids = testnet.chain().committee().members().chain(testnet.spares());
    let files = ids.map(|id| testnet.home(id).join(NodeConfig::default().epochs_file));
    let longest = files.filter_map(|file| Some((file.metadata().ok()?.len(), file))).max();
    let chain = testnet.chain().afresh();
    longest.map_or(Ok(()), |(_, file)| load_epochs(&file, &chain))?;
    let latest = chain.latest();
    for (id, entry) in latest.entries() {
        ensure!(
            entry.api.ends_with(&format!(":{}", testnet.api_port(id))),
            "validator {id} was seated at {}, and this start has other ports; choose another folder",
            entry.api
        );
    }
    Ok(latest.into())
}

/// Migrates a network that an earlier release left, or finishes a migration that was cut short.
fn migrate_if_old(program: &Path, testnet: &Testnet) -> Result<()> {
    let chain = latest_epoch(testnet)?;
    let configs = Vec::from_iter(chain.entries().map(|(id, _)| testnet.config_file(id)));
    if !chain.rules().can_be_run() || configs[0].with_file_name(UNDER_WAY).exists() {
        let mut command = Command::new(program);
        command.args(["migrate", "all"]).args(configs);
        for number in 0..chain.charter().threshold.into() {
            command.arg("--key").arg(testnet.save_councillor_key(number)?);
        }
        let ended = command.status()?;
        ensure!(
            ended.success(),
            "this network of an earlier release could not be migrated; see above. If its last \
             payments do not matter, run `tidewater migrate all --give-up` on its config files"
        );
    }
    Ok(())
}

impl Fleet {
    /// Waits for `ready`, unless a validator stops first or start-up takes absurdly long.
    pub async fn until_ready(&mut self, ready: impl Future<Output = Result<()>>) -> Result<()> {
        const LIMIT: Duration = Duration::from_secs(300);
        let mut ready = std::pin::pin!(tokio::time::timeout(LIMIT, ready));
        loop {
            tokio::select! {
                ready = &mut ready => return ready.context("the validators did not commit; see their logs")?,
                () = tokio::time::sleep(Duration::from_millis(200)) => {}
            }
            if let Some(exit) = self.exits().first() {
                bail!("{exit}");
            }
        }
    }
}
