//! The metrics of `index` and `history export`, which follow the log.

use std::net::{SocketAddr, TcpListener};
use std::sync::LazyLock;
use std::{io, thread};

use axum::Router;
use axum::routing::get;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use tidewater_types::Header;
use tidewater_types::api::{Identity, Signer};

use crate::output::Failure;
use crate::serving::{metrics_page, serve};

static HEIGHT: LazyLock<Gauge> = LazyLock::new(Gauge::default);
static SECONDS: LazyLock<Gauge> = LazyLock::new(Gauge::default);

#[derive(clap::Args)]
pub struct Metrics {
    /// Serves /metrics here, such as at 127.0.0.1:7411, to anyone. They show nothing of any trade.
    #[arg(long, value_name = "ADDRESS")]
    metrics_listen: Option<SocketAddr>,
}

/// Notes the last height that is on disk.
pub fn note_stored(header: &Header) {
    HEIGHT.set(header.height.0 as i64);
    SECONDS.set((header.timestamp.0 / 1000) as i64);
}

impl Metrics {
    /// Serves them until the process ends, if they are wanted.
    pub fn serve(&self, identity: Option<&Identity>) -> Result<(), Failure> {
        let Some(address) = self.metrics_listen else { return Ok(()) };
        let expiry = identity.and_then(|identity| match identity.signer() {
            Signer::Reader(delegation) => Some((delegation.valid_until.0 / 1000) as i64),
            _ => None,
        });
        let router = Router::new().route("/metrics", get(async move || metrics_page(&all(expiry))));
        serve_apart(address, router).map_err(|why| {
            Failure::new("cannot_listen", format!("cannot listen on {address}: {why}"))
        })
    }
}

fn all(expiry: Option<i64>) -> Registry {
    let mut registry = Registry::with_prefix("tidewater_follower");
    registry.register("height", "The last height that is stored", HEIGHT.clone());
    registry.register("height_timestamp_seconds", "That height's time", SECONDS.clone());
    if let Some(at) = expiry.map(ConstGauge::new) {
        registry.register("key_expiry_timestamp_seconds", "When its read key expires", at);
    }
    registry
}

/// On a thread of its own, so that it answers while the command waits for a disk or a database.
fn serve_apart(address: SocketAddr, router: Router) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = TcpListener::bind(address)?;
    listener.set_nonblocking(true)?;
    let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
    let serving = move || runtime.block_on(serve(listener, router));
    thread::Builder::new().name("metrics".into()).spawn(serving).map(drop)
}
