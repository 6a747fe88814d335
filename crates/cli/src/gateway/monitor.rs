//! `/metrics`, and the log of requests that fail through no fault of their callers.

use std::collections::HashMap;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use axum::extract::{MatchedPath, Request};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use prometheus_client::encoding::EncodeLabelSet;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;
use tidewater_node::wall_clock;
use tidewater_types::Timestamp;
use tokio::time::timeout;

use super::Shared;
use crate::output::Failure;

const BUCKETS_S: [f64; 12] = [0.01, 0.1, 0.25, 0.5, 0.75, 1., 1.5, 2., 3., 5., 20., 120.];
/// Callers repeat what fails, so each code is logged only this often.
const BETWEEN_LINES: Duration = Duration::from_secs(10);
/// A scrape waits this long for the journal, whose disk may hang.
const WAIT_FOR_JOURNAL: Duration = Duration::from_secs(3);

pub struct Monitor {
    requests: Family<Labels, Histogram>,
    logged_at: Mutex<HashMap<&'static str, Instant>>,
    started: Timestamp,
}

/// No label holds a caller's own text, so their number is bounded.
#[derive(Clone, Debug, Hash, PartialEq, Eq, EncodeLabelSet)]
struct Labels {
    method: String,
    route: String,
    status: u16,
}

impl Default for Monitor {
    fn default() -> Self {
        Self {
            requests: Family::new_with_constructor(|| Histogram::new(BUCKETS_S)),
            logged_at: Mutex::default(),
            started: wall_clock(),
        }
    }
}

pub async fn count(gateway: Shared, request: Request, next: Next) -> Response {
    let route = request.extensions().get().map_or("other", MatchedPath::as_str).to_owned();
    let method = match *request.method() {
        Method::GET | Method::PUT | Method::POST | Method::DELETE => request.method().to_string(),
        _ => "other".into(),
    };
    let began = Instant::now();
    let response = next.run(request).await;
    if let Some(Failure { code, message, .. }) = response.extensions().get()
        && response.status().is_server_error()
    {
        let mut logged_at = gateway.monitor.logged_at.lock().expect("no panic under the lock");
        if logged_at.get(code).is_none_or(|at| at.elapsed() > BETWEEN_LINES) {
            logged_at.insert(code, Instant::now());
            tracing::warn!(code, method, route, "a request failed: {message}");
        }
    }
    let labels = Labels { method, route, status: response.status().as_u16() };
    gateway.monitor.requests.get_or_create(&labels).observe(began.elapsed().as_secs_f64());
    response
}

pub async fn metrics(gateway: Shared) -> impl IntoResponse {
    let height = ConstGauge::new(gateway.client.verified_height().0 as i64);
    let mut registry = Registry::with_prefix("tidewater_gateway");
    registry.register("request_seconds", "Time to answer", gateway.monitor.requests.clone());
    if let Some(venue) = &gateway.venue
        && let Ok(ids) = timeout(WAIT_FOR_JOURNAL, venue.unfinished()).await
    {
        let unfinished = ConstGauge::new(ids.len() as i64);
        registry.register("unfinished_ids", "Ids that are signed and have no answer", unfinished);
    }
    if let Some(verdict) = gateway.health.last() {
        let flag = |is_set| ConstGauge::new(i64::from(is_set));
        registry.register("healthy", "1 while /health passes", flag(verdict.is_ok()));
        let is_held = verdict.is_ok_and(|present| present.warning.is_some());
        registry.register("on_hold", "1 while its venue must reopen", flag(is_held));
    }
    let started = ConstGauge::new(gateway.monitor.started.0 as f64 / 1000.);
    registry.register("start_time_seconds", "When this process started", started);
    registry.register("verified_height", "The highest height that it has verified", height);
    crate::serving::metrics_page(&registry)
}
