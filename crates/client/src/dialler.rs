//! Making one connection to one validator: the socket, TLS and HTTP/2.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use tidewater_types::api::Identity;
use tidewater_types::{Chain, ValidatorId};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{Instant, timeout};

use crate::backoff::by_lot;
use crate::connection::{Connection, Security};
use crate::outflow::Outflow;
use crate::probed::Probed;
use crate::route::Route;
use crate::thin::ThinUplink;
use crate::throttle::Credit;
use crate::tls::Deputies;
use crate::{Distance, Fault, Outages, delay, tls};

/// How long a socket may take to open. Kernels answer that, however busy their machines are.
pub(crate) const DIAL_TIMEOUT: Duration = Duration::from_secs(5);
/// An open socket that stays silent for this long, or twice that by lot, is taken for dead. Until
/// then either end may only be short of CPU, and a new one would go to the back of the same queue.
pub(crate) const DEAD_AFTER: Duration = Duration::from_secs(15);

trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}
impl<S: AsyncRead + AsyncWrite + Send + Unpin> Socket for S {}

#[derive(Clone)]
pub(crate) struct Dialler {
    pub chain: Arc<Chain>,
    pub id: ValidatorId,
    pub route: Route,
    pub injected: Distance,
    pub outages: Option<Outages>,
    pub uplink: Option<ThinUplink>,
    pub outflow: Outflow,
    pub deputies: Deputies,
}

impl Dialler {
    /// Gives a connection, and the future that drives it.
    pub async fn dial(
        &self,
        security: Security,
        identity: Option<&Identity>,
    ) -> Result<(Connection, BoxFuture<'static, ()>), Fault> {
        let addresses = self.route.look_up().await?;
        let identity = match identity.filter(|_| security != Security::Plain) {
            Some(identity) => Some(self.deputies.acting_for(identity, &self.chain).await?),
            None => None,
        };
        let credit = Credit::new();
        let mut socket = within(DIAL_TIMEOUT, self.open_socket(addresses)).await?;
        if let Some(uplink) = self.uplink.clone() {
            socket = Box::new(uplink.apply_to(socket));
        }
        let socket = credit.charging(socket);
        let socket: Box<dyn Socket> = match security {
            Security::Plain => Box::new(socket),
            _ => {
                let handshake = tls::connect(&self.chain, self.id, identity.as_ref(), socket);
                Box::new(within(by_lot(DEAD_AFTER), handshake).await?)
            }
        };
        Connection::over(self.outflow.pinging(self.id, credit.earning(socket)), security).await
    }

    /// How long a socket takes to open. It is closed unused.
    pub async fn knock(&self) -> Result<Duration, Fault> {
        let addresses = self.route.look_up().await?;
        let began = Instant::now();
        within(DIAL_TIMEOUT, self.open_socket(addresses)).await.map(|_| began.elapsed())
    }

    async fn open_socket(&self, addresses: Vec<SocketAddr>) -> io::Result<Box<dyn Socket>> {
        let Some(outages) = &self.outages else { return self.open_distant_socket(addresses).await };
        outages.pass().await;
        Ok(Box::new(outages.apply_to(self.open_distant_socket(addresses).await?)))
    }

    async fn open_distant_socket(&self, addresses: Vec<SocketAddr>) -> io::Result<Box<dyn Socket>> {
        let socket = self.route.connect(addresses).await?;
        #[cfg(target_os = "linux")]
        tune(socket2::SockRef::from(&socket));
        let socket = Probed::new(socket)?;
        Ok(match self.injected == Distance::default() {
            true => Box::new(socket),
            false => Box::new(delay::delayed(socket, self.injected).await),
        })
    }
}

async fn within<T>(time: Duration, step: impl Future<Output = io::Result<T>>) -> Result<T, Fault> {
    Ok(timeout(time, step).await.map_err(|_| Fault::TimedOut)??)
}

/// A kernel that refuses either setting keeps its own, and the connection works as it is.
#[cfg(target_os = "linux")]
fn tune(socket: socket2::SockRef<'_>) {
    // A connection is idle between cycles. CUBIC then starts slowly again, and it also slows down for
    // each stray loss. BBR does neither.
    _ = socket.set_tcp_congestion(b"bbr");
    // What the kernel has queued cannot be taken back, and no small request can pass it.
    _ = socket.set_tcp_notsent_lowat(32 << 10);
}
