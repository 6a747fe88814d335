//! The HTTP API.

use axum::Router;
use axum::http::StatusCode;
use axum::routing::get;

use crate::Handle;

/// The routes that a validator serves.
pub fn router(handle: Handle) -> Router {
    let metrics = async move || handle.metrics().await.map_err(|_| StatusCode::SERVICE_UNAVAILABLE);
    Router::new().route("/metrics", get(metrics))
}
