//! The HTTP API: how venues reach a validator. `docs/api.md` is the guide.
//!
//! It answers on two threads, which sleep unless someone has asked for something, and hands heavy
//! jobs to workers. A request comes through the [`server`], which finds out whose it is. All that it
//! then does or holds is charged to that [`party`]'s [`quota`], so a party can delay only itself.

mod admit;
mod allowance;
mod checkpoints;
mod coded;
mod epochs;
mod extract;
#[cfg(test)]
mod fixture;
mod handle;
mod history;
mod limits;
mod log;
mod openapi;
mod operator;
mod page;
mod party;
mod pieces;
mod quota;
mod reads;
mod recent;
mod refusal;
mod server;
mod submit;
mod waiting;
mod witness;

use std::net::Ipv4Addr;
use std::time::SystemTime;

use axum::middleware::{from_fn, map_request, map_request_with_state};
use axum::routing::{get, post};
use axum::{Extension, Router};
use tidewater_settings::{NodeConfig, NodeTimers};
use tidewater_types::Timestamp;
use tidewater_types::api::Code;

use self::admit::Caller;
pub use self::handle::{Backend, Handle, Reply, Stopped};
pub use self::openapi::schemas;
use self::party::{Party, Policy};
use self::quota::{Class, Quota};
pub use self::recent::{Certified, Recent};
use self::refusal::Refusal;
pub use self::server::{Interface, Server, TlsError, authority_pem};

/// What every request has at hand.
#[derive(Clone)]
struct Api {
    node: Handle,
    policy: Policy,
    timers: NodeTimers,
    /// Its caller's.
    quota: Quota,
}

fn wall_clock() -> Timestamp {
    SystemTime::now().into()
}

/// The routes that a validator serves at one of its addresses.
pub fn routes(node: Handle, config: &NodeConfig, interface: Interface) -> Router {
    let policy = Policy::of(config, node.chain());
    let unforked = map_request_with_state(node.clone(), witness::only_unforked);
    let mut history = Router::new()
        .route("/v1/headers/{height}", get(log::header))
        .route("/v1/ancestors/{height}", get(epochs::ancestors))
        .route("/v1/epochs/{epoch}/history/{height}", get(epochs::history_page))
        .route("/v1/checkpoints/latest", get(checkpoints::latest_checkpoint))
        .route("/v1/checkpoints/{height}/pieces/{index}", get(checkpoints::checkpoint_piece))
        .route("/v1/log", get(log::log));
    // After a fork the operators must compare their histories.
    if interface == Interface::Public {
        history = history.route_layer(unforked.clone());
    }
    let mut for_readers = Router::new()
        .route("/v1/accounts/{account}", get(reads::account))
        .route("/v1/venues/{venue}/nonces", get(reads::used_nonces))
        .route("/v1/venues/{venue}/nonces/{nonce}", get(reads::lookup))
        .route("/v1/pages/{pages}", get(reads::pages))
        .route("/v1/assets/{asset}", get(reads::asset))
        .route("/v1/council", get(reads::council))
        .route("/v1/headers/latest", get(reads::latest_header))
        .route("/v1/witness", post(witness::show))
        .route_layer(unforked.clone())
        .route("/v1/epochs", get(epochs::epochs).post(witness::show_hand_overs))
        .route("/v1/epochs/confirmation", get(epochs::confirmation))
        .merge(history);
    let submissions = if node.chain().protocol().preview.parcels {
        let answers = post(coded::answers).route_layer(unforked.clone());
        for_readers = for_readers.route("/v1/answers", answers);
        Router::new()
            .route("/v1/pieces", post(coded::carry))
            .route("/v1/batches", post(coded::refuse_batches))
    } else {
        Router::new().route("/v1/batches", post(submit::submit))
    };
    let mut routes = submissions
        .route("/health", get(operator::health).layer(Extension(operator::Archive::of(config))))
        .route_layer(unforked)
        .route("/openapi.json", get(openapi::description));
    if interface == Interface::Operator || config.operator_listen.is_none() {
        // Each tells how much is traded: even a vertex in evidence has the weights of its parcels.
        for_readers = for_readers
            .route("/v1/status", get(operator::status))
            .route("/v1/evidence", get(operator::evidence))
            .route("/metrics", get(operator::metrics));
        routes = routes.merge(page::router(node.chain(), node.id()).with_state(()));
    }
    let only_readers = map_request_with_state(policy, admit::only_readers);
    let routes = routes.merge(for_readers.route_layer(only_readers));
    let unknown = async || Refusal::new(Code::UnknownPath, "no such path; see /openapi.json");
    let wrong = async || Refusal::new(Code::MethodNotAllowed, "wrong method; see /openapi.json");
    let routes = routes.fallback(unknown).method_not_allowed_fallback(wrong);
    let routes = match interface {
        Interface::Operator => routes.layer(map_request(admit::only_local_names)),
        Interface::Public => routes,
    };
    routes.layer(from_fn(admit::admit)).with_state((node, policy, config.timers.node()))
}

/// The routes with no server before them, for a test or a fuzzer that has no socket. Every request
/// is taken for one stranger's, who has a venue's limits.
pub fn router(node: Handle) -> Router {
    let quota = Class::new(limits::MEMBERS, [].into()).quota(Party::at(Ipv4Addr::LOCALHOST.into()));
    routes(node, &NodeConfig::default(), Interface::Public)
        .layer(Extension(Caller { quota, refusal: None }))
}
