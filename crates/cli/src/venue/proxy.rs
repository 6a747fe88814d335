//! `tidewater proxy`: plain HTTP on this machine, passed to one validator over mutual TLS.
//!
//! It is for browsers, which cannot show an Ed25519 certificate, and for generated clients. It
//! trusts neither side:
//! - Other users and other web pages can reach a loopback port. So every path begins with a secret.
//! - The validator may lie, and writes its own page. So the page runs in a sandbox, and only the
//!   headers that the API needs cross in either direction: no cookie, and no redirect.

use std::fmt;
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use axum::body::{Body, Bytes};
use axum::extract::{DefaultBodyLimit, State};
use axum::http::header::{
    ACCEPT, ACCESS_CONTROL_ALLOW_ORIGIN, CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE,
};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName, Request, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use serde::Serialize;
use tidewater_client::Relay;
use tidewater_types::api::{ApiError, Code, MAX_REQUEST_BYTES};
use tidewater_types::{Digest, Domain};
use tokio::net::TcpListener;

use super::access::ValidatorOptions;
use crate::output::Failure;

const SECRET: Domain = Domain::new("tidewater/proxy-secret");
const PAGE_HEADERS: [(HeaderName, &str); 3] = [
    (
        CONTENT_SECURITY_POLICY,
        "default-src 'self'; form-action 'none'; sandbox allow-scripts allow-forms",
    ),
    // A sandboxed page has no origin. Only the secret lets anyone in.
    (ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
    (CACHE_CONTROL, "no-store"),
];

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    validator: ValidatorOptions,
    /// A read key's file. A venue's own key is needed only to hand in batches.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The port to listen on, at 127.0.0.1. By default, any that is free.
    #[arg(long)]
    port: Option<u16>,
}

#[derive(Serialize)]
struct Listening {
    url: String,
}

struct Proxy {
    relay: Relay,
    /// Digests are compared, so that the time that takes tells nothing of the secret.
    secret: Digest,
}

pub fn run(options: &Options) -> ExitCode {
    match crate::chain::block_on(serve(options)) {
        Ok(()) => ExitCode::SUCCESS,
        Err(failure) => options.validator.format.finish(Err::<Listening, _>(failure)),
    }
}

async fn serve(options: &Options) -> Result<(), Failure> {
    let (chain, id) = options.validator.load()?;
    let identity = crate::chain::load_identity(&options.key, &chain)?;
    crate::chain::find_validator(&chain, Some(identity.clone()), id)?;
    let secret = format!("{:032x}", rand::random::<u128>());
    let proxy =
        Proxy { relay: Relay::new(chain, id, identity)?, secret: SECRET.hash(secret.as_bytes()) };

    let cannot_listen =
        |error| Failure::new("cannot_listen", format!("{error}; choose another --port"));
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, options.port.unwrap_or(0))).await;
    let listener = listener.map_err(cannot_listen)?;
    let address = listener.local_addr().map_err(cannot_listen)?;
    options.validator.format.finish(Ok(Listening { url: format!("http://{address}/{secret}/") }));

    let router = Router::new().fallback(pass_on).layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES));
    match crate::serving::serve(listener, router.with_state(Arc::new(proxy))).await {}
}

async fn pass_on(State(proxy): State<Arc<Proxy>>, asked: Parts, body: Bytes) -> Response {
    let target =
        asked.uri.path_and_query().and_then(|it| it.as_str().strip_prefix('/')?.split_once('/'));
    let Some((_, path)) =
        target.filter(|(secret, _)| SECRET.hash(secret.as_bytes()) == proxy.secret)
    else {
        let advice = "begin with the whole URL that `tidewater proxy` printed";
        return (StatusCode::FORBIDDEN, Json(ApiError::new(Code::NotPermitted, advice)))
            .into_response();
    };
    // Such a header is not passed on, so the validator could not refuse it.
    if let Err(refusal) = tidewater_api::check_headers(&asked.method, &asked.headers) {
        let status = match refusal.code {
            Code::UnsupportedMediaType => StatusCode::UNSUPPORTED_MEDIA_TYPE,
            _ => StatusCode::BAD_REQUEST,
        };
        return (status, PAGE_HEADERS, Json(refusal)).into_response();
    }
    let request = Request::builder().method(asked.method).uri(format!("/{path}")).body(body);
    let mut request = request.expect("the end of a path is a path");
    *request.headers_mut() = media_types(&asked.headers);
    match proxy.relay.send(request).await {
        Ok(response) => {
            let (head, body) = response.into_parts();
            (head.status, media_types(&head.headers), PAGE_HEADERS, Body::from_stream(body))
                .into_response()
        }
        Err(fault) => {
            let refusal = ApiError::new(
                Code::NotReady,
                format!("the proxy got no answer from the validator: {fault}"),
            );
            (StatusCode::SERVICE_UNAVAILABLE, PAGE_HEADERS, Json(refusal)).into_response()
        }
    }
}

fn media_types(headers: &HeaderMap) -> HeaderMap {
    let kept = headers.iter().filter(|(name, _)| [ACCEPT, CONTENT_TYPE].contains(name));
    kept.map(|(name, value)| (name.clone(), value.clone())).collect()
}

impl fmt::Display for Listening {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.url)
    }
}
