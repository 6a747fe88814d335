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
