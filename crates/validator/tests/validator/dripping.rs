//! After a power cut, liars may be the only holders of the last certified heights.

use std::sync::Arc;

use tidewater_consensus::Vertex;
use tidewater_types::{CertifiedHeader, Round};
use tidewater_validator::{Message, Record, Tuning};

use crate::network::Network;

/// Of seven, 4 is down. The liars, 5 and 6, vote for no leader of every third round, and then for
/// all. Their vertices that end this stall decide many heights at once.
///
/// Returns the round of those vertices, and the certificate of the last height.
fn after_a_stall(network: &mut Network) -> (Round, Arc<CertifiedHeader>) {
    (0..5).for_each(|id| network.start(id));
    network.run_ms(10_000);
    network.link(4, false);
    network.run_ms(2000);
    let first = network.status(0).proposed_round.0;
    let mut before = network.proposals(first - 1);
    for round in first..first + 60 {
        let honest = |network: &Network| {
            let all = network.proposals(round).into_iter();
            Vec::from_iter(all.filter(|vertex| vertex.author().0 < 4))
        };
        while honest(network).len() < 4 {
            network.run_ms(10);
        }
        let (honest, height) = (honest(network), network.height(0));
        let has_votes =
            |at: &usize| honest.iter().any(|it| it.votes().contains(before[*at].author()));
        let place = |id| before.iter().position(|vertex: &Vertex| vertex.author() == id);
        let leader = network.leaders_of(0, round - 1).into_iter().filter_map(place).find(has_votes);
        let abstains =
            round > first && (round < first + 14 || round % 3 == 0 && round < first + 50);
        leader.filter(|_| abstains).map(|place| before.remove(place));
        let lies = [5, 6].map(|liar| network.vertex(round, liar, 0, &before));
        network.publish(&lies, 0..4);
        network.run_ms(40);
        if network.height(0) > height + 16 {
            return (Round(round), network.records(0).next_back().unwrap().certified.clone());
        }
        before = [honest, lies.to_vec()].concat();
    }
    panic!("no vertex has decided many heights: {:?}", network.status(0));
}

/// The liars' last vertices were never synced, so no honest graph decides those heights. The liars
/// show their certificate. To serve one height in every 30 s would keep up the wait for it.
#[test]
fn a_start_does_not_wait_for_liars_to_serve_heights_that_its_own_graph_leads_to() {
    let mut network = Network::of(7);
    network.tuning.hear_all_within = Tuning::default().hear_all_within;
    network.keeps_logs = true;
    let (round, certified) = after_a_stall(&mut network);
    let is_unsynced = |record: &Record| match record {
        Record::Accepted(it) => it.vertex.round() == round && it.vertex.author().0 > 4,
        _ => false,
    };
    network.drop_in_flight();
    (0..5).for_each(|id| network.start_on_image(id, is_unsynced));
    let last = certified.header.height;
    assert!((0..5).all(|id| network.height(id) + 16 < last.0));
    network.run_ms_with(10_000, |network| {
        network.tell(5, 0..5, Message::Progress { height: last, round: Round(0) });
        network.tell(5, 0..5, Message::Certificate(certified.clone()));
    });
    assert!((0..5).all(|id| network.height(id) > last.0 + 5), "{:?}", network.status(0));
    assert_eq!(network.record(0, last).header(), &certified.header);
}
