//! `tidewater node`.

use std::fmt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use tidewater_cli::hosting::host;
use tidewater_node::{Node, NodeConfig};
use tidewater_types::ValidatorId;

use crate::output::{Failure, Format};

#[derive(clap::Args)]
pub struct Options {
    /// The validator's config file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Only check the config, the genesis and the key. The validator may be running.
    #[arg(long)]
    check: bool,
    /// Print the check's result as JSON.
    #[arg(long, requires = "check")]
    json: bool,
}

#[derive(serde::Serialize)]
struct Checked {
    validator: ValidatorId,
    archive: bool,
}

impl fmt::Display for Checked {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let history = if self.archive { "keeps all history" } else { "prunes its history" };
        write!(f, "The config is good. Validator {} {history}.", self.validator)
    }
}

fn check(path: &Path) -> Result<Checked, Failure> {
    let config = NodeConfig::load(path)?;
    let validator = Node::check(&config).map_err(|error| Failure::new(error.code(), error))?;
    Ok(Checked { validator, archive: config.archive })
}

pub fn run(options: &Options) -> ExitCode {
    if options.check {
        return Format { json: options.json }.finish(check(&options.config));
    }
    host(&options.config, |config| Node::start(&config))
}
