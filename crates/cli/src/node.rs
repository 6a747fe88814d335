//! `tidewater node`.

use std::fmt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use tidewater_node::{Node, NodeConfig, with_queued_log};
use tidewater_types::ValidatorId;

use crate::operator::ticket;
use crate::output::{Failure, Format};

/// The exit status that tells a supervisor not to start the validator again.
const DIVERGED: u8 = 3;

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

/// Tells a later `migrate apply`, in case the folder of an earlier epoch is put back. The start
/// itself reports a bad epochs file, and does not need to write beside it.
fn note_an_empty_folder(config: &NodeConfig) {
    let mut files = config.data_dir.read_dir().into_iter().flatten().flatten();
    if !files.any(|file| file.file_name().to_string_lossy().starts_with("log-"))
        && let Ok(chain) = config.load_chain()
        && chain.base().is_some()
    {
        _ = config.note_replaced_in(&chain);
    }
}

pub fn run(options: &Options) -> ExitCode {
    if options.check {
        return Format { json: options.json }.finish(check(&options.config));
    }
    let start = || {
        let config = NodeConfig::load(&options.config)?;
        ticket::use_up(&config.data_dir)?;
        note_an_empty_folder(&config);
        Node::start(&config)
    };
    match with_queued_log(|| Node::run_until_signalled(start)) {
        Ok(()) => Node::exit(0),
        Err(error) => Node::exit(if error.code() == "diverged" { DIVERGED } else { 1 }),
    }
}
