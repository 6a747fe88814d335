//! A validator that holds heights which it has yet to execute. Any of them may suspend the caller.

use std::sync::Arc;
use std::time::Duration;

use tidewater_api::{Backend, Handle, Interface, LedgerNews, Reply, Server, routes};
use tidewater_node::NodeConfig;
use tidewater_store::StoreReader;
use tidewater_types::api::Awaited;
use tidewater_types::api::Identity;
use tidewater_types::{
    Batch, HandOver, IncompatiblePeer, Question, SecretKey, ValidatorId, Verified,
};
use tidewater_validator::{Asker, Execution, Look, QueueFull, Status, Watch, Witness};
use tokio::net::{TcpListener, TcpStream};

use super::network::*;

/// It has these news of the ledger, and answers no call.
struct Stuck(LedgerNews);

impl Backend for Stuck {
    fn ledger(&self) -> &LedgerNews {
        &self.0
    }
    fn submit(&self, _: Vec<Verified<Batch>>, _: Duration, _: Reply<Vec<Result<(), QueueFull>>>) {}
    fn look(&self, _: Vec<Awaited>, _: Watch, _: Reply<Look>) {}
    fn ask(&self, _: Asker, _: Question, _: Reply<bool>) {}
    fn witness(&self, _: Witness, _: Reply<()>) {}
    fn canvass(
        &self,
        _: tidewater_types::Digest,
        _: bool,
        _: Reply<Option<(Arc<tidewater_api::Canvassed>, usize)>>,
    ) {
    }
    fn stop_for_rival(&self, _: Arc<HandOver>) {}
    fn status(&self, _: Reply<Arc<Status>>) {}
    fn read(&self, _: Box<dyn FnOnce(&mut Execution) + Send>) {}
    fn incompatible_peers(&self) -> Vec<IncompatiblePeer> {
        Vec::new()
    }
    fn vitals(&self) -> tidewater_api::Vitals {
        Default::default()
    }
    fn metrics(&self, _: &Status, _: &StoreReader) -> String {
        String::new()
    }
}

/// Venue 1 asks for the log, of a validator that has validator 0's heights and these `news`.
async fn first_height(network: &Network, news: LedgerNews) -> serde_json::Value {
    let (real, chain, id) = (network.handle(0), &network.chain, ValidatorId(0));
    let timers = [("api_read_ms", 500)].into();
    let config = NodeConfig { strangers_may_read: Some(false), timers, ..NodeConfig::default() };
    let key = SecretKey::from_seed([0; 32]);
    let server = Server::new(&config, chain, id, &key).unwrap();
    let (store, recent) = (real.store().clone(), real.recent().clone());
    let node = Handle::new(chain.clone(), id, key, store, recent, Stuck(news));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let router = routes(node, &config, Interface::Public);
    tokio::spawn(server.serve(listener, Interface::Public, router));
    let venue = Identity::venue(chain, venue_key(1));
    let socket = tidewater_client::tls::connect(chain, id, venue.as_ref(), socket).await.unwrap();
    exchange_on(socket, "GET /v1/log?from_height=1&limit=1&wait_ms=30000", "", &[]).await.1
}

#[tokio::test]
async fn a_venue_is_shown_no_height_until_it_has_been_executed() {
    let network = Network::start().await;
    let news = network.handle(0).ledger().clone();
    eventually(async || first_height(&network, news.clone()).await["heights"][0].is_object()).await;
    assert_eq!(first_height(&network, LedgerNews::default()).await["code"], "not_ready");
}
