//! `/health` and `/metrics`.

use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::{MatchedPath, Request};
use axum::http::header::CONTENT_TYPE;
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use prometheus_client::encoding::{EncodeLabelSet, text};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;
use schemars::JsonSchema;
use serde::Serialize;
use tidewater_client::Client;
use tidewater_types::Height;
use tokio::sync::Mutex;

use super::Shared;
use super::reply::Refusal;
use crate::output::Failure;

/// Anyone may ask for `/health`, so they share one verdict for this long, and cannot use up what
/// validators let the venue read.
const VERDICT_LASTS: Duration = Duration::from_secs(1);
const BUCKETS_S: [f64; 12] = [0.01, 0.1, 0.25, 0.5, 0.75, 1., 1.5, 2., 3., 5., 20., 120.];

pub struct Monitor {
    requests: Family<Labels, Histogram>,
    verdict: Mutex<Option<(Instant, Verdict)>>,
}

type Verdict = Result<Json<Present>, (StatusCode, Json<Refusal>)>;

#[derive(Clone, Serialize, JsonSchema)]
pub struct Present {
    height: Height,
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
            verdict: Mutex::default(),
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
    let labels = Labels { method, route, status: response.status().as_u16() };
    gateway.monitor.requests.get_or_create(&labels).observe(began.elapsed().as_secs_f64());
    response
}

pub async fn metrics(gateway: Shared) -> impl IntoResponse {
    let unfinished = ConstGauge::new(gateway.venue.unfinished().await.len() as i64);
    let height = ConstGauge::new(gateway.venue.client().verified_height().0 as i64);
    let mut registry = Registry::with_prefix("tidewater_gateway");
    registry.register("request_seconds", "Time to answer", gateway.monitor.requests.clone());
    registry.register("unfinished_ids", "Ids that are signed and have no answer", unfinished);
    registry.register("verified_height", "The highest height that it has verified", height);
    let mut page = String::new();
    text::encode(&mut page, &registry).expect("a string takes any text");
    ([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], page)
}

pub async fn health(gateway: Shared) -> Verdict {
    let mut last = gateway.monitor.verdict.lock().await;
    if let Some((_, verdict)) = last.as_ref().filter(|(at, _)| at.elapsed() < VERDICT_LASTS) {
        return verdict.clone();
    }
    let verdict = judge(gateway.venue.client()).await;
    last.insert((Instant::now(), verdict)).1.clone()
}

/// The gateway is healthy if it can verify that the chain commits now.
async fn judge(client: &Client) -> Verdict {
    match client.latest_header().await {
        Ok(latest) => Ok(Json(Present { height: latest.header.height })),
        Err(why) => Err((StatusCode::SERVICE_UNAVAILABLE, Json(Refusal::from(Failure::from(why))))),
    }
}
