//! The HTTP API: how venues reach a validator. `docs/reference/api.md` is the guide.
//!
//! It answers on two threads, which sleep unless someone has asked for something, and hands heavy
//! jobs to workers. A request comes through the [`server`], which finds out whose it is. All that it
//! then does or holds is charged to that [`party`]'s [`quota`], so a party can delay only itself.

mod access;
mod admit;
mod allowance;
mod answers;
mod checkpoints;
mod clock;
mod containment;
mod context;
mod copied;
mod epochs;
mod extract;
#[cfg(test)]
mod fixture;
mod handle;
mod headers;
mod history;
mod ledger_news;
mod limits;
mod lingering;
mod log;
mod openapi;
mod operator;
mod page;
mod party;
mod pieces;
mod questions;
mod quota;
mod reads;
mod recent;
mod refusal;
mod server;
mod submit;
mod waiting;
mod witness;

use std::net::Ipv4Addr;

use axum::middleware::{from_fn, map_request, map_request_with_state};
use axum::routing::{MethodRouter, get, post};
use axum::{Extension, Router};
use tidewater_settings::NodeConfig;
use tidewater_types::api::Code;

use self::access::Access::{Anyone, Auditors, BySight, Heights, OwnVenue, Readers, Submitters};
use self::access::Routes;
use self::clock::wall_clock;
use self::context::{Api, Shared};
pub use self::handle::{Backend, Canvassed, Handle, Reply, Stopped, Vitals};
pub use self::headers::{charset_of, check_headers};
pub use self::ledger_news::LedgerNews;
pub use self::lingering::Lingering;
pub use self::openapi::{Document, Operation};
pub use self::operator::{Attended, Peers, retention};
use self::party::{Party, Policy};
use self::quota::Class;
pub use self::recent::{Certified, Recent};
use self::refusal::Refusal;
use self::server::Caller;
pub use self::server::{Interface, Server, TlsError, authority_pem};

/// The routes that a validator serves at one of its addresses.
pub fn routes(node: Handle, config: &NodeConfig, interface: Interface) -> Router {
    let shared = (node.clone(), Policy::of(config, node.chain()), config.timers.node());
    let only_unforked = map_request_with_state(node.clone(), witness::only_unforked);
    let unforked = |handlers: MethodRouter<Shared>| handlers.route_layer(only_unforked.clone());
    // After a fork the operators must compare their histories.
    let history =
        |handlers| if interface == Interface::Public { unforked(handlers) } else { handlers };

    let mut routes = Routes::new(shared.clone());
    let health = get(operator::health).layer(Extension(retention(config)));
    routes.add("/health", Anyone, unforked(health));
    routes.add("/openapi.json", Anyone, get(openapi::description));
    routes.add("/v1/accounts/{account}", BySight, unforked(get(reads::account)));
    routes.add("/v1/venues/{venue}/nonces", OwnVenue, unforked(get(reads::used_nonces)));
    routes.add("/v1/venues/{venue}/nonces/{nonce}", OwnVenue, unforked(get(reads::lookup)));
    routes.add("/v1/venues/{venue}/seen", OwnVenue, unforked(get(reads::seen_ids)));
    routes.add("/v1/venues/{venue}/views", OwnVenue, history(get(log::views)));
    routes.add("/v1/pages/{pages}", Auditors, unforked(get(reads::pages)));
    routes.add("/v1/assets/{asset}", Readers, unforked(get(reads::asset)));
    routes.add("/v1/council", Readers, unforked(get(reads::council)));
    routes.add("/v1/headers/latest", Readers, unforked(get(reads::latest_header)));
    routes.add("/v1/headers/{height}", Readers, history(get(log::header)));
    routes.add("/v1/ancestors/{height}", Readers, history(get(epochs::ancestors)));
    routes.add("/v1/peers", Readers, get(operator::peers));
    routes.add("/v1/witness", Readers, unforked(post(witness::show)));
    routes.add("/v1/epochs", Readers, get(epochs::epochs).post(witness::show_hand_overs));
    routes.add("/v1/epochs/confirmation", Readers, get(epochs::confirmation));
    routes.add("/v1/epochs/canvass", Readers, get(epochs::canvass));
    routes.add("/v1/epochs/{epoch}/history/{height}", Readers, history(get(epochs::history_page)));
    routes.add("/v1/log", Heights, history(get(log::log)));
    routes.add("/v1/checkpoints/latest", Auditors, history(get(checkpoints::latest_checkpoint)));
    let piece = history(get(checkpoints::checkpoint_piece));
    routes.add("/v1/checkpoints/{height}/pieces/{index}", Auditors, piece);
    routes.add("/v1/answers", BySight, unforked(post(answers::answers)));
    routes.add("/v1/batches", Submitters, unforked(post(submit::submit)));
    if interface == Interface::Operator || config.operator_listen.is_none() {
        // The status and the metrics tell how much is traded.
        routes.add("/v1/status", Auditors, get(operator::status));
        routes.add("/v1/evidence", Auditors, get(operator::evidence));
        routes.add("/metrics", Auditors, get(operator::metrics));
        page::add_routes(&mut routes, node.chain(), node.id());
    }
    let unknown = async || Refusal::new(Code::UnknownPath, "no such path; see /openapi.json");
    let wrong = async || Refusal::new(Code::MethodNotAllowed, "wrong method; see /openapi.json");
    let routes = routes.finish().fallback(unknown).method_not_allowed_fallback(wrong);
    let routes = match interface {
        Interface::Operator => routes.layer(map_request(admit::only_local_names)),
        Interface::Public => routes,
    };
    routes.layer(from_fn(admit::admit)).with_state(shared)
}

/// The routes with no server before them, for a test or a fuzzer that has no socket. Every request
/// is taken for one stranger's, who has a venue's limits.
pub fn router(node: Handle) -> Router {
    let quota = Class::new(limits::MEMBERS, [].into()).quota(Party::at(Ipv4Addr::LOCALHOST.into()));
    routes(node, &NodeConfig::default(), Interface::Public).layer(Extension(Caller {
        quota,
        refusal: None,
        credential: None,
    }))
}
