//! Reading a request's parts, and turning every failure into one shape of JSON.

use std::sync::Arc;

use axum::Json;
use axum::extract::{FromRequest, FromRequestParts, Path, Query, Request};
use axum::http::StatusCode;
use axum::http::header::WWW_AUTHENTICATE;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::json;
use tidewater_client::parse_id;

use super::{Gateway, MAX_BODY_BYTES, system};
use crate::output::Failure;
use crate::venue::desk::Open;
use crate::venue::submit::Fate;

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let status = status_of(self.code);
        let scheme = (status == StatusCode::UNAUTHORIZED).then_some([(WWW_AUTHENTICATE, "Bearer")]);
        (status, scheme, Json(json!({"error": self}))).into_response()
    }
}

/// Repeating a request is always safe. From 500 up it may also help.
fn status_of(code: &str) -> StatusCode {
    match code {
        "bad_request"
        | "bad_id"
        | "bad_cursor"
        | "bad_cycle"
        | "bad_draft"
        | "empty_cycle"
        | "malformed_transaction"
        | "malformed_batch"
        | "oversized_batch"
        | "unknown_venue" => StatusCode::BAD_REQUEST,
        "bad_token" => StatusCode::UNAUTHORIZED,
        "web_page" => StatusCode::FORBIDDEN,
        "unknown_path" | "unknown_id" => StatusCode::NOT_FOUND,
        "method_not_allowed" => StatusCode::METHOD_NOT_ALLOWED,
        "id_reused" | "id_in_use" | "too_many_runs" | "suspended" | "superseded" | "expired"
        | "stranded" | "too_late" | "given_up" => StatusCode::CONFLICT,
        "used_before" | "not_held" => StatusCode::GONE,
        "too_large" => StatusCode::PAYLOAD_TOO_LARGE,
        "not_current" | "forked" | "signing_failed" => StatusCode::SERVICE_UNAVAILABLE,
        "unanswered" => StatusCode::GATEWAY_TIMEOUT,
        _ => StatusCode::INTERNAL_SERVER_ERROR,
    }
}

/// A report, which is an error too if one of its batches did not commit.
pub fn unless_lost(report: impl Serialize, lost: Option<&Fate>) -> Response {
    #[derive(Serialize)]
    struct Lost<T> {
        error: Failure,
        #[serde(flatten)]
        report: T,
    }
    let error = match lost {
        None | Some(Fate::Committed(_)) => return Json(report).into_response(),
        Some(fate @ Fate::Superseded { .. }) => Failure::new("superseded", fate),
        Some(fate @ Fate::Expired { .. }) => Failure::new("expired", fate),
    };
    (status_of(error.code), Json(Lost { error, report })).into_response()
}

/// Does `work` to its end even if the caller hangs up, so that no cycle is left partly paid.
pub async fn to_the_end(
    work: impl Future<Output = Result<Response, Failure>> + Send + 'static,
) -> Result<Response, Failure> {
    tokio::spawn(work).await.map_err(system)?
}

fn bad_request(why: impl ToString) -> Failure {
    Failure::new("bad_request", why)
}

/// The one parameter of a path.
pub struct Segment(pub String);

impl<S: Send + Sync> FromRequestParts<S> for Segment {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Failure> {
        Ok(Self(Path::from_request_parts(parts, state).await.map_err(bad_request)?.0))
    }
}

/// A job under the id in the path.
impl FromRequestParts<Arc<Gateway>> for Open {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, state: &Arc<Gateway>) -> Result<Self, Failure> {
        let Segment(id) = Segment::from_request_parts(parts, state).await?;
        Ok(Self::new(state.venue.clone(), parse_id(&id)?, state.timeout))
    }
}

/// A query's parameters.
pub struct Parameters<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Parameters<T> {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Failure> {
        Ok(Self(Query::try_from_uri(&parts.uri).map_err(bad_request)?.0))
    }
}

/// A request's whole body.
pub struct Body(pub Bytes);

impl<S: Send + Sync> FromRequest<S> for Body {
    type Rejection = Failure;

    async fn from_request(request: Request, state: &S) -> Result<Self, Failure> {
        Bytes::from_request(request, state).await.map(Self).map_err(|why| match why.status() {
            StatusCode::PAYLOAD_TOO_LARGE => Failure::new(
                "too_large",
                format!("a body has at most {} MiB", MAX_BODY_BYTES >> 20),
            ),
            _ => bad_request(why),
        })
    }
}
