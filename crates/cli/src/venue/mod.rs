//! A venue's commands. Each believes only what it has verified against the genesis file.

pub mod access;
pub mod accounts;
mod assets;
pub mod cosign;
pub mod cycle_file;
pub mod desk;
pub mod directory;
pub mod ids;
pub mod mandate;
pub mod paid;
pub mod proof;
pub mod proxy;
pub mod read;
pub mod receipt;
pub mod reopen;
pub mod statement;
pub mod submit;
pub mod verify;
pub mod withdraw;
mod words;

use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, fs, io};

use tidewater_client::{Client, Error, Options};
use tidewater_node::load_chain;
use tidewater_types::api::Identity;
use tidewater_types::{Chain, Height, VenueId};

use crate::epochs::Known;
use crate::output::Failure;

/// Which chain.
#[derive(clap::Args)]
pub struct Genesis {
    /// The chain's genesis file, which names the validators and their keys.
    #[arg(long, value_name = "FILE", default_value = "genesis.toml")]
    genesis: PathBuf,
    #[command(flatten)]
    pub known: Known,
}

impl Genesis {
    pub fn load(&self) -> Result<Arc<Chain>, Failure> {
        self.known.tell(load_chain(&self.genesis)?)
    }
}

/// Who is reading.
#[derive(clap::Args)]
pub struct Caller {
    /// The file of a venue's key, a read key or an auditor's. Without one you are a stranger, who
    /// may read only a test chain, and slowly.
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
}

impl Caller {
    pub fn identity(&self, chain: &Chain) -> Result<Option<Identity>, Failure> {
        self.key.as_ref().map(|path| crate::epochs::load_identity(path, chain)).transpose()
    }
}

/// Connects to the chain, and does one job with the client.
pub fn with_client<T>(
    chain: Arc<Chain>,
    identity: Option<Identity>,
    job: impl AsyncFnOnce(Client) -> Result<T, Failure>,
) -> Result<T, Failure> {
    let options = Options { identity, ..Options::default() };
    block_on(async { job(Client::connect(chain, options).await?).await })
}

/// The height of the present. `flag` is how the command can be given a height instead.
pub async fn present(client: &Client, flag: &str) -> Result<Height, Failure> {
    let latest = client.latest_header().await.map_err(|error| {
        Failure::new(
            error.code(),
            format!("{error}. To stop at a height of your choice, pass {flag}"),
        )
    })?;
    Ok(latest.header.height)
}

pub fn block_on<T>(job: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.map_err(|error| Failure::new("system", error))?.block_on(job)
}

pub fn known_venue(chain: &Chain, venue: u16) -> Result<VenueId, Failure> {
    let unknown = || {
        Failure::new(
            "unknown_venue",
            format!("venue {venue} is not in the genesis; if it was admitted later, pass --epochs"),
        )
    };
    chain
        .latest()
        .charter()
        .venues
        .get(usize::from(venue))
        .map(|_| VenueId(venue))
        .ok_or_else(unknown)
}

/// A command that is repeated replaces its own file, which begins with `start`, but never a key or a
/// journal. A loss of power may have left its own cut short, or as zeros.
pub fn replace_only(what: &str, start: &[u8], path: &Path) -> Result<(), Failure> {
    let mut found = Vec::new();
    let read = path.metadata().and_then(|metadata| match metadata.is_file() {
        true => fs::File::open(path)?.take(start.len() as u64).read_to_end(&mut found),
        false => Ok(0), // Reading a pipe would hang.
    });
    match read {
        Err(why) if why.kind() != io::ErrorKind::NotFound => Err(unwritable(path, why)),
        _ if start.starts_with(&found) || found.iter().all(|&byte| byte == 0) => Ok(()),
        _ => {
            let why = format!("it exists and is not {what}; name another file");
            Err(unwritable(path, io::Error::other(why)))
        }
    }
}

/// Nobody reads a part of the file, though this run is killed, or another writes it at the same time.
pub fn write_whole(
    path: &Path,
    bytes: &[u8],
    rename: fn(&Path, &Path) -> io::Result<()>,
) -> Result<(), Failure> {
    let fresh = path.with_file_name(format!(".{:016x}.new", rand::random::<u64>()));
    let written = fs::write(&fresh, bytes).and_then(|()| rename(&fresh, path));
    written.inspect_err(|_| _ = fs::remove_file(&fresh)).map_err(|why| unwritable(path, why))
}

pub fn unreadable(path: &Path, why: impl fmt::Display) -> Failure {
    Failure::new("unreadable_file", format!("cannot read {}: {why}", path.display()))
}

pub fn unwritable(path: &Path, why: io::Error) -> Failure {
    Failure::new("unwritable_file", format!("cannot write {}: {why}", path.display()))
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::new(error.code(), error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_machines_that_save_one_receipt_in_one_folder_both_leave_it_whole() {
        let folder = tempfile::tempdir().unwrap();
        let (path, copies) = (&folder.path().join("0-0.json"), &[vec![1; 9000], vec![2; 8000]]);
        std::thread::scope(|threads| {
            for copy in copies {
                threads.spawn(move || {
                    for _ in 0..500 {
                        assert!(write_whole(path, copy, |from, to| fs::rename(from, to)).is_ok());
                        assert!(copies.contains(&fs::read(path).unwrap()), "it is torn");
                    }
                });
            }
        });
    }
}
