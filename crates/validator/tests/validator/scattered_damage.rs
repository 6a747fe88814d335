//! Every validator starts on a log with a gap, so none can replay as far as the chain had come.

use tidewater_types::Height;
use tidewater_validator::Record;

use crate::network::Network;

/// Each running validator loses one height, and one `part` in so many of its log from there on.
fn resumes_after_losing(lost: &[u64], part: usize) {
    let mut network = Network::of(4);
    network.keeps_logs = true;
    let ids = 0..lost.len() as u16;
    ids.clone().for_each(|id| network.start(id));
    while network.height(0) < 200 {
        network.run_ms(100);
    }
    let last = *network.record(0, Height(200)).header();
    network.drop_in_flight();
    for (id, lost) in ids.clone().zip(lost.iter().copied().map(Height)) {
        let later = Vec::from_iter(network.records(id).filter(|it| it.height() > lost).cloned());
        network.start_damaged(id, |log| {
            let is_lost = |it: &Record| matches!(it, Record::Height { record, .. } if record.height() == lost);
            let at = log.iter().position(is_lost).unwrap();
            log.drain(at..at + (log.len() - at) / part);
        });
        network.add_heights(id, later.into_iter());
    }
    network.run_ms(20_000);
    let statuses = ids.clone().map(|id| network.status(id));
    let reached = Vec::from_iter(
        statuses.map(|it| (it.phase, it.round, it.proposed_round, it.certified_height)),
    );
    for id in ids {
        assert!(network.status(id).certified_height > Height(220), "{reached:?}");
        assert_eq!(*network.record(id, Height(200)).header(), last);
    }
}

#[test]
fn the_chain_resumes_although_every_log_has_a_gap() {
    resumes_after_losing(&[40, 60, 80, 100], 2);
}

/// The vertices after each gap are far more than can be parked.
#[test]
fn the_chain_resumes_although_every_graph_has_an_early_gap() {
    resumes_after_losing(&[10, 20, 30, 40], 200);
}

#[test]
fn the_chain_resumes_although_a_height_is_only_beyond_the_gap_of_one_log() {
    resumes_after_losing(&[40, 100, 100], 2);
}
