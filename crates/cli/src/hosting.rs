//! A process that is one validator: `tidewater node`, or the lab's.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use tidewater_node::{Node, NodeConfig, NodeError, with_queued_log};
use tidewater_store::StoreError;

/// The file in a data folder that proves that its key has never signed.
pub const TICKET: &str = "unused-key";

/// The exit status that tells a supervisor not to start the validator again.
const DIVERGED: u8 = 3;

/// Runs the node that `start` makes of a config file until it is signalled, and ends the process.
pub fn host(config: &Path, start: impl FnOnce(NodeConfig) -> Result<Node, NodeError>) -> ! {
    let start = || {
        let config = NodeConfig::load(config)?;
        use_up_ticket(&config.data_dir)?;
        note_an_empty_folder(&config);
        start(config)
    };
    match with_queued_log(|| Node::run_until_signalled(start)) {
        Ok(()) => Node::exit(0),
        Err(error) => Node::exit(if error.code() == "diverged" { DIVERGED } else { 1 }),
    }
}

/// Removes any ticket, durably. This must come before the key first signs.
pub fn use_up_ticket(data_dir: &Path) -> Result<(), StoreError> {
    match fs::remove_file(data_dir.join(TICKET)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => Ok(removed.and_then(|()| File::open(data_dir)?.sync_all())?),
    }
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
