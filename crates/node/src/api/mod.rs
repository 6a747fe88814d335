//! The HTTP API: how venues reach a validator. `docs/api.md` is the guide.
//!
//! It runs on one thread, which sleeps unless someone has asked for something. Every request is
//! bounded in size and in time, and draws on a pool in [`Limits`]; when that is empty, the answer
//! is a prompt "retry later".

mod extract;
mod history;
mod limits;
mod log;
mod openapi;
mod operator;
mod reads;
mod refusal;
mod server;
mod submit;
mod waiting;

use std::sync::Arc;

use axum::Router;
use axum::middleware::map_response_with_state;
use axum::routing::{get, post};
use tidewater_types::api::Code;

use self::limits::Limits;
use self::refusal::Refusal;
pub(crate) use self::server::serve;
use crate::Handle;

/// What every request has at hand.
#[derive(Clone)]
struct Api {
    node: Handle,
    limits: Arc<Limits>,
}

/// The routes that a validator serves.
pub fn router(node: Handle) -> Router {
    let unknown = async || Refusal::new(Code::UnknownPath, "no such path; see /openapi.json");
    let wrong = async || Refusal::new(Code::MethodNotAllowed, "wrong method; see /openapi.json");
    let limits = Arc::new(Limits::new());
    Router::new()
        .route("/v1/batches", post(submit::submit))
        .route("/v1/accounts/{account}", get(reads::account))
        .route("/v1/venues/{venue}/nonces", get(reads::used_nonces))
        .route("/v1/venues/{venue}/nonces/{nonce}", get(reads::lookup))
        .route("/v1/headers/latest", get(reads::latest_header))
        .route("/v1/headers/{height}", get(log::header))
        .route("/v1/log", get(log::log))
        .route("/v1/status", get(operator::status))
        .route("/v1/evidence", get(operator::evidence))
        .route("/health", get(operator::health))
        .route("/metrics", get(operator::metrics))
        .route("/openapi.json", get(openapi::description))
        .fallback(unknown)
        .method_not_allowed_fallback(wrong)
        .layer(map_response_with_state(limits.clone(), limits::charge))
        .with_state(Api { node, limits })
}
