//! A validator that is behind becomes current promptly, whoever it happens to ask.

use tidewater_types::{CertifiedHeader, Height, Round};
use tidewater_validator::Message;

use crate::network::Network;

#[test]
fn a_silent_source_does_not_hold_things_up_for_longer_each_time() {
    let (liar, absentee) = (5, 6);
    let mut network = Network::of(7);
    (0..5).chain([absentee]).for_each(|id| network.start(id));
    let boast = Message::Progress { height: Height(u64::MAX), round: Round(0) };

    for absence in 1..=5 {
        network.link(absentee, false);
        network.run_ms(12_000);
        let missed = network.status(0).certified_height;
        network.link(absentee, true);
        network.run_ms_with(3000, |network| network.say(liar, absentee, boast.clone()));
        assert!(network.status(absentee).certified_height >= missed, "after absence {absence}");
    }
}

#[test]
fn an_archive_never_skips_history_by_a_checkpoint() {
    for archive in [false, true] {
        let mut network = Network::of(4);
        network.archive = archive;
        (0..3).for_each(|id| network.start(id));
        network.run_ms(40_000);
        let far_ahead = network.status(0).certified_height;
        network.start(3);
        network.run_ms(2000);
        assert!(network.status(3).certified_height > far_ahead);
        assert_eq!(network.checkpoint_asked_for, !archive);
    }
}

/// It would be logged, and then be part of every receipt of its height.
#[test]
fn a_certificate_padded_with_true_headers_is_refused() {
    let mut network = Network::of(4);
    (0..4).for_each(|id| network.start(id));
    network.run_ms(30_000);
    let by_way_of = |last: u64| {
        let certified = |height| network.record(0, Height(height)).certified.clone();
        let mut certificate = certified(last).certificate.clone();
        certificate.descendants.splice(..0, (2..=last).map(|height| certified(height).header));
        CertifiedHeader { header: certified(1).header, certificate }.verify(&network.chain)
    };
    assert!(by_way_of(10).is_ok());
    assert!(by_way_of(200).is_err());
}
