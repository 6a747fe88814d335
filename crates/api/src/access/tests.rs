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
use crate::fixture::{chain, key};
use crate::{Backend, Caller, Class, Handle, LedgerNews, Policy, Recent, Reply, Vitals, limits};

/// A validator whose threads have stopped.
struct Idle(LedgerNews);

impl Backend for Idle {
    fn submit(&self, _: Vec<Verified<Batch>>, _: Duration, _: Reply<Vec<Result<(), QueueFull>>>) {}
    fn look(&self, _: Vec<Awaited>, _: Watch, _: Reply<Look>) {}
    fn ask(&self, _: tidewater_validator::Asker, _: Question, _: Reply<bool>) {}
    fn witness(&self, _: Witness, _: Reply<()>) {}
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
    let council = Some(Council { threshold: 1, notice_s: 0, members: vec![key(5).public()] });
    let genesis = Genesis { council, ..chain("rights").genesis().clone() };
    let (chain, validator) = (Arc::new(Chain::new(genesis).unwrap()), ValidatorId(0));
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
    let (id, (contributions, signatures)) = (chain.id(), Default::default());
    let orders = vec![Order::Set(Parameters([("private".into(), 1)].into()))];
    let (serial, deadline) = (1, Time::MAX);
    let mut decree =
        Decree { chain: id, serial, hand_over: id, deadline, orders, contributions, signatures };
    decree.sign(0, &key(5));
    let state = tidewater_ledger::State::genesis(chain.genesis());
    let mut execution = Execution::new(chain.clone(), 1, state, None);
    let base = execution.execute(Time::default(), Vec::new(), Default::default()).header;
    let plan = Plan::ending(chain, base, Arc::new(decree), Vec::new());
    let validators = vec![(ValidatorId(0), plan.sign(chain, &key(9)))];
    chain.follow(Arc::new(HandOver { plan, validators, councillors: Vec::new() })).unwrap();
}

#[tokio::test]
async fn a_request_that_came_while_the_chain_was_open_gets_no_answer_once_it_is_private() {
    for (access, path, expected) in [
        (Access::Auditors, "/checkpoint", 403),
        (Access::OwnVenue, "/{venue}", 403),
        (Access::Readers, "/header", 200),
    ] {
        let (node, config) = (open_chain(), NodeConfig::default());
        let shared = (node.clone(), Policy::of(&config, node.chain()), config.timers.node());
        let mut routes = Routes::new(shared.clone());
        routes.add(path, access, get(async |api: Api| go_private(api.node.chain())));

        let quota = Class::new(limits::MEMBERS, [].into()).quota(Party::Venue(VenueId(0)));
        let caller = Caller { quota, refusal: None, credential: None };
        let request = Request::get(path.replace("{venue}", "1")).extension(caller);
        let service = TowerToHyperService::new(routes.finish().with_state(shared));
        let response = service.call(request.body(Body::empty()).unwrap()).await.unwrap();
        assert!(node.chain().is_private());
        assert_eq!(response.status(), expected, "{access:?}");
    }
}
