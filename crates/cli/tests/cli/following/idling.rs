//! What a client has verified grows old while its program does nothing.

use std::time::Duration;

use tidewater_client::{Client, Cycle, Options, Venue};
use tidewater_types::{Time, VenueId};

use super::in_time;
use super::stage::{Stage, payment, venue_key};

/// The program's clocks stand still meanwhile, as in a machine that sleeps.
#[tokio::test]
async fn a_deadline_counts_from_the_present_after_an_idle_day() {
    let (stage, branch) = Stage::start().await;
    let options = Options { valid_for: Some(Duration::from_secs(600)), ..Options::default() };
    let client = Client::connect(stage.chain(), options).await.unwrap();
    let venue = Venue::open(client, VenueId(0), venue_key(), &stage.path("journal")).unwrap();
    let settle = async |id| in_time(venue.settle(id, Cycle::new(vec![payment()]))).await.unwrap();
    settle(1).await;
    let tomorrow = Time::from(tidewater_node::wall_clock()) + 86_400_000;
    branch.idle_from(tomorrow, 1);
    assert!(settle(2).await[0].batch.terms().deadline >= Some(tomorrow + 600_000));
}
