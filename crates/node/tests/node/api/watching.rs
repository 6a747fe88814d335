//! A standby that has only the names of some batches says when nobody is carrying them.

use tidewater_client::*;
use tidewater_types::api::{Awaited, BINARY, Progress, Reply, ReplyDecoder};
use tidewater_types::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::network::*;

/// Validator 1's reply. It is asked to wait for half a minute.
async fn watch(network: &Network, batch: &Batch, hold_ms: u64) -> Reply {
    let body = vec![Awaited::of(batch)].encode();
    let head = format!(
        "POST /v1/answers?hold_ms={hold_ms}&wait_ms=30000 HTTP/1.0\r\n\
         Content-Type: {BINARY}\r\nContent-Length: {}\r\n\r\n",
        body.len()
    );
    let mut socket = TcpStream::connect(network.address(1)).await.unwrap();
    socket.write_all(&[head.as_bytes(), &body].concat()).await.unwrap();
    let mut response = Vec::new();
    socket.read_to_end(&mut response).await.unwrap();
    let body_at = response.windows(4).position(|it| it == b"\r\n\r\n").unwrap() + 4;
    let mut decoder = ReplyDecoder::new(vec![batch.clone()]);
    decoder.push(&response[body_at..]);
    decoder.pop().unwrap().unwrap().1
}

#[tokio::test]
async fn a_watcher_ends_its_wait_for_a_batch_that_nobody_carries_and_answers_one_that_somebody_does()
 {
    let network = Network::start().await;
    let batches = [network.sign(network.terms(0), &[pay(0, 1, 5)])];
    let unseen = timeout(WAIT - WAIT / 10, watch(&network, &batches[0], 100)).await.unwrap();
    assert!(matches!(unseen, Reply::NotFinal(Progress::Pending)), "{unseen:?}");

    network.submit(0, &batches, WAIT).await;
    assert!(matches!(watch(&network, &batches[0], 10_000).await, Reply::Final(_)));
}

#[tokio::test]
async fn a_large_cycle_is_paid_once_although_three_of_its_four_carriers_lose_it() {
    let network = Network::start().await;
    (1..VALIDATORS).for_each(|id| network.set_manner(id, Manner::Loses(b"rrrrrrrr")));
    let journal = network.folder().join("journal");
    let venue = Venue::open(network.client().await, VenueId(0), venue_key(0), &journal).unwrap();
    let reference = Reference::new(&"r".repeat(64)).unwrap();
    let mut transactions = vec![Transaction::Noop {}.with_reference(reference); 20_000];
    transactions.iter_mut().step_by(100).for_each(|one| one.transaction = pay(0, 1, 1));
    timeout(PATIENCE, venue.settle(1, Cycle::new(transactions))).await.unwrap().unwrap();
    let payee = venue.client().account(AccountId(1)).await.unwrap().value.unwrap();
    assert_eq!(payee.balance, BALANCE + 200);
}
