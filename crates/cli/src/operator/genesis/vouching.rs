//! `tidewater genesis vouch`: lets a key begin a chain in another folder than it was made in.

use std::fmt;
use std::path::PathBuf;

use serde::Serialize;
use tidewater_node::NodeConfig;
use tidewater_store::Folder;

use crate::contribution;
use crate::operator::ticket;
use crate::output::{Failure, Format};

#[derive(clap::Args)]
pub struct Vouch {
    /// The folder that `keygen validator` made. It need not hold the secret key any longer.
    dir: PathBuf,
    /// What `setup` printed in the folder in which the validator is to run.
    request: String,
    #[command(flatten)]
    pub format: Format,
}

#[derive(Serialize)]
pub struct Vouched {
    voucher: String,
}

pub fn vouch(Vouch { dir, request, .. }: &Vouch) -> Result<Vouched, Failure> {
    let key = contribution::load(&dir.join("validator.toml"))?.key;
    let data_dir = dir.join(NodeConfig::default().data_dir);
    let _lock = Folder::lock(&data_dir)?;
    Ok(Vouched { voucher: ticket::vouch(&data_dir, &key, request)? })
}

impl fmt::Display for Vouched {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "Before that validator starts, repeat its `setup` with --voucher {}",
            self.voucher
        )
    }
}
