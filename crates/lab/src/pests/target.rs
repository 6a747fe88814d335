//! One validator as a pest sees it: a way to it, a limit on what it is sent, and a count.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tidewater_client::tls;
use tidewater_types::{Chain, ValidatorId};
use tidewater_validator::Budget;
use tidewater_workload::PestKind;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpSocket, TcpStream};

use super::Findings;

/// Pests share a machine with their victims, so their rate is fixed: flat out, they would measure
/// the scheduler. It is enough for `bodies` to renew its requests as fast as they time out.
const BYTES_PER_S: usize = 4 << 20;
const BURST_BYTES: usize = 32 << 20;
/// The pause after a refusal.
pub(super) const PAUSE: Duration = Duration::from_millis(20);

pub(super) trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}
impl<S: AsyncRead + AsyncWrite + Send + Unpin> Socket for S {}

pub(super) struct Target {
    address: SocketAddr,
    /// Whom to expect, if its URL is `https`.
    tls: Option<(Chain, ValidatorId)>,
    /// On loopback a stranger has an address of its own, as it would anywhere else.
    source: Option<Ipv4Addr>,
    budget: Mutex<Budget<Instant>>,
    findings: Arc<Mutex<Findings>>,
}

impl Target {
    pub fn new(
        chain: &Chain,
        kind: PestKind,
        id: ValidatorId,
        findings: Arc<Mutex<Findings>>,
    ) -> Result<Self> {
        let entry = chain.genesis().validators.get(id.index());
        let api = &entry.with_context(|| format!("there is no validator {id}"))?.api;
        let mut addresses = api.rsplit("://").next().unwrap_or(api).to_socket_addrs()?;
        let address = addresses.find(SocketAddr::is_ipv4);
        let address = address.with_context(|| format!("{api} has no IPv4 address"))?;
        // One for each validator too, since an address has too few ports for all of `idle`.
        let [high, low] = (id.0 + 1).to_be_bytes();
        let source = Ipv4Addr::new(127, 1 + kind as u8, high, low);
        Ok(Self {
            address,
            tls: api.starts_with("https:").then(|| (chain.latest(), id)),
            source: address.ip().is_loopback().then_some(source),
            budget: Mutex::new(Budget::full_at(Instant::now(), BYTES_PER_S, BURST_BYTES)),
            findings,
        })
    }

    pub async fn connect(&self) -> io::Result<TcpStream> {
        let socket = TcpSocket::new_v4()?;
        if let Some(source) = self.source {
            socket.bind((source, 0).into())?;
        }
        socket.connect(self.address).await
    }

    /// Shakes hands if the validator asks for TLS. In plain HTTP a stranger would only be refused.
    pub async fn secure(&self, socket: TcpStream) -> io::Result<Box<dyn Socket>> {
        let Some((chain, id)) = &self.tls else { return Ok(Box::new(socket)) };
        Ok(Box::new(tls::connect(chain, *id, None, socket).await?))
    }

    /// Waits until this many bytes may be sent.
    pub async fn afford(&self, bytes: usize) {
        let wait = {
            let (mut budget, now) = (self.budget.lock().expect("no holder panics"), Instant::now());
            let wait = budget.wait(now);
            budget.spend(bytes, now);
            wait
        };
        tokio::time::sleep(wait).await;
    }

    pub fn findings(&self) -> MutexGuard<'_, Findings> {
        self.findings.lock().expect("no holder panics")
    }
}
