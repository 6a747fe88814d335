//! The flags of `run`, and the settings that follow from them.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater_cli::testnet::local_uplink_mbit;
use tidewater_node::{Emulation, NodeConfig};
use tidewater_types::Protocol;

use super::hosts::Hosts;
use crate::venues::VenueOptions;

/// What to run, and how.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The workload's folder.
    pub dir: PathBuf,
    /// The folder for the report.
    #[arg(long)]
    pub out: PathBuf,
    /// Also write the committed log and the final balances.
    #[arg(long)]
    pub export: bool,
    /// Keep the validators' logs in OUT/logs even if the run passes, and the record of each line.
    #[arg(long)]
    pub keep_logs: bool,
    /// Have venues reach the validators by TLS, as on a real chain.
    #[arg(long)]
    pub tls: bool,
    /// Begin with a past: a private chain on which validator 0 is replaced, and a venue has come.
    #[arg(long)]
    pub past: bool,
    /// Do not imitate the scenario's cuts: someone else makes them in the network, on time.
    #[arg(long, requires = "hosts")]
    pub real_cuts: bool,
    /// Run nothing, and print the validators, the machines and the times of each cut, as JSON.
    #[arg(long)]
    pub print_cuts: bool,
    /// The folder under which validators keep their data during the run [default: OUT].
    #[arg(long, value_name = "DIR")]
    pub data: Option<PathBuf>,
    /// Use no more of that disk than this [default: four fifths of what is free].
    #[arg(long, value_name = "MB")]
    pub disk_mb: Option<u64>,
    /// The program that honest validators run [default: this one if they use fast signatures, or
    /// else the `tidewater` beside it].
    #[arg(long, value_name = "FILE")]
    pub node_program: Option<PathBuf>,
    /// The program that the action `upgrade` starts [default: this one, as the next release].
    #[arg(long, value_name = "FILE")]
    pub next_program: Option<PathBuf>,
    /// Sets a key of every validator's config, such as timers.min_round_ms=80 or retention_mb=256.
    #[arg(long, value_name = "KEY=VALUE")]
    pub node_set: Vec<String>,
    /// Sets a parameter of the protocol, such as anchors_per_round=8 or checkpoint_heights=512.
    #[arg(long, value_name = "KEY=VALUE")]
    pub protocol_set: Vec<String>,
    /// How the venues behave.
    #[command(flatten)]
    pub venues: VenueOptions,
    /// The machines, if there are several.
    #[command(flatten)]
    pub hosts: Hosts,
}

impl Options {
    /// `usual`, with what the flags set.
    pub(super) fn protocol(&self, usual: Protocol) -> Result<Protocol> {
        overridden(&usual, &self.protocol_set).context("in --protocol-set")
    }

    /// The config of each of `sharing` validators on this machine.
    pub(super) fn node_config(
        &self,
        emulation: Emulation,
        sharing: usize,
        retention_mb: u64,
    ) -> Result<NodeConfig> {
        let usual = NodeConfig::default();
        let profile = emulation.profile()?;
        let names_a_program = self.node_program.is_some() || self.next_program.is_some();
        let fitted = NodeConfig {
            uplink_mbit: match self.hosts.index {
                None => local_uplink_mbit(&profile),
                Some(_) => profile.uplink_mbit.unwrap_or(usual.uplink_mbit),
            },
            retention_mb: retention_mb.clamp(1, usual.retention_mb),
            execution_threads: tidewater_settings::execution_threads(sharing),
            fast_signatures: sharing > 1 && !names_a_program,
            // The run is checked against the whole log, which is read with no key.
            strangers_may_read: Some(true),
            emulation,
            ..usual
        };
        let config = overridden(&fitted, &self.node_set).context("in --node-set")?;
        ensure!(
            !(config.fast_signatures && names_a_program),
            "only the lab has `fast_signatures`; leave out --node-program and --next-program"
        );
        Ok(config)
    }
}

/// `settings` with some of its keys set, as if the assignments were lines of its TOML file.
fn overridden<T: Serialize + DeserializeOwned>(settings: &T, assignments: &[String]) -> Result<T> {
    let mut table = toml::Table::try_from(settings)?;
    for assignment in assignments {
        let (key, value) = assignment.split_once('=').context("write each as KEY=VALUE")?;
        let (mut within, mut key) = (&mut table, key.trim());
        while let Some((name, rest)) = key.split_once('.') {
            let inner = within.entry(name).or_insert_with(|| toml::Table::new().into());
            (within, key) =
                (inner.as_table_mut().with_context(|| format!("{name} has no keys"))?, rest);
        }
        within.insert(key.into(), value.parse().unwrap_or_else(|_| value.into()));
    }
    Ok(table.try_into()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_override_must_name_a_real_setting() {
        let set = |assignment: &str| overridden(&Protocol::default(), &[assignment.into()]);
        assert_eq!(set("anchors_per_round=9").unwrap().anchors_per_round, 9);
        assert!(set("anchors=9").is_err());
        assert!(set("anchors_per_round=many").is_err());
        let config = overridden(&NodeConfig::default(), &["timers.round_ms=500".into()]).unwrap();
        assert_eq!(config.timers, [("round_ms", 500)].into());
    }
}
