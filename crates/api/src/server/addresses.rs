//! The file in which the addresses of members outlive a restart.
//!
//! It only spares callers that show no pass a wait in a flood. So it is not synced, and a line that
//! cannot be read is left out.

use std::fs;
use std::io::Write;
use std::net::IpAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use super::Server;
use crate::party::Party;

/// The file's name in the data folder. Each line is a member and an address, the latest last.
const FILE: &str = "callers";
/// A member may call from ever new addresses, and each write is of all of them.
const WRITE_EVERY: Duration = Duration::from_secs(5);

impl Server {
    /// Takes in the addresses in the data `folder`. The future saves new ones there, for ever.
    pub fn keep_addresses(self: Arc<Self>, folder: &Path) -> impl Future<Output = ()> + use<> {
        let path = folder.join(FILE);
        for line in fs::read(&path).unwrap_or_default().split(|&byte| byte == b'\n') {
            if let Ok((member, address)) = serde_json::from_slice::<(Party, IpAddr)>(line) {
                self.vouch(member, Party::at(address));
            }
        }
        async move {
            loop {
                self.new_address.notified().await;
                let (path, known) = (path.clone(), self.stranger_connections.addresses());
                let write = move || {
                    let line = |it| serde_json::to_string(it).expect("it is plain data") + "\n";
                    let mut options = fs::File::options();
                    let options = options.write(true).create(true).truncate(true).mode(0o600);
                    let lines = String::from_iter(known.iter().map(line));
                    options.open(path)?.write_all(lines.as_bytes())
                };
                if let Ok(Err(error)) = tokio::task::spawn_blocking(write).await {
                    tracing::debug!(%error, "could not save the callers' addresses");
                }
                tokio::time::sleep(WRITE_EVERY).await;
            }
        }
    }
}
