//! A reference stays with its transaction, from the venue to the statement.

use std::time::Duration;

use tidewater_client::*;
use tidewater_types::*;
use tokio::time::timeout;

use super::network::*;

fn payment(reference: &str) -> Cycle {
    Cycle::new(vec![pay(0, 10, 5).with_reference(Reference::new(reference).unwrap())])
}

#[tokio::test]
async fn a_reference_outlives_an_expiry_and_is_on_the_payees_statement() {
    let network = Network::start().await;
    let valid_for = Duration::from_secs(2);
    let client =
        network.client_with(Options { valid_for: Some(valid_for), ..Options::default() }).await;
    let journal = network.folder().join("journal");
    let venue = Venue::open(client, VenueId(0), venue_key(0), &journal).unwrap();

    (0..VALIDATORS).for_each(|id| network.set_manner(id, Manner::Sits));
    tokio::select! {
        _ = venue.settle(1, payment("T-4711")) => panic!("it was answered"),
        () = eventually(async || venue.stage(1).await == Stage::Unfinished) => {}
    }
    let signed_by = tidewater_node::wall_clock() + valid_for.as_millis() as u64;
    let chain_time = async || venue.client().latest_header().await.unwrap().header.timestamp;
    eventually(async || chain_time().await > signed_by).await;
    (0..VALIDATORS).for_each(|id| network.set_manner(id, Manner::Honest));

    drop(venue);
    let venue = Venue::open(network.client().await, VenueId(0), venue_key(0), &journal).unwrap();
    let renamed = venue.settle(1, payment("T-4712")).await;
    assert!(matches!(renamed, Err(Error::IdInUse(_))));
    let settled = timeout(PATIENCE, venue.resume(1)).await.unwrap().unwrap();
    assert!(settled[0].batch.terms().expires_after().ms > signed_by, "it was signed again");

    let height = settled[0].receipt().unwrap().certified.header.height;
    let page = venue.client().statement(VenueId(1), height).next().await.unwrap();
    assert_eq!(page.movements[0].reference, payment("T-4711").transactions[0].reference);
}
