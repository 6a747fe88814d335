//! The action `migrate`: an offline hand-over in the middle of a run.
//!
//! Operators first stop the venues. The lab's never stop, so the validators are drained with their
//! APIs on ports that no venue knows.

use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use tidewater_cli::testnet::{Fleet, Ports, ready};
use tidewater_client::Client;
use tidewater_node::NodeConfig;
use tidewater_types::{Chain, ValidatorId};

use super::Validators;

/// How long the validators are left idle before each attempt.
const IDLE_S: [u64; 4] = [1, 4, 16, 64];
const TIME_TO_START: Duration = Duration::from_secs(300);

impl Validators {
    /// Kills those that run, has them begin a new epoch, and starts them. The others only apply it.
    pub(super) fn migrate(&mut self) -> Result<()> {
        let committee = self.scenario.committee();
        ensure!(self.disks.len() == committee.size(), "it needs every validator on one machine");
        let (signers, absent): (Vec<_>, Vec<_>) =
            committee.members().partition(|id| self.running().contains_key(id));
        ensure!(signers.len() >= committee.quorum(), "it needs a quorum to be running");
        ensure!(absent.iter().all(|id| self.fleet.pid(*id).is_none()), "a validator is paused");
        self.running().clear();
        self.fleet.kill(&signers);

        let configs = Vec::from_iter(signers.iter().map(|id| self.testnet.config_file(*id)));
        let named = Vec::from_iter(absent.iter().map(|id| format!("--absent={id}")));
        let mut words = vec!["all"];
        words.extend(named.iter().map(String::as_str));
        let attempt = |idle_s| {
            self.drain(&signers, Duration::from_secs(idle_s))?;
            self.step(&words, &configs)
        };
        let [first, later @ ..] = IDLE_S;
        let migrated =
            later.into_iter().fold(attempt(first), |last, s| last.or_else(|_| attempt(s)));
        self.start(&signers)?;
        migrated?;

        let epochs = NodeConfig::load(&configs[0])?.epochs_file;
        for id in absent {
            self.disk(id).finish()?;
            self.step(
                &["apply", "--allow-absent", "--config"],
                &[self.testnet.config_file(id), epochs.clone()],
            )?;
        }
        Ok(())
    }

    /// Runs `ids` as honest validators, out of the venues' reach, for `idle` after they all commit.
    fn drain(&self, ids: &[ValidatorId], idle: Duration) -> Result<()> {
        let (ports, mut fleet) = (Ports::claim(ids.len())?, Fleet::new()?);
        let mut apis = Vec::new();
        for (&id, endpoint) in ids.iter().zip(ports.endpoints()) {
            let mut config = NodeConfig::load(&self.testnet.config_file(id))?;
            config.api_listen = (endpoint.listen, endpoint.port).into();
            apis.push(format!("http://{}", config.api_listen));
            let path = self.testnet.home(id).join("draining.toml");
            config.save(&path)?;
            let mut command = self.testnet.node_command(&self.programs.node, id);
            *command.last_mut().expect("it ends with the config") = path.display().to_string();
            fleet.start(id, &command, &self.logs.join(format!("draining-{id}.log")))?;
        }
        // `ready` waits for every member, so an absent one's address is that of one which runs.
        let mut genesis = self.testnet.chain().genesis().clone();
        for (entry, api) in genesis.validators.iter_mut().zip(apis.iter().cycle()) {
            entry.api = api.clone();
        }
        let chain = Arc::new(Chain::new(genesis)?);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(async {
            let client = Client::unsurveyed(chain.clone(), Default::default())?;
            let remotes = client.validators().iter().map(|place| client.validator(place));
            let validators = Vec::from_iter(ids.iter().copied().zip(remotes));
            // `until_ready` says why, if a validator has stopped.
            _ = tokio::time::timeout(TIME_TO_START, fleet.excuse_silent_peers(&validators)).await;
            fleet.until_ready(ready(&chain)).await
        })?;
        std::thread::sleep(idle);
        fleet.kill(ids);
        Ok(())
    }

    fn step(&self, words: &[&str], files: &[PathBuf]) -> Result<()> {
        let ran =
            Command::new(&self.programs.node).arg("migrate").args(words).args(files).output()?;
        ensure!(ran.status.success(), "{}", String::from_utf8_lossy(&ran.stderr).trim());
        Ok(())
    }
}
