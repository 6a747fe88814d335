//! A validator that is behind becomes current promptly, whoever it happens to ask.

use tidewater_types::{Height, Round};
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
