//! The handler that exchanges a signed credential for a bearer token that only reads.

use axum::Extension;
use axum::http::header::CACHE_CONTROL;
use axum::response::{IntoResponse, Json, Response};
use serde::Serialize;
use tidewater_types::api::Code;
use utoipa::ToSchema;

use super::admit::Caller;
use super::{Refusal, wall_clock};

/// A bearer token, which reads at this validator on any connection.
#[derive(Serialize, ToSchema)]
struct Token {
    /// Send it as `Authorization: Bearer <token>`.
    token: String,
    /// When it expires, in milliseconds since 1970. A restart or a change of epoch ends it sooner.
    valid_until: u64,
}

/// Get a token for reading
///
/// For a browser, or a client with a pool of connections. It takes a credential that has not been
/// used before. The token lasts 8 hours at most, and cannot hand in a batch.
#[utoipa::path(
    get,
    path = "/v1/token",
    tag = "venues",
    responses((status = OK, description = "A token", body = Token)),
)]
pub(super) async fn token(Extension(caller): Extension<Caller>) -> Result<Response, Refusal> {
    let issued = caller.proved.and_then(|(proof, key)| key.issue(proof, wall_clock()));
    let (token, until) = issued.ok_or_else(|| {
        let message = "a token is given for a new credential; make one with `tidewater credential`";
        Refusal::new(Code::CredentialRequired, message)
    })?;
    Ok(([(CACHE_CONTROL, "no-store")], Json(Token { token, valid_until: until.0 })).into_response())
}
