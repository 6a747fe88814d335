//! Rights that end while a request waits.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::Request;
use axum::routing::get;
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use tidewater_settings::NodeConfig;
use tidewater_store::{Options, Retention, SimulatedDisk, StoreReader};
use tidewater_types::api::Awaited;
use tidewater_types::*;
use tidewater_validator::{Execution, Look, QueueFull, Status, Watch, Witness};

use super::*;
use crate::fixture::{chain_with_a_council, enact, key};
use crate::{Backend, Caller, Class, Handle, LedgerNews, Policy, Recent, Reply, Vitals, limits};

/// A validator whose threads have stopped.
struct Idle(LedgerNews);

impl Backend for Idle {
    fn submit(&self, _: Vec<Verified<Batch>>, _: Duration, _: Reply<Vec<Result<(), QueueFull>>>) {}
    fn look(&self, _: Vec<Awaited>, _: Watch, _: Reply<Look>) {}
    fn ask(&self, _: tidewater_validator::Asker, _: Question, _: Reply<bool>) {}
    fn witness(&self, _: Witness, _: Reply<()>) {}
    fn canvass(
        &self,
        _: tidewater_types::Digest,
        _: bool,
        _: Reply<Option<(Arc<crate::Canvassed>, usize)>>,
    ) {
    }
    fn stop_for_rival(&self, _: Arc<HandOver>) {}
    fn status(&self, _: Reply<Arc<Status>>) {}
    fn read(&self, _: Box<dyn FnOnce(&mut Execution) + Send>) {}

    fn ledger(&self) -> &LedgerNews {
        &self.0
    }

    fn incompatible_peers(&self) -> Vec<IncompatiblePeer> {
        Vec::new()
    }

    fn vitals(&self) -> Vitals {
        Vitals::default()
    }

    fn metrics(&self, _: &Status, _: &StoreReader) -> String {
        String::new()
    }
}

pub(crate) fn open_chain() -> Handle {
    let (chain, validator) = (chain_with_a_council(), ValidatorId(0));
    let retention = Retention::Archive;
    let options = Options {
        chain: chain.clone(),
        validator,
        key: key(9).public(),
        retention,
        ripe_after: 0,
        threads: 1,
    };
    let store = tidewater_store::open::<Execution>(Arc::new(SimulatedDisk::default()), &options);
    let (recent, idle) = (Recent::new(&NodeConfig::default()), Idle(LedgerNews::default()));
    Handle::new(chain, validator, key(9), store.unwrap().reader, recent, idle)
}

fn go_private(chain: &Arc<Chain>) {
    enact(chain, Order::Set(Parameters([("private".into(), 1)].into())), Vec::new());
}

/// The status of venue 0's request to the only route.
async fn status_of(node: &Handle, (path, access): (&str, Access), it: MethodRouter<Shared>) -> u16 {
    let config = NodeConfig::default();
    let shared = (node.clone(), Policy::of(&config, node.chain()), config.timers.node());
    let mut routes = Routes::new(shared.clone());
    routes.add(path, access, it);
    let quota = Class::new(limits::MEMBERS, [].into()).quota(Party::Venue(VenueId(0)));
    let caller = Caller { quota, refusal: None, credential: None };
    let request = Request::get(path.replace("{venue}", "1")).extension(caller).body(Body::empty());
    let service = TowerToHyperService::new(routes.finish().with_state(shared));
    service.call(request.unwrap()).await.unwrap().status().as_u16()
}

#[tokio::test]
async fn a_request_that_came_while_the_chain_was_open_gets_no_answer_once_it_is_private() {
    // The ledger has yet to say whether venue 0 may read as venue 1.
    for (path, access, expected) in [
        ("/", Access::Auditors, 403),
        ("/{venue}", Access::OwnVenue, 503),
        ("/", Access::Readers, 200),
    ] {
        let (node, slow) = (open_chain(), get(async |api: Api| go_private(api.node.chain())));
        assert_eq!(status_of(&node, (path, access), slow).await, expected, "{access:?}");
        assert!(node.chain().is_private());
    }
}

/// The hand-over may have admitted the venue, or given it a new key.
#[tokio::test]
async fn no_key_is_called_suspended_by_the_ledger_of_an_ended_epoch() {
    let node = open_chain();
    go_private(node.chain());
    let receipts = get(async |api: Api| api.check_reads_as(VenueId(0)));
    assert_eq!(status_of(&node, ("/", Access::Readers), receipts).await, 503);
}
