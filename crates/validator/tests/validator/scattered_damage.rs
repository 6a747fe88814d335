//! Every validator starts on a log with a gap, so none can replay as far as the chain had come.

use tidewater_types::{Header, Height};
use tidewater_validator::Record;

use crate::network::Network;

/// Each running validator loses one height, and one `part` in so many of its log from there on.
/// The first `forgetful` lose their last vertex too. Returns the header of height 200.
fn after_losing(lost: &[u64], part: usize, forgetful: u16) -> (Network, Header) {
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
            if id < forgetful {
                let is_signed = |it: &Record| matches!(it, Record::Signed(_));
log.remove(log.iter().rposition(is_signed).unwrap());
            }
        });
        network.add_heights(id, later.into_iter());
    }
    network.run_ms(20_000);
    (network, last)
}

fn resumes_after_losing(lost: &[u64], part: usize, forgetful: u16) {
    let ((network, last), ids) = (after_losing(lost, part, forgetful), 0..lost.len() as u16);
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
    resumes_after_losing(&[40, 60, 80, 100], 2, 0);
}

/// The vertices after each gap are far more than can be parked.
#[test]
fn the_chain_resumes_although_every_graph_has_an_early_gap() {
    resumes_after_losing(&[10, 20, 30, 40], 200, 0);
}

#[test]
fn the_chain_resumes_although_a_height_is_only_beyond_the_gap_of_one_log() {
    resumes_after_losing(&[40, 100, 100], 2, 0);
}

#[test]
fn the_chain_resumes_although_f_of_them_have_lost_their_last_vertex_too() {
    resumes_after_losing(&[40, 60, 80, 100], 2, 1);
    resumes_after_losing(&[100, 80, 60, 40], 2, 1);
    resumes_after_losing(&[10, 20, 30, 40], 200, 1);
}

/// Too few know what they have signed, so the chain waits for a hand-over.
#[test]
fn every_height_comes_back_although_all_have_lost_their_last_vertex_too() {
    let (network, last) = after_losing(&[40, 60, 80, 100], 2, 4);
    for id in 0..4 {
        let status = network.status(id);
        assert!(status.certified_height >= Height(200) && status.proposals == 0, "{status:?}");
        assert_eq!(*network.record(id, Height(200)).header(), last);
    }
}
