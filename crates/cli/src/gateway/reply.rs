//! Reading a request's parts, and turning every failure into one shape of JSON.

use std::convert::Infallible;
use std::sync::Arc;

use axum::extract::{FromRequest, FromRequestParts, Path, Query, Request};
use axum::http::StatusCode;
use axum::http::header::WWW_AUTHENTICATE;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use bytes::Bytes;
use encoding_rs::{Encoding, UTF_8};
use futures_util::TryStreamExt;
use schemars::JsonSchema;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater_api::{charset_of, check_headers};
use tidewater_client::{Class, parse_id};
use tidewater_types::api::Code;

use super::{Gateway, MAX_BODY_BYTES, system};
use crate::output::Failure;
use crate::serving::Stalled;
use crate::venue::desk::Open;

/// The body of every error. With `superseded` or `expired` it also has the report that a 200 would.
#[derive(Clone, Serialize, JsonSchema)]
#[schemars(rename = "Refusal")]
pub struct Refusal<T = ()> {
    error: Failure,
    #[serde(flatten)]
    report: Option<T>,
}

impl From<Failure> for Refusal {
    fn from(error: Failure) -> Self {
        Self { error, report: None }
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let status = match status_of(self.code) {
            // The id is in doubt, and a 400 would pass for "unpaid".
            usual if self.class() == Class::Retry && usual.is_client_error() => {
                StatusCode::SERVICE_UNAVAILABLE
            }
            usual => usual,
        };
        let scheme = (status == StatusCode::UNAUTHORIZED).then_some([(WWW_AUTHENTICATE, "Bearer")]);
        (status, scheme, Extension(self.clone()), Json(Refusal::from(self))).into_response()
    }
}

/// Repeating a request is always safe. From 500 up it may also help, so only a code that is known
/// to pass gets such a status: callers would repeat any other for ever.
fn status_of(code: &str) -> StatusCode {
    match code {
        "bad_request"
        | "bad_id"
        | "bad_cursor"
        | "bad_span"
        | "bad_cycle"
        | "bad_draft"
        | "bad_directory"
        | "empty_cycle"
        | "malformed_transaction"
        | "malformed_batch"
        | "oversized_batch"
        | "unknown_venue" => StatusCode::BAD_REQUEST,
        "bad_token" => StatusCode::UNAUTHORIZED,
        "web_page"
        | "read_only"
        | "bad_credential"
        | "credential_required"
        | "not_permitted"
        | "suspended"
        | "wrong_key" => StatusCode::FORBIDDEN,
        "unknown_path" | "unknown_id" | "unknown_account" | "unknown_name" => StatusCode::NOT_FOUND,
        "method_not_allowed" => StatusCode::METHOD_NOT_ALLOWED,
        "used_before" | "not_held" => StatusCode::GONE,
        "too_large" => StatusCode::PAYLOAD_TOO_LARGE,
        "unsupported_media_type" => StatusCode::UNSUPPORTED_MEDIA_TYPE,
        "system" | "bad_journal" | "damaged_journal" => StatusCode::INTERNAL_SERVER_ERROR,
        "unanswered" => StatusCode::GATEWAY_TIMEOUT,
        // The operators end these two, and the same request is then answered.
        "forked" | "migration_needed" => StatusCode::SERVICE_UNAVAILABLE,
        _ if Class::of(code) == Class::Retry => StatusCode::SERVICE_UNAVAILABLE,
        _ => StatusCode::CONFLICT,
    }
}

/// A report, which is an error too if one of its batches did not commit.
pub fn unless_lost(report: impl Serialize, loss: Option<Failure>) -> Response {
    let Some(error) = loss else { return Json(report).into_response() };
    (status_of(error.code), Json(Refusal { error, report: Some(report) })).into_response()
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
        let venue = state.payer()?.clone();
        let Segment(id) = Segment::from_request_parts(parts, state).await?;
        Ok(Self::new(venue, parse_id(&id)?, state.timeout))
    }
}

/// A query's parameters, if no header changes what the request means.
pub struct Parameters<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Parameters<T> {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Failure> {
        check_headers(&parts.method, &parts.headers).map_err(|refusal| match refusal.code {
            Code::UnsupportedMediaType => Failure::new("unsupported_media_type", refusal.message),
            _ => bad_request(refusal.message),
        })?;
        let query = Query::try_from_uri(&parts.uri).map_err(|why| {
            let why = why.body_text().replace("Failed to deserialize query string: ", "");
            bad_request(format!("the parameters after ? will not do: {why}; see /openapi.json"))
        });
        Ok(Self(query?.0))
    }
}

/// A request's whole body.
pub struct Body(pub Bytes);

impl<S: Send + Sync> FromRequest<S> for Body {
    type Rejection = Failure;

    async fn from_request(request: Request, _: &S) -> Result<Self, Failure> {
        let charset = charset_of(request.headers()).map(str::to_owned);
        let bytes = read_whole(request.into_body()).await?;
        // Some libraries label any text ISO-8859-1, which is harmless while it is ASCII.
        let reads_alike = |charset: &str| {
            let named = Encoding::for_label(charset.as_bytes());
            named.is_some_and(|it| it == UTF_8 || it.decode(&bytes).0 == UTF_8.decode(&bytes).0)
        };
        match charset.filter(|it| !reads_alike(it)) {
            None => Ok(Self(bytes)),
            Some(other) => {
                let message = format!("the charset {other:?} is not implemented; send UTF-8");
                Err(Failure::new("unsupported_media_type", message))
            }
        }
    }
}

/// Each piece is copied as it comes, so that a body in tiny frames takes no more than its size.
async fn read_whole(body: axum::body::Body) -> Result<Bytes, Failure> {
    let (mut pieces, mut whole) = (body.into_data_stream(), Vec::new());
    while let Some(piece) = pieces.try_next().await.map_err(cut_short)? {
        if whole.len() + piece.len() > MAX_BODY_BYTES {
            let message = format!("a body has at most {} MiB", MAX_BODY_BYTES >> 20);
            return Err(Failure::new("too_large", message));
        }
        whole.extend_from_slice(&piece);
    }
    Ok(whole.into())
}

/// Whatever broke the upload, its caller may have sent it whole.
fn cut_short(why: axum::Error) -> Failure {
    let message = format!("the body did not arrive whole ({why}), so this request signed nothing");
    match Stalled::is_cause_of(&why) {
        true => Failure::new("incomplete_body", message),
        false => bad_request(message).not_final(),
    }
}

/// The parameters and the body of a request that may sign, or why they are refused. A route can
/// reach them only by [`Input::read`], so no refusal leaves before the id has been looked up.
pub struct Input<T>(Result<(T, Bytes), Failure>);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequest<S> for Input<T> {
    type Rejection = Infallible;

    async fn from_request(request: Request, state: &S) -> Result<Self, Infallible> {
        let (mut parts, body) = request.into_parts();
        let both = async {
            let Parameters(parameters) = Parameters::from_request_parts(&mut parts, state).await?;
            let Body(body) = Body::from_request(Request::from_parts(parts, body), state).await?;
            Ok((parameters, body))
        };
        Ok(Self(both.await))
    }
}

impl<T> Input<T> {
    /// Makes what `open` will sign.
    pub async fn read<R, F: Future<Output = Result<R, Failure>>>(
        self,
        open: &Open,
        make: impl FnOnce(T, Bytes) -> F,
    ) -> Result<R, Failure> {
        let made = match self.0 {
            Ok((parameters, body)) => make(parameters, body).await,
            Err(refusal) => Err(refusal),
        };
        open.prepared(made).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_upload_that_stops_is_to_be_repeated() {
        let silence = futures_util::stream::pending::<Result<Bytes, Infallible>>();
        let body = crate::serving::impatient(axum::body::Body::from_stream(silence));
        let failure = Body::from_request(Request::new(body), &()).await.err().unwrap();
        assert_eq!(failure.class(), Class::Retry);
        assert!(failure.into_response().status().is_server_error());
    }

    #[test]
    fn only_what_may_pass_is_a_server_error() {
        for code in ["not_permitted", "bad_credential", "bad_directory", "one_of_a_later_release"] {
            assert!(status_of(code).is_client_error(), "{code}");
        }
        for code in ["unanswered", "not_current", "signing_failed", "bad_journal"] {
            assert!(status_of(code).is_server_error(), "{code}");
        }
    }
}
