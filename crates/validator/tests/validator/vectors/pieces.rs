//! A coded parcel: its stripes, a venue's pieces, a relay's, a repair and an acknowledgement.

use serde_json::json;
use tidewater_parcels::{Ack, Acks, Piece, Source, Stripe, Supply};
use tidewater_types::{Round, ValidatorId};

use super::{batch, bytes, chain, pin, venue_key};

#[test]
fn pieces() {
    let (chain, carriers) = (chain(), [2, 0, 3].map(ValidatorId));
    let noop = |at: usize| json!({"noop": {}, "ref": format!("{at:064}")});
    let long = batch(&chain, 0, 20_000, None, (0..190).map(noop).collect());
    let short = batch(&chain, 190, 20_000, Some(189), json!([{"noop": {}}]));
    let (venue, runs) = (long.terms().venue, [vec![long], vec![short]]);
    let stripes = Stripe::pack(&runs, venue, carriers[0], [7; 8]);
    let dealt = stripes.iter().map(|stripe| {
        let pieces = Piece::deal(stripe, &carriers, &chain, &venue_key(venue.0));
        Vec::from_iter(pieces.iter().map(bytes))
    });
    let relayed = &Stripe::pack(&runs[1..], Source::Relay(carriers[0]), carriers[0], [7; 8])[0];
    let repair = Piece::repair(&stripes[1], chain.committee(), Supply::Common, carriers[0]);
    let ranges = vec![Ack { name: stripes[0].label.head.name(), start: 0, end: 2 }];
    let vectors = json!({
        "carriers": carriers,
        "pieces_of_each_stripe": Vec::from_iter(dealt),
        "relayed_by_2": bytes(&Piece::relayed(relayed, carriers[0])),
        "repair_by_2": bytes(&repair),
        "acks": bytes(&Acks { seen: Round(9), ranges }),
    });
    pin("pieces", vectors);
}
