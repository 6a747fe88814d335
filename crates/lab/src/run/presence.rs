//! How validators' machines know that a venues' machine is still checking the run, and how pests'
//! machines know that it still waits for answers.
//!
//! That machine listens on a port for as long as it needs them, and says nothing on it. When
//! validators stopped by the clock alone, 2 of 14 runs on real machines could not be checked.

use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::Share;

/// Long enough for TCP to send a lost first packet twice more.
const CONNECT_WITHIN: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// Listens on `port` until the result is dropped.
pub async fn show(port: u16) -> Result<JoinSet<()>> {
    let listener = TcpListener::bind((Ipv4Addr::UNSPECIFIED, port)).await;
    let listener = listener.with_context(|| format!("port {port} is taken; move --first-port"))?;
    let mut listening = JoinSet::new();
    listening.spawn(async move { while listener.accept().await.is_ok() {} });
    Ok(listening)
}

/// Whether any of these machines still listens.
pub async fn any(addresses: &[(String, u16)]) -> bool {
    let connect =
        |address: &(String, u16)| timeout(CONNECT_WITHIN, TcpStream::connect(address.clone()));
    join_all(addresses.iter().map(connect)).await.iter().any(|it| matches!(it, Ok(Ok(_))))
}

/// Keeps the pests of other machines going for as long as any venue waits for an answer.
#[derive(Default)]
pub struct Waiting {
    /// On a venues' machine, the sign that it waits.
    shown: Option<JoinSet<()>>,
    /// On a pests' machine, where to look for those signs.
    watched: Vec<(String, u16)>,
}

impl Waiting {
    /// For the machine that has `share`. The venues' machines listen at `addresses`, if anywhere.
    pub(super) async fn begin(share: Share, addresses: Vec<(String, u16)>) -> Result<Self> {
        Ok(match addresses.get(share.part) {
            _ if !share.has_venues => Self { shown: None, watched: addresses },
            Some(&(_, port)) => Self { shown: Some(show(port).await?), watched: Vec::new() },
            None => Self::default(),
        })
    }

    /// Takes it that this machine's venues wait no more, and returns when its pests may stop.
    pub async fn end(self) {
        drop(self.shown);
        while any(&self.watched).await {
            sleep(LOOK_EVERY).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_cli::testnet::Ports;

    use super::*;

    #[tokio::test]
    async fn a_machine_is_present_until_it_has_finished() {
        let ports = Ports::claim(1).unwrap();
        let addresses = [("127.0.0.1".to_owned(), ports.endpoints()[0].port)];
        let mut listening = show(addresses[0].1).await.unwrap();
        assert!(any(&addresses).await && any(&addresses).await);
        listening.shutdown().await;
        assert!(!any(&addresses).await);
    }
}
