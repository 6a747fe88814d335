//! The OpenAPI description, gathered from the notes on each handler.

pub(super) mod schema;

use axum::Json;
use utoipa::{IntoResponses, OpenApi};

use super::{log, operator, reads, submit};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Tidewater",
        description = "One validator's API. Believe an answer only once you have verified it \
                       against the genesis: docs/formats.md says how. Send \
                       `Accept: application/octet-stream` for the binary form of a response.",
    ),
    tags(
        (name = "venues", description = "Settling, and reads that come with proof"),
        (name = "operators", description = "What one validator says of itself"),
    ),
    paths(
        submit::submit,
        reads::lookup,
        reads::account,
        reads::used_nonces,
        reads::latest_header,
        log::header,
        log::log,
        operator::status,
        operator::evidence,
        operator::health,
        operator::metrics,
    ),
)]
struct Description;

/// The refusals that any of a venue's requests may meet.
#[derive(IntoResponses)]
#[expect(dead_code, reason = "it only describes")]
pub(super) enum Refusals {
    /// `bad_request`
    #[response(status = BAD_REQUEST)]
    BadRequest(schema::Error),
    /// `not_held`, which never means "not committed"
    #[response(status = NOT_FOUND)]
    NotHeld(schema::Error),
    /// `unknown_venue`, `malformed_batch`, `wrong_chain`, `bad_signature`
    #[response(status = UNPROCESSABLE_ENTITY)]
    Invalid(schema::Error),
    /// `retry_later`
    #[response(status = TOO_MANY_REQUESTS)]
    RetryLater(schema::Error),
    /// `not_ready`
    #[response(status = SERVICE_UNAVAILABLE)]
    NotReady(schema::Error),
}

pub(super) async fn description() -> Json<utoipa::openapi::OpenApi> {
    Json(Description::openapi())
}
